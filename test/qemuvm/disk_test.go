package qemuvm_test

import (
	"crypto/md5"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/qemuvm"
)

func runE2fsprogs(t *testing.T, name string, arguments ...string) []byte {
	command := exec.Command(filepath.Join("/sbin", name), arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s failed, or is missing (run `make test`):\n%s%s", name, output, &errorOutput)
	return output
}

func TestExt4(t *testing.T) {
	t.Parallel()
	b := startBackend(t)
	imagePath := filepath.Join(t.TempDir(), "disk.img")
	runE2fsprogs(t, "mkfs.ext4", "-q", "-b", "1024", imagePath, "64M")
	image, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	b.disk.WriteBytes(0, image)

	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, Script: `
		cd /sys/block/vda
		echo "properties:" $(cat serial) $(cat queue/logical_block_size queue/physical_block_size queue/write_cache) $(ls mq)
		mount -t ext4 /dev/vda /mnt
		dd if=/dev/urandom of=/mnt/large bs=1M count=6 conv=fsync
		for index in $(seq 100); do echo $index >/mnt/small$index; done
		echo "checksum: $(md5sum </mnt/large)"
		fstrim /mnt
		umount /mnt`})
	require.Equal(t, "vm00 512 4096 write back 0 1", vm.WaitForLine("properties: "))
	checksum := vm.WaitForLine("checksum: ")
	vm.RequireSuccess()

	submitted := b.disk.GetStatistics().Submitted
	require.Positive(t, submitted[block.OpFlush])
	require.Positive(t, submitted[block.OpZero])
	require.NoError(t, os.WriteFile(imagePath, b.disk.ReadBytes(0, diskSize), 0o600))
	runE2fsprogs(t, "e2fsck", "-f", "-n", imagePath)
	require.Equal(t, checksum, fmt.Sprintf("%x  -", md5.Sum(runE2fsprogs(t, "debugfs", "-R", "cat large", imagePath))))
}

func TestDiscardAndResize(t *testing.T) {
	t.Parallel()
	b := startBackend(t)
	b.disk.WriteBytes(0, []byte(strings.Repeat("x", 3*block.Size)))
	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, Script: `
		blkdiscard -o 4096 -l 4096 /dev/vda
		for size in 65 66; do
			echo "waiting for size $size"
			until [ $(cat /sys/block/vda/size) = $((size * 2048)) ]; do sleep 0.1; done
			echo "size $size" | dd of=/dev/vda bs=1M seek=$((size - 1)) conv=fsync
		done`})
	vm.WaitForLine("waiting for size 65")
	b.disk.Grow(65 << 20)
	b.server.NotifyResize()

	// The second resize happens while QEMU is disconnected.
	vm.WaitForLine("waiting for size 66")
	b.server.Close()
	b.disk.Grow(66 << 20)
	b.listen(1)
	vm.RequireSuccess()

	data, zeros := strings.Repeat("x", block.Size), strings.Repeat("\x00", block.Size)
	require.Equal(t, data+zeros+data, string(b.disk.ReadBytes(0, 3*block.Size)))
	require.Equal(t, "size 65", string(b.disk.ReadBytes(64<<20, 7)))
	require.Equal(t, "size 66", string(b.disk.ReadBytes(65<<20, 7)))
}

func TestMemoryHotPlug(t *testing.T) {
	t.Parallel()
	const moduleCount = 9 // More than the eight regions of SET_MEM_TABLE.
	b := startBackend(t)
	// Linux takes user pages from hot-plugged memory first, and direct I/O uses those pages.
	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, Script: `
		while [ ! -e /tmp/stop ]; do
			dd if=/dev/urandom of=/tmp/expected bs=256k count=1 status=none
			dd if=/tmp/expected of=/dev/vda bs=256k oflag=direct status=none
			dd if=/dev/vda bs=256k count=1 iflag=direct status=none | cmp - /tmp/expected
		done &
		echo started
		read line
		until [ $(cat /sys/devices/system/memory/memory*/valid_zones | grep -c ^Movable) = 9 ]; do sleep 0.1; done
		echo plugged
		read line
		touch /tmp/stop
		wait $!`})
	waitForReads := func() {
		minCount := b.disk.GetStatistics().Submitted[block.OpRead] + 6
		require.Eventually(t, func() bool { return b.disk.GetStatistics().Submitted[block.OpRead] >= minCount }, qemuvm.Timeout, 10*time.Millisecond)
	}
	vm.WaitForLine("started")
	for index := range moduleCount {
		require.Empty(t, vm.RunMonitorCommand(fmt.Sprintf("object_add memory-backend-memfd,id=memory%d,size=128M,share=on", index)))
		require.Empty(t, vm.RunMonitorCommand(fmt.Sprintf("device_add pc-dimm,id=dimm%d,memdev=memory%d", index, index)))
	}
	vm.SendLine("")
	vm.WaitForLine("plugged")
	waitForReads()

	require.Eventually(t, func() bool {
		vm.RunMonitorCommand("device_del dimm0") // The guest declines while pages are pinned.
		return !strings.Contains(vm.RunMonitorCommand("info memory-devices"), "dimm0")
	}, qemuvm.Timeout, 500*time.Millisecond)
	waitForReads()

	require.Empty(t, vm.RunMonitorCommand("stop"))
	require.Empty(t, vm.RunMonitorCommand("cont"))
	waitForReads()
	vm.SendLine("")
	vm.RequireSuccess()
	vm.Kill()
	b.server.Close()
	require.NotContains(t, b.getLog(), "WARN", "the device failed and recovered by reconnecting")
}
