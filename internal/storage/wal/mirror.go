package wal

import (
	"fmt"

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
				return l.storeHeader(t, next)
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
	if err := l.copyBatches(t, secondFile, p.mirrorStart-size, buffer[:size]); err != nil {
		return err
	}
	p.mirrorStart -= size
	return nil
}

// repairFiles copies the batches that Open has found in only one file, before a new batch declares them durable.
func (l *Log) repairFiles(t *task.Task) error {
	if faultpoint.IsActive("log-start-skips-repair") {
		return nil
	}
	for target, ranges := range l.missingRanges {
		if len(ranges) == 0 {
			continue
		}
		buffer := bufferpool.AllocateAligned(stepSize)
		for _, missing := range ranges {
			for offset := missing.start; offset < missing.end; offset += stepSize {
				if err := l.copyBatches(t, target, offset, buffer[:min(missing.end-offset, stepSize)]); err != nil {
					return err
				}
			}
		}
	}
	l.missingRanges = [fileCount][]offsetRange{}
	return nil
}

// copyBatches copies len(buffer) bytes at offset from the other file to the file with the index target.
func (l *Log) copyBatches(t *task.Task, target int, offset Offset, buffer []byte) error {
	if err := l.ring.transfer(t, store.Read, 1-target, offset, buffer); err != nil {
		return fmt.Errorf("copy the log's batches at offset %d: %w", offset, err)
	}
	if err := l.ring.transfer(t, store.Write, target, offset, buffer); err != nil {
		return l.pipeline.fail(err)
	}
	return nil
}
