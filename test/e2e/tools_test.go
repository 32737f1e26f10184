package e2e_test

import (
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func TestLinuxGuestLeavesCleanExt4OnSecondary(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	p.a.formatExt4("vm00")
	vm := p.a.startVM("vm00", `
		mount -t ext4 /dev/vda /mnt
		for index in $(seq 100); do echo $index >/mnt/small$index; done
		dd if=/dev/urandom of=/mnt/deleted bs=1M count=2 conv=fsync
		dd if=/dev/urandom bs=1M count=3 | base64 >/mnt/large
		rm /mnt/deleted
		sync
		fstrim /mnt
		echo "checksum: $(head -c -1 /mnt/large | md5sum)"
		umount /mnt`)
	checksum := vm.WaitForLine("checksum: ")
	vm.RequireSuccess()
	content := runCommand(t, "/sbin/debugfs", "-R", "cat large", p.b.checkExt4("vm00"))
	require.Equal(t, checksum, fmt.Sprintf("%x  -", md5.Sum([]byte(content))))
	p.requireIdenticalCopies()
}

func TestOperatorUsesStockToolsOverNBD(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 4, VolumeSize: selectSize[int64](16*mib, 1024*mib)})
	size := p.a.getStatus().Volumes[0].Size
	directory := t.TempDir()
	rawPath, qcow2Path := filepath.Join(directory, "raw"), filepath.Join(directory, "qcow2")
	data := pairtest.GenerateData(1, int(size))
	clear(data[size/4 : size/2])
	require.NoError(t, os.WriteFile(rawPath, data, 0o600))

	runCommand(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", rawPath, qcow2Path)
	runCommand(t, "qemu-img", "convert", "-n", "-W", "-f", "qcow2", "-O", "raw", qcow2Path, p.a.formatNBDURI("vm00"))
	runCommand(t, "nbdcopy", "--connections=4", "--flush", p.a.formatNBDURI("vm00"), p.a.formatNBDURI("vm01"))
	p.AwaitWriteBack(p.b.id)
	for _, volume := range []string{"vm00", "vm01"} {
		runCommand(t, "cmp", rawPath, p.b.settings.ImagePath(volume))
	}

	arguments := []string{"-f", "raw", p.a.formatNBDURI("vm02")}
	for _, command := range []string{
		"write -P 1 0 3M", "write -f -P 2 4099 1001", "discard 1M 1M", "write -z 8192 513", "flush",
		"read -P 1 0 4099", "read -P 2 4099 1001", "read -P 1 5100 3092", "read -P 0 8192 513", "read -P 0 1M 1M", "read -P 1 2M 1M",
	} {
		arguments = append(arguments, "-c", command)
	}
	runCommand(t, "qemu-io", arguments...)
	type extent struct{ Offset, Length, Type int64 }
	const holeAndZero = 3
	var extents []extent
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, "nbdinfo", "--map", "--json", p.a.formatNBDURI("vm02"))), &extents))
	require.Equal(t, []extent{{0, mib, 0}, {mib, mib, holeAndZero}, {2 * mib, mib, 0}, {3 * mib, size - 3*mib, holeAndZero}}, extents)

	runCommand(t, "fio", "--name=verify", "--ioengine=nbd", "--uri="+p.a.formatNBDURI("vm03"), "--size="+strconv.FormatInt(size, 10),
		"--rw=randwrite", "--bsrange=512-256k", "--iodepth=32", "--fsync=64", "--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0")
	p.requireIdenticalCopies()
}

func TestOtherUsersCannotOpenSocketsOrImages(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	p.a.openNBD("vm00").writeAndFlush(0, pairtest.GenerateData(1, mib))
	var checkedNames []string
	require.NoError(t, filepath.Walk(p.Directory, func(path string, info fs.FileInfo, err error) error {
		if os.IsNotExist(err) {
			return nil // A temporary file was renamed.
		}
		require.NoError(t, err)
		if info.Mode().Type() == fs.ModeSocket || strings.HasSuffix(path, ".img") || strings.HasSuffix(path, ".key") || strings.Contains(path, "/metadata") {
			require.Zero(t, info.Mode().Perm()&0o007, "%s has mode %v", path, info.Mode())
			checkedNames = append(checkedNames, info.Name())
		}
		return nil
	}))
	require.Subset(t, checkedNames, []string{"nbd.sock", "control.sock", "vm00.sock", "vm00.img", "node.key", "superblock"})
}

func TestGuestsQueueMoreWritesThanFitInMemory(t *testing.T) {
	t.Parallel()
	const volumeCount, poolLimit, processLimit = 40, 128 * mib, 256 * mib
	p := startPair(t, cluster.Options{Volumes: volumeCount, VolumeSize: selectSize[int64](64*mib, 100<<30), Configure: setLongTimeouts})
	guests := p.a.startLoad(volumeCount, "--profile", "saturate", "--block-size", "128KiB", "--depth", selectSize("4000", "10000"))
	var peakPoolBytes, peakProcessBytes [2]int64
	sampleMemory := func() {
		for index, n := range p.getNodes() {
			process, err := procfs.NewProc(n.getPID())
			require.NoError(t, err)
			memory, err := process.NewStatus()
			require.NoError(t, err)
			// RssShmem is the guests' memory.
			peakProcessBytes[index] = max(peakProcessBytes[index], int64(memory.RssAnon+memory.RssFile))
			peakPoolBytes[index] = max(peakPoolBytes[index], n.getStatus().PoolUsedBytes)
		}
	}
	p.WaitUntil("every volume has completed a write", func() bool {
		sampleMemory()
		volumes, err := p.a.service.GetStatistics(t.Context())
		require.NoError(t, err)
		return !slices.ContainsFunc(volumes, func(volume admin.VolumeStatistics) bool { return volume.Operations[block.OpWrite].Bytes == 0 })
	})
	for deadline := time.Now().Add(selectSize(2*time.Second, 20*time.Second)); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		sampleMemory()
	}
	result := guests.Finish()
	t.Logf("peak bytes of a and b: pool %d, process %d; %.0f MB/s, %d writes, of which the slowest guest has %d; longest stall %.0f ms",
		peakPoolBytes, peakProcessBytes, result.WriteBytesPerSecond/1e6, result.Write.Count, result.LeastGuestWrites, result.LongestStallMs)
	require.Positive(t, peakPoolBytes[0])
	require.LessOrEqual(t, max(peakPoolBytes[0], peakPoolBytes[1]), int64(poolLimit))
	require.LessOrEqual(t, max(peakProcessBytes[0], peakProcessBytes[1]), int64(processLimit))
	p.requireIdenticalCopies()
}
