package replica

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// Read is one checked read of up to checksum.MaxLookupCount blocks. It is reusable once done.
type Read struct {
	replica      *Replica
	onDone       func(ReadResult)
	disk         store.Op
	lookup       checksum.Lookup
	sums         [checksum.MaxLookupCount]checksum.Sum
	stallToken   uint32
	startedAt    time.Duration
	pendingCount int
}

// ReadResult is the result of a Read.
type ReadResult uint8

// The values of ReadResult.
const (
	ReadMatches ReadResult = iota
	// ReadFailed means an error, a mismatch or a block without a checksum.
	ReadFailed
)

// Bind prepares the read for r. onDone receives the result of each Start.
func (d *Read) Bind(r *Replica, onDone func(ReadResult)) {
	if d.replica == nil {
		d.lookup.OnDone, d.disk.OnDone = d.handlePartDone, d.handleDiskDone
	}
	d.replica, d.onDone = r, onDone
}

func (d *Read) handleDiskDone() {
	d.replica.Stall.End(d.stallToken)
	if d.disk.Err != nil {
		d.replica.options.ReadErrors.Add(1)
		if d.replica.isSlowSince(d.startedAt) {
			d.replica.slowReads.blocks.Add(rangeset.Range{First: d.lookup.First, Count: int64(len(d.lookup.Sums))})
		}
	}
	d.handlePartDone()
}

// Start reads blocks, which no write may change meanwhile, into buffer.
func (d *Read) Start(blocks rangeset.Range, buffer []byte) {
	r := d.replica
	d.pendingCount, d.stallToken, d.startedAt = 2, r.Stall.Begin(), r.Now()
	d.disk.Kind, d.disk.Offset, d.disk.Data = store.Read, blocks.First*block.Size, buffer
	d.lookup.First, d.lookup.Sums = blocks.First, d.sums[:blocks.Count]
	r.image.Submit(&d.disk)
	if r.state.Table.Lookup(&d.lookup) {
		d.handlePartDone()
	}
}

// HasDiskError reports that the latest read of the image has failed.
func (d *Read) HasDiskError() bool { return d.disk.Err != nil }

func (d *Read) handlePartDone() {
	d.pendingCount--
	if d.pendingCount > 0 {
		return
	}
	result := ReadMatches
	for index, stored := range d.lookup.Sums {
		content := d.disk.Data[index*block.Size:][:block.Size]
		if d.disk.Err != nil || !d.replica.matchesSum(d.lookup.First+int64(index), stored, content) {
			result = ReadFailed
		}
	}
	d.onDone(result)
}

func (r *Replica) matchesSum(index int64, stored checksum.Sum, content []byte) bool {
	return stored == checksum.Compute(content) || r.state.MatchesLegacySum(index, stored, content)
}

// FindMismatches returns the indexes of the blocks whose content in buffer is not proven to be the current version. A checksum of an
// earlier format proves nothing, since an older version may match it. No write may change blocks meanwhile.
func (r *Replica) FindMismatches(t *task.Task, blocks rangeset.Range, buffer []byte) (indexes []int64) {
	sums := make([]checksum.Sum, blocks.Count)
	r.lookUpSums(t, &checksum.Lookup{}, blocks.First, sums)
	for offset, stored := range sums {
		index := blocks.First + int64(offset)
		if stored != checksum.Compute(buffer[offset*block.Size:][:block.Size]) || r.state.UnconfirmedSums.Contains(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ReadUnchecked reads whole blocks from first into buffer.
func (r *Replica) ReadUnchecked(t *task.Task, first int64, buffer []byte) error {
	return r.readForScan(t, &store.Op{Kind: store.Read, Offset: first * block.Size, Data: buffer}, true)
}

// maxInlineSize is the longest read whose processing costs the loop less than handing it to another thread.
const maxInlineSize = 16 << 10

// readAndProcess is ReadUnchecked, whose success process follows on any goroutine.
func (r *Replica) readAndProcess(t *task.Task, first int64, buffer []byte, process func()) error {
	if len(buffer) > maxInlineSize {
		return r.readForScan(t, &store.Op{Kind: store.Read, Offset: first * block.Size, Data: buffer, Process: process}, true)
	}
	err := r.ReadUnchecked(t, first, buffer)
	if err == nil {
		process()
	}
	return err
}
