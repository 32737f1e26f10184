// Package world is the deterministic environment in which the simulator runs the
// real node code: two hosts, their disks, the network between them and a witness.
//
// A World has one virtual clock, one event queue and seeded random number generators,
// and uses no goroutines, so a seed and a Config determine the whole run. Separate
// worlds share no mutable state and may run in parallel.
//
// The implementations panic when a caller breaks an interface's contract, such as
// using a file or stream outside its executor, because that is a data race in
// production. The package checks no promise of the product.
package world

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	"twindisk/internal/base/block"
)

// World is one simulated pair with its environment.
type World struct {
	// Hosts is indexed by block.NodeID. Both are powered on, with no process.
	Hosts   [2]*Host
	Network *Network
	Witness *Witness
	// Random is for a simulation's own choices. The world draws its delays and errors from noise,
	// so a change in the product's operations does not change those choices.
	Random *rand.Rand
	// OnTurn, if set, precedes and follows each batch of an executor's callbacks.
	OnTurn func(hasEnded bool)

	noise      *rand.Rand
	config     Config
	now        time.Duration
	queue      eventQueue
	sequence   uint64
	eventCount uint64
	traceHash  uint64
	blocks     blockCache

	// currentExecutor is the executor whose batch is running, if any.
	currentExecutor *Executor
	// blockedTime and blockingDisk describe the blocking calls of the offloaded
	// function that is running: their total duration, and the hung disk they used.
	blockedTime  time.Duration
	blockingDisk *Disk
}

// New returns a world at time 0.
func New(seed uint64, config Config) *World {
	w := &World{config: config, Random: NewRandom(seed)}
	w.noise = NewRandom(w.Random.Uint64())
	w.Network = &Network{world: w}
	w.Witness = &Witness{world: w}
	w.Witness.Wipe()
	for index := range w.Hosts {
		w.Hosts[index] = newHost(w, block.NodeID(index)) //nolint:gosec // index is 0 or 1.
	}
	return w
}

// NewRandom returns the generator for seed.
func NewRandom(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, hashMultiplier)) //nolint:gosec // A seed must replay.
}

// NewProcessRandom returns a generator for the product, without a draw from Random.
func (w *World) NewProcessRandom() *rand.Rand { return NewRandom(w.noise.Uint64()) }

// Now returns the true time, which no host can observe.
func (w *World) Now() time.Duration { return w.now }

// After schedules callback outside any process, so faults do not affect it.
func (w *World) After(delay time.Duration, callback func()) {
	w.schedule(delay, event{callback: callback})
}

func (w *World) schedule(delay time.Duration, next event) {
	w.sequence++
	next.time, next.sequence = w.now+max(delay, 0), w.sequence
	w.queue.push(next)
}

// RunFor runs the events of the next duration, and advances the clock by duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(duration, func() bool { return false })
}

// RunUntil evaluates condition before the first event and after each one. It
// returns true once condition holds, or false when timeout has elapsed.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now + timeout
	for !condition() {
		if len(w.queue) == 0 || w.queue[0].time > deadline {
			w.now = deadline
			return false
		}
		w.runEvent(w.queue.pop())
	}
	return true
}

func (w *World) runEvent(next event) {
	w.now = next.time
	w.eventCount++
	w.AddToHash(uint64(next.time) ^ next.sequence<<40) //nolint:gosec // Only the bits matter.
	switch process := next.process; {
	case process != nil && process.isDead:
	case process != nil && process.isPaused:
		process.heldEvents = append(process.heldEvents, next)
	case next.executor != nil:
		next.executor.deliver(next.callback)
	default:
		next.callback()
	}
}

func (w *World) noteTurn(hasEnded bool) {
	if w.OnTurn != nil {
		w.OnTurn(hasEnded)
	}
}

// EventCount returns the number of events run so far.
func (w *World) EventCount() uint64 { return w.eventCount }

// TraceHash digests the time and order of every event, and all data written to
// disks, streams and the witness. Two runs of one seed must agree on it.
func (w *World) TraceHash() uint64 { return w.traceHash }

const hashMultiplier = 0x9e3779b97f4a7c15

// AddToHash makes value part of TraceHash.
func (w *World) AddToHash(value uint64) {
	w.traceHash = (bits.RotateLeft64(w.traceHash, 23) ^ value) * hashMultiplier
}

// IsTracing reports whether Tracef has an effect. Frequent callers check it first,
// to avoid allocating the arguments.
func (w *World) IsTracing() bool { return w.config.Trace != nil }

// Tracef writes a line with the true time to Config.Trace. It never changes the run.
func (w *World) Tracef(format string, arguments ...any) {
	if w.IsTracing() {
		_, _ = fmt.Fprintf(w.config.Trace, "%11.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// DrawBool returns true with the given probability.
func (w *World) DrawBool(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}

func (w *World) drawNoise(probability float64) bool {
	return probability > 0 && w.noise.Float64() < probability
}

// DrawDelay returns a sample of delay.
func (w *World) DrawDelay(delay Delay) time.Duration {
	limit := delay.Max
	if w.drawNoise(delay.SpikeRate) {
		limit = delay.SpikeMax
	}
	return delay.Min + time.Duration(w.noise.Int64N(int64(max(limit-delay.Min, 0))+1))
}
