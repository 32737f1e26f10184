package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// mappingBlockCount is the unit in which an image's allocation is listed on demand.
const mappingBlockCount = 1 << 30 / block.Size

// neighborBlockCount is the distance within which a write counts as near other data.
const neighborBlockCount = 1 << 20 / block.Size

// allocation is what a process has learned about the allocated blocks of a sparse image. The zero value is nothing.
type allocation struct {
	// allocated lacks no allocated block of mapped.
	allocated, mapped rangeset.Set
	// zeroingCount counts the zeroings that have ended. Each voids a listing in progress.
	zeroingCount uint64
	isMapping    bool
	// lock keeps the file open during a listing.
	lock task.Mutex
}

// isKnownAllocated reports that a write of blocks needs no space.
func (i *Image) isKnownAllocated(blocks rangeset.Range) bool {
	return i.IsThick || i.allocation.allocated.CountRange(blocks) == blocks.Count
}

// chooseAllocation returns the hint for a write to a hole. Near other data, the file system's preallocation keeps the image contiguous.
func (a *allocation) chooseAllocation(blocks rangeset.Range) store.Allocation {
	if a.allocated.Overlaps(rangeset.Between(max(blocks.First-neighborBlockCount, 0), blocks.End()+neighborBlockCount)) {
		return store.AllocationLikely
	}
	return store.AllocationExact
}

// noteAllocated follows a write of blocks, and lists the allocation around them unless that is known.
func (i *Image) noteAllocated(blocks rangeset.Range) {
	a := &i.allocation
	if i.store.options.MaxPayloadSize <= 0 || i.isKnownAllocated(blocks) {
		return
	}
	a.allocated.Add(blocks)
	if a.isMapping || a.mapped.Contains(blocks.First) {
		return
	}
	var unmapped rangeset.Set
	unmapped.Add(rangeset.Range{First: blocks.First / mappingBlockCount * mappingBlockCount, Count: mappingBlockCount})
	unmapped.RemoveSet(&a.mapped)
	a.isMapping = true
	i.scheduler.Go(func(t *task.Task) { i.mapAllocation(t, unmapped.FindRun(0, mappingBlockCount)) })
}

func (i *Image) mapAllocation(t *task.Task, blocks rangeset.Range) {
	a := &i.allocation
	a.lock.Lock(t)
	defer a.lock.Unlock()
	zeroingCount := a.zeroingCount
	dataMap, err := i.MapAllocated(t, blocks)
	if a.isMapping = false; err != nil || a.zeroingCount != zeroingCount {
		return
	}
	a.mapped.Add(rangeset.Between(blocks.First, dataMap.End))
	for _, run := range dataMap.Ranges {
		a.allocated.Add(run)
	}
}

// noteZeroed follows a zeroing of blocks, whatever its result.
func (a *allocation) noteZeroed(blocks rangeset.Range) {
	a.zeroingCount++
	a.allocated.Remove(blocks)
}
