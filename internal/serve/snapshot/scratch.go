package snapshot

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
)

const (
	// segmentBlockCount is the unit in which the scratch file is written.
	segmentBlockCount = (256 << 10) / block.Size
	// maxBufferedBlockCount bounds the blocks that are in memory, and not yet in the file.
	maxBufferedBlockCount = (8 << 20) / block.Size
	// maxOperationCount bounds the reads in flight, and separately the writes. Each occupies a thread.
	maxOperationCount = 2
)

var zeroBlock [block.Size]byte

// location describes a stored block. slot is its index in the scratch file.
type location struct {
	slot     uint32
	checksum uint32
}

// slotIndex finds the stored blocks. It takes 4 bytes for each, and an element of a map for each run.
type slotIndex struct {
	stored rangeset.Set
	// firstSlots has the slot of the first block of each run, whose other blocks have the next slots.
	firstSlots map[uint32]uint32
	// checksums is indexed by slot/segmentBlockCount.
	checksums []*[segmentBlockCount]uint32
	slotCount uint32
}

// addBlock returns the slot of a block. With continuesRun, the previous call has added the previous block.
func (i *slotIndex) addBlock(blockIndex int64, content []byte, continuesRun bool) (slot uint32) {
	slot = i.slotCount
	i.slotCount++
	if slot%segmentBlockCount == 0 {
		i.checksums = append(i.checksums, new([segmentBlockCount]uint32))
	}
	i.checksums[slot/segmentBlockCount][slot%segmentBlockCount] = uint32(xxh3.Hash(content))
	if i.stored.Add(rangeset.Range{First: blockIndex, Count: 1}); !continuesRun {
		i.firstSlots[uint32(blockIndex)] = slot
	}
	return slot
}

func (i *slotIndex) findBlock(blockIndex int64) (found location, isStored bool) {
	if !i.stored.Contains(blockIndex) {
		return location{}, false
	}
	for offset := uint32(0); ; offset++ { // A run has at most maxChunkBlockCount blocks.
		if slot, isFirst := i.firstSlots[uint32(blockIndex)-offset]; isFirst {
			slot += offset
			return location{slot, i.checksums[slot/segmentBlockCount][slot%segmentBlockCount]}, true
		}
	}
}

// segment is a part of the scratch file that is still in memory.
type segment struct {
	data     []byte
	fullTime time.Duration
}

// operationQueue holds the operations of one kind.
type operationQueue struct {
	waiting     fifo.Queue[*store.Op]
	activeCount int
}

// scratch appends the old content of blocks to a file, which is never synced. Zero blocks take no space.
type scratch struct {
	executor eventloop.Executor
	file     store.File
	// onEvent is called when buffer memory becomes free, and with an error when the file fails.
	onEvent func(err error)
	// usedBytes and its limit may be read by any goroutine.
	usedBytes, spaceBytes atomic.Int64

	slotIndex
	// segments is indexed by slot/segmentBlockCount.
	segments     map[uint32]*segment
	freeSegments []*segment

	reads, writes operationQueue
	progressTime  time.Duration
	isClosed      bool
}

func newScratch(executor eventloop.Executor, file store.File, spaceBytes int64, onEvent func(error)) *scratch {
	s := &scratch{executor: executor, file: file, onEvent: onEvent, segments: map[uint32]*segment{}}
	s.firstSlots = map[uint32]uint32{}
	s.spaceBytes.Store(spaceBytes)
	return s
}

func sliceBlock(data []byte, index int64) []byte { return data[index*block.Size:][:block.Size] }

func (s *scratch) canBuffer(blockCount int64) bool {
	return int64(len(s.segments))*segmentBlockCount+blockCount <= maxBufferedBlockCount
}

// measureBacklog returns how long the oldest full segment has waited to be written.
func (s *scratch) measureBacklog() (age time.Duration) {
	now := s.executor.Now()
	for index, buffered := range s.segments {
		if index < s.slotCount/segmentBlockCount {
			age = max(age, now-buffered.fullTime)
		}
	}
	return age
}

// measureStall returns how long the file has had operations without completing one.
func (s *scratch) measureStall() time.Duration {
	if s.isIdle() {
		return 0
	}
	return s.executor.Now() - s.progressTime
}

func (s *scratch) isIdle() bool { return s.reads.activeCount+s.writes.activeCount == 0 }

