package metrics

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/throttle"
)

// offsetDevice sends the offset of each submitted request.
type offsetDevice struct {
	nullDevice
	offsets chan int64
}

func (d offsetDevice) Submit(request *block.Request) { d.offsets <- request.Offset }

func TestWriteGateDelaysTheWatchedWriteAndLaterRequests(t *testing.T) {
	loop, device, prepared := startLoop(t), offsetDevice{offsets: make(chan int64, 5)}, make(chan struct{})
	meter := new(Recorder).AddMeter("vm", loop, throttle.NewDevice(device, loop))
	var writeCount, watchedWriteCount atomic.Uint64
	watchedWriteCount.Store(2)
	meter.SetWriteCount(&writeCount)
	meter.SetWriteGate(&watchedWriteCount, func() { <-prepared })
	loop.Call(func() {
		for offset, op := range []block.Op{block.OpWrite, block.OpRead, block.OpZero, block.OpFlush} {
			meter.Submit(&block.Request{Op: op, Offset: int64(offset)})
		}
	})
	require.Len(t, device.offsets, 2)
	close(prepared)
	loop.Post(func() { meter.Submit(&block.Request{Op: block.OpWrite, Offset: 4}) })
	for expected := range int64(5) {
		require.Equal(t, expected, <-device.offsets)
	}
}
