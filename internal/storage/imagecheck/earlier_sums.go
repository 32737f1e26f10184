package imagecheck

import (
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/writelog"
)

// This file recognizes an image that was restored with its metadata, although the replay of a repaired log has replaced every checksum of its data.

// maxSampledEntryCount bounds the log entries that SampleLog takes from one call.
const maxSampledEntryCount = 256

// EarlierSums is a sample of the checksums that data blocks have had. The zero value is empty.
type EarlierSums struct {
	blocks rangeset.Set
	sums   map[int64][]checksum.Sum
}

func (e *EarlierSums) addSum(index int64, sum checksum.Sum) {
	if sum == checksum.Zero || sum == checksum.Unknown || sum == checksum.Lost {
		return
	}
	if e.sums == nil {
		e.sums = map[int64][]checksum.Sum{}
	}
	e.blocks.Add(rangeset.Range{First: index, Count: 1})
	e.sums[index] = append(e.sums[index], sum)
}

// SampleTable precedes the replay. lookUpSums fills sums with the table's checksums from block first.
func (e *EarlierSums) SampleTable(t *task.Task, source *Source, lookUpSums func(first int64, sums []checksum.Sum)) {
	for _, chunk := range splitIntoChunks((&confirmation{Source: source}).chooseSample(t), source.Blocks) {
		sums := make([]checksum.Sum, chunk.Count)
		lookUpSums(chunk.First, sums)
		for offset, sum := range sums {
			e.addSum(chunk.First+int64(offset), sum)
		}
	}
}

// SampleLog takes the first checksums of evenly spaced writes among the encoded entries, up to a malformed one.
func (e *EarlierSums) SampleLog(entries []byte) {
	type write struct {
		index int64
		sum   checksum.Sum
	}
	var writes []write
	for entry, err := range writelog.DecodeEntries(entries) {
		if err == nil && len(entry.Sums) > 0 {
			writes = append(writes, write{entry.Blocks.First, entry.Sums[0]})
		}
	}
	for group := range slices.Chunk(writes, len(writes)/maxSampledEntryCount+1) {
		e.addSum(group[0].index, group[0].sum)
	}
}

// MatchesImage reports that a block of the image has one of the checksums.
func (e *EarlierSums) MatchesImage(t *task.Task, source *Source) bool {
	return slices.ContainsFunc(splitIntoChunks(&e.blocks, source.Blocks), func(chunk rangeset.Range) bool {
		for offset, found := range source.examineBlocks(t, chunk) {
			index := chunk.First + int64(offset)
			if !found.IsUnreadable && !source.HasPayload(rangeset.Range{First: index, Count: 1}) && slices.ContainsFunc(e.sums[index], found.Matches) {
				return true
			}
		}
		return false
	})
}
