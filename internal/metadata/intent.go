package metadata

import (
	"fmt"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/envelope"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

const (
	intentMagic = "TWDINTNT"
	// RegionBlocks is the number of blocks that one intent bit covers: 512 MiB.
	RegionBlocks = 512 << 20 / block.Size
	// MaxVolumeSize is what an intent bitmap of one block covers.
	MaxVolumeSize = 15 << 40

	regionCount = MaxVolumeSize / block.Size / RegionBlocks
	// burstWindow is how close two misses must be for the second to mark twice as many regions.
	burstWindow = time.Second
)

// Regions is a bitmap with one bit per region.
type Regions [regionCount / 8]byte

func (r *Regions) has(region int64) bool { return r[region/8]&(1<<(region%8)) != 0 }
func (r *Regions) add(region int64)      { r[region/8] |= 1 << (region % 8) }

func (r *Regions) subtract(other *Regions) {
	for index := range r {
		r[index] &^= other[index]
	}
}

// IsEmpty reports whether no region is set.
func (r *Regions) IsEmpty() bool { return *r == Regions{} }

// Intent is a volume's write-intent bitmap. A region's bit is durable before any
// write to the region starts, so after a crash the set bits bound the checksums and
// dirty bits that may have been lost. Only the volume's executor may use it.
type Intent struct {
	file      store.File
	scheduler *task.Scheduler
	// required is what the file should hold, and durable the part known to be there.
	required, durable Regions
	// touched holds the regions written since the last call of FindIdle.
	touched  Regions
	writing  task.Mutex
	lastMiss time.Duration
	missSpan int64
}

// CreateIntent writes an empty bitmap to file.
func CreateIntent(t *task.Task, file store.File) error {
	return writeBlock(t, file, 0, envelope.Encode(intentMagic, new(Regions)[:]))
}

// OpenIntent reads the bitmap. One that is unreadable or damaged counts as all set.
func OpenIntent(t *task.Task, file store.File, scheduler *task.Scheduler) *Intent {
	intent := &Intent{file: file, scheduler: scheduler}
	content, err := readBlock(t, file, 0)
	if err == nil {
		content, _, err = envelope.Decode(intentMagic, content)
	}
	if err == nil && len(content) == len(intent.required) {
		intent.required = Regions(content)
		intent.durable = intent.required
		return intent
	}
	for index := range intent.required {
		intent.required[index] = 0xff
	}
	return intent
}

// ListMarked returns the marked ranges among the first blockCount blocks.
func (i *Intent) ListMarked(blockCount int64) (marked []rangeset.Range) {
	for first := int64(0); first < blockCount; first += RegionBlocks {
		if i.required.has(first / RegionBlocks) {
			marked = append(marked, rangeset.Range{First: first, Count: min(RegionBlocks, blockCount-first)})
		}
	}
	return marked
}

// Mark records a write to blocks, and reports whether it may start now. Otherwise
// it must wait for Persist.
func (i *Intent) Mark(blocks rangeset.Range) (isDurable bool) {
	isDurable = true
	for region := blocks.First / RegionBlocks; region*RegionBlocks < blocks.End(); region++ {
		i.touched.add(region)
		if !i.required.has(region) {
			i.requireAround(region)
		}
		isDurable = isDurable && i.durable.has(region)
	}
	return isDurable
}

// Retain keeps the regions of blocks out of the next result of FindIdle.
func (i *Intent) Retain(blocks rangeset.Range) {
	for region := blocks.First / RegionBlocks; region*RegionBlocks < blocks.End(); region++ {
		i.touched.add(region)
	}
}

// requireAround marks an aligned span around region. The span doubles with each
// miss of a burst, so writes across a whole cold disk wait for a logarithmic number
// of bitmap writes, and not for one per region.
func (i *Intent) requireAround(region int64) {
	now := i.scheduler.Now()
	if i.missSpan == 0 || now-i.lastMiss > burstWindow {
		i.missSpan = 1
	} else {
		i.missSpan = min(2*i.missSpan, regionCount)
	}
	i.lastMiss = now
	first := region - region%i.missSpan
	for neighbor := first; neighbor < min(first+i.missSpan, regionCount); neighbor++ {
		i.required.add(neighbor)
	}
}

// Persist makes the marks durable. Concurrent calls share one write.
func (i *Intent) Persist(t *task.Task) error { return i.write(t, false) }

func (i *Intent) write(t *task.Task, always bool) error {
	i.writing.Lock(t)
	defer i.writing.Unlock()
	if i.durable == i.required && !always {
		return nil
	}
	written := i.required
	if err := writeBlock(t, i.file, 0, envelope.Encode(intentMagic, written[:])); err != nil {
		return fmt.Errorf("write the intent bitmap: %w", err)
	}
	for index := range written {
		i.durable[index] = written[index] & i.required[index]
	}
	return nil
}

// FindIdle returns the marked regions without a write since the previous call.
func (i *Intent) FindIdle() *Regions {
	idle := i.required
	idle.subtract(&i.touched)
	i.touched = Regions{}
	return &idle
}

// Clear unmarks the regions from FindIdle that are still idle. The caller has made
// their data, checksums and dirty bits durable since that call.
func (i *Intent) Clear(t *task.Task, idle *Regions) error {
	i.writing.Lock(t)
	idle.subtract(&i.touched)
	i.required.subtract(idle)
	i.durable.subtract(idle)
	i.writing.Unlock()
	return i.write(t, true)
}
