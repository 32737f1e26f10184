package writelog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/faultpoint"
	"twindisk/internal/metadata"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

const (
	// A file has two halves, which take the generations in turn. A generation starts with a batch of every log's state.
	groupHalfSize = 16 << 20
	// Beyond that batch, a half has room for minBatchRoom and batchRoomPerVolume bytes, up to maxBatchRoom.
	minBatchRoom, batchRoomPerVolume, maxBatchRoom = 128 << 10, 32 << 10, 2 << 20
)

// GroupSuffixes names the files of a Group. Each has the same content, so the loss or rollback of any two loses nothing.
var GroupSuffixes = [...]string{"", ".mirror", ".mirror2"}

// Group is a node's group log. It holds the newest pages of each volume's log, so that concurrent commits of all
// volumes share one write and one sync of each file. Except where a comment says otherwise, only its executor may use it.
type Group struct {
	*task.Scheduler
	// header is that of the next batch. Its groupID and owner never change, nor does openCount, so any goroutine may read them.
	header    batchHeader
	openCount int64
	files     [len(GroupSuffixes)]groupFile
	states    groupStates
	// offset is where the next batch goes in the generation's half, or 0 if it must start a generation.
	offset int64
	// isRewritten means that rewriteFiles has begun. startMutex lets each Start wait for its end.
	isRewritten bool
	startMutex  task.Mutex
	// durableGeneration is in the half that the next generation must spare.
	durableGeneration uint64
	// capacity is the size to which each half must be allocated.
	capacity        int64
	needsAllocation bool
	// usedSizes holds, for each half, the size that is allocated or written. It is valid once hasGeneration says that every file has a generation of this process.
	usedSizes     [2]int64
	hasGeneration bool

	// waiting holds the commits of the next batch, and running those of the batch in flight.
	waiting, running []*groupCommit
	buffer           []byte
	isBusy           bool
	pendingCount     int
	err              error
	// idle is notified when isBusy ends.
	idle task.Condition
}

// groupFile writes and syncs batches.
type groupFile struct {
	file        store.File
	write, sync store.Op
}

// NewGroup returns a group that is usable after Open and Start.
func NewGroup(scheduler *task.Scheduler) *Group {
	g := &Group{Scheduler: scheduler, states: groupStates{}}
	for index := range g.files {
		f := &g.files[index]
		f.sync = store.Op{Kind: store.Sync, OnDone: func() { g.handleFileDone(f.sync.Err) }}
		f.write = store.Op{Kind: store.Write, PrecedesSync: true, OnDone: func() {
			if f.write.Err != nil || faultpoint.IsActive("group-commit-without-sync") {
				g.handleFileDone(f.write.Err)
			} else {
				f.file.Submit(&f.sync)
			}
		}}
	}
	return g
}

func getHalfOffset(generation uint64) int64 { return int64(generation%2) * groupHalfSize }

// SetVolumes forgets the logs of all other volumes than the sorted volumeIDs, and allocates room so that a full disk cannot fail a commit.
func (g *Group) SetVolumes(volumeIDs []uint64) {
	maps.DeleteFunc(g.states, func(id uint64, _ *groupState) bool {
		_, isListed := slices.BinarySearch(volumeIDs, id)
		return !isListed
	})
	g.setCapacity(len(volumeIDs))
	g.startNext()
}

func (g *Group) setCapacity(volumeCount int) {
	size := volumeCount*maxGroupRecordSize + min(minBatchRoom+volumeCount*batchRoomPerVolume, maxBatchRoom)
	if capacity := min(roundUpToBlocks(size), groupHalfSize); capacity > g.capacity {
		g.capacity, g.needsAllocation = capacity, true
	}
}