// storeBlocks copies data, which is the content of blocks. None of them may be stored already.
func (s *scratch) storeBlocks(blocks rangeset.Range, data []byte, growsSpace bool) error {
	continuesRun := false
	for index := range blocks.Count {
		content := sliceBlock(data, index)
		if bytes.Equal(content, zeroBlock[:]) {
			continuesRun = false
			continue
		}
		if growsSpace {
			s.spaceBytes.Add(block.Size)
		} else if spaceBytes := s.spaceBytes.Load(); (int64(s.slotCount)+1)*block.Size > spaceBytes {
			return fmt.Errorf("the guest overwrote more than its %s of scratch space (--space)",
				humanize.IBytes(uint64(spaceBytes)))
		}
		slot := s.addBlock(blocks.First+index, content, continuesRun)
		continuesRun = true
		if slot%segmentBlockCount == 0 {
			s.segments[slot/segmentBlockCount] = s.allocateSegment()
		}
		copy(sliceBlock(s.segments[slot/segmentBlockCount].data, int64(slot%segmentBlockCount)), content)
		if slot%segmentBlockCount == segmentBlockCount-1 {
			s.writeSegment(slot / segmentBlockCount)
		}
	}
	s.usedBytes.Store(int64(s.slotCount) * block.Size)
	return nil
}

func (s *scratch) allocateSegment() *segment {
	last := len(s.freeSegments) - 1
	if last < 0 {
		return &segment{data: bufferpool.AllocateAligned(segmentBlockCount * block.Size)}
	}
	free := s.freeSegments[last]
	s.freeSegments = s.freeSegments[:last]
	return free
}

func (s *scratch) writeSegment(index uint32) {
	full := s.segments[index]
	full.fullTime = s.executor.Now()
	s.submit(&s.writes, &store.Op{Kind: store.Write, Offset: int64(index) * segmentBlockCount * block.Size, Data: full.data}, func() {
		delete(s.segments, index)
		s.freeSegments = append(s.freeSegments, full)
		s.onEvent(nil)
	})
}

// loadBlocks fills the parts of data, the buffer of blocks, that belong to the blocks which isSelected
// accepts now. It then calls onDone, unless the file fails or is closed first: data may then stay in use.
func (s *scratch) loadBlocks(blocks rangeset.Range, isSelected func(index int64) bool, data []byte, onDone func()) {
	type run struct {
		firstIndex int64
		locations  []location
	}
	var runs []run
	for index := range blocks.Count {
		if !isSelected(blocks.First + index) {
			continue
		}
		found, isStored := s.findBlock(blocks.First + index)
		last := len(runs) - 1
		if !isStored {
			clear(sliceBlock(data, index))
		} else if buffered := s.segments[found.slot/segmentBlockCount]; buffered != nil {
			copy(sliceBlock(data, index), sliceBlock(buffered.data, int64(found.slot%segmentBlockCount)))
		} else if last >= 0 && index-runs[last].firstIndex == int64(len(runs[last].locations)) && found.slot-runs[last].locations[0].slot == uint32(len(runs[last].locations)) {
			runs[last].locations = append(runs[last].locations, found)
		} else {
			runs = append(runs, run{index, []location{found}})
		}
	}
	remainingCount := len(runs)
	if remainingCount == 0 {
		onDone()
	}
	for _, next := range runs {
		s.readSlots(next.locations, data[next.firstIndex*block.Size:][:len(next.locations)*block.Size], func() {
			if remainingCount--; remainingCount == 0 {
				onDone()
			}
		})
	}
}

// readSlots reads and checks consecutive slots.
func (s *scratch) readSlots(locations []location, data []byte, onDone func()) {
	s.submit(&s.reads, &store.Op{Kind: store.Read, Offset: int64(locations[0].slot) * block.Size, Data: data}, func() {
		for index, expected := range locations {
			if uint32(xxh3.Hash(sliceBlock(data, int64(index)))) != expected.checksum {
				s.onEvent(fmt.Errorf("the scratch disk returned damaged data at offset %d", int64(expected.slot)*block.Size))
				return
			}
		}
		onDone()
	})
}

func (s *scratch) submit(queue *operationQueue, op *store.Op, onSuccess func()) {
	op.OnDone = func() {
		queue.activeCount--
		s.progressTime = s.executor.Now()
		switch {
		case s.isClosed:
			s.closeFileIfIdle()
		case op.Err != nil:
			s.onEvent(fmt.Errorf("the scratch disk failed: %w", op.Err))
		default:
			s.startWaiting(queue)
			onSuccess()
		}
	}
	if s.isIdle() {
		s.progressTime = s.executor.Now()
	}
	queue.waiting.Push(op)
	s.startWaiting(queue)
}

func (s *scratch) startWaiting(queue *operationQueue) {
	if queue.activeCount < maxOperationCount && queue.waiting.Len() > 0 {
		queue.activeCount++
		s.file.Submit(queue.waiting.Pop())
	}
}

// close frees the memory now, and the file once its operations in flight have ended.
func (s *scratch) close() {
	s.isClosed = true
	s.slotIndex, s.segments, s.freeSegments = slotIndex{}, nil, nil
	s.reads.waiting, s.writes.waiting = fifo.Queue[*store.Op]{}, fifo.Queue[*store.Op]{}
	s.usedBytes.Store(0)
	s.closeFileIfIdle()
}

func (s *scratch) closeFileIfIdle() {
	if s.isIdle() {
		s.executor.Offload(func() { _ = s.file.Close() }, func() {}) // Its content is no longer needed.
	}
}
