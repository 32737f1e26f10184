package writelog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// Open reads the files at path. If none holds a group log of the store diskID, it creates
// one. Its generations start at now in microseconds, so that no file of an earlier group log outranks them.
func (g *Group) Open(t *task.Task, files store.FileSystem, path, diskID string, now time.Time) error {
	err := t.Offload(func() (err error) {
		for index := 0; index < len(g.files) && err == nil; index++ {
			g.files[index], err = files.Open(path+GroupSuffixes[index], true, g.Executor)
		}
		return err
	})
	if err != nil {
		return err
	}
	g.header.owner = xxh3.HashString(diskID)
	var readers []*fileReader
	for _, file := range g.files {
		readers = append(readers, &fileReader{file: file})
	}
	_ = task.ForEach(t, readers, len(readers), func(t *task.Task, r *fileReader) error {
		// A crashed process may have left writes that are not durable. What a failure has dropped is then not read.
		_ = metadata.RunOp(t, r.file, &store.Op{Kind: store.Sync})
		return nil
	})
	newest, err := g.load(t, readers, func(owner uint64) bool { return owner == g.header.owner })
	isNew, groupID := newest.isMissing(), newest.header.groupID
	if isNew && err == nil {
		// A store that has lost its superblock has a new ID. Its images still need the payloads.
		newest, err = g.load(t, readers, func(uint64) bool { return true })
		maps.DeleteFunc(g.states, func(_ uint64, state *groupState) bool { return state.payloads.Len() == 0 })
	}
	if err != nil {
		return fmt.Errorf("read the group log %s: %w", path, err)
	}
	g.header.generation = max(newest.header.generation, uint64(max(now.UnixMicro(), 1)))
	g.header.groupID, g.openCount = cmp.Or(groupID, g.header.generation), int64(g.header.generation)
	g.setCapacity(len(g.states), minBatchRoom)
	if isNew { // No log may name a group that no file holds.
		if err := g.rewriteFiles(t); err != nil {
			return fmt.Errorf("create the group log %s: %w", path, err)
		}
	}
	return nil
}

// load applies the newest copy of any file, and returns it. It fails if a read error may hide a batch for which a log has
// waited. Each file has every such batch, so two files without errors suffice, and so does one that no other shows to be stale.
func (g *Group) load(t *task.Task, readers []*fileReader, isAccepted func(owner uint64) bool) (groupCopy, error) {
	found := make([]groupCopy, len(readers))
	var reads task.Group
	for index, r := range readers {
		reads.Go(t, len(readers), func(t *task.Task) error {
			found[index] = r.readNewestCopy(t, isAccepted)
			return nil
		})
	}
	_ = reads.Wait(t)
	var newest, newestComplete groupCopy
	var readErr error
	var completeCount int
	for index, r := range readers {
		newest = slices.MaxFunc([]groupCopy{newest, found[index]}, compareGroupCopies)
		if err := r.readErrors.CheckLoss("the group log may lack batches"); err != nil {
			readErr, g.hasReadError[index] = err, true
		} else if !found[index].isMissing() {
			completeCount++
			newestComplete = slices.MaxFunc([]groupCopy{newestComplete, found[index]}, compareGroupCopies)
		}
	}
	content := groupContent{states: groupStates{}}
	newest.applyTo(&content)
	hasSameGeneration := completeCount > 0 && newestComplete.header.generation == newest.header.generation
	if completeCount > 1 || hasSameGeneration && (content.isFirstFileOnly || len(newestComplete.content) == len(newest.content)) {
		readErr = nil
	}
	if readErr != nil {
		return newest, readErr
	}
	g.hasLostFirstFile = content.isFirstFileOnly && (found[0].isMissing() || g.hasReadError[0])
	var copies []groupCopy
	for _, extent := range content.earlierGenerations {
		earlier, err := readGeneration(t, readers, extent)
		if err != nil {
			return newest, err
		}
		copies = append(copies, earlier)
	}
	g.applyCopies(append(copies, newest))
	g.current, g.durable = newest.segmentIndex, newest.segmentIndex
	return newest, nil
}

// readGeneration returns the longest copy of extent. Without read errors a short one is no
// loss: a torn batch of a later generation may have taken the segment after the release of its payloads.
func readGeneration(t *task.Task, readers []*fileReader, extent generationExtent) (longest groupCopy, err error) {
	for _, r := range readers {
		r.readErrors = metadata.ReadErrors{}
		found := r.readCopy(t, extent.segmentIndex)
		if found.header.generation == extent.generation && len(found.content) > len(longest.content) {
			longest = found
		}
		if int64(len(longest.content)) >= extent.size {
			longest.content = longest.content[:extent.size] // A failed batch may follow.
			return longest, nil
		}
		err = cmp.Or(err, r.readErrors.CheckLoss("the group log may lack payloads"))
	}
	return longest, err
}

// applyCopies sets the states from generations in their order, and keeps those with payloads for rewriteFiles.
func (g *Group) applyCopies(copies []groupCopy) {
	for _, c := range copies {
		c.applyTo(&groupContent{states: g.states})
	}
	for _, state := range g.states {
		state.dropPayloads(state.releasedNumber)
		for _, p := range state.payloads.Items() {
			g.segments[p.segmentIndex].payloadCount++
		}
	}
	for _, c := range copies {
		if s, size := &g.segments[c.segmentIndex], int64(len(c.content)); s.payloadCount > 0 && size > 0 {
			s.generation, s.writtenEnd, s.durableEnd = c.header.generation, size, size
			g.loadedCopies = append(g.loadedCopies, c)
		}
	}
}

// Start rewrites the files once, before the first commit. It is apart from Open, so that a node which refuses to start leaves them unchanged.
func (g *Group) Start(t *task.Task) {
	g.startMutex.Lock(t)
	defer g.startMutex.Unlock()
	if !g.isRewritten {
		_ = g.rewriteFiles(t) // After an error the next batch tries again.
	}
	g.startNext()
}

// rewriteFiles gives each file the generations with payloads, which it may have lost, and starts a new one. It writes
// one file after the other, because a stale file may have its newest generation in a segment that is overwritten.
func (g *Group) rewriteFiles(t *task.Task) error {
	var writes []store.Op
	for _, c := range g.loadedCopies {
		content := bufferpool.AllocateAligned(len(c.content))
		copy(content, c.content)
		writes = append(writes, store.Op{Offset: getSegmentOffset(c.segmentIndex), Data: content})
	}
	g.startGeneration(false)
	b := &batch{}
	content, offset := g.encodeBatch(b)
	writes = append(writes, store.Op{Offset: offset, Data: content})
	for _, file := range g.files {
		for _, write := range writes {
			write.Kind, write.IsDurable = store.Write, true
			b.err = errors.Join(b.err, metadata.RunOp(t, file, &write))
		}
	}
	g.isRewritten, g.loadedCopies = true, nil
	g.handleBatchResult(b)
	return b.err
}

// Close closes the files of a group whose logs are closed.
func (g *Group) Close(t *task.Task) error {
	g.isClosed = true
	t.WaitUntil(&g.idle, func() bool { return !g.isBusy() })
	return t.Offload(func() (err error) {
		for _, file := range g.files {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
		return err
	})
}
