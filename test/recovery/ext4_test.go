package recovery

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

const ext4Size = 32 * mib

// appendScript writes records from index %d until the file /tmp/stop exists. The holes between them give the file an extent block,
// which ends with its own CRC32C, as the superblock does.
const appendScript = `
	mount -t ext4 /dev/vda /mnt
	(
		index=%d
		while [ ! -e /tmp/stop ]; do
			echo "record $index" | dd of=/mnt/file bs=4096 seek=$((2 * index)) conv=notrunc,fsync 2>/dev/null
			echo "synced record $index."
			index=$((index + 1))
			usleep 50000
		done
	) &
	read line
	touch /tmp/stop
	wait
	umount /mnt`

// ext4Guest appends to a file of a Linux guest on vm00.
type ext4Guest struct {
	*pairtest.Pair
	t  *testing.T
	vm *qemuvm.VM
	// syncedCount is the number of records whose fsync has returned.
	syncedCount int
}

func (g *ext4Guest) bootVM() {
	socket := g.LoadConfig(g.AwaitInSync()).VhostSocketPath("vm00")
	g.vm = qemuvm.Start(g.t, qemuvm.Options{Socket: socket, Script: fmt.Sprintf(appendScript, g.syncedCount)})
}

// awaitRecords returns once the guest has synced count records beyond those that it has printed so far.
func (g *ext4Guest) awaitRecords(count int) {
	g.countSyncedRecords()
	g.vm.WaitForLine("synced record " + strconv.Itoa(g.syncedCount+count) + ".")
}

func (g *ext4Guest) countSyncedRecords() {
	for _, line := range g.vm.Lines() {
		var index int
		if _, err := fmt.Sscanf(line, "synced record %d.", &index); err == nil {
			g.syncedCount = max(g.syncedCount, index+1)
		}
	}
}

// requireIntact checks what a client reads from the volume, and that both images hold that.
func (g *ext4Guest) requireIntact() {
	g.countSyncedRecords()
	primary := g.AwaitInSync()
	content, err := g.ReadVolume(primary, "vm00", 0, ext4Size)
	require.NoError(g.t, err)
	path := filepath.Join(g.t.TempDir(), "ext4.img")
	require.NoError(g.t, os.WriteFile(path, content, 0o600))
	runProgram(g.t, "/sbin/e2fsck", "-p", "-E", "journal_only", path)
	runProgram(g.t, "/sbin/e2fsck", "-f", "-n", path)
	file, err := exec.Command("/sbin/debugfs", "-R", "cat file", path).Output()
	require.NoError(g.t, err)
	for index := range g.syncedCount {
		record := file[min(2*index*block.Size, len(file)):]
		require.True(g.t, bytes.HasPrefix(record, fmt.Appendf(nil, "record %d\n", index)), "record %d of %d is lost", index, g.syncedCount)
	}
	require.Contains(g.t, []int{0, 1}, g.StartCommand(primary, "verify", "run").AwaitExitCode())
	g.RequireIdentical("vm00")
	for _, report := range g.ListReports(primary) {
		require.True(g.t, report.Repaired || report.Cause == divergence.Unverified, "%+v", report)
	}
}

func TestExt4SurvivesCrashesPowerLossAndRestoredImage(t *testing.T) {
	t.Parallel()
	g := &ext4Guest{Pair: pairtest.Start(t, 1, ext4Size, pairtest.DelayTakeover), t: t}
	emptyPath := filepath.Join(t.TempDir(), "empty.img")
	runProgram(t, "/sbin/mkfs.ext4", "-q", "-b", "4096", "-O", "metadata_csum", emptyPath, strconv.Itoa(ext4Size/block.Size))
	g.WriteVolume(g.AwaitInSync(), "vm00", 0, []byte(pairtest.ReadText(emptyPath)))

	g.bootVM()
	g.awaitRecords(10)
	for _, nodeCount := range []int{1, 2} {
		g.KillNodes(pairtest.Nodes[:nodeCount]...)
		g.StartNodes(pairtest.Nodes[:nodeCount]...)
		require.Equal(t, nodeA, g.AwaitInSync())
		g.awaitRecords(3)
	}
	g.KillNodes(pairtest.Nodes...)
	g.vm.Kill()
	g.LosePower(1, pairtest.Nodes...)
	g.StartNodes(pairtest.Nodes...)
	g.requireIntact()

	primary := g.AwaitInSync()
	imagePath := g.GetImagePath(primary, "vm00")
	backup := g.ReadImage(imagePath, 0, ext4Size)
	g.bootVM()
	g.awaitRecords(10)
	g.vm.SendLine("stop")
	g.vm.RequireSuccess()
	g.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
	g.WriteImage(imagePath, 0, backup)
	g.StartNodes(pairtest.Nodes...)
	g.requireIntact()
}
