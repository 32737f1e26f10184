package logstate

import (
	"cmp"
	"maps"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

const (
	// A bucket holds the versions that start within bucketBlocks blocks. Longer ones are in longBucket.
	bucketBlocks = writelog.MaxSumCount
	longBucket   = -1
	// MaxFailureCount bounds the Unacknowledged versions of a block with data, and those with zeros, so that a guest which repeats a failing write costs constant time and space.
	MaxFailureCount = 8
)

// versionIndex holds, by block, the writes that await a comparison with the peer.
// Each is an entry of kind Version, whose Flags is a recovery.Outcome.
type versionIndex struct {
	buckets map[int64][]writelog.Entry
	// blocks holds at least the blocks of every version.
	blocks rangeset.Set
}

func findBucket(blocks rangeset.Range) int64 {
	if blocks.Count > bucketBlocks {
		return longBucket
	}
	return blocks.First / bucketBlocks
}

// add copies write.
func (x *versionIndex) add(write *writelog.Entry, outcome recovery.Outcome) {
	x.insert(writelog.Entry{Kind: writelog.Version, Flags: uint8(outcome), Position: write.Position, Blocks: write.Blocks, Sums: slices.Clone(write.Sums)})
}

func (x *versionIndex) insert(version writelog.Entry) {
	if x.buckets == nil {
		x.buckets = map[int64][]writelog.Entry{}
	}
	key := findBucket(version.Blocks)
	x.buckets[key] = append(x.buckets[key], version)
	x.blocks.Add(version.Blocks)
}

// listKeys returns the buckets that may overlap blocks.
func (x *versionIndex) listKeys(blocks rangeset.Range) []int64 {
	keys := []int64{longBucket}
	for run := range x.blocks.Runs(blocks) {
		if run.Count/bucketBlocks > int64(len(x.buckets)) {
			return slices.Sorted(maps.Keys(x.buckets))
		}
		for key := max(run.First/bucketBlocks-1, keys[len(keys)-1]+1); key*bucketBlocks < run.End(); key++ {
			keys = append(keys, key)
		}
	}
	return keys
}

// remove cuts blocks out of the versions whose position is at least first, and below end.
func (x *versionIndex) remove(blocks rangeset.Range, first, end writelog.Position) {
	if !x.blocks.Overlaps(blocks) {
		return
	}
	var kept []writelog.Entry
	var keptBlocks []rangeset.Range
	for _, key := range x.listKeys(blocks) {
		x.buckets[key] = slices.DeleteFunc(x.buckets[key], func(version writelog.Entry) bool {
			switch {
			case !version.Blocks.Overlaps(blocks):
				return false
			case version.Position < first || version.Position >= end:
				// The versions of a hot block, of which there may be thousands, stay in their bucket.
				if len(keptBlocks) == 0 || keptBlocks[len(keptBlocks)-1] != version.Blocks {
					keptBlocks = append(keptBlocks, version.Blocks)
				}
				return false
			default:
				kept = appendPart(kept, version, rangeset.Between(version.Blocks.First, blocks.First))
				kept = appendPart(kept, version, rangeset.Between(blocks.End(), version.Blocks.End()))
			}
			return true
		})
		if len(x.buckets[key]) == 0 {
			delete(x.buckets, key)
		}
	}
	x.blocks.Remove(blocks)
	for _, part := range keptBlocks {
		x.blocks.Add(part)
	}
	for _, version := range kept {
		x.insert(version)
	}
}

// limitFailures follows the failure of write, and forgets Unacknowledged versions of its blocks. Their content then counts as torn.
// A block that has been written with different contents keeps at least two, so that one differs from the required version.
func (x *versionIndex) limitFailures(write *writelog.Entry) {
	isZeroing := len(write.Sums) == 0
	failures := slices.DeleteFunc(x.find(write.Blocks), func(version writelog.Entry) bool {
		return recovery.Outcome(version.Flags) != recovery.Unacknowledged || (len(version.Sums) == 0) != isZeroing
	})
	if len(failures) <= MaxFailureCount {
		return
	}
	if isZeroing {
		for _, version := range failures[:len(failures)-MaxFailureCount] {
			x.remove(write.Blocks, version.Position, version.Position+1) // write has the same content.
		}
		return
	}
	forgotten := make([]rangeset.Set, len(failures))
	for index := write.Blocks.First; index < write.Blocks.End(); index++ {
		if failureIndex, isOverLimit := chooseForgottenFailure(failures, index); isOverLimit {
			forgotten[failureIndex].Add(rangeset.Range{First: index, Count: 1})
		}
	}
	for failureIndex, version := range failures {
		for run := range forgotten[failureIndex].Runs(write.Blocks) {
			x.remove(run, version.Position, version.Position+1)
		}
	}
}

// chooseForgottenFailure reports whether more than MaxFailureCount of failures cover the block at index.
// It then returns the index of the oldest one whose content a later one repeats, or else that of the oldest.
func chooseForgottenFailure(failures []writelog.Entry, index int64) (failureIndex int, isOverLimit bool) {
	var laterSums []checksum.Sum
	hasRepetition := false
	for candidate, version := range slices.Backward(failures) {
		if !version.Blocks.Contains(index) {
			continue
		}
		sum := version.GetSum(index)
		if isRepeated := slices.Contains(laterSums, sum); isRepeated || !hasRepetition {
			failureIndex, hasRepetition = candidate, isRepeated
		}
		laterSums = append(laterSums, sum)
	}
	return failureIndex, len(laterSums) > MaxFailureCount
}

func appendPart(versions []writelog.Entry, version writelog.Entry, part rangeset.Range) []writelog.Entry {
	if part.Count <= 0 {
		return versions
	}
	if len(version.Sums) > 0 {
		version.Sums = version.Sums[part.First-version.Blocks.First:][:part.Count]
	}
	version.Blocks = part
	return append(versions, version)
}

// find returns the versions that overlap blocks, by position.
func (x *versionIndex) find(blocks rangeset.Range) (found []writelog.Entry) {
	if !x.blocks.Overlaps(blocks) {
		return nil
	}
	for _, key := range x.listKeys(blocks) {
		for _, version := range x.buckets[key] {
			if version.Blocks.Overlaps(blocks) {
				found = append(found, version)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b writelog.Entry) int { return cmp.Compare(a.Position, b.Position) })
	return found
}

// collect returns the blocks of the versions that overlap bounds, and that isIncluded selects.
func (x *versionIndex) collect(bounds rangeset.Range, isIncluded func(version writelog.Entry) bool) *rangeset.Set {
	var blocks rangeset.Set
	for _, version := range x.find(bounds) {
		if isIncluded(version) {
			blocks.Add(version.Blocks)
		}
	}
	return &blocks
}
