package chains_test

import (
	"encoding/json"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/backup"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

func (f *fixture) getVolume(name string) admin.Volume {
	volumes := f.GetStatus(f.primary).Volumes
	index := slices.IndexFunc(volumes, func(volume admin.Volume) bool { return volume.Name == name })
	require.GreaterOrEqual(f.t, index, 0, "volume %s does not exist", name)
	return volumes[index]
}

func (f *fixture) waitUntilDetached() {
	f.WaitUntil("no volume is attached", func() bool {
		volumes := f.GetStatus(f.primary).Volumes
		return !slices.ContainsFunc(volumes, func(volume admin.Volume) bool { return volume.Attached })
	})
}

func (f *fixture) restore(arguments ...string) []backup.Restored {
	f.t.Helper()
	f.waitUntilDetached()
	var result struct{ Volumes []backup.Restored }
	output := f.RunCommand(f.primary, 0, append([]string{"backup", "restore", f.directory, "--json"}, arguments...)...)
	require.NoError(f.t, json.Unmarshal(output, &result))
	return result.Volumes
}

func (f *fixture) requireRefusedRestore(message string, arguments ...string) {
	f.t.Helper()
	f.RequireRefusal(f.primary, message, append([]string{"backup", "restore", f.directory}, arguments...)...)
}

func (f *fixture) requireNotServed(name string) {
	f.t.Helper()
	for _, node := range pairtest.Nodes {
		for _, protocol := range []client.Protocol{client.NBD, client.VhostUser} {
			_, err := client.Open(client.NodeTarget(protocol, f.GetPath(node, ""), name), client.Options{})
			require.Error(f.t, err, "node %s serves volume %s over %v", node, name, protocol)
		}
	}
}

func TestRestoreIntoNewVolumes(t *testing.T) {
	f := startFixture(t, 1)
	first, firstContents := f.createBackup(), f.copyContents()
	f.growVolume()
	f.changeVolumes()
	f.createBackup()
	f.requireRefusedRestore("[suffix in-place] is required")
	f.requireRefusedRestore("volume vm00 exists", "--suffix", "")
	f.requireRefusedRestore("volume name", "--suffix", "/../x")
	f.requireRefusedRestore("no such backup", "20000101T000000Z", "--suffix", "-x")
	f.RequireRefusal(nodeB, "run the command on node a", "backup", "restore", f.directory, "--suffix", "-x")

	f.restore("--suffix", "-new")
	f.requireVolumes("-new", f.contents)
	f.restore(first.Time, "--suffix", "-old")
	f.requireVolumes("-old", firstContents)
	require.EqualValues(t, len(f.contents["vm00"]), f.getVolume("vm00-new").Size)
	require.EqualValues(t, volumeSize, f.getVolume("vm00-old").Size)
	require.Equal(t, admin.Sparse, f.getVolume("vm00-new").Provisioning)
	require.Equal(t, admin.Thick, f.getVolume("vm01-new").Provisioning)

	f.RunCommand(nodeA, 0, "volume", "delete", "vm01")
	f.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size", "1M")
	f.waitUntilDetached()
	f.requireRefusedRestore("was deleted, or belongs to another pair", "--in-place")
	f.RunCommand(nodeA, 0, "volume", "delete", "vm01")
	f.restore("--volume", "vm01", "--suffix", "")
	f.requireVolumes("", f.contents)
}

func TestRollbackWritesOnlyWhatDiffers(t *testing.T) {
	f := startFixture(t, 1)
	f.RunCommand(nodeA, 0, "volume", "set", "vm00", "--iops", "100000")
	f.createBackup()
	f.growVolume()
	contents, before := f.copyContents(), f.getVolume("vm00")
	for _, offset := range []int64{0, 3 * block.Size, 12 << 20, volumeSize - block.Size, volumeSize} {
		f.write("vm00", offset, pairtest.GenerateData(9, block.Size))
	}
	f.write("vm00", 1<<20, contents["vm00"][1<<20:2<<20])
	f.write("vm00", 4<<20, make([]byte, block.Size))

	f.waitUntilDetached()
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm01", "precaution")
	f.requireRefusedRestore("would end the snapshot vm01@precaution", "--in-place")
	f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm01", "precaution")
	disk := f.OpenDisk(nodeA, "vm01")
	f.requireRefusedRestore("volume vm01 is attached", "--in-place")
	require.Error(t, f.GetService(nodeA).StartRollback(t.Context(), f.getVolume("vm01").ID))
	disk.Close()
	f.requireVolumes("", f.contents)

	restored := f.restore("--in-place")
	require.Equal(t, []backup.Restored{{Name: "vm00", WrittenBytes: 6 * block.Size}, {Name: "vm01"}}, restored)
	f.requireVolumes("", contents)
	f.RequireIdentical("vm00", "vm01")
	after := f.getVolume("vm00")
	after.AllocatedBytes, after.Attached, before.Attached = before.AllocatedBytes, false, false
	require.Equal(t, before, after)
}

func TestRollbackReplacesLostBlocks(t *testing.T) {
	f := startFixture(t, 1)
	f.createBackup()
	f.AwaitProven()
	for _, node := range pairtest.Nodes {
		f.WriteImage(f.GetImagePath(node, "vm00"), 1<<20, pairtest.GenerateData(7, block.Size))
	}
	_, err := f.ReadVolume(nodeA, "vm00", 1<<20, block.Size)
	require.Error(t, err)
	f.restore("--in-place")
	f.requireVolumes("", f.contents)
}

// interruptRollback kills a rollback that has overwritten the start of vm00, and not its end.
func (f *fixture) interruptRollback() (expected map[string][]byte) {
	f.createBackup()
	expected = f.copyContents()
	f.write("vm00", 0, pairtest.GenerateData(2, volumeSize))
	f.waitUntilDetached()
	command := f.StartCommand(nodeA, "backup", "restore", f.directory, "--in-place", "--rate", "2M")
	f.SkipsWriteBack = true
	f.WaitUntil("the rollback writes", func() bool {
		return slices.Equal(f.ReadImage(f.GetImagePath(nodeB, "vm00"), 0, block.Size), expected["vm00"][:block.Size])
	})
	require.NoError(f.t, command.Process.Signal(syscall.SIGSTOP))
	f.requireRefusedRestore("is running", "--in-place")
	require.NoError(f.t, command.Process.Kill())
	require.Equal(f.t, -1, command.AwaitExitCode())
	f.requireNotServed("vm00")
	f.requireNotServed("vm01")
	return expected
}

func TestInterruptedRollbackIsNeverServed(t *testing.T) {
	f := startFixture(t, 1)
	expected, id := f.interruptRollback(), f.getVolume("vm00").ID
	f.waitUntilDetached()
	f.requireRefusedRestore("restore of volume vm00 is unfinished", "--suffix", "")
	f.RequireRefusal(nodeA, "restore of volume vm00 is unfinished", f.listCreateArguments()...)
	f.KillNodes(nodeA)
	f.LosePower(1, nodeA)
	f.AwaitDegraded(nodeB)
	f.primary = nodeB
	f.requireNotServed("vm00")

	f.restore("--in-place")
	f.requireVolumes("", expected)
	require.Equal(t, id, f.getVolume("vm00").ID)
	f.StartNodes(nodeA)
	f.MakePrimary(nodeA)
	f.primary, f.contents = nodeA, expected
	f.requireVolumes("", expected)
	f.RequireIdentical("vm00", "vm01")
	f.createBackup()
}

// Otherwise a VM that names the deleted volume by its plain name would attach the next customer's.
func TestNameOfAVolumeThatIsDeletedInARollbackCountsAsUsed(t *testing.T) {
	f := startFixture(t, 1)
	f.interruptRollback()
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	f.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", "1M")
	require.True(t, f.getVolume("vm00").IsNameReused)
}

func TestDamagedChainIsNeverRestored(t *testing.T) {
	f := startFixture(t, 1)
	path := f.getImagePath("vm00", f.createBackup().Time)
	f.changeVolumes()
	f.createBackup()
	expected := f.copyContents()
	f.changeVolumes()
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := slices.Clone(original)
	flipped[5<<20] ^= 1
	for _, test := range []struct {
		message string
		damage  func() error
	}{
		{"is missing", func() error { return os.Remove(path) }},
		{"is damaged: it has", func() error { return os.WriteFile(path, original[:len(original)-1], 0o600) }},
		{"is damaged: its digest", func() error { return os.WriteFile(path, flipped, 0o600) }},
	} {
		require.NoError(t, test.damage())
		require.Contains(t, string(f.RunCommand(nodeA, 1, "backup", "verify", f.directory)), test.message)
		f.waitUntilDetached()
		f.requireRefusedRestore(test.message, "--in-place")
		f.requireVolumes("", f.contents)
		f.requireRefusedRestore(test.message, "--suffix", "-new")
		f.requireNotServed("vm00-new")
		f.requireNotServed("vm01-new")
	}
	require.NoError(t, os.WriteFile(path, original, 0o600))
	f.restore("--suffix", "-new")
	f.requireVolumes("-new", expected)
}

func TestRestoreKeepsSerialNumberOnlyUnderTheSameName(t *testing.T) {
	f := startFixture(t, 1)
	f.waitUntilDetached()
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	f.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", "1M", "--serial", "root")
	f.RunCommand(nodeA, 0, "backup", "create", f.directory, "vm00")
	f.waitUntilDetached()
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	for suffix, expected := range map[string]string{"": "root", "-copy": "vm00-copy"} {
		f.restore("--suffix", suffix)
		require.Equal(t, expected, f.getVolume("vm00"+suffix).Serial)
	}
}
