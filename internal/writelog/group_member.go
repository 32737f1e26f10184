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

// groupMember commits the newest pages of one log to the group. While it is busy, the group's executor owns record and err.
type groupMember struct {
	log      *Log
	group    *Group
	volumeID uint64
	executor eventloop.Executor
	stall    *store.StallMeter
	// committed is durable, running is being committed, and requested is what the next commit must reach.
	committed, running, requested Offset
	// sentEnd is the end of the pages in the previous record, or 0.
	sentEnd    Offset
	isBusy     bool
	stallToken uint32

	record           []byte
	err              error
	onSubmit, onDone func()
	onFilesCommitted func(error)
}

func newGroupMember(log *Log, storage Storage) *groupMember {
	m := &groupMember{log: log, group: storage.Group, volumeID: storage.VolumeID, executor: storage.Executor, stall: storage.Stall}
	m.onSubmit, m.onDone, m.onFilesCommitted = func() { m.group.submit(m) }, m.handleDone, m.handleFilesCommitted
	return m
}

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
	if m.requested = max(m.requested, offset); m.isBusy || m.requested <= m.committed {
		return
	}
	m.isBusy, m.stallToken = true, m.stall.Begin()
	l := m.log
	// The files must name this group before the log depends on it, or its loss would go unnoticed.
	if l.getLag() >= maxGroupPageCount || !l.hasCommittedBoth() && !faultpoint.IsActive("unnamed-group") {
		l.Commit(l.GetEnd(), BothFiles, m.onFilesCommitted)
		return
	}
	l.Commit(getPageOffset(l.current.getIndex()), BothFiles, nil)
	m.running = l.GetEnd()
	m.send(int(l.getLag()) + 1)
}

// handleFilesCommitted gives the group only a lower bound, which exposes a rollback of both files.
func (m *groupMember) handleFilesCommitted(err error) {
	if m.err = err; err != nil {
		m.handleDone()
		return
	}
	m.running, m.sentEnd = m.log.GetCommittedByBoth(), 0
	m.send(0)
}

func (m *groupMember) send(pageCount int) {
	l := m.log
	m.record = appendRecordHeader(m.record[:0], m.volumeID, l.layout.ID, l.GetCommittedByBoth(), pageCount)
	for index := l.current.getIndex() - int64(pageCount) + 1; index <= l.current.getIndex(); index++ {
		p := getPage(l.tail, index%tailPageCount)
		sentSize := max(int(int64(m.sentEnd)-index*block.Size), 0)
		m.record = appendRecordPage(m.record, p, min(headerSize+sentSize, p.getLength()))
	}
	if pageCount > 0 {
		m.sentEnd = l.GetEnd()
	}
	m.group.Post(m.onSubmit)
}

// finish runs on the group's executor.
func (m *groupMember) finish(err error) {
	if m.err = err; err != nil {
		m.err = fmt.Errorf("commit the group log: %w", err)
	}
	m.executor.Post(m.onDone)
}

func (m *groupMember) handleDone() {
	m.stall.End(m.stallToken)
	err := m.err
	if m.isBusy = false; err != nil {
		m.requested, m.sentEnd = m.committed, 0
	} else {
		m.committed = m.running
	}
	m.log.finishWaiters(err, func(w waiter) bool { return w.redundancy == Grouped })
	m.request(0)
}
