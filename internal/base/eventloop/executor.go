// Package eventloop runs callbacks serially, so that the state they share needs no locks.
//
// Each volume has one Loop, which owns its front-end connections and its disk operations. The link
// to the peer and the control plane have loops of their own. A Group runs them all:
//
//	group.go       the workers, and when one is added
//	inbox.go       the input of a loop
//	ready.go       the order in which loops get their turns
//	worker.go      poll for events, run a turn, spin or sleep
//	policy.go      how long a worker without work spins
//	background.go  the threads of loops that no guest waits for
//	threads.go     the threads of offloaded work
package eventloop

import "time"

// Executor is the part of a Loop that the simulator replaces. Its callbacks
// never run concurrently, and never inside the call that schedules them.
type Executor interface {
	// Post schedules callback, in FIFO order. Any goroutine may call it. A callback
	// that posts itself yields to the loop's other events and to other loops.
	Post(callback func())
	// PostDeferrable is Post for a callback that gains from a larger batch, or for which no guest waits.
	// While the workers are busy, the requests that arrive within maxDelay may run first.
	PostDeferrable(maxDelay time.Duration, callback func())
	// Defer schedules callback, in FIFO order, for the end of the current batch of
	// events, which is where output is flushed. Only the loop's callbacks may call it.
	Defer(callback func())
	// After schedules callback once delay has elapsed. Any goroutine may call it.
	After(delay time.Duration, callback func())
	// Offload runs the blocking function work outside the loop, then done on the loop.
	Offload(work, done func())
	// AnnounceWork precedes the copying, encrypting or writing of byteCount bytes. While a batch that
	// announces many runs, a further thread serves the other loops. Only the loop's callbacks may call it.
	AnnounceWork(byteCount int)
	// ExpectInput says that a transfer continues sooner than a thread would sleep and wake. Only the loop's callbacks may call it.
	ExpectInput()
	// GetWorkerIndex returns a small number that identifies the thread of the current batch. Only the loop's callbacks may call it.
	GetWorkerIndex() int
	// Now returns the time since boot, including time spent suspended.
	Now() time.Duration
}
