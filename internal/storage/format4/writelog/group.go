package writelog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	// BackgroundCommitInterval separates the commits of the entries for which nobody waits.
	BackgroundCommitInterval = 10 * time.Millisecond
	// backgroundRetryDelay replaces that interval after a failed batch.
	backgroundRetryDelay = 100 * time.Millisecond
	// Batches go to every file until mirrorPeriod after the latest commit for which a log has waited.
	mirrorPeriod = 5 * time.Second
	// maxRunningCount bounds the batches in flight.
	maxRunningCount = 2
	// maxBatchPayloadSize bounds the time for which a burst of one volume delays the commits of the others.
	maxBatchPayloadSize = 1 << 20

	// The group holds from minGroupPageCount to maxGroupPageCount pages of each log, as far as totalGroupPageCount allows.
	minGroupPageCount, maxGroupPageCount, totalGroupPageCount = 2, 16, 2048
)

// GroupSuffixes names the files of a Group. Each has every commit with the redundancy Grouped, so the loss or rollback of any two loses none.
var GroupSuffixes = [...]string{"", ".mirror", ".mirror2"}

// Group is a node's group log. It holds the newest pages of each volume's log, so that all volumes share one durable
// write. It reads those pages from the tails, at a log's request and otherwise after BackgroundCommitInterval.
// It also holds the payloads of a node that serves alone. Except where a comment says otherwise, only its executor may use it.
type Group struct {
	*task.Scheduler
	// OnError receives the error of each failed batch.
	OnError func(error)
	// OnUrgencyChange is told whether writes have recently waited for the group.
	OnUrgencyChange func(isUrgent bool)

	// header is that of the next batch. Its groupID and owner never change, nor does openCount, so any goroutine may read them.
	header    batchHeader
	openCount int64
	files     [len(GroupSuffixes)]store.File
	states    groupStates
	// forgottenNumber bounds the releases of forgotten volumes, which the files may still hold when such a volume returns.
	forgottenNumber uint64
	// members holds the open logs.
	members []*groupMember
	// pageLimit bounds the pages of each state. Any goroutine may read it and payloadRoom.
	pageLimit, payloadRoom atomic.Int64
	checkpoint             atomic.Uint64
	// generationStart is the time at which the current generation began. Any goroutine may read the previous one's generationDuration.
	generationStart    time.Duration
	generationDuration atomic.Int64
	// isTicking means that tick is scheduled. Any goroutine may set it.
	isTicking       atomic.Bool
	onTick, onStart func()

	segmentRing
	// isRewritten means that rewriteFiles has ended, so batches may start. startMutex lets each Start wait for that.
	isRewritten bool
	startMutex  task.Mutex
	// loadedCopies holds the generations with payloads until then.
	loadedCopies []groupCopy
	// isMirrored means that the current generation goes to every file, which mirroredUntil requires.
	isMirrored    bool
	mirroredUntil time.Duration

	// waiting and records belong to the next batch. With isScanDue, that also takes the new entries of all logs.
	waiting             []*groupCommit
	records             []byte
	isScanDue, isClosed bool
	running             fifo.Queue[*batch]
	free                []*batch
	// err is the failure of a batch in the current generation. A reader stops there, so the next batch starts another.
	err error
	// idle is notified when no operation is in flight.
	idle task.Condition
	// hasLostFirstFile means that Open could not read the batches that only the first file held.
	hasLostFirstFile bool
}

// batch is one durable write to the files. It is reused.
type batch struct {
	commits []*groupCommit
	// logEnds is empty unless the batch goes only to the first file.
	logEnds []logEnd
	buffer  []byte
	// end follows the batch in its segment.
	end          int64
	writes       [len(GroupSuffixes)]store.Op
	pendingCount int
	err          error
}

// logEnd is the offset up to which a batch and its predecessors hold the log of member.
type logEnd struct {
	member *groupMember
	offset Offset
}

// NewGroup returns a group that is usable after Open and Start.
func NewGroup(scheduler *task.Scheduler) *Group {
	g := &Group{Scheduler: scheduler, OnError: func(error) {}, OnUrgencyChange: func(bool) {}, states: groupStates{}}
	g.onTick, g.onStart = g.tick, g.startNext
	g.generationDuration.Store(int64(mirrorPeriod))
	return g
}

