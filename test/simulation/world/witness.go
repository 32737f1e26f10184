package world

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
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
	// IsReachableFromClones exempts clones from SetReachable.
	IsReachableFromClones bool
	// OnRefusal, if set, makes the witness full: it follows each swap, which is refused without an effect.
	OnRefusal func()
	// ExtraDelay is added to the duration of each call.
	ExtraDelay time.Duration
	// OnSwap, if set, follows each swap that changes the record.
	OnSwap func(sender block.NodeID, previous, next membership.Record)
	// OnWrite, if set, follows each write that changes the content. sentAt is the time of its call.
	OnWrite func(sentAt time.Duration, previous, next membership.Snapshot)
	// OnDataLoss, if set, follows a restore or a wipe that changes the content.
	OnDataLoss func()
	// HasLostData is set by such a restore or wipe, until a node has confirmed a record.
	HasLostData bool

	world            *World
	snapshot         membership.Snapshot
	incarnationCount int
	isDown           bool
	isUnreachable    [2]bool
	// delayedWrites holds the late commits that became due during an outage.
	delayedWrites []func()
}

// GetSnapshot returns the witness's content, regardless of faults.
func (t *Witness) GetSnapshot() membership.Snapshot { return t.snapshot }

// Restart starts a new incarnation with the same content, as a restart of every member does.
func (t *Witness) Restart() { t.Restore(t.snapshot) }

// Restore starts a new incarnation with the content of backup. Late commits
// survive that, as the requests of a paused client do.
func (t *Witness) Restore(backup membership.Snapshot) {
	isLoss := backup != t.snapshot
	t.incarnationCount++
	t.snapshot = backup
	t.snapshot.Incarnation = fmt.Sprintf("incarnation-%d", t.incarnationCount)
	t.snapshot.IsConfirmedByOperator = false
	t.world.Tracef("witness: restarts with %+v", t.snapshot)
	t.HasLostData = t.HasLostData || isLoss
	if isLoss && t.OnDataLoss != nil {
		t.OnDataLoss()
	}
}

// Confirm is `twindisk fleet confirm-witness`. The caller must know that the witness has lost nothing.
func (t *Witness) Confirm() {
	t.world.Tracef("witness: an operator confirms it")
	t.snapshot.IsConfirmedByOperator = t.snapshot.Record.Term > 0
}

// Wipe empties the witness.
func (t *Witness) Wipe() { t.Restore(membership.Snapshot{}) }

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
func (t *Witness) SetReachable(node block.NodeID, isReachable bool) {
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

// call runs change now, later or never, and returns the snapshot after it.
func (c witnessClient) call(change func()) (membership.Snapshot, error) {
	if err := c.process.beginBlockingCall(); err != nil {
		return membership.Snapshot{}, err
	}
	w, t, node := c.process.world, c.process.world.Witness, c.process.Host.Node
	sentAt := w.now
	write := func() {
		previous := t.snapshot
		change()
		if t.OnWrite != nil && t.snapshot != previous {
			t.OnWrite(sentAt, previous, t.snapshot)
		}
	}
	w.blockedTime += t.ExtraDelay
	isUnreachable := t.isUnreachable[node] && (!c.process.Host.isClone || !t.IsReachableFromClones)
	switch {
	case t.isDown || isUnreachable || w.drawNoise(t.Faults.LostRequestRate):
	case w.drawNoise(t.Faults.LostReplyRate):
		write()
	case w.drawNoise(t.Faults.LateCommitRate):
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

func (c witnessClient) Swap(expected membership.Snapshot, record membership.Record, lease membership.Lease) (membership.Snapshot, error) {
	w, t, node := c.process.world, c.process.world.Witness, c.process.Host.Node
	if t.OnRefusal != nil {
		_, err := c.call(t.OnRefusal)
		return membership.Snapshot{}, cmp.Or(err, membership.ErrSwapRefused)
	}
	return c.call(func() {
		current := &t.snapshot
		if !current.Matches(&expected) {
			w.Tracef("witness: swap from %s expects term %d, and fails at term %d", node, expected.Record.Term, current.Record.Term)
			return
		}
		w.Tracef("witness: %s swaps to %+v and %+v", node, record, lease)
		w.AddToHash(record.Term<<1 | uint64(record.Primary))
		current.IsConfirmedByOperator = current.IsConfirmedByOperator && record == current.Record
		t.HasLostData = t.HasLostData && record.Incarnation != current.Incarnation
		current.Record, current.Lease = record, lease
		if t.OnSwap != nil && record != expected.Record {
			t.OnSwap(node, expected.Record, record)
		}
	})
}

func (c witnessClient) PublishCheckpoints(checkpoints [2]membership.Checkpoint) error {
	w := c.process.world
	expected := w.Witness.snapshot.Checkpoints
	_, err := c.call(func() {
		isUnchanged := w.Witness.snapshot.Checkpoints == expected
		for node, checkpoint := range checkpoints {
			if w.AddToHash(checkpoint.Number); isUnchanged && checkpoint.Supersedes(expected[node]) {
				w.Witness.snapshot.Checkpoints[node] = checkpoint
			}
		}
	})
	return err
}

func (c witnessClient) PublishPosition(record membership.Record, position membership.LogPosition) error {
	w, refusal := c.process.world, membership.ErrRecordChanged
	_, err := c.call(func() {
		current := &w.Witness.snapshot
		if w.AddToHash(position.Batch); current.Record != record || !current.HasConfirmedRecord() {
			return
		}
		if refusal = nil; current.PublishedPosition.IsBelow(position) {
			current.PublishedPosition = position
		}
	})
	return cmp.Or(err, refusal)
}
