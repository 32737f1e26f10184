package guest

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
	"twindisk/internal/tools/guest/content"
)

const (
	// The time between two passes over the buffers in flight. A server without a freeze
	// copy diverges whenever a pass falls between its two reads of a buffer.
	spinMutationInterval  = 10 * time.Microsecond
	sleepMutationInterval = 100 * time.Microsecond
	// maxMutatedCount bounds the operations that one loop lends, and so the time of a pass.
	maxMutatedCount = 256
)

// mutator changes the buffers of writes in flight, on its own thread. A loop lends it an
// operation before submitting it, and reuses the buffer only after it has come back.
// Both sides poll, so that neither ever waits for the other.
type mutator struct {
	lent      chan *operation
	isStopped atomic.Bool
}

func (m *mutator) run(spin bool) {
	var active []*operation
	var spinner cpu.Spinner
	for !m.isStopped.Load() {
		nextPass := readClock() + spinMutationInterval
		for range len(m.lent) {
			active = append(active, <-m.lent)
		}
		remaining := active[:0]
		for _, op := range active {
			if op.isDone.Load() {
				op.vm.loop.returned <- op
				continue
			}
			// The count rises first, so it always covers every version that the buffer held.
			content.SetVersion(op.Data, uint8(op.mutationCount.Add(1)))
			remaining = append(remaining, op)
		}
		active = remaining
		if !spin {
			interval := unix.NsecToTimespec(int64(sleepMutationInterval))
			_ = unix.Nanosleep(&interval, nil) // An interrupted sleep only advances a pass.
		}
		for readClock() < nextPass {
			spinner.Relax()
		}
	}
}
