package backup_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/qemuvm"
)

var backupCount = flag.Int("backups", 2, "the number of backups that TestBackupsOfALinuxGuest takes")

const (
	guestVolumeSize = 64 << 20
	// The file system leaves the last block to the raw counter.
	rawCounterOffset = guestVolumeSize - 4096
	keptFileCount    = 10
)

// writerScript runs steps 1, 2 and so on. Each makes these changes durable, in this order: the raw counter, a new file, and the
// counter file. A second process rewrites, discards and misaligns data as fast as it can.
var writerScript = fmt.Sprintf(`
	mount -t ext4 -o discard /dev/vda /mnt
	cd /mnt
	dd if=/dev/urandom of=/tmp/noise bs=1M count=3 status=none
	while :; do
		cp /tmp/noise bulk.new
		dd if=/tmp/noise of=bulk.new bs=65536 count=16 seek=7 conv=notrunc,fsync status=none
		mv bulk.new bulk
	done &
	step=1
	while :; do
		echo $step | dd of=/dev/vda bs=4096 seek=%d conv=sync,fsync status=none
		seq $step $((step + 2000)) | dd of=file$step conv=fsync status=none
		echo $step | dd of=counter.new conv=fsync status=none
		mv counter.new counter
		sync .
		rm -f file$((step - %d))
		[ $step != %[2]d ] || echo running
		step=$((step + 1))
	done`, rawCounterOffset/4096, keptFileCount)

func parseCounter(t *testing.T, content []byte) int {
	value, err := strconv.Atoi(string(bytes.TrimRight(content, "\n\x00")))
	require.NoError(t, err)
	return value
}

func (f fixture) readLiveCounter() int {
	content, err := f.ReadVolume(nodeA, "vm00", rawCounterOffset, 4096)
	require.NoError(f.t, err)
	return parseCounter(f.t, content)
}

// checkBackup replays the journal of the image at path, and requires a state that the guest had between two raw counters.
// It returns the value of the counter file.
func (f fixture) checkBackup(path string, minRawCounter, maxRawCounter int) int {
	t := f.t
	rawCounter := parseCounter(t, f.ReadImage(path, rawCounterOffset, 4096))
	require.True(t, minRawCounter <= rawCounter && rawCounter <= maxRawCounter, "the raw counter is %d, expected %d to %d", rawCounter, minRawCounter, maxRawCounter)

	// The replay also frees orphaned inodes, and may then exit with 1.
	output, err := exec.Command("/sbin/e2fsck", "-p", "-E", "journal_only", path).CombinedOutput()
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != 1 {
		require.NoError(t, err, "%s", output)
	}
	require.Contains(t, string(output), "recovering journal")
	f.runTool("/sbin/e2fsck", "-f", "-n", path)

	readFile := func(name string) []byte { return f.runTool("/sbin/debugfs", "-R", "cat "+name, path) }
	counter := parseCounter(t, readFile("counter"))
	require.Contains(t, []int{rawCounter - 1, rawCounter}, counter)
	for step := counter - keptFileCount + 1; step <= counter; step++ {
		var expected strings.Builder
		for number := step; number <= step+2000; number++ {
			fmt.Fprintln(&expected, number)
		}
		require.True(t, expected.String() == string(readFile(fmt.Sprint("file", step))), "file%d is wrong", step)
	}
	require.Empty(t, readFile(fmt.Sprint("file", rawCounter+1)))
	return counter
}

func TestBackupsOfALinuxGuest(t *testing.T) {
	f := startFixture(t, 0, guestVolumeSize)
	directory := t.TempDir()
	backupPath, replayedPath := filepath.Join(directory, "backup.img"), filepath.Join(directory, "replayed.img")
	f.runTool("truncate", "-s", fmt.Sprint(guestVolumeSize), backupPath)
	f.runTool("/sbin/mkfs.ext4", "-q", "-b", "1024", backupPath, fmt.Sprint(guestVolumeSize>>20-1, "M"))
	f.RunCommand(nodeA, 0, "volume", "import", "vm00", backupPath, "--format", "raw", "--sparse")
	vm := qemuvm.Start(t, qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), Script: writerScript})
	vm.WaitForLine("running")
	awaitSteps := func() {
		minCounter := f.readLiveCounter() + 3
		f.WaitUntil("the guest makes progress", func() bool { return f.readLiveCounter() >= minCounter })
	}
	awaitSteps()

	var counter int
	for index := range *backupCount {
		minRawCounter := f.readLiveCounter()
		uri := f.createSnapshot("vm00", "nightly")[0]
		maxRawCounter := f.readLiveCounter()
		awaitSteps() // A copy of the volume itself now fails the checks.
		copyTools[index%len(copyTools)](f, uri, backupPath)
		usedBytes := f.GetStatus(nodeA).Snapshots[0].UsedBytes
		f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "nightly")
		f.runTool("cp", backupPath, replayedPath)
		counter = f.checkBackup(replayedPath, minRawCounter, maxRawCounter)
		t.Logf("backup %d holds step %d; the guest is at step %d, and overwrote %d KiB", index, counter, f.readLiveCounter(), usedBytes>>10)
	}
	vm.Kill()
	require.NotContains(t, strings.Join(vm.Lines(), "\n"), "I/O error")

	f.RunCommand(nodeA, 0, "volume", "import", "restored", backupPath, "--format", "raw")
	restored := qemuvm.Start(t, qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/restored.sock"), Script: `
		mount -t ext4 /dev/vda /mnt
		step=$(cat /mnt/counter)
		seq $step $((step + 2000)) | cmp - /mnt/file$step
		echo "restored step $step"
		cp /mnt/file$step /mnt/copy
		umount /mnt`})
	require.Equal(t, fmt.Sprint(counter), restored.WaitForLine("restored step "))
	restored.RequireSuccess()
	f.RequireIdentical("restored") // This waits until the images have the writes of the unmount, which may be only in the log.
	f.runTool("/sbin/e2fsck", "-f", "-n", f.GetImagePath(nodeB, "restored"))
}
