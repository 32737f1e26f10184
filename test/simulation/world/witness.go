package world

import (
	"errors"
	"time"

	"twindisk/internal/membership"
)

// ErrWitnessUnavailable is the error of every failed witness call, whether or not
// the call takes effect.
var ErrWitnessUnavailable = errors.New("the witness did not reply")

// WitnessFaults selects how calls to a reachable witness fail. The rates are
// probabilities per call.
type WitnessFaults struct {
	// LostRequestRate gives an error and no effect.
	LostRequestRate float64
	// LostReplyRate gives an error after the effect.
	LostReplyRate float64
	// LateCommitRate gives an error, and the effect after Config.LateCommitDelay,
	// even if the caller has crashed or become unreachable by then.
	LateCommitRate float64
}

// Witness is the linearizable tiebreaker of the pair.
type Witness struct {
	// Faults may be changed at any time.
	Faults WitnessFaults
	// OnSwap, if set, follows each successful swap.
	OnSwap func(sender membership.Node, previous, next membership.Record)

	world         *World
	snapshot      membership.Snapshot
	isDown        bool
	isUnreachable [2]bool
	// delayedWrites holds the late commits that became due during an outage.
	delayedWrites []func()
}

// GetSnapshot returns the witness's content, regardless of faults.
func (t *Witness) GetSnapshot() membership.Snapshot { return t.snapshot }

// Restore rolls the witness back to snapshot. Late commits survive that, as the requests of a paused client do.
func (t *Witness) Restore(snapshot membership.Snapshot) {
	t.world.Tracef("witness: restored to %+v", snapshot)
	t.snapshot = snapshot
}

// Wipe empties the witness.
func (t *Witness) Wipe() { t.Restore(membership.Snapshot{}) }

// PublishStatus counts a status report of node, if that can reach the witness.
func (t *Witness) PublishStatus(node membership.Node) {
	if !t.isDown && !t.isUnreachable[node] {
		t.snapshot.ReportCounts[node]++
	}
}

// SetDown starts or ends an outage for both nodes.
func (t *Witness) SetDown(isDown bool) {
	t.world.Tracef("witness: down: %t", isDown)
	t.isDown = isDown
	if !isDown {
		for _, write := range t.delayedWrites {
			t.commitLate(t.world.config.WitnessDelay, write)
		}
		t.delayedWrites = nil
	}
}

// SetReachable cuts or heals the path between node and the witness.
func (t *Witness) SetReachable(node membership.Node, isReachable bool) {
	t.world.Tracef("witness: reachable from %s: %t", node, isReachable)
	t.isUnreachable[node] = !isReachable
}

func (t *Witness) commitLate(delay Delay, write func()) {
	t.world.After(t.world.DrawDelay(delay), func() {
		if t.isDown {
			t.delayedWrites = append(t.delayedWrites, write)
		} else {
			write()
		}
	})
}

// witnessClient implements membership.Witness.
type witnessClient struct{ process *Process }

// call runs write now, later or never, and returns the snapshot after it.
func (c witnessClient) call(write func()) (membership.Snapshot, error) {
	if err := c.process.beginBlockingCall(); err != nil {
		return membership.Snapshot{}, err
	}
	w, t, node := c.process.world, c.process.world.Witness, c.process.Host.Node
	switch {
	case t.isDown || t.isUnreachable[node] || w.DrawBool(t.Faults.LostRequestRate):
	case w.DrawBool(t.Faults.LostReplyRate):
		write()
	case w.DrawBool(t.Faults.LateCommitRate):
		t.commitLate(w.config.LateCommitDelay, write)
	default:
		write()
		w.blockedTime += w.DrawDelay(w.config.WitnessDelay)
		return t.snapshot, nil
	}
	w.Tracef("%s: witness call fails", node)
	// Half of the failures are timeouts, and the others are reported earlier.
	w.blockedTime += min(w.DrawDelay(Delay{Min: time.Millisecond, Max: 2 * w.config.WitnessTimeout}), w.config.WitnessTimeout)
	return membership.Snapshot{}, ErrWitnessUnavailable
}

func (c witnessClient) Read() (membership.Snapshot, error) { return c.call(func() {}) }

func (c witnessClient) Swap(expected, next membership.Record, minCounts membership.ReportCounts) (membership.Snapshot, error) {
	w, t, node := c.process.world, c.process.world.Witness, c.process.Host.Node
	return c.call(func() {
		if t.snapshot.Record != expected || !t.snapshot.ReportCounts.Covers(minCounts) {
			w.Tracef("witness: swap from %s expects term %d, and fails at term %d", node, expected.Term, t.snapshot.Record.Term)
			return
		}
		w.Tracef("witness: %s swaps to %+v", node, next)
		w.AddToHash(next.Term<<1 | uint64(next.Primary))
		t.snapshot.Record = next
		if t.OnSwap != nil {
			t.OnSwap(node, expected, next)
		}
	})
}

func (c witnessClient) PublishCheckpoint(node membership.Node, checkpoint membership.Checkpoint) error {
	w := c.process.world
	_, err := c.call(func() {
		w.AddToHash(checkpoint.Number)
		w.Witness.snapshot.Checkpoints[node] = checkpoint
	})
	return err
}
