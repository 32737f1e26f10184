package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Group runs loops on the fewest workers that their load allows. A loop stays on its worker,
// and so in one CPU's cache, until that worker is overloaded or two workers' loads fit one.
type Group struct {
	offloader offloader
	// workers has a fixed length. A worker starts when it gets its first loop.
	workers []*worker
	// isPolling lets busy workers poll instead of sleeping.
	isPolling  atomic.Bool
	isClosed   atomic.Bool
	contention contentionMonitor
	running    sync.WaitGroup
}

// NewGroup returns a group without loops, which uses at most maxWorkerCount threads.
func NewGroup(maxWorkerCount int) (*Group, error) {
	g := &Group{}
	g.contention.open()
	for index := range max(min(maxWorkerCount, runtime.GOMAXPROCS(0)), 1) {
		g.workers = append(g.workers, &worker{group: g, index: index})
	}
	if err := g.workers[0].start(); err != nil {
		g.contention.close()
		return nil, err
	}
	return g, nil
}

// SetPolling selects whether a busy worker polls for its next event. That saves a wake-up of tens of
// microseconds, at the cost of the rest of its core. Any goroutine may call it.
func (g *Group) SetPolling(isPolling bool) { g.isPolling.Store(isPolling) }

// Close waits for the callbacks already posted, but not for offloaded work, and
// releases the group. Its loops must be closed first. A callback must not call it.
func (g *Group) Close() {
	if g.isClosed.Swap(true) {
		return
	}
	for _, w := range g.workers {
		if w.isStarted.Load() {
			w.poller.interrupt()
		}
	}
	g.running.Wait()
	for _, w := range g.workers {
		if w.isStarted.Load() {
			w.poller.close()
		}
	}
	g.offloader.close()
	g.contention.close()
}
