package writelog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/faultpoint"
	"twindisk/internal/metadata"
	"twindisk/internal/store"
	"twindisk/internal/task"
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
	newest, err := g.load(t)
	if err != nil {
		return fmt.Errorf("read the group log %s: %w", path, err)
	}
	g.header.generation = max(newest.header.generation, uint64(max(now.UnixMicro(), 1)))
	g.header.groupID, g.openCount = cmp.Or(newest.header.groupID, g.header.generation), int64(g.header.generation)
	g.setCapacity(len(g.states), 0)
	if newest.isMissing() { // No log may name a group that no file holds.
		if err := g.rewriteFiles(t); err != nil {
			return fmt.Errorf("create the group log %s: %w", path, err)
		}
	}
	return nil
}

// load applies the newest copy of any file, and returns it. It fails if a read error may hide a batch for which a log has
// waited. Each file has every such batch, so two files without errors suffice, and so does one that no other shows to be stale.
func (g *Group) load(t *task.Task) (groupCopy, error) {
	var readers []*fileReader
	for index, file := range g.files {
		if index == 0 || !faultpoint.IsActive("ignore-group-mirrors") {
			readers = append(readers, &fileReader{file: file, owner: g.header.owner})
		}
	}
	_ = task.ForEach(t, readers, len(readers), func(t *task.Task, r *fileReader) error {
		r.readNewestCopy(t)
		return nil
	})
	var newest, newestComplete groupCopy
	var readErr error
	var completeCount int
	for index, r := range readers {
		newest = slices.MaxFunc([]groupCopy{newest, r.newest}, compareGroupCopies)
		if err := r.readErrors.CheckLoss("the group log may lack batches"); err != nil {
			readErr, g.hasReadError[index] = err, true
		} else if !r.newest.isMissing() {
			completeCount++
			newestComplete = slices.MaxFunc([]groupCopy{newestComplete, r.newest}, compareGroupCopies)
		}
	}
	content := groupContent{states: g.states}
	newest.applyTo(&content)
	hasSameGeneration := completeCount > 0 && newestComplete.header.generation == newest.header.generation
	if completeCount > 1 || hasSameGeneration && (content.isFirstFileOnly || len(newestComplete.content) == len(newest.content)) {
		readErr = nil
	}
	g.current, g.durable = newest.segmentIndex, newest.segmentIndex
	return newest, readErr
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

// rewriteFiles starts a generation in one file after the other, because a stale file may have its newest generation in the segment that is overwritten.
func (g *Group) rewriteFiles(t *task.Task) (err error) {
	g.startGeneration(false)
	content, offset := g.encodeBatch(&batch{})
	for _, file := range g.files {
		err = errors.Join(err, metadata.RunOp(t, file, &store.Op{Kind: store.Write, Offset: offset, Data: content, IsDurable: true}))
	}
	g.isRewritten = true
	g.handleBatchResult(err)
	return err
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
