package writelog

import (
	"fmt"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/eventloop"
	"twindisk/internal/faultpoint"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// groupMember commits the newest pages of one log to the group. A commit does not wait for the previous one.
type groupMember struct {
	log      *Log
	group    *Group
	volumeID uint64
	executor eventloop.Executor
	stall    *store.StallMeter
	// committed is durable, started is being committed, and requested is what the next commit must reach.
	committed, started, requested Offset
	// sentEnd is the end of the pages in the previous record, or 0.
	sentEnd Offset
	// isStarting means that the next commit waits for the end of the turn, or for the log's files.
	isStarting   bool
	runningCount int

	free             []*groupCommit
	onStart          func()
	onFilesCommitted func(error)
}

// groupCommit is one record on its way to the group, whose executor owns it until finish. It is reused.
type groupCommit struct {
	member           *groupMember
	record           []byte
	end              Offset
	err              error
	stallToken       uint32
	onSubmit, onDone func()
}

func newGroupMember(log *Log, storage Storage) *groupMember {
	m := &groupMember{log: log, group: storage.Group, volumeID: storage.VolumeID, executor: storage.Executor, stall: storage.Stall}
	m.onStart, m.onFilesCommitted = m.start, m.handleFilesCommitted
	return m
}

func (m *groupMember) isBusy() bool { return m.isStarting || m.runningCount > 0 }

// loadState returns the offset that both files had committed when the group last heard of the log, and copies of the pages from there on.
func (m *groupMember) loadState(t *task.Task) (mirroredEnd Offset, pages []page) {
	logID := m.log.layout.ID
	_ = t.Call(m.group.Scheduler, func(*task.Task) error {
		if state := m.group.states[m.volumeID]; state != nil && state.logID == logID && !faultpoint.IsActive("ignore-group-log") {
			mirroredEnd = state.mirroredEnd
			for number := range state.pageCount {
				pages = append(pages, slices.Clone(state.getPage(number)))
			}
		}
		return nil
	})
	return mirroredEnd, pages
}

func (m *groupMember) request(offset Offset) {
	if m.requested = max(m.requested, offset); !m.isStarting && m.requested > m.started {
		m.isStarting = true
		m.executor.Defer(m.onStart)
	}
}

func (m *groupMember) start() {
	l := m.log
	// The files must name this group before the log depends on it, or its loss would go unnoticed.
	if l.getLag() >= maxGroupPageCount || !l.hasCommittedBoth() && !faultpoint.IsActive("unnamed-group") {
		l.Commit(l.GetEnd(), BothFiles, m.onFilesCommitted)
		return
	}
	l.Commit(getPageOffset(l.current.getIndex()), BothFiles, nil)
	m.send(l.GetEnd(), int(l.getLag())+1)
}

// handleFilesCommitted gives the group only a lower bound, which exposes a rollback of both files.
func (m *groupMember) handleFilesCommitted(err error) {
	if err != nil {
		m.isStarting, m.requested = false, m.started
		m.log.finishWaiters(err, func(w waiter) bool { return w.redundancy == Grouped && w.offset > m.started })
		return
	}
	m.send(m.log.GetCommittedByBoth(), 0)
	m.request(0)
}

// send commits the log up to end, with its last pageCount pages.
func (m *groupMember) send(end Offset, pageCount int) {
	l, c := m.log, m.getFreeCommit()
	c.record = appendRecordHeader(c.record[:0], m.volumeID, l.layout.ID, l.GetCommittedByBoth(), pageCount)
	for index := l.current.getIndex() - int64(pageCount) + 1; index <= l.current.getIndex(); index++ {
		p := getPage(l.tail, index%tailPageCount)
		sentSize := max(int(int64(m.sentEnd)-index*block.Size), 0)
		c.record = appendRecordPage(c.record, p, min(headerSize+sentSize, p.getLength()))
	}
	if m.sentEnd = end; pageCount == 0 {
		m.sentEnd = 0
	}
	c.end, c.stallToken = end, m.stall.Begin()
	m.started, m.isStarting, m.runningCount = end, false, m.runningCount+1
	m.group.Post(c.onSubmit)
}

func (m *groupMember) getFreeCommit() *groupCommit {
	if last := len(m.free) - 1; last >= 0 {
		c := m.free[last]
		m.free = m.free[:last]
		return c
	}
	c := &groupCommit{member: m}
	c.onSubmit, c.onDone = func() { m.group.submit(c) }, c.handleDone
	return c
}

// finish runs on the group's executor.
func (c *groupCommit) finish(err error) {
	if c.err = err; err != nil {
		c.err = fmt.Errorf("commit the group log: %w", err)
	}
	c.member.executor.Post(c.onDone)
}

func (c *groupCommit) handleDone() {
	m, end, err := c.member, c.end, c.err
	m.stall.End(c.stallToken)
	m.runningCount, m.free = m.runningCount-1, append(m.free, c)
	if err == nil {
		m.committed, m.started = max(m.committed, end), max(m.started, end)
	} else if m.sentEnd = 0; m.started == end {
		if m.started = m.committed; !m.isStarting {
			m.requested = m.committed
		}
	}
	m.log.finishWaiters(err, func(w waiter) bool { return w.redundancy == Grouped && w.offset <= end })
}