// VolumeList is what the catalog says about the volumes. Its IDs are sorted.
type VolumeList struct {
	IDs, DeletedIDs []uint64
	TotalBytes      int64
	// FileSystemBytes is the size of the file system that holds the group, or 0 if that is unknown.
	FileSystemBytes int64
}

// SetVolumes forgets the closed logs of all other volumes than those listed, but their payloads only
// if they were deleted. It allocates room, so that a full disk cannot fail a commit.
func (g *Group) SetVolumes(volumes VolumeList) {
	for _, id := range slices.Sorted(maps.Keys(g.states)) {
		state := g.states[id]
		_, isListed := slices.BinarySearch(volumes.IDs, id)
		if isListed || slices.ContainsFunc(g.members, func(m *groupMember) bool { return m.volumeID == id }) {
			continue
		}
		if _, isDeleted := slices.BinarySearch(volumes.DeletedIDs, id); isDeleted && state.payloads.Len() > 0 {
			// The release precedes any payload that takes their room, so a reader never finds too many segments in use.
			g.records = appendRelease(g.records, id, state.lastNumber)
			g.freePayloads(state, state.lastNumber)
		}
		if state.payloads.Len() == 0 {
			g.forgottenNumber = max(g.forgottenNumber, state.lastNumber)
			delete(g.states, id)
		}
	}
	g.setCapacity(max(len(volumes.IDs), len(g.states)), volumes.getBatchRoom())
	g.startNext()
}

// requestTick makes sure that tick runs within BackgroundCommitInterval. Any goroutine may call it.
func (g *Group) requestTick() {
	if !g.isTicking.Load() && !g.isTicking.Swap(true) {
		g.After(BackgroundCommitInterval, g.onTick)
	}
}

// tick commits the new entries of all logs. It schedules itself again only if there were any.
func (g *Group) tick() {
	if g.isClosed {
		return
	}
	if !g.hasNewEntries() {
		g.isTicking.Store(false)
		if g.hasNewEntries() { // Their log may have found isTicking still set.
			g.requestTick()
		}
		return
	}
	delay := BackgroundCommitInterval
	if g.err != nil {
		delay = backgroundRetryDelay
	}
	g.After(delay, g.onTick)
	g.isScanDue = true
	g.startNext()
}

func (g *Group) hasNewEntries() bool {
	return g.err != nil || slices.ContainsFunc(g.members, (*groupMember).hasNewEntries)
}

// submit adds commit to the next batch.
func (g *Group) submit(commit *groupCommit) {
	g.mirroredUntil = g.Now() + mirrorPeriod
	g.waiting = append(g.waiting, commit)
	if number := commit.release.number; number > 0 {
		g.collectEntries(commit.member)
		commit.member.state.releasedNumber, g.records = number, appendRelease(g.records, commit.member.volumeID, number)
	}
	if len(g.waiting) == 1 {
		g.Defer(g.onStart)
	}
}

func (g *Group) isBusy() bool { return g.isAllocating || g.running.Len() > 0 }

// startNext starts a batch if one is due and may start, and otherwise a step of the allocation.
func (g *Group) startNext() {
	switch {
	case g.isAllocating || g.isClosed || !g.isRewritten:
	case g.running.Len() < maxRunningCount && g.collectRecords():
		g.startBatch()
	case g.running.Len() == 0:
		g.startAllocation()
	}
	if !g.isBusy() {
		g.idle.Notify()
	}
}

// collectRecords reads the tails of the logs that the next batch covers, and reports whether that batch is due.
func (g *Group) collectRecords() bool {
	for _, commit := range g.waiting {
		g.collectEntries(commit.member)
	}
	isRetryDue := g.isScanDue && g.err != nil
	if g.isScanDue {
		for _, m := range g.members {
			g.collectEntries(m)
		}
	}
	g.isScanDue = false
	return len(g.waiting) > 0 || len(g.records) > 0 || isRetryDue
}

func (g *Group) collectEntries(m *groupMember) {
	if m.hasNewEntries() {
		start := len(g.records)
		g.records = m.appendRecord(g.records)
		(&groupContent{states: g.states}).applyRecords(g.records[start:])
	}
}

