package wal

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
)

// IsErased reports that the files are known to hold no payload. Only the log's executor may call it.
func (l *Log) IsErased() bool { return l.erasedEnd >= l.pipeline.payloadEnd }

// EraseRetired durably overwrites the payloads of all batches that were retired or torn before the call,
// in both files. Appends and checkpoints continue meanwhile. It writes up to twice the size of the ring.
func (l *Log) EraseRetired(t *task.Task) error {
	p := &l.pipeline
	if l.IsErased() {
		return l.checkWritable()
	}
	start := p.start
	for offset, end := start, start+Offset(l.ring.size); offset < end; t.Yield() {
		err := l.runMaintenance(t, func() error {
			// The space of a retired offset belongs to the same offset in a later lap.
			size, first := Offset(l.ring.size), offset
			for first < p.start {
				first += size
			}
			step := offsetRange{first, min(first+min(stepSize, end-offset), p.start+size)}
			offset += step.end - step.start
			return l.eraseStep(t, step)
		})
		if err != nil {
			return err
		}
	}
	// The steps have skipped the space that the batches in flight overwrite.
	if !faultpoint.IsActive("log-erase-ignores-batches-in-flight") {
		if err := p.waitUntilDurable(t, p.submitted); err != nil {
			return err
		}
	}
	l.erasedEnd = max(l.erasedEnd, start)
	return nil
}

// eraseStep zeroes the parts of step in which a file holds no unretired batch. Batches wait until it has ended.
func (l *Log) eraseStep(t *task.Task, step offsetRange) error {
	p := &l.pipeline
	unwritten := offsetRange{max(step.start, p.submitted), step.end}
	unmirrored := offsetRange{step.start, min(step.end, p.submitted, p.mirrorStart)}
	ranges := [fileCount][]offsetRange{firstFile: {unwritten}, secondFile: {unmirrored, unwritten}}
	if faultpoint.IsActive("log-erase-skips-unmirrored-range") {
		ranges[secondFile] = ranges[firstFile]
	}
	if unwritten.start < unwritten.end && !faultpoint.IsActive("log-erase-races-with-batches") {
		p.eraseStart = unwritten.start
	}
	err := l.ring.forEachFile(t, func(t *task.Task, fileIndex int) error {
		for _, erased := range ranges[fileIndex] {
			if err := l.ring.zeroRange(t, fileIndex, erased); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		err = p.fail(err)
	}
	p.eraseStart = noOffset
	p.submitBatches()
	p.progress.Notify()
	return err
}
