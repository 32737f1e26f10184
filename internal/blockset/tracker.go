// Package blockset tracks the blocks of one replica that must be compared with the peer's, and why.
package blockset

import (
	"errors"
	"fmt"

	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/writelog"
)

// Kinds is a bit mask of block sets. The values are stored.
type Kinds uint8

// The block sets.
const (
	// Dirty holds the blocks of writes that only one node may have.
	Dirty Kinds = 1 << iota
	// Unverified holds blocks that are compared as a precaution.
	Unverified
	// Unresolved holds the blocks that may have a write which the log lost with its volatile tail.
	Unresolved
	// Outdated holds the blocks whose checksums may be those of an older version.
	Outdated
	// Restored holds the blocks of an image that lacks writes which it had synced.
	Restored
	// Assumed holds the blocks whose content counts although it may match no record: a sole node
	// has served it, or an operator has promoted a node whose metadata was rolled back.
	Assumed
	// Rejected holds the blocks that were found without a good copy, so that no later
	// crash makes their content acceptable. Only a write or a checksum match ends that.
	Rejected

	kindCount       = iota
	every     Kinds = 1<<kindCount - 1
	// AwaitingMerge selects the sets that a comparison ends.
	AwaitingMerge = every &^ Rejected
	// Untrusted selects the sets that describe the content, and so end with a write.
	Untrusted = Unresolved | Outdated | Restored
)

// Has reports whether k includes any of kinds.
func (k Kinds) Has(kinds Kinds) bool { return k&kinds != 0 }

// HasAll reports whether k includes each of kinds.
func (k Kinds) HasAll(kinds Kinds) bool { return k&kinds == kinds }

// Tracker holds the block sets of one replica. A compared block leaves them only once a
// checkpoint has made the result durable on both nodes. The zero value is empty.
type Tracker struct {
	sets [kindCount]rangeset.Set
	// compared awaits the next checkpoint, and covered the one at coveredPosition.
	compared, covered rangeset.Set
	coveredPosition   writelog.Position
}

func (t *Tracker) forEach(kinds Kinds, visit func(kind Kinds, set *rangeset.Set)) {
	for index := range t.sets {
		if kind := Kinds(1 << index); kinds.Has(kind) {
			visit(kind, &t.sets[index])
		}
	}
}

// Overlaps reports whether any of kinds contains one of blocks.
func (t *Tracker) Overlaps(kinds Kinds, blocks rangeset.Range) (overlaps bool) {
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { overlaps = overlaps || set.Overlaps(blocks) })
	return overlaps
}

// Add inserts blocks into each of kinds, which voids an earlier comparison.
func (t *Tracker) Add(kinds Kinds, blocks rangeset.Range) {
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { set.Add(blocks) })
	if kinds.Has(AwaitingMerge) {
		removeRange(&t.compared, blocks)
		removeRange(&t.covered, blocks)
	}
}

// Remove deletes blocks from each of kinds.
func (t *Tracker) Remove(kinds Kinds, blocks rangeset.Range) {
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { removeRange(set, blocks) })
}

func removeRange(set *rangeset.Set, blocks rangeset.Range) {
	if !set.IsEmpty() {
		set.Remove(blocks)
	}
}

// Retain deletes the blocks that kept lacks from each of kinds.
func (t *Tracker) Retain(kinds Kinds, kept *rangeset.Set) {
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { set.RetainSet(kept) })
}

// Find returns the sets that have a block of blocks.
func (t *Tracker) Find(blocks rangeset.Range) (found Kinds) {
	t.forEach(every, func(kind Kinds, set *rangeset.Set) {
		if set.Overlaps(blocks) {
			found |= kind
		}
	})
	return found
}

// Collect returns the union of kinds.
func (t *Tracker) Collect(kinds Kinds) *rangeset.Set {
	var union rangeset.Set
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { union.AddSet(set) })
	return &union
}

// MarkCompared records that blocks are equal on both nodes, though not yet durable.
func (t *Tracker) MarkCompared(blocks rangeset.Range) {
	if t.compared.Add(blocks); faultpoint.IsActive("forget-before-checkpoint") {
		t.Remove(AwaitingMerge, blocks)
	}
}

// HasCompared reports that a comparison awaits a checkpoint.
func (t *Tracker) HasCompared() bool { return !t.compared.IsEmpty() || !t.covered.IsEmpty() }

// BeginCheckpoint reports that a sync at position starts on both nodes after this call.
func (t *Tracker) BeginCheckpoint(position writelog.Position) {
	if t.covered.IsEmpty() && !t.compared.IsEmpty() {
		t.covered, t.compared, t.coveredPosition = t.compared, rangeset.Set{}, position
	}
}

// FinishCheckpoint reports that both nodes have synced position. It removes and returns
// the blocks whose comparison that has made durable, or nil.
func (t *Tracker) FinishCheckpoint(position writelog.Position) *rangeset.Set {
	if t.covered.IsEmpty() || position < t.coveredPosition {
		return nil
	}
	removed := t.covered
	t.covered = rangeset.Set{}
	t.forEach(AwaitingMerge, func(_ Kinds, set *rangeset.Set) { set.RemoveSet(&removed) })
	return &removed
}

// DiscardCompared voids the comparisons that no checkpoint has finished.
func (t *Tracker) DiscardCompared() {
	if !faultpoint.IsActive("comparison-outlives-connection") {
		t.compared.Clear()
		t.covered.Clear()
	}
}

// Encode returns each set in the portable Roaring format.
func (t *Tracker) Encode() (encoded [][]byte) {
	t.forEach(every, func(_ Kinds, set *rangeset.Set) { encoded = append(encoded, set.Encode()) })
	return encoded
}

// Decode replaces the sets with a result of Encode.
func (t *Tracker) Decode(encoded [][]byte) (err error) {
	if len(encoded) != kindCount {
		return fmt.Errorf("got %d block sets, expected %d", len(encoded), kindCount)
	}
	for index, content := range encoded {
		set, decodeErr := rangeset.Decode(content)
		if err = errors.Join(err, decodeErr); decodeErr == nil {
			t.sets[index] = *set
		}
	}
	return err
}

// IsEmpty reports that no set has a block.
func (t *Tracker) IsEmpty() bool {
	for index := range t.sets {
		if !t.sets[index].IsEmpty() {
			return false
		}
	}
	return true
}

// Clone returns the sets without their comparisons. It is as cheap as rangeset.Set.Clone, and another goroutine may encode the result.
func (t *Tracker) Clone() *Tracker {
	clone := &Tracker{}
	for index := range t.sets {
		if !t.sets[index].IsEmpty() {
			clone.sets[index] = *t.sets[index].Clone()
		}
	}
	return clone
}