// startBatch writes the collected records. One that starts a generation waits for the running batches.
func (g *Group) startBatch() {
	isMirrored := len(g.waiting) > 0 || g.Now() < g.mirroredUntil // A commit may have waited for longer than mirrorPeriod.
	startsGeneration := g.err != nil || isMirrored != g.isMirrored || !g.hasRoom(batchHeaderSize+len(g.records)+g.measurePayloads())
	if startsGeneration && g.running.Len() > 0 {
		return
	}
	files := g.files[:]
	if startsGeneration {
		g.startGeneration(isMirrored)
	} else if !isMirrored {
		files = files[:1]
	}
	b := g.getFreeBatch()
	b.commits, g.waiting = g.waiting, b.commits[:0]
	b.logEnds = b.logEnds[:0]
	if !isMirrored {
		g.collectLogEnds(b)
	}
	content, offset := g.encodeBatch(b)
	b.pendingCount, b.err = len(files), nil
	g.running.Push(b)
	for index, file := range files {
		write := &b.writes[index]
		write.Data, write.Offset, write.IsDurable = content, offset, true
		file.Submit(write)
	}
}

func (g *Group) collectLogEnds(b *batch) {
	for _, m := range g.members {
		if end := m.state.getPagesEnd(); m.hasRecord && end > Offset(m.backgroundEnd.Load()) {
			b.logEnds = append(b.logEnds, logEnd{m, end})
		}
	}
}

// startGeneration replaces the collected records with those of every state.
func (g *Group) startGeneration(isMirrored bool) {
	if isMirrored != g.isMirrored {
		g.OnUrgencyChange(isMirrored)
	}
	g.header.generation++
	g.measureGeneration(isMirrored)
	g.err, g.isMirrored = nil, isMirrored
	g.enterFreeSegment(g.header.generation)
	g.records = g.states.appendRecords(g.records[:0], int(g.pageLimit.Load()))
	for _, extent := range g.listPayloadGenerations() {
		g.records = extent.appendRecord(g.records)
	}
	if !isMirrored {
		g.records = recordHeader{kind: firstFileOnlyRecord}.appendTo(g.records)
	}
}

// encodeBatch moves the collected records and the payloads of its commits into b, and returns its content and its offset in the files.
func (g *Group) encodeBatch(b *batch) (content []byte, offset int64) {
	size := roundUpToBlocks(batchHeaderSize + len(g.records) + g.admitPayloads(b))
	if int64(len(b.buffer)) < size {
		b.buffer = bufferpool.AllocateAligned(int(2 * size))
	}
	content = append(b.buffer[:batchHeaderSize], g.records...)
	for _, commit := range b.commits {
		for _, p := range commit.payloads {
			if p.isAdmitted {
				content = p.appendRecord(content, commit.member.volumeID)
			}
		}
	}
	current := &g.segments[g.current]
	g.header.offset, offset = uint32(current.writtenEnd), getSegmentOffset(g.current)+current.writtenEnd
	g.records, current.writtenEnd = g.records[:0], current.writtenEnd+size
	b.end = current.writtenEnd
	return g.header.finishBatch(content), offset
}

func (g *Group) getFreeBatch() *batch {
	if last := len(g.free) - 1; last >= 0 {
		b := g.free[last]
		g.free = g.free[:last]
		return b
	}
	b := &batch{}
	for index := range b.writes {
		write := &b.writes[index]
		write.Kind, write.OnDone = store.Write, func() { g.handleWrite(b, write.Err) }
	}
	return b
}

// handleWrite ends the batches in their order, because a reader stops at the first one that is missing.
func (g *Group) handleWrite(written *batch, err error) {
	written.err = cmp.Or(written.err, err)
	written.pendingCount--
	if written.pendingCount > 0 {
		return
	}
	for g.running.Len() > 0 && g.running.Peek().pendingCount == 0 {
		b := g.running.Pop()
		g.handleBatchResult(b)
		for _, commit := range b.commits {
			if g.err == nil {
				g.applyDurableCommit(commit)
			}
			commit.finish(g.err)
		}
		g.free = append(g.free, b)
	}
	g.startNext()
}

func (g *Group) handleBatchResult(b *batch) {
	if b.err != nil && g.err == nil {
		g.err = fmt.Errorf("commit the group log: %w", b.err)
		g.OnError(g.err)
		g.requestTick()
	}
	if g.err == nil {
		g.durable, g.segments[g.current].durableEnd, g.hasGeneration = g.current, b.end, true
		for _, end := range b.logEnds {
			end.member.backgroundEnd.Store(uint64(end.offset))
		}
	}
}

func roundUpToBlocks(size int) int64 { return int64(size+block.Size-1) / block.Size * block.Size }
