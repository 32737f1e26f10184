package attach_test

import (
	"log/slog"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/serve/vmhistory"
	"twindisk/test/pairtest"
)

// A VM that descends from the command would have the caller's user, and end with the caller's login session.
func TestDaemonStartsAVMForTheCommand(t *testing.T) {
	f := startFixture(t, func(settings *config.Node) {
		settings.OnPromote = []string{"sh", "-c", `echo "$TWINDISK_VM: $(tr '\0' ' ' </proc/$PPID/cmdline)"`}
	})
	require.Regexp(t, `web: \S+ node `, string(f.RunCommand(nodeA, 0, "vms", "start", "web")))
	f.RequireRefusal(nodeB, "start the VM on the primary", "vms", "start", "web")
}

func TestOwnersAreListedWithoutADaemon(t *testing.T) {
	f := startHookFixture(t, "0")
	directory := f.GetPath(nodeA, "volatile")
	listOwners := func() (pids []string) {
		for _, vm := range vmhistory.Open(directory, slog.Default()).ListVMs() {
			if vm.IsWriter {
				pids = append(pids, strconv.Itoa(vm.PID))
			}
		}
		return pids
	}
	f.StopNodes(syscall.SIGKILL, pairtest.Nodes[:]...)
	require.ElementsMatch(t, []string{f.getVMPID(nodeA, "vhost"), f.getVMPID(nodeA, "nbd")}, listOwners())
	f.powerOff("nbd")
	f.WaitUntil("the exited VM is not listed", func() bool { return slices.Equal(listOwners(), []string{f.getVMPID(nodeA, "vhost")}) })
	f.StartNodes(nodeA, nodeB) // The cleanup stops them.
}
