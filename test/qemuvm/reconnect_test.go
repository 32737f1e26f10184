package qemuvm_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/granttest"
	"twindisk/test/qemuvm"
)

const lostWriteText = "the write in flight was not resubmitted"

// holdNextWrite keeps the next write from completing, and returns a function that
// waits for that write and returns its completion function.
func holdNextWrite(b *backend) (awaitWrite func() func(error)) {
	held := make(chan func(error), 1)
	b.disk.SetHook(func(request *block.Request, complete func(error)) {
		if request.Op != block.OpWrite {
			complete(nil)
			return
		}
		b.disk.SetHook(nil)
		held <- complete
	})
	return func() func(error) { return <-held }
}

func TestReconnectWithOutOfOrderCompletions(t *testing.T) {
	t.Parallel()
	b := startBackend(t)
	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, QueueCount: 1, Script: `
		for round in 0 1 2; do
			echo ready
			read line
			echo "round $round" | dd of=/dev/vda bs=4k seek=$round oflag=direct conv=sync status=none &
			until [ $(awk '{ print $2 }' /sys/block/vda/inflight) = 1 ]; do sleep 0.05; done
			dd if=/dev/vda of=/dev/null bs=4k skip=100 count=20 iflag=direct status=none
			echo "reads complete"
			wait $!
		done`})
	countWrites := func() int { return b.disk.GetStatistics().Submitted[block.OpWrite] }
	for round := range 3 {
		vm.WaitForLine("ready")
		awaitWrite := holdNextWrite(b)
		vm.SendLine("")
		vm.WaitForLine("reads complete")
		b.server.Suspend()
		awaitWrite()(block.ErrUnavailable)
		b.server.Close()
		b.listen(1)
		// A server that resumes at the used index repeats a finished read instead. Either
		// it or the guest then reports the ring as corrupt.
		expectedCount := 2 * (round + 1)
		require.Eventually(t, func() bool {
			return countWrites() >= expectedCount || strings.Contains(b.getLog(), "WARN") ||
				strings.Contains(strings.Join(vm.Lines(), "\n"), qemuvm.RingErrorText)
		}, qemuvm.Timeout, 10*time.Millisecond, lostWriteText)
		require.Equal(t, expectedCount, countWrites(), lostWriteText)
	}
	vm.RequireSuccess()
	for round := range int64(3) {
		require.Equal(t, fmt.Sprintf("round %d", round), string(b.disk.ReadBytes(round*block.Size, 7)))
	}
	require.Equal(t, 6, countWrites(), "each write is submitted once before and once after its restart")
}

func TestStaleVMIsRefusedAfterReset(t *testing.T) {
	t.Parallel()
	b := startBackend(t)
	options := qemuvm.Options{Socket: b.socket, AllowReboot: true, Script: `
		echo ready
		read text
		echo $text | dd of=/dev/vda bs=4k oflag=direct conv=sync status=none`}
	staleVM := qemuvm.Start(t, options)
	staleVM.WaitForLine("ready")
	awaitWrite := holdNextWrite(b)
	staleVM.SendLine("stale")
	complete := awaitWrite()
	b.server.Suspend()
	complete(block.ErrUnavailable)
	b.server.Close()
	submitted := b.disk.GetStatistics().Submitted

	b.listen(2)
	b.waitForLog("message 32: "+granttest.ErrFenced.Error(), 2)
	// A reset makes QEMU discard the in-flight region with its stamp.
	staleVM.RunMonitorCommand("system_reset")
	b.waitForLog("message 31: "+granttest.ErrFenced.Error(), 2)
	require.Equal(t, submitted, b.disk.GetStatistics().Submitted)
	staleVM.Kill()

	newVM := qemuvm.Start(t, options)
	newVM.WaitForLine("ready")
	newVM.SendLine("fresh")
	newVM.RequireSuccess()
	require.Equal(t, "fresh", string(b.disk.ReadBytes(0, 5)))
}

func TestResetDuringDaemonRestart(t *testing.T) {
	t.Parallel()
	b := startBackend(t)
	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, Script: `
		echo ready
		read line
		rmmod virtio_blk
		echo "device is reset"
		insmod /modules/*virtio_blk.ko
		echo written | dd of=/dev/vda conv=fsync`})
	vm.WaitForLine("ready")
	b.server.Close()
	vm.SendLine("")
	vm.WaitForLine("device is reset")
	b.listen(1)
	vm.RequireSuccess()
	require.Equal(t, "written", string(b.disk.ReadBytes(0, 7)))
}
