package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// The VMs have only one volume, which they share. on_demote fails at once, so each VM is still shutting down after the switchover.
func TestFailedSwitchoverRestartsEachVMOfASharedVolume(t *testing.T) {
	for _, order := range [][]string{{"owner", "reader"}, {"reader", "owner"}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			var directory string
			f := startHookFixture(t, "0", countChecks, func(settings *config.Node) { directory, settings.OnDemote = settings.OnPromote[4], []string{"false"} })
			f.RunCommand(nodeA, 0, "volume", "create", "data", "--size=1M")
			arguments := strings.Fields("qemu-system-x86_64 -m 32M -nodefaults -display none -drive " + dataDrive)
			for _, name := range []string{"owner", "reader"} {
				require.NoError(t, os.WriteFile(filepath.Join(directory, name+".args"), []byte(strings.Join(arguments, "\n")), 0o600))
				f.RunCommand(nodeA, 0, "vms", "start", name)
			}
			f.AwaitInSync()
			f.waitForPromotionHook(func() { f.RequireRefusal(nodeA, "stop the VMs", "switchover") })
			for index, name := range order {
				if index > 0 {
					f.waitForPromotionHook(func() { f.restartPrimary(syscall.SIGTERM) })
				}
				pid := f.getVMPID(nodeA, name)
				require.NoError(t, syscall.Kill(pairtest.ReadPID(t, f.getPIDPath(nodeA, name)), syscall.SIGTERM))
				f.WaitUntil("the VM "+name+" runs again", func() bool { current := f.getVMPID(nodeA, name); return current != "" && current != pid })
				f.waitForChecks()
			}
			f.powerOff("reader")
			f.waitForPromotionHook(func() { f.restartPrimary(syscall.SIGTERM) })
			require.Empty(t, f.getVMPID(nodeA, "reader"), "the restart has ended the expectation")
		})
	}
}

func TestFailedSwitchoverLeavesAPoweredOffReaderOff(t *testing.T) {
	f := startDefinitionFixture(t, "1")
	arguments := strings.Fields("qemu-system-x86_64 -m 32M -nodefaults -display none -drive " + dataDrive)
	for _, name := range []string{"owner", "reader"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, name+".args"), []byte(strings.Join(arguments, "\n")), 0o600))
		f.RunCommand(nodeA, 0, "vms", "start", name)
	}
	f.powerOff("reader")
	f.AwaitInSync()
	f.waitForPromotionHook(func() { f.RequireRefusal(nodeA, "stop the VMs", "switchover") })
	require.NotEmpty(t, f.getVMPID(nodeA, "owner"))
	require.Empty(t, f.getVMPID(nodeA, "reader"))
}
