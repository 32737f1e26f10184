package checksum

import (
	"slices"
	"sync"
	"sync/atomic"
)

// DefaultCacheSize is the memory budget of a node with up to 4 TB, in bytes, and MaxDefaultCacheSize that of any.
const DefaultCacheSize, MaxDefaultCacheSize = 128 << 20, 1 << 30

const (
	// maxWriteBackRequests is the write-back concurrency as memory reaches its limit.
	maxWriteBackRequests = 16
	// runBytesPerSegment lets a write-back of 128 KiB store about 500 updates.
	runBytesPerSegment = 2 << 10
	// maxSpareArrays bounds the unused run arrays that are kept per capacity.
	maxSpareArrays = 8
)

// runCapacities lists the capacities of run arrays. Each is a size class of the Go allocator.
var runCapacities = [...]int{
	4, 16, 32, 48, 64, 96, 128, 192, 256, 336, 432, 608, 768, 1024, 1536, 2048, 3072, 4096, 8192, 16384, 32768,
}

// Cache is the memory budget that the tables of a node share. It is safe for concurrent use.
//
// A quarter of the budget caches stored sums. Runs are written back when they
// exceed half of it, and congest the tables at five eighths. The rest is left for
// the page states, which take 4.5 MiB per TiB of written-back segments.
type Cache struct {
	lines                      lineCache
	minSoftLimit, maxSoftLimit int64
	// segmentCount counts the segments of all volumes, and runBytes is the size of their runs.
	segmentCount, runBytes atomic.Int64
	// The pools hold *pageRead and *merge objects with their I/O buffers.
	pageReads, merges sync.Pool

	mutex       sync.Mutex
	tables      []*Table
	lastCacheID uint32
	// requestCount counts the unfinished requests for a write-back, and requestNumber all of them.
	requestCount, requestNumber int64
	spareArrays                 [len(runCapacities)][][]run
}

// NewCache returns a budget of sizeBytes. Memory is allocated on demand.
func NewCache(sizeBytes int64) *Cache { return NewGrowingCache(sizeBytes, sizeBytes) }

// NewGrowingCache returns a budget whose share for runs follows the total size of the volumes, within the given bounds.
func NewGrowingCache(minSizeBytes, maxSizeBytes int64) *Cache {
	c := &Cache{lines: makeLineCache(minSizeBytes / 4), minSoftLimit: minSizeBytes / 2, maxSoftLimit: maxSizeBytes / 2}
	c.merges.New = newMerge
	return c
}

// getSoftLimit returns the size of the runs above which they are written back.
func (c *Cache) getSoftLimit() int64 {
	return min(max(c.segmentCount.Load()*runBytesPerSegment, c.minSoftLimit), c.maxSoftLimit)
}

func (c *Cache) isFull() bool { return c.runBytes.Load() > c.getSoftLimit()*5/4+1 }

func (c *Cache) addTable(table *Table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastCacheID++
	table.cacheID, table.requestNumber = c.lastCacheID, c.requestNumber
	c.tables = append(c.tables, table)
}

func (c *Cache) removeTable(table *Table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tables = slices.DeleteFunc(c.tables, func(other *Table) bool { return other == table })
	c.segmentCount.Add(-table.intentOffset / SegmentSize)
}

// resizeRuns moves runs to the smallest array that holds capacity runs, or frees it for 0.
func (c *Cache) resizeRuns(runs []run, capacity int) (resized []run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if capacity > 0 {
		class, _ := slices.BinarySearch(runCapacities[:], capacity)
		if last := len(c.spareArrays[class]) - 1; last >= 0 {
			resized = c.spareArrays[class][last]
			c.spareArrays[class] = slices.Delete(c.spareArrays[class], last, last+1)
		} else {
			resized = make([]run, 0, runCapacities[class])
		}
		resized = append(resized, runs...)
	}
	class, isFound := slices.BinarySearch(runCapacities[:], cap(runs))
	if isFound && cap(runs) <= urgentRunCount && len(c.spareArrays[class]) < maxSpareArrays {
		c.spareArrays[class] = append(c.spareArrays[class], runs[:0])
	}
	c.runBytes.Add(int64(cap(resized)-cap(runs)) * runSize)
	return resized
}

// selectTable returns the table with the largest product of its runs' size and the time since its latest request, or nil.
// A segment's size at its write-back then follows the square root of its update rate, which takes the fewest write-backs for the memory.
func (c *Cache) selectTable() (best *Table) {
	var bestScore float64
	for _, table := range c.tables {
		if score := float64(table.runBytes.Load()) * float64(c.requestNumber+1-table.requestNumber); score > bestScore && !table.isRequested {
			best, bestScore = table, score
		}
	}
	return best
}

// requestWriteBack asks a table to write one segment back, if runs exceed the soft limit. That table
// may be idle. Because only growth causes requests, write-back proceeds at the rate of the updates.
func (c *Cache) requestWriteBack() {
	softLimit := c.getSoftLimit()
	excess := c.runBytes.Load() - softLimit
	if excess <= 0 {
		return
	}
	c.mutex.Lock()
	var best *Table
	if c.requestCount <= min(maxWriteBackRequests, maxWriteBackRequests*excess/(softLimit/4+1)) {
		best = c.selectTable()
	}
	if best != nil {
		c.requestNumber++
		best.isRequested, best.requestNumber = true, c.requestNumber
		c.requestCount++
	}
	c.mutex.Unlock()
	if best != nil {
		best.scheduler.Post(best.onRequest)
	}
}

// finishRequest ends the request that requestWriteBack posted to table.
func (c *Cache) finishRequest(table *Table) {
	c.mutex.Lock()
	table.isRequested = false
	c.requestCount--
	c.mutex.Unlock()
	c.requestWriteBack()
}
