package attach_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

// startUser gives vm00 a client on node a. stop ends it.
type startUser func(f fixture) (stop func())

var usersByName = map[string]startUser{
	"WritingVM":   func(f fixture) func() { return f.startMonitor(f.listDiskArguments(false, "vm00")).kill },
	"WritingTool": func(f fixture) func() { return f.startLibnbd(nodeA).kill },
	"ReadingVM": func(f fixture) func() {
		defer f.startMonitor(f.listDiskArguments(false, "vm00")).kill()
		return f.startMonitor(append(f.listDiskArguments(false), f.listReadOnlyDiskArguments("vm00")...)).kill
	},
	"ReadingTool": func(f fixture) func() {
		defer f.startMonitor(f.listDiskArguments(false, "vm00")).kill()
		return f.startLibnbd(nodeA).kill
	},
	"ReaderBehindProxy": func(f fixture) func() {
		return f.startInterpreter("qemu-io> ", "qemu-io", "-r", "-f", "raw", f.startProxy()("vm00")).kill
	},
	"IncomingVM": func(f fixture) func() {
		return f.startMonitor(append(f.listDiskArguments(true, "vm00"), "-incoming", "defer")).kill
	},
}

func (f fixture) listReadOnlyDiskArguments(exportName string) []string {
	return []string{"-drive", "if=virtio,readonly=on,format=raw,file=" + f.formatURI(nodeA, exportName)}
}

// tryDestructiveCommands returns the errors of a rollback and a deletion of vm00.
func (f fixture) tryDestructiveCommands(primary block.NodeID) []error {
	service, id := f.GetService(primary), f.GetStatus(primary).Volumes[0].ID
	return []error{service.StartRollback(f.t.Context(), id), service.DeleteVolume(f.t.Context(), "vm00")}
}

func (f fixture) requireDestructionRefused(primary block.NodeID, expected admin.ErrorCode) {
	f.t.Helper()
	for _, err := range f.tryDestructiveCommands(primary) {
		code, _ := admin.GetErrorCode(err)
		require.Equal(f.t, expected, code, err)
	}
	volume := f.GetStatus(primary).Volumes[0]
	require.False(f.t, volume.IsImporting)
	require.Equal(f.t, expected == admin.InUse, volume.Attached)
}

func (f fixture) requireDestructionOnceReleased(primary block.NodeID) {
	f.t.Helper()
	f.WaitUntil("the volume is released", func() bool { return !f.GetStatus(primary).Volumes[0].Attached })
	require.Equal(f.t, []error{nil, nil}, f.tryDestructiveCommands(primary))
}

func TestUsedVolumeIsNeitherDeletedNorRolledBack(t *testing.T) {
	for name, start := range usersByName {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			stop := start(f)
			f.requireDestructionRefused(nodeA, admin.InUse)
			f.AwaitInSync()
			f.RunCommand(nodeA, 0, "switchover", "--role-only")
			require.Equal(t, nodeB, f.AwaitInSync())
			f.requireDestructionRefused(nodeB, admin.InUse)
			stop()
			f.requireDestructionOnceReleased(nodeB)
		})
	}
}

func TestOfflineVolumeOfAReadingVMIsNotDeleted(t *testing.T) {
	f := startFixture(t)
	path := filepath.Join(pairtest.CreateDirectory(t), "image")
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	f.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", path)
	owner := f.startMonitor(f.listDiskArguments(false, "old"))
	reader := f.startMonitor(append(f.listDiskArguments(false), f.listReadOnlyDiskArguments("old")...))
	owner.kill()
	f.KillNodes(nodeB)
	f.AwaitDegraded(nodeA)
	f.KillNodes(nodeA)
	require.NoError(t, os.Remove(path))
	f.StartNodes(nodeA)
	f.RequireRefusal(nodeA, "is attached to the VM", "volume", "delete", "old")
	reader.kill()
	f.StartNodes(nodeB)
	f.WaitUntil("the volume is deleted", func() bool { return f.GetService(nodeA).DeleteVolume(t.Context(), "old") == nil })
}

func TestNewPrimaryDestroysNoVolumeBeforeItsPeerHasReported(t *testing.T) {
	f := startFixture(t)
	stop := usersByName["ReadingVM"](f)
	f.AwaitInSync()
	f.RunCommand(nodeA, 0, "switchover", "--role-only")
	require.Equal(t, nodeB, f.AwaitInSync())
	f.writePattern(nodeB, 7) // It replaces the stored attachment of the reader's predecessor.
	f.StopNodes(syscall.SIGKILL, nodeA)
	f.AwaitDegraded(nodeB)
	f.RestartSoleNode(nodeB)
	f.requireDestructionRefused(nodeB, admin.Unavailable)
	f.StartNodes(nodeA)
	f.WaitUntil("node a has reported its VM", func() bool { return f.GetStatus(nodeB).Volumes[0].Attached })
	f.requireDestructionRefused(nodeB, admin.InUse)
	stop()
	f.requireDestructionOnceReleased(nodeB)
}

func TestIdleRestoredVMClaimsItsVolumeBesideAReadOnlyDisk(t *testing.T) {
	f := startFixture(t)
	f.RunCommand(nodeA, 0, "volume", "create", "iso", "--size", "16M")
	f.startMonitor(f.listDiskArguments(false, "iso"))
	f.startMonitor(f.saveNewVM(append(f.listDiskArguments(true, "vm00"), f.listReadOnlyDiskArguments("iso")...)))
	f.WaitUntil("the VM has claimed its volume", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), "has claimed its volumes")
	})
	output, err := f.tryTool("qemu-io", "-f", "raw", "-c", "write 0 4k", f.formatURI(nodeA, "vm00"))
	require.Error(t, err, output)
}
