package scan

import (
	"errors"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
)

// This file compares the chunks that a scan has chosen.

const (
	// A scan with a rate reads at least once in maxReadInterval, unless that makes its chunks smaller than a request.
	maxReadInterval = 20 * time.Millisecond
	// After a screen that has spared no chunk a second read, unscreenedChunkCount chunks skip it.
	unscreenedChunkCount = 64
	// For each whole chunk in which a comparison finds no equal block, unreadChunkCount chunks spare the peer its read.
	unreadChunkCount = 16
)

type chunkBuffer [block.MaxChunkSize]byte

var buffers = sync.Pool{New: func() any { return (*chunkBuffer)(bufferpool.AllocateAligned(block.MaxChunkSize)) }}

// expectsEqualCopies reports that most blocks will need no decision.
func (s *scanner) expectsEqualCopies() bool {
	return s.Selection != UnsyncedBlocks && s.Selection != UnsyncedHoles && s.Job.Origin == nil && s.unscreenedCount == 0
}

// chooseChunkBlocks returns the size limit of the next chunk. Each chunk wakes a thread on both nodes.
func (s *scanner) chooseChunkBlocks() int64 {
	rate := max(s.CoverRate, s.ReadRate)
	switch {
	case !s.expectsEqualCopies():
		return wire.MaxBlockCount
	case rate == 0:
		return replica.MaxScreenBlocks
	}
	requestCount := max(int64(rate*maxReadInterval.Seconds())/block.MaxChunkSize, 1)
	return min(requestCount*wire.MaxBlockCount, replica.MaxScreenBlocks)
}

// compare reconciles the parts of chunk that a screen cannot show to be equal.
func (s *scanner) compare(t *task.Task, chunk rangeset.Range) error {
	if s.IsCancelled() {
		return ErrCancelled
	}
	if chunk.Count <= wire.MaxBlockCount && !s.expectsEqualCopies() {
		s.unscreenedCount = max(s.unscreenedCount-1, 0)
		return s.reconcileBatch(t, []rangeset.Range{chunk})
	}
	defer s.statistics.ReadBytes.Add(chunk.Count * block.Size)
	job := s.Job
	job.Blocks = chunk
	doubtful, err := s.volume.Screen(t, job)
	if err != nil {
		return err
	}
	if len(doubtful) > 1 && int64(len(doubtful))*replica.ScreenChunkBlocks >= chunk.Count {
		s.unscreenedCount = unscreenedChunkCount
	}
	return task.ForEach(t, doubtful, len(doubtful), func(t *task.Task, part rangeset.Range) error {
		buffer := buffers.Get().(*chunkBuffer)
		defer buffers.Put(buffer)
		return s.reconcile(t, part, buffer[:])
	})
}

// reconcileBatch starts all chunks of batch, which fit one buffer, in one turn.
func (s *scanner) reconcileBatch(t *task.Task, batch []rangeset.Range) error {
	buffer := buffers.Get().(*chunkBuffer)
	defer buffers.Put(buffer)
	var group task.Group
	free := buffer[:]
	for _, chunk := range batch {
		part := free
		free = free[chunk.Count*block.Size:]
		group.Go(t, len(batch), func(t *task.Task) error {
			defer s.statistics.ReadBytes.Add(chunk.Count * block.Size)
			return s.reconcile(t, chunk, part)
		})
	}
	return group.Wait(t)
}

func (s *scanner) reconcile(t *task.Task, chunk rangeset.Range, buffer []byte) error {
	if s.IsCancelled() {
		return ErrCancelled
	}
	job := s.Job
	// Verify marks earlier reports as repaired wherever such a scan has settled the blocks.
	job.Blocks, job.Buffer, job.ReadsBack = chunk, buffer[:chunk.Count*block.Size], s.Selection == AllBlocks
	job.MayDecline = chunk.Count > 1
	if job.ExpectsMissedWrites = s.unreadCount > 0 && chunk.Count == wire.MaxBlockCount; job.ExpectsMissedWrites {
		s.unreadCount--
	}
	outcome, err := s.volume.Reconcile(t, job)
	if outcome.CopiedBlocks < chunk.Count {
		s.unreadCount = 0
	} else if s.Selection == UnsyncedBlocks && chunk.Count == wire.MaxBlockCount && !outcome.HasSkippedPeerRead {
		s.unreadCount += unreadChunkCount
	}
	if errors.Is(err, replication.ErrSlowBlocks) {
		return s.reconcileEachBlock(t, chunk, buffer)
	}
	s.statistics.CopiedBytes.Add(outcome.CopiedBlocks * block.Size)
	s.statistics.AddReports(outcome.Reports)
	for _, blocks := range outcome.Unsettled {
		s.unsettled.Add(blocks)
	}
	return err
}

// reconcileEachBlock locks one block at a time, so that a guest waits only for the slow reads of its own blocks.
func (s *scanner) reconcileEachBlock(t *task.Task, chunk rangeset.Range, buffer []byte) error {
	for index := chunk.First; index < chunk.End(); index++ {
		if err := s.reconcile(t, rangeset.Range{First: index, Count: 1}, buffer); err != nil {
			return err
		}
	}
	return nil
}
