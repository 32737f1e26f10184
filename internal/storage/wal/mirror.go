package wal

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// SetMirrored selects one file or two, also for later runs. With isMirrored, the batches go to both files from the
// call on, and it returns once the unretired batches are copied too. Only then does the log survive the loss of its
// first file. After a read error, call it again once a checkpoint has advanced. Of concurrent calls, the last applies.
func (l *Log) SetMirrored(t *task.Task, isMirrored bool) error {
	p := &l.pipeline
	l.isMirrorRequested = isMirrored
	buffer := bufferpool.AllocateAligned(stepSize)
	for isDone := false; !isDone; t.Yield() {
		if l.isMirrorRequested && p.mirrorStart == noOffset {
			p.mirrorStart = p.submitted
		}
		err := l.runMaintenance(t, func() error {
			switch next := l.header; {
			case l.isMirrorRequested && p.mirrorStart == noOffset: // A Start or Reset has intervened.
			case l.isMirrorRequested && p.mirrorStart > p.start &&
				!faultpoint.IsActive("log-mirror-lacks-earlier-batches"):
				return l.extendMirror(t, buffer)
			case l.isMirrorRequested != next.isMirrored:
				next.isMirrored = l.isMirrorRequested
				if err := l.storeHeader(t, next); err != nil {
					return p.fail(err)
				}
			case l.isMirrorRequested:
				isDone = true
			default:
				p.mirrorStart, isDone = noOffset, true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// extendMirror copies the batches that precede mirrorStart to the second file, as far as buffer holds them.
func (l *Log) extendMirror(t *task.Task, buffer []byte) error {
	p := &l.pipeline
	if err := p.waitUntilDurable(t, p.mirrorStart); err != nil {
		return err
	}
	size := min(p.mirrorStart-p.start, Offset(len(buffer)))
	start := p.mirrorStart - size
	if err := l.ring.transfer(t, store.Read, firstFile, start, buffer[:size]); err != nil {
		return fmt.Errorf("mirror the log %s: %w", l.options.Path, err)
	}
	if err := l.ring.transfer(t, store.Write, secondFile, start, buffer[:size]); err != nil {
		return p.fail(err)
	}
	p.mirrorStart = start
	return nil
}

// fileDefects is what Open has found wrong with one file of an intact log.
type fileDefects struct {
	// missing holds the batches that only the other file has.
	missing []offsetRange
	// unreadable holds blocks of the free space. A later Open could not tell them from a lost batch.
	unreadable []Offset
}

// repairFiles precedes the first batch of a run, which declares all earlier ones durable in each file.
func (l *Log) repairFiles(t *task.Task) error {
	if faultpoint.IsActive("log-start-skips-repair") {
		return nil
	}
	for target, defects := range l.defects {
		for _, missing := range defects.missing {
			if err := l.ring.copyRange(t, target, missing); err != nil {
				return err
			}
		}
	}
	return nil
}

// zeroUnreadableBlocks follows the header of a new run. Before that, zeros could complete a torn batch.
func (l *Log) zeroUnreadableBlocks(t *task.Task) error {
	zeros := bufferpool.AllocateAligned(block.Size)
	for target, defects := range l.defects {
		for _, offset := range defects.unreadable {
			if err := l.ring.transfer(t, store.Write, target, offset, zeros); err != nil {
				return err
			}
		}
	}
	l.defects = [fileCount]fileDefects{}
	return nil
}
