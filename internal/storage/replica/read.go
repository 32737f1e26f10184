package replica

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// ReadResult is the result of a Read.
type ReadResult uint8

// The values of ReadResult.
const (
	ReadMatches ReadResult = iota
	// ReadMismatches means that a block does not match its checksum, has none, or has an open record.
	ReadMismatches
	ReadFailed
)

// Read is one checked read of up to checksum.MaxLookupCount blocks. It is reusable after OnDone.
type Read struct {
	OnDone func(ReadResult)
	// IsBackground has another thread read the image and compute the checksums, which takes longer and spares the loop.
	IsBackground bool

	replica *Replica
	disk    store.Op
	lookup  checksum.Lookup
	sums    [checksum.MaxLookupCount]checksum.Sum
	// contentSums holds the checksums of the content, if disk.Process has run.
	contentSums  []checksum.Sum
	payloads     []*payload
	stallToken   uint32
	startedAt    time.Duration
	pendingCount int
}

// StartRead reads blocks, which no write may change meanwhile, into buffer.
func (r *Replica) StartRead(d *Read, blocks rangeset.Range, buffer []byte) {
	if d.replica == nil {
		d.lookup.OnDone, d.disk.OnDone = d.handlePartDone, d.handleDiskDone
	}
	d.replica, d.pendingCount, d.stallToken, d.startedAt = r, 2, r.Image.ReadStall.Begin(), r.Now()
	d.disk.Kind, d.disk.Offset, d.disk.Data = store.Read, blocks.First*block.Size, buffer
	d.lookup.First, d.lookup.Sums = blocks.First, d.sums[:blocks.Count]
	d.payloads = r.Image.payloads.retain(d.payloads[:0], blocks)
	if d.disk.Process = nil; d.IsBackground && len(d.payloads) == 0 {
		d.disk.Process = d.computeContentSums
	}
	if int64(len(d.payloads)) < blocks.Count {
		r.Image.file.Submit(&d.disk)
	} else {
		d.disk.Err = nil
		r.Defer(d.disk.OnDone)
	}
	if r.state.Table.Lookup(&d.lookup) {
		d.handlePartDone()
	}
}

func (d *Read) getBlocks() rangeset.Range {
	return rangeset.Range{First: d.lookup.First, Count: int64(len(d.lookup.Sums))}
}

func (d *Read) handleDiskDone() {
	image := &d.replica.Image
	image.ReadStall.End(d.stallToken)
	overlayPayloads(d.payloads, d.lookup.First, d.disk.Data)
	image.payloads.dropReferences(d.payloads)
	if d.disk.Err != nil {
		image.store.ReadErrors.Add(1)
		if image.isSlowSince(d.startedAt) {
			image.slowReads.blocks.Add(d.getBlocks())
		}
	}
	d.handlePartDone()
}

func (d *Read) handlePartDone() {
	d.pendingCount--
	if d.pendingCount == 0 {
		d.OnDone(d.checkContent())
	}
}

func (d *Read) checkContent() ReadResult {
	if d.disk.Err != nil {
		return ReadFailed
	}
	if d.replica.needsDecision(d.getBlocks()) {
		return ReadMismatches
	}
	if d.disk.Process == nil {
		d.computeContentSums()
	}
	if !slices.Equal(d.lookup.Sums, d.contentSums) {
		return ReadMismatches
	}
	return ReadMatches
}

func (d *Read) computeContentSums() {
	d.contentSums = d.contentSums[:0]
	for content := range slices.Chunk(d.disk.Data, block.Size) {
		d.contentSums = append(d.contentSums, checksum.Compute(content))
	}
}

// needsDecision reports that one of blocks has an open record, or is bad. The decision about a bad block also repairs the peer's copy.
func (r *Replica) needsDecision(blocks rangeset.Range) bool {
	return r.open.blocks.Overlaps(blocks) || r.state.Bad.Overlaps(blocks)
}

// FindMismatches returns the indexes of the blocks whose content in buffer does not match the table. No write may change blocks meanwhile.
func (r *Replica) FindMismatches(t *task.Task, blocks rangeset.Range, buffer []byte) (indexes []int64) {
	sums := make([]checksum.Sum, blocks.Count)
	r.lookUpSums(t, &checksum.Lookup{}, blocks.First, sums)
	for offset, stored := range sums {
		if stored != checksum.Compute(buffer[offset*block.Size:][:block.Size]) {
			indexes = append(indexes, blocks.First+int64(offset))
		}
	}
	return indexes
}

// lookUpSums fills sums with the table's checksums from block first. lookup is memory that the caller may reuse.
func (r *Replica) lookUpSums(t *task.Task, lookup *checksum.Lookup, first int64, sums []checksum.Sum) {
	lookup.First, lookup.Sums = first, sums
	t.Await(func(resume func()) {
		lookup.OnDone = resume
		if r.state.Table.Lookup(lookup) {
			resume()
		}
	})
}
