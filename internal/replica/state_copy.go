package replica

import (
	"twindisk/internal/blockset"
	"twindisk/internal/writelog"
)

// stateCopy is the part of a logState that a snapshot encodes. The loop only copies it, and another goroutine encodes it.
type stateCopy struct {
	sets     *blockset.Tracker
	versions []writelog.Entry
	intent   regions
	recordQueue
	unsynced, syncing []writelog.Position
	hasStartedSync    bool
}

// copyFrom reuses the memory of the previous copy.
func (c *stateCopy) copyFrom(s *logState) {
	c.sets, c.versions, c.intent, c.hasStartedSync = s.sets.Clone(), s.versions.find(maxBlocks), s.intent, s.hasStartedSync
	c.unsynced, c.syncing = append(c.unsynced[:0], s.unsynced...), append(c.syncing[:0], s.syncing...)
	c.records.Drop(c.records.Len())
	c.records.PushAll(s.records.Items())
	c.sums.Drop(c.sums.Len())
	c.sums.PushAll(s.sums.Items())
	c.droppedSumCount = s.droppedSumCount
}

// encodeEntries returns entries that rebuild the versions, the records and the intent marks.
func (c *stateCopy) encodeEntries() (content []byte) {
	add := func(entry writelog.Entry) { content = entry.AppendTo(content) }
	for _, version := range c.versions {
		add(version)
	}
	for run := range c.intent.listRanges(maxBlocks) {
		add(writelog.Entry{Kind: writelog.Intent, Blocks: run})
	}
	for _, r := range c.records.Items() {
		if r.state != failed {
			add(c.getEntry(&r))
		}
		if r.state == synced {
			add(writelog.Entry{Kind: writelog.Done, Flags: writelog.InSnapshot, Position: r.position})
		}
	}
	for _, position := range c.syncing {
		add(writelog.Entry{Kind: writelog.Done, Position: position})
	}
	if c.hasStartedSync {
		add(writelog.Entry{Kind: writelog.SyncStarted})
	}
	for _, position := range c.unsynced {
		add(writelog.Entry{Kind: writelog.Done, Position: position})
	}
	return content
}
