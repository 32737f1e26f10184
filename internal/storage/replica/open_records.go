package replica

import (
	"slices"
	"sort"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
)

// Record announces a write.
type Record struct {
	Position Position
	Blocks   rangeset.Range
	// Sums has the new checksum of each block. It is empty if all become zeros.
	Sums []checksum.Sum
}

// GetSum returns the new checksum of the block at index.
func (r Record) GetSum(index int64) checksum.Sum {
	if len(r.Sums) == 0 {
		return checksum.Zero
	}
	return r.Sums[index-r.Blocks.First]
}

// openRecord is the part of a record that neither a close nor a later record has ended.
type openRecord struct {
	Record
	isAdopted bool
	// hasFailed means that the guest has got an error for the write. Only this process knows that.
	hasFailed bool
	// isOfOwnSeries means that a start has found the record, and that the node had appended it without its peer.
	isOfOwnSeries bool
}

// slice returns the part of r for blocks, which lie within r.Blocks.
func (r openRecord) slice(blocks rangeset.Range) openRecord {
	if len(r.Sums) > 0 {
		r.Sums = r.Sums[blocks.First-r.Blocks.First:][:blocks.Count]
	}
	r.Blocks = blocks
	return r
}

// openRecords holds each block's newest record, if that is open and no write executes it any more. The zero value is empty.
type openRecords struct {
	// records is sorted by position. No two overlap, and blocks is their union.
	records []openRecord
	blocks  rangeset.Set
}

// search returns the index of the first record whose position exceeds position.
func (o *openRecords) search(position Position) int {
	return sort.Search(len(o.records), func(index int) bool { return o.records[index].Position > position })
}

// insert adds a record, and retains its sums. Where two records overlap, it passes that part of the older one, and the newer one, to supersede.
func (o *openRecords) insert(added openRecord, supersede func(older, newer Record)) {
	o.removeUpTo(added.Position, added.Blocks, func(part Record) {
		if part.Position < added.Position {
			supersede(part, added.Record)
		}
	})
	for _, newer := range o.list(added.Blocks) {
		supersede(added.slice(newer.Blocks).Record, newer.Record)
	}
	var parts []openRecord
	first := added.Blocks.First
	for newer := range o.blocks.Runs(added.Blocks) {
		if newer.First > first {
			parts = append(parts, added.slice(rangeset.Between(first, newer.First)))
		}
		first = newer.End()
	}
	if first < added.Blocks.End() {
		parts = append(parts, added.slice(rangeset.Between(first, added.Blocks.End())))
	}
	o.records = slices.Insert(o.records, o.search(added.Position), parts...)
	o.blocks.Add(added.Blocks)
}

// removeUpTo removes blocks from the records whose position is at most position, and passes each removed part to visit.
func (o *openRecords) removeUpTo(position Position, blocks rangeset.Range, visit func(Record)) {
	if len(o.records) == 0 || !o.blocks.Overlaps(blocks) {
		return
	}
	for index := o.search(position) - 1; index >= 0; index-- {
		if !o.records[index].Blocks.Overlaps(blocks) {
			continue
		}
		whole := o.records[index]
		removed := whole.Blocks.Intersect(blocks)
		var remainders []openRecord
		if removed.First > whole.Blocks.First {
			remainders = append(remainders, whole.slice(rangeset.Between(whole.Blocks.First, removed.First)))
		}
		if removed.End() < whole.Blocks.End() {
			remainders = append(remainders, whole.slice(rangeset.Between(removed.End(), whole.Blocks.End())))
		}
		o.records = slices.Replace(o.records, index, index+1, remainders...)
		o.blocks.Remove(removed)
		visit(whole.slice(removed).Record)
	}
}

// removeBetween removes the records from position first to position last, and passes each to visit.
func (o *openRecords) removeBetween(first, last Position, visit func(Record)) {
	start, end := o.search(first-1), o.search(last)
	for _, removed := range o.records[start:end] {
		o.blocks.Remove(removed.Blocks)
		visit(removed.Record)
	}
	o.records = slices.Delete(o.records, start, end)
}

// list returns the parts of the records within blocks.
func (o *openRecords) list(blocks rangeset.Range) (parts []openRecord) {
	if !o.blocks.Overlaps(blocks) {
		return nil
	}
	for index := range o.records {
		if found := &o.records[index]; found.Blocks.Overlaps(blocks) {
			parts = append(parts, found.slice(found.Blocks.Intersect(blocks)))
		}
	}
	return parts
}

// CountOpenRecords returns the number of records that are neither pending nor closed.
func (r *Replica) CountOpenRecords() int { return len(r.open.records) }

// MarkFailed follows Abandon for the record at position, whose write is answered with an error.
func (r *Replica) MarkFailed(position Position) {
	for index := r.open.search(position - 1); index < r.open.search(position); index++ {
		r.open.records[index].hasFailed = true
	}
}