// allocate zeroes the unused part of both halves, which also makes the disk replace unreadable sectors.
// It gives up at an error, because commits wait for it. A batch that lacks space fails by itself.
func (g *Group) allocate(t *task.Task) {
	g.needsAllocation = false
	for half, size := range g.usedSizes {
		if size >= g.capacity || faultpoint.IsActive("unallocated-group") {
			continue
		}
		g.usedSizes[half] = g.capacity
		zeros := store.Op{Kind: store.WriteZeros, Offset: getHalfOffset(uint64(half)) + size, Length: g.capacity - size}
		for index := range g.files {
			if metadata.RunOp(t, g.files[index].file, &zeros) != nil {
				return
			}
		}
	}
}

// submit adds the record of commit to the next batch.
func (g *Group) submit(commit *groupCommit) {
	if _, isValid := g.states.applyRecord(commit.record); !isValid {
		// SetVolumes has dropped the state that the record continues.
		commit.finish(fmt.Errorf("volume %x is not in the catalog", commit.member.volumeID))
		return
	}
	if g.waiting = append(g.waiting, commit); len(g.waiting) == 1 {
		g.startNext()
	}
}

func (g *Group) startNext() {
	switch {
	case g.isBusy:
	case g.needsAllocation && g.hasGeneration:
		g.isBusy = true
		g.Go(func(t *task.Task) {
			g.allocate(t)
			g.isBusy = false
			g.startNext()
		})
	case len(g.waiting) > 0:
		g.running, g.waiting = g.waiting, g.running[:0]
		g.isBusy, g.pendingCount, g.err = true, len(g.files), nil
		content, offset := g.encodeNextBatch()
		for index := range g.files {
			f := &g.files[index]
			f.write.Data, f.write.Offset = content, offset
			f.file.Submit(&f.write)
		}
	default:
		g.idle.Notify()
	}
}

// encodeNextBatch returns the batch of the running commits, and its offset in the files.
func (g *Group) encodeNextBatch() (content []byte, offset int64) {
	size := batchHeaderSize
	for _, commit := range g.running {
		size += len(commit.record)
	}
	if g.offset == 0 || g.offset+roundUpToBlocks(size) > g.capacity {
		g.offset, g.header.generation = 0, g.header.generation+1
		if g.header.generation%2 == g.durableGeneration%2 && !faultpoint.IsActive("overwrite-durable-generation") {
			g.header.generation++
		}
		content = g.states.appendRecords(g.reserveBuffer(batchHeaderSize + len(g.states)*maxGroupRecordSize))
	} else {
		content = g.reserveBuffer(size)
		for _, commit := range g.running {
			content = append(content, commit.record...)
		}
	}
	g.header.offset = uint32(g.offset)
	content = g.header.finishBatch(content)
	offset, g.offset = getHalfOffset(g.header.generation)+g.offset, g.offset+int64(len(content))
	return content, offset
}

// reserveBuffer returns the room for a header, in an aligned buffer of at least size bytes.
func (g *Group) reserveBuffer(size int) []byte {
	if int64(len(g.buffer)) < roundUpToBlocks(size) {
		g.buffer = bufferpool.AllocateAligned(int(roundUpToBlocks(2 * size)))
	}
	return g.buffer[:batchHeaderSize]
}

func (g *Group) handleFileDone(err error) {
	g.err = cmp.Or(g.err, err)
	if g.pendingCount--; g.pendingCount > 0 {
		return
	}
	g.handleBatchResult(g.err)
	for _, commit := range g.running {
		commit.finish(g.err)
	}
	g.isBusy = false
	g.startNext()
}

func (g *Group) handleBatchResult(err error) {
	if err == nil {
		g.durableGeneration, g.hasGeneration = g.header.generation, true
		g.usedSizes[g.header.generation%2] = max(g.usedSizes[g.header.generation%2], g.offset)
	} else if !faultpoint.IsActive("continue-after-failed-batch") {
		g.offset = 0 // A reader stops at the failed batch.
	}
}

func roundUpToBlocks(size int) int64 { return int64(size+block.Size-1) / block.Size * block.Size }
