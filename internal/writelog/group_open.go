package writelog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/faultpoint"
	"twindisk/internal/metadata"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// groupCopy is one generation, as far as one file holds it. The zero value is older than any other.
type groupCopy struct {
	header batchHeader
	// end follows the last valid batch.
	end    int64
	states groupStates
}

func compareGroupCopies(a, b groupCopy) int {
	return cmp.Or(cmp.Compare(a.header.generation, b.header.generation), cmp.Compare(a.end, b.end))
}

// Open reads the files at path. If none holds a group log of the store diskID, it creates
// one. Its generations start at now in microseconds, so that no file of an earlier group log outranks them.
func (g *Group) Open(t *task.Task, files store.FileSystem, path, diskID string, now time.Time) error {
	err := t.Offload(func() (err error) {
		for index := 0; index < len(g.files) && err == nil; index++ {
			g.files[index].file, err = files.Open(path+GroupSuffixes[index], true, g.Executor)
		}
		return err
	})
	if err != nil {
		return err
	}
	g.header.owner = xxh3.HashString(diskID)
	newest, err := g.readNewestCopy(t)
	if err != nil {
		return fmt.Errorf("read the group log %s: %w", path, err)
	}
	g.durableGeneration, g.header.generation = newest.header.generation, max(newest.header.generation, uint64(max(now.UnixMicro(), 1)))
	g.header.groupID, g.openCount = cmp.Or(newest.header.groupID, g.header.generation), int64(g.header.generation)
	if newest.states != nil {
		g.states = newest.states
	}
	g.setCapacity(len(g.states))
	if newest.states == nil { // No log may name a group that no file holds.
		if err := g.rewriteFiles(t); err != nil {
			return fmt.Errorf("create the group log %s: %w", path, err)
		}
	}
	return nil
}

// Start rewrites the files once, before the first commit. It is apart from Open, so that a node which refuses to start leaves them unchanged.
func (g *Group) Start(t *task.Task) {
	g.startMutex.Lock(t)
	defer g.startMutex.Unlock()
	if !g.isRewritten {
		_ = g.rewriteFiles(t) // After an error the first commit tries again.
	}
	g.startNext()
}

// readNewestCopy fails if a read error may hide a committed batch. Each file has every such batch, so one file without errors suffices, unless it is stale.
func (g *Group) readNewestCopy(t *task.Task) (groupCopy, error) {
	var newest, newestComplete groupCopy
	var readErr error
	for index := range g.files {
		if index > 0 && faultpoint.IsActive("ignore-group-mirrors") {
			break
		}
		found, err := g.files[index].readNewestCopy(t, g.header.owner)
		if newest = slices.MaxFunc([]groupCopy{newest, found}, compareGroupCopies); err == nil {
			newestComplete = slices.MaxFunc([]groupCopy{newestComplete, found}, compareGroupCopies)
		}
		readErr = cmp.Or(readErr, err)
	}
	if newestComplete.states != nil && compareGroupCopies(newestComplete, newest) == 0 {
		readErr = nil
	}
	return newest, readErr
}

// readNewestCopy syncs first, because a crashed process may have left writes that are not durable.
func (f *groupFile) readNewestCopy(t *task.Task, owner uint64) (newest groupCopy, err error) {
	_ = metadata.RunOp(t, f.file, &store.Op{Kind: store.Sync}) // What a failure has dropped is then not read.
	for half := range uint64(2) {
		r := halfReader{file: f.file, start: getHalfOffset(half)}
		found := r.readCopy(t, owner)
		newest, err = slices.MaxFunc([]groupCopy{newest, found}, compareGroupCopies), cmp.Or(err, r.readErrors.CheckLoss("the group log may lack batches"))
	}
	return newest, err
}

// halfReader reads one half of a file from its start.
type halfReader struct {
	file    store.File
	start   int64
	content []byte
	// readErrors concerns only the blocks that were needed.
	readErrors metadata.ReadErrors
}

// readUpTo reports whether content has size bytes. It reads ahead by as much as it has.
func (r *halfReader) readUpTo(t *task.Task, size int64) bool {
	read := func(end int64) error {
		offset := int64(len(r.content))
		op := store.Op{Kind: store.Read, Offset: r.start + offset, Data: bufferpool.AllocateAligned(int(end - offset))}
		if metadata.RunOp(t, r.file, &op) == nil {
			r.content = append(r.content, op.Data...)
		}
		return op.Err
	}
	if oldSize := int64(len(r.content)); oldSize < size && size <= groupHalfSize && read(min(max(size, 2*oldSize), groupHalfSize)) != nil {
		_ = r.readErrors.Retry(func() error { return read(size) }) // It remembers the error.
	}
	return int64(len(r.content)) >= size
}

func (r *halfReader) readCopy(t *task.Task, owner uint64) (found groupCopy) {
	for r.readUpTo(t, found.end+block.Size) {
		header, length := decodeBatchHeader(r.content[found.end:])
		isNext := int64(header.offset) == found.end && header.owner == owner && (found.end == 0 || header.generation == found.header.generation)
		end := found.end + roundUpToBlocks(length)
		if !isNext || length < batchHeaderSize || !r.readUpTo(t, end) || !isBatchIntact(r.content[found.end:][:length]) {
			break
		}
		if found.states == nil {
			found.header, found.states = header, groupStates{}
		}
		for records := r.content[found.end:][batchHeaderSize:length]; len(records) > 0; {
			records, _ = found.states.applyRecord(records) // A state without its pages still has its bound.
		}
		found.end = end
	}
	return found
}

// rewriteFiles starts a generation in one file after the other, because a stale file has its newest generation in the half that is overwritten.
func (g *Group) rewriteFiles(t *task.Task) (err error) {
	g.isRewritten = true
	content, offset := g.encodeNextBatch()
	for index := range g.files {
		f := &g.files[index]
		err = errors.Join(err, metadata.RunOp(t, f.file, &store.Op{Kind: store.Write, Offset: offset, Data: content}), metadata.RunOp(t, f.file, &store.Op{Kind: store.Sync}))
	}
	g.handleBatchResult(err)
	return err
}

// Close closes the files of a group whose logs are closed.
func (g *Group) Close(t *task.Task) error {
	t.WaitUntil(&g.idle, func() bool { return !g.isBusy })
	g.isBusy = true // No allocation starts any more.
	return t.Offload(func() (err error) {
		for index := range g.files {
			if file := g.files[index].file; file != nil {
				err = errors.Join(err, file.Close())
			}
		}
		return err
	})
}
