package replica

import "twindisk/internal/writelog"

// minSingleWriteCount is the number of consecutive Syncs after a single write that predicts another.
const minSingleWriteCount = 3

// earlyCommit serves a guest that flushes after each write, as a database's journal does. It commits
// the record while the data is written, so that the flush finds its commit done. A wrong prediction costs one commit.
type earlyCommit struct {
	// writeCount counts the writes since the last Sync, and singleWriteCount the consecutive Syncs after exactly one.
	writeCount, singleWriteCount int
	// position is that of the latest write whose record was committed early.
	position writelog.Position
	// recordEnd follows that record. doneEnd follows its Done, if nothing lies between them.
	recordEnd, doneEnd writelog.Offset
}

// noteRecord follows the record of a guest's mirrored write.
func (c *earlyCommit) noteRecord(log *writelog.Log, position writelog.Position) {
	c.writeCount++
	if c.writeCount == 1 && c.singleWriteCount >= minSingleWriteCount {
		c.position, c.recordEnd = position, log.GetEnd()
		log.Commit(c.recordEnd, writelog.FirstFile, nil)
	}
}

// noteDone follows the Done of the write at position, which lies between the offsets start and end.
func (c *earlyCommit) noteDone(position writelog.Position, start, end writelog.Offset) {
	if position == c.position && start == c.recordEnd {
		c.doneEnd = end
	}
}

// startSync returns the offset that a Sync must commit, in a log that ends at end. It omits a final Done: with or
// without that, a replay finds a write that is not known to be durable, since the result of the Sync follows both.
func (c *earlyCommit) startSync(end writelog.Offset) writelog.Offset {
	if c.writeCount == 1 {
		c.singleWriteCount++
	} else if c.writeCount > 1 {
		c.singleWriteCount = 0
	}
	c.writeCount = 0
	if end == c.doneEnd {
		return c.recordEnd
	}
	return end
}
