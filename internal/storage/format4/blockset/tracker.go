// Package blockset tracks the blocks of one replica that must be compared with the peer's, and why.
package blockset

import (
	"fmt"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/writelog"
)

// Kinds is a bit mask of block sets, and of the defects of a volume. The values are stored.
type Kinds uint8

// The block sets.
const (
	// Dirty holds the blocks of writes that only one node may have.
	Dirty Kinds = 1
	// Unresolved holds the blocks that may differ although no log lists them: the regions
	// that were marked at a power loss, or all blocks of a volume with a defect.
	Unresolved Kinds = 4
	// Accepted holds the blocks whose checksums are no evidence against the peer's bytes: a sole node
	// has accepted a torn write, or an operator has promoted a node whose metadata was rolled back.
	Accepted Kinds = 32
	// Rejected holds the blocks that were found without a good copy, so that no later
	// crash makes their content acceptable. Only a write or a checksum match ends that.
	Rejected Kinds = 64

	// AwaitingMerge selects the sets that a comparison ends.
	AwaitingMerge = Dirty | Unresolved | Accepted
)

// The defects are a state of the whole volume, and apply to the blocks that are still Unresolved.
const (
	// Outdated means that the checksums may be those of an older version.
	Outdated Kinds = 8
	// Restored means that the image lacks writes which it had synced.
	Restored Kinds = 16

	Defects = Outdated | Restored
)

// LostSum marks a block whose checksum is unusable in both files of the table. No Tracker holds it.
const LostSum Kinds = 128

// Assumed marks an Accepted block of a replica that has only accepted torn writes, so its checksums are current. No Tracker holds it.
const Assumed Kinds = 2

// format2Precaution is a set of format 2, whose blocks count as Dirty.
const format2Precaution Kinds = 2

// format2SetCount is the number of sets that format 2 stored, one for each bit of Kinds.
const format2SetCount = 7

var setKinds = [...]Kinds{Dirty, Unresolved, Accepted, Rejected}

// unresolvedIndex is the index of Unresolved in setKinds.
const unresolvedIndex = 1

// Has reports whether k includes any of kinds.
func (k Kinds) Has(kinds Kinds) bool { return k&kinds != 0 }

// HasAll reports whether k includes each of kinds.
func (k Kinds) HasAll(kinds Kinds) bool { return k&kinds == kinds }

// Tracker holds the block sets of one replica. A compared block leaves them only once a
// checkpoint has made the result durable on both nodes. The zero value is empty.
type Tracker struct {
	sets    [len(setKinds)]rangeset.Set
	defects Kinds
	// compared awaits the next checkpoint, and covered the one at coveredPosition.
	compared, covered rangeset.Set
	coveredPosition   writelog.Position
}

func (t *Tracker) forEach(kinds Kinds, visit func(kind Kinds, set *rangeset.Set)) {
	for index, kind := range setKinds {
		if kinds.Has(kind) {
			visit(kind, &t.sets[index])
		}
	}
}

// GetDefects returns the volume's defects, which end with the last Unresolved block.
func (t *Tracker) GetDefects() Kinds {
	if t.sets[unresolvedIndex].IsEmpty() {
		return 0
	}
	return t.defects
}

// Overlaps reports whether any of kinds applies to one of blocks.
func (t *Tracker) Overlaps(kinds Kinds, blocks rangeset.Range) bool { return t.Find(blocks).Has(kinds) }

// Add inserts blocks into each of kinds, which voids an earlier comparison. A defect makes them Unresolved.
func (t *Tracker) Add(kinds Kinds, blocks rangeset.Range) {
	kinds = t.prepareSets(kinds)
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { set.Add(blocks) })
	if kinds.Has(AwaitingMerge) {
		removeRange(&t.compared, blocks)
		removeRange(&t.covered, blocks)
	}
}

// AddSet is Add for a set of blocks.
func (t *Tracker) AddSet(kinds Kinds, blocks *rangeset.Set) {
	if blocks.IsEmpty() {
		return
	}
	kinds = t.prepareSets(kinds)
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { set.AddSet(blocks) })
	if kinds.Has(AwaitingMerge) {
		t.compared.RemoveSet(blocks)
		t.covered.RemoveSet(blocks)
	}
}

