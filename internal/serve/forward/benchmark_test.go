package forward

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// nullDevice completes each request at once. It reuses its buffers, so a benchmark measures only the way to it.
type nullDevice struct{ free [][]byte }

func (d *nullDevice) Size() int64                   { return volumeSize }
func (d *nullDevice) Submit(request *block.Request) { request.OnDone() }

func (d *nullDevice) Admit(request *block.Request) bool {
	if len(d.free) == 0 {
		d.free = append(d.free, make([]byte, block.MaxChunkSize))
	}
	last := len(d.free) - 1
	request.Data, d.free = d.free[last][:request.Length], d.free[:last]
	return true
}

func (d *nullDevice) Release(request *block.Request) {
	d.free, request.Data = append(d.free, request.Data), nil
}

// BenchmarkOwnGuest measures what the Router and the Gate add to a request of the primary's own guests.
func BenchmarkOwnGuest(b *testing.B) {
	primary, _ := newPair(b)
	primary.promote(&nullDevice{})
	for _, device := range []block.Device{&nullDevice{}, primary.routers[0]} {
		b.Run(fmt.Sprintf("%T", device), func(b *testing.B) {
			b.ReportAllocs()
			primary.loops[0].Call(func() {
				request := newRequest(block.OpWrite, 0, block.Size)
				request.OnDone = func() {}
				for range b.N {
					device.Admit(&request)
					device.Submit(&request)
					device.Release(&request)
				}
			})
		})
	}
}

// BenchmarkForwarded measures the time that forwarding adds, over TLS on loopback, with a closed loop on each volume.
func BenchmarkForwarded(b *testing.B) {
	primary, secondary := newPair(b)
	var devices []block.Device
	for range volumeCount {
		devices = append(devices, &nullDevice{})
	}
	primary.promote(devices...)
	for volume := range laneCount {
		receive(b, secondary.submit(volume, newRequest(block.OpFlush, 0, 0), 0))
	}
	for _, op := range []block.Op{block.OpWrite, block.OpRead} {
		for _, length := range []int64{block.Size, block.MaxChunkSize} {
			for _, busyCount := range []int{1, 8, volumeCount} {
				name := map[block.Op]string{block.OpWrite: "write", block.OpRead: "read"}[op]
				b.Run(fmt.Sprintf("%s-%dk-%d-volumes", name, length>>10, busyCount), func(b *testing.B) {
					b.SetBytes(length)
					latencies := runClosedLoops(b, secondary, newRequest(op, 0, length), busyCount)
					slices.Sort(latencies)
					b.ReportMetric(float64(latencies[len(latencies)/2])/1e3, "p50-µs")
					b.ReportMetric(float64(latencies[len(latencies)*99/100])/1e3, "p99-µs")
				})
			}
		}
	}
}

// runClosedLoops returns the latencies of b.N requests, of which each of busyCount volumes has one in flight.
func runClosedLoops(b *testing.B, n *testNode, template block.Request, busyCount int) []time.Duration {
	latencies, guestMemory := make([]time.Duration, b.N), make([]byte, template.Length)
	var startedCount atomic.Int64
	var volumes sync.WaitGroup
	volumes.Add(busyCount)
	for volume := range busyCount {
		loop, router, request := n.loops[volume], n.routers[uint64(volume)], template
		var index int64
		var startedAt time.Time
		submit := func() {
			copy(request.Data, guestMemory)
			router.Submit(&request)
		}
		start := func() {
			if index, startedAt = startedCount.Add(1)-1, time.Now(); index >= int64(b.N) {
				volumes.Done()
			} else if router.Admit(&request) {
				submit()
			}
		}
		request.OnAdmit = func() { loop.Defer(submit) }
		request.OnDone = func() {
			if latencies[index] = time.Since(startedAt); request.Err != nil {
				b.Error(request.Err)
			}
			router.Release(&request)
			start()
		}
		loop.Post(start)
	}
	volumes.Wait()
	return latencies
}
