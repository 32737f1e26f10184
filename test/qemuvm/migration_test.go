package qemuvm_test

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/qemuvm"
)

// Only the device writes the buffers of these reads, so only its dirty log can make QEMU send them again.
func TestReadsThatCompleteDuringAMigrationReachTheDestination(t *testing.T) {
	t.Parallel()
	const heldCount, readSize = 8, 64 << 10
	b := startBackend(t)
	data := make([]byte, (heldCount+1)*readSize)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	b.disk.WriteBytes(1<<20, data)
	options := qemuvm.Options{IsMigratable: true, Socket: b.socket, QueueCount: 1, Script: `
		echo 2 >/sys/block/vda/queue/nomerges
		echo ready
		read line
		for index in 0 1 2 3 4 5 6 7 8; do
			dd if=/dev/vda of=/tmp/$index bs=64k skip=$((16 + index)) count=1 iflag=direct status=none &
		done
		wait
		echo "digest $(cat /tmp/? | md5sum | cut -c -32) end"
		echo written | dd of=/dev/vda conv=fsync`}
	source := qemuvm.Start(t, options)
	source.WaitForLine("ready")

	held := make(chan func(error), heldCount)
	releaseReads := func() {
		b.disk.SetHook(nil)
		for len(held) > 0 {
			(<-held)(nil)
		}
	}
	defer releaseReads() // After a failure, the server would wait for them.
	b.disk.SetBufferLimit(heldCount)
	b.disk.SetHook(func(_ *block.Request, complete func(error)) { held <- complete })
	source.SendLine("")
	waitForWaitingCount := func(expected int) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Equal(t, [2]int{heldCount, expected}, [2]int{len(held), b.disk.GetStatistics().Waiting}, "held and waiting reads")
		}, qemuvm.Timeout, time.Millisecond)
	}
	waitForWaitingCount(1)
	options.SavePath = filepath.Join(t.TempDir(), "saved")
	source.StartSave(options.SavePath)
	// QEMU has sent all memory once when it stops the queue, which cancels the admission of the last read.
	waitForWaitingCount(0)
	releaseReads()
	source.FinishSave()

	destination := qemuvm.Start(t, options)
	require.Equal(t, fmt.Sprintf("%x end", md5.Sum(data)), destination.WaitForLine("digest "))
	destination.RequireSuccess()
	require.Equal(t, "written", string(b.disk.ReadBytes(0, 7)))
}