// prepareSets stores the defects among kinds, and returns the sets that kinds stands for.
func (t *Tracker) prepareSets(kinds Kinds) Kinds {
	t.defects = t.GetDefects() | kinds&Defects
	if kinds.Has(Defects) {
		kinds |= Unresolved
	}
	if kinds.Has(format2Precaution) {
		kinds |= Dirty
	}
	return kinds
}

// Remove deletes blocks from each set of kinds.
func (t *Tracker) Remove(kinds Kinds, blocks rangeset.Range) {
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { removeRange(set, blocks) })
}

func removeRange(set *rangeset.Set, blocks rangeset.Range) {
	if !set.IsEmpty() {
		set.Remove(blocks)
	}
}

// Retain deletes the blocks that kept lacks from each set of kinds.
func (t *Tracker) Retain(kinds Kinds, kept *rangeset.Set) {
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { set.RetainSet(kept) })
}

// Find returns the sets that have a block of blocks, and the defects that apply to one.
func (t *Tracker) Find(blocks rangeset.Range) (found Kinds) {
	for index, kind := range setKinds {
		if t.sets[index].Overlaps(blocks) {
			found |= kind
		}
	}
	if found.Has(Unresolved) {
		found |= t.defects
	}
	return found
}

// Collect returns the union of the sets of kinds.
func (t *Tracker) Collect(kinds Kinds) *rangeset.Set {
	var union rangeset.Set
	t.forEach(kinds, func(_ Kinds, set *rangeset.Set) { union.AddSet(set) })
	return &union
}

// Count returns the size of the union of extra and the sets of kinds. Dirty may be large, and is neither copied nor walked.
func (t *Tracker) Count(kinds Kinds, extra *rangeset.Set) int64 {
	others := t.Collect(kinds &^ Dirty)
	others.AddSet(extra)
	count := others.Count()
	t.forEach(kinds&Dirty, func(_ Kinds, dirty *rangeset.Set) { count += dirty.Count() - others.CountShared(dirty) })
	return count
}

// CollectUncompared is Collect without the blocks whose comparison awaits a checkpoint.
func (t *Tracker) CollectUncompared(kinds Kinds) *rangeset.Set {
	blocks := t.Collect(kinds)
	blocks.RemoveSet(&t.compared)
	blocks.RemoveSet(&t.covered)
	return blocks
}

// MarkCompared records that blocks are equal on both nodes, though not yet durable.
func (t *Tracker) MarkCompared(blocks rangeset.Range) {
	t.compared.Add(blocks)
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
	t.compared.Clear()
	t.covered.Clear()
}

// Encode returns each set in the portable Roaring format, and then one byte with the defects.
func (t *Tracker) Encode() (encoded [][]byte) {
	for index := range t.sets {
		encoded = append(encoded, t.sets[index].Encode())
	}
	return append(encoded, []byte{byte(t.GetDefects())})
}

// Decode fills an empty tracker with a result of Encode, or with the sets of format 2.
func (t *Tracker) Decode(encoded [][]byte) error {
	kinds := setKinds
	switch {
	case len(encoded) == format2SetCount:
		return t.decodeSets(encoded, func(index int) Kinds { return 1 << index })
	case len(encoded) != len(kinds)+1 || len(encoded[len(kinds)]) != 1:
		return fmt.Errorf("got %d parts of block sets, expected %d and one byte of defects", len(encoded), len(kinds))
	}
	kinds[unresolvedIndex] |= Kinds(encoded[len(kinds)][0]) & Defects
	return t.decodeSets(encoded[:len(kinds)], func(index int) Kinds { return kinds[index] })
}

func (t *Tracker) decodeSets(encoded [][]byte, getKinds func(index int) Kinds) error {
	for index, content := range encoded {
		set, err := rangeset.Decode(content)
		if err != nil {
			return err
		}
		t.AddSet(getKinds(index), set)
	}
	return nil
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
	clone := &Tracker{defects: t.defects}
	for index := range t.sets {
		if !t.sets[index].IsEmpty() {
			clone.sets[index] = *t.sets[index].Clone()
		}
	}
	return clone
}
