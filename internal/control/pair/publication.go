package pair

import (
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/storage/wal"
)

// This file has the witness hold the log position of a node that it lists alone. A flush waits for
// that, so no restore of the node can lose a flushed write unnoticed.

// publicationRetryDelay follows a failed publication.
const publicationRetryDelay = 50 * time.Millisecond

// publisher serves the requests of all volumes with one publication at a time.
type publisher struct {
	waiters   []func()
	isRunning bool
}

// requestPublication implements replication.Shared.RequestPublication.
func (p *Pair) requestPublication(done func()) {
	p.Post(func() {
		p.publisher.waiters = append(p.publisher.waiters, done)
		if !p.publisher.isRunning {
			p.publisher.isRunning = true
			p.Go(p.runPublications)
		}
	})
}

func (p *Pair) runPublications(t *task.Task) {
	for len(p.publisher.waiters) > 0 {
		waiters := p.publisher.waiters
		p.publisher.waiters = nil
		state, durable := p.machine.GetState(), p.shared.Store.GetLogPosition()
		position := membership.LogPosition{Term: state.Record.Term, Disk: state.Disk, RunID: durable.Run, Batch: uint64(durable.Offset)}
		// A node that has learned of its copy's record must not publish under that.
		mayPublish := p.policy.PublishesFlushes && p.machine.GetPermission(p.Now()).Serve
		if mayPublish && t.Offload(func() error { return p.options.Witness.PublishPosition(state.Record, position) }) == nil {
			p.shared.PublishedOffset.Store(position.Batch)
		} else {
			t.Sleep(publicationRetryDelay)
		}
		for _, done := range waiters {
			done()
		}
	}
	p.publisher.isRunning = false
}

// checkPublishedPosition precedes the machine's look at snapshot.
func (p *Pair) checkPublishedPosition(snapshot *membership.Snapshot) {
	known, state := snapshot.GetLogPosition(), p.machine.GetState()
	// A later term may have followed a resync or a promotion, which erases a lost log.
	isOwn := known.Disk == state.Disk && known.Term >= state.Record.Term && !faultpoint.IsActive("ignore-published-position")
	if isOwn && !p.shared.Store.HasLogPosition(wal.Position{Run: known.RunID, Offset: wal.Offset(known.Batch)}) {
		p.machine.ReportLostLogPosition()
	}
}
