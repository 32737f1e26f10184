package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

const (
	volumeSize = 16 << 20
	readResult = "read 4096/4096"
	readError  = "read failed: Input/output error"
)

// fillVolume writes data to the second quarter of a volume, and returns the whole content.
func (f fixture) fillVolume(volume string, seed uint64) []byte {
	content := make([]byte, volumeSize)
	copy(content[4<<20:], pairtest.GenerateData(seed, 4<<20))
	f.WriteVolume(nodeA, volume, 4<<20, content[4<<20:8<<20])
	return content
}

// listScratchFiles returns the paths through which the primary's nameless scratch files can be opened.
func (f fixture) listScratchFiles() []string {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pairtest.ReadPID(f.t, f.GetPath(nodeA, "node.pid"))))
	require.NoError(f.t, err)
	return slices.DeleteFunc(paths, func(path string) bool {
		target, _ := os.Readlink(path) // The descriptor may have been closed.
		return !strings.HasSuffix(target, ".scratch (deleted)")
	})
}

func TestSnapshotsKeepTheirContent(t *testing.T) {
	f := startFixture(t, 2, volumeSize, func(node *config.Node) { node.SnapshotDirectory = "scratch" })
	contents := [][]byte{f.fillVolume("vm00", 1), f.fillVolume("vm01", 2)}
	uris := f.createSnapshot("vm00", "vm01", "first")
	require.Equal(t, []string{f.formatURI("vm00@first"), f.formatURI("vm01@first")}, uris)
	changed := f.fillVolume("vm00", 3)
	secondURI := f.createSnapshot("vm00", "second")[0]

	for _, volume := range []string{"vm00", "vm01"} {
		f.runTool("qemu-io", "-f", "raw", "-d", "unmap", "-c", "write -P 1 4194305 777", "-c", "write -P 2 1M 300k", "-c", "write -z 5000001 9999",
			"-c", "discard 6M 9M", "-c", "write -P 3 15M 1M", f.formatURI(volume))
	}
	f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "32M")
	f.WriteVolume(nodeA, "vm00", volumeSize-4096, pairtest.GenerateData(4, 8192))
	f.requireBackup(uris[0], contents[0])
	f.requireBackup(uris[1], contents[1])
	f.requireBackup(secondURI, changed)
	require.Regexp(t, `^\s*0\s+4194304\s+3.*\n\s*4194304\s+4194304\s+0.*\n\s*8388608\s+8388608\s+3.*\n$`, string(f.runTool("nbdinfo", "--map", uris[0])))
	f.runTool("nbdinfo", "--is", "read-only", uris[0])
	f.requireToolFails("Operation not permitted", "/usr/bin/python3", "-m", "nbd", "-u", uris[0], "-c", "h.set_strict_mode(0); h.pwrite(b'x', 0)")
	require.Contains(t, string(f.runTool("nbdinfo", "--list", f.formatURI(""))), `export="vm00@second"`)
	require.Regexp(t, `^SNAPSHOT.*\nvm01@first +ready .* 16 MiB +2.0 MiB of 16 MiB +nbd\+unix.*\n$`, string(f.RunCommand(nodeA, 0, "volume", "snapshot", "list", "vm01")))
	require.Regexp(t, `Snapshots: +3, which use 8.0 MiB`, string(f.RunCommand(nodeA, 0, "status", "--check")))

	f.RunCommand(nodeA, 0, "volume", "import", "clone", uris[1], "--sparse")
	f.RequireContent(nodeA, "clone", 0, contents[1])
	require.Len(t, f.listScratchFiles(), 3)
	names, err := os.ReadDir(f.GetPath(nodeA, "scratch"))
	require.NoError(t, err)
	require.Empty(t, names)
	require.Equal(t, "Deleted snapshot vm00@second.\nSnapshot vm01@second does not exist on this node.\n",
		string(f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "vm01", "second")))
	f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "vm01", "first")
	f.WaitUntil("the scratch files are closed", func() bool { return len(f.listScratchFiles()) == 0 })
	f.RequireIdentical("vm00", "vm01")
}

func TestInvalidCreationsLeaveNothing(t *testing.T) {
	f := startFixture(t, 2, volumeSize)
	f.RunCommand(nodeA, 0, "volume", "create", "large", "--size", "15T", "--sparse")
	for index := range 4 {
		f.createSnapshot("vm00", fmt.Sprint(index))
	}
	for message, arguments := range map[string]string{
		"requires at least 2 arg":          "vm01",
		`volume "vm02" does not exist`:     "vm01 vm02 new",
		"invalid snapshot name":            "vm01 a/b",
		"different volumes":                "vm01 vm01 new",
		"already has a snapshot 0":         "vm01 vm00 0",
		"maximum of 4 snapshots":           "vm01 vm00 new",
		"--space must be at least":         "vm01 new --space 10",
		"--max-delay must be between":      "vm01 new --max-delay 1h",
		"choose a smaller --space, or ano": "vm01 large new --space 15T",
	} {
		f.RequireRefusal(nodeA, message, append([]string{"volume", "snapshot", "create"}, strings.Fields(arguments)...)...)
	}
	f.RequireRefusal(nodeB, "node b is the secondary: run this command on node a", "volume", "snapshot", "create", "vm01", "new")
	f.requireToolFails(`volume vm01 has no snapshot "new"`, "qemu-img", "info", f.formatURI("vm01@new"))
	require.Len(t, f.GetStatus(nodeA).Snapshots, 4)
	require.Len(t, f.listScratchFiles(), 4)
}

