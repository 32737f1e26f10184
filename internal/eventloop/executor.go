// Package eventloop runs callbacks serially, so that the state they share needs no locks.
//
// Each shard has one Loop, which owns the front-end connections, the replication
// link and the disk operations of the shard's volumes.
package eventloop

import "time"

// Executor is the part of a Loop that the simulator replaces. Its callbacks
// never run concurrently, and never inside the call that schedules them.
type Executor interface {
	// Post schedules callback, in FIFO order. Any goroutine may call it. A callback
	// that posts itself yields to the loop's other events and to other loops.
	Post(callback func())
	// PostIdle schedules callback, a short step of background work, for a moment
	// without other events. Under load it runs after a fraction of a millisecond.
	PostIdle(callback func())
	// Defer schedules callback, in FIFO order, for the end of the current batch of
	// events, which is where output is flushed. Only the loop's callbacks may call it.
	Defer(callback func())
	// After schedules callback once delay has elapsed. Any goroutine may call it.
	After(delay time.Duration, callback func())
	// Offload runs the blocking function work outside the loop, then done on the loop.
	Offload(work, done func())
	// Now returns the time since boot, including time spent suspended.
	Now() time.Duration
}
