package logstate

import (
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// Copy is the part of a State that a snapshot encodes. The loop only copies it, and another goroutine encodes it.
type Copy struct {
	sets     *blockset.Tracker
	versions []writelog.Entry
	intent   Regions
	recordQueue
	unsynced, syncing []writelog.Position
	hasStartedSync    bool
}

// CopyFrom reuses the memory of the previous copy.
func (c *Copy) CopyFrom(s *State) {
	c.sets, c.versions, c.intent, c.hasStartedSync = s.Sets.Clone(), s.versions.find(MaxBlocks), s.Intent, s.hasStartedSync
	c.unsynced, c.syncing = append(c.unsynced[:0], s.unsynced...), append(c.syncing[:0], s.syncing...)
	c.records.Drop(c.records.Len())
	c.records.PushAll(s.records.Items())
	c.sums.Drop(c.sums.Len())
	c.sums.PushAll(s.sums.Items())
	c.droppedSumCount = s.droppedSumCount
}

// Encode returns the block sets and the entries of a snapshot. Each call must follow a CopyFrom.
func (c *Copy) Encode() (sets [][]byte, entries []byte) {
	sets, entries = c.sets.Encode(), c.encodeEntries()
	c.sets, c.versions = nil, nil // They may be large, and the next copy does not reuse them.
	return sets, entries
}

// encodeEntries returns entries that rebuild the versions, the records and the intent marks.
func (c *Copy) encodeEntries() (content []byte) {
	add := func(entry writelog.Entry) { content = entry.AppendTo(content) }
	for _, version := range c.versions {
		add(version)
	}
	for run := range c.intent.ListRanges(MaxBlocks) {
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