func TestExhaustedSpaceFailsReadsAndNotTheGuest(t *testing.T) {
	f := startFixture(t, 1, volumeSize)
	f.fillVolume("vm00", 1)
	uri := f.createSnapshot("vm00", "small", "--space", "1M")[0]
	reader := f.startSession("vm00@small")
	require.Contains(t, reader.readFirstBlock(), readResult)
	f.RequireContent(nodeA, "vm00", 0, f.fillVolume("vm00", 2))

	const cause = "the guest overwrote more than its 1.0 MiB of scratch space"
	require.Contains(t, reader.readFirstBlock(), readError)
	f.requireToolFails(cause, "qemu-img", "convert", uri, filepath.Join(t.TempDir(), "backup"))
	require.Regexp(t, "Warning: +snapshot vm00@small has failed, because "+cause, string(f.RunCommand(nodeA, 0, "status", "--check")))
	require.Regexp(t, "vm00@small +failed .*"+cause, string(f.RunCommand(nodeA, 0, "volume", "snapshot", "list")))
	f.WaitUntil("the scratch file is closed", func() bool { return len(f.listScratchFiles()) == 0 })
}

func TestDamageIsNeverCopied(t *testing.T) {
	f := startFixture(t, 1, volumeSize)
	content := f.fillVolume("vm00", 1)
	uri := f.createSnapshot("vm00", "checked")[0]
	// One block is read for the backup, and the other before a write.
	f.WriteImage(f.GetImagePath(nodeA, "vm00"), 4<<20, pairtest.GenerateData(2, 8192))
	f.WriteVolume(nodeA, "vm00", 4<<20+4096, pairtest.GenerateData(3, 3<<20))
	f.requireBackup(uri, content)

	scratchPath := f.listScratchFiles()[0]
	f.WaitUntil("the scratch file is written", func() bool { return getSize(t, scratchPath) == 3<<20 })
	f.WriteImage(scratchPath, 0, pairtest.GenerateData(4, 3<<20))
	f.requireToolFails("Input/output error", "nbdcopy", uri, "null:")
	require.Contains(t, f.GetStatus(nodeA).Snapshots[0].Failure, "the scratch disk returned damaged data")
}

func getSize(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Size()
}

// TestReaderNeverContinuesWithALaterSnapshot ends a snapshot in each way, and creates another of the same name.
func TestReaderNeverContinuesWithALaterSnapshot(t *testing.T) {
	for name, endSnapshot := range map[string]func(f fixture){
		"deletion": func(f fixture) { f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "nightly") },
		"volume deletion": func(f fixture) {
			f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
			f.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", "16M", "--sparse")
		},
		"crash":      func(f fixture) { f.RestartNodes(syscall.SIGKILL, nodeA) },
		"restart":    func(f fixture) { f.RestartNodes(syscall.SIGTERM, nodeA) },
		"switchover": func(f fixture) { f.MakePrimary(nodeB) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, volumeSize)
			uri := f.createSnapshot("vm00", "nightly")[0]
			reader := f.startSession("vm00@nightly")
			require.Contains(t, reader.readFirstBlock(), readResult)
			endSnapshot(f)
			f.MakePrimary(nodeA)
			f.WaitUntil("the volume is exported", func() bool {
				_, err := f.GetService(nodeA).CreateSnapshots(t.Context(), admin.SnapshotSpec{Volumes: []string{"vm00"}, Name: "probe"})
				return err == nil
			})
			require.Len(t, f.GetStatus(nodeA).Snapshots, 1)
			content := f.fillVolume("vm00", 1)
			f.createSnapshot("vm00", "nightly")
			f.WaitUntil("the reader is refused", func() bool {
				require.Contains(t, reader.readFirstBlock(), readError)
				return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), "has read an earlier snapshot called vm00@nightly")
			})
			f.requireBackup(uri, content)
		})
	}
}

// TestBackupsUnderLoad requires that guests which mutate their buffers read back what they wrote, also
// while the secondary fails, and that two copies of one snapshot are equal.
func TestBackupsUnderLoad(t *testing.T) {
	f := startFixture(t, 2, volumeSize)
	load := f.StartGuests(nodeA, 2, "--rate", "500", "--touched", "8MiB")
	load.WaitForSeconds(1)
	uris := f.createSnapshot("vm00", "vm01", "loaded")
	var contents [][]byte
	for _, uri := range uris {
		contents = append(contents, f.runTool("nbdcopy", uri, "-"))
	}
	f.StopNodes(syscall.SIGKILL, nodeB)
	f.AwaitDegraded(nodeA)
	load.WaitForSeconds(1)
	f.StartNodes(nodeB)
	f.requireBackup(uris[0], contents[0])
	f.AwaitInSync()
	f.requireBackup(uris[1], contents[1])
	load.Finish()
	require.False(t, slices.Equal(contents[0], f.runTool("nbdcopy", f.formatURI("vm00"), "-")), "the guest has changed nothing")
}
