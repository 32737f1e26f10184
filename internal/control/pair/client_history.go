package pair

import (
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/clienthistory"
	"twindisk/internal/control/peer"
)

// The nodes exchange all histories of clients before they link their volumes, so an in-sync node has the peer's. Each later change follows at once.

// historyCloseTimeout is the argument of clienthistory.Store.Close.
const historyCloseTimeout = 3 * time.Second

// clientHistories holds histories by volume ID.
type clientHistories map[uint64]clienthistory.Volume

// exchangeHistoriesProcedure returns the merged histories of the volumes in its request.
var exchangeHistoriesProcedure = peer.Procedure[clientHistories, clientHistories]{Name: "clients.exchange", IsLarge: true}

// getClientHistory returns nil for a Pair without a Frontend, as in CompleteImages.
func (p *Pair) getClientHistory() *clienthistory.Store {
	if p.options.Frontend == nil {
		return nil
	}
	return p.options.Frontend.GetClientHistory()
}

func (p *Pair) registerClientHistory() {
	history := p.getClientHistory()
	if history == nil {
		return
	}
	history.OnLocalChange = func() { p.Post(p.sendChangedHistories) }
	history.SendVolume = p.sendClientHistory
	exchangeHistoriesProcedure.Handle(&p.registry, func(_ *task.Task, _ *peer.Connection, received clientHistories) (clientHistories, error) {
		return p.mergeClientHistories(received), nil
	})
}

// LoadClientHistory precedes Start. Each volume counts as progress.
func (p *Pair) LoadClientHistory(t *task.Task) error {
	defer p.connector.AnnounceProgress(t)()
	history := p.getClientHistory()
	defer history.Flush(0) // It starts to rewrite the damaged files.
	var ids []uint64
	_ = t.Offload(func() error { ids = history.ListStoredIDs(); return nil })
	return task.ForEach(t, ids, volumeParallelism, func(t *task.Task, id uint64) error {
		return t.Offload(func() error { history.LoadVolume(id); return nil })
	})
}

// CloseClientHistory follows Stop. Its bounded wait counts as progress, since it may exceed the peer's takeover timeout.
func (p *Pair) CloseClientHistory(t *task.Task) error {
	defer p.connector.AnnounceProgress(t)()
	defer p.connector.AnnounceWait()()
	return t.Offload(func() error { p.getClientHistory().Close(historyCloseTimeout); return nil })
}

// mergeClientHistories returns// mergeClientHistories returns the merged histories of the volumes in received that still exist.
func (p *Pair) mergeClientHistories(received clientHistories) clientHistories {
	merged := clientHistories{}
	for id, volume := range received {
		if p.catalog.HasVolume(id) {
			p.getClientHistory().MergeVolume(id, volume)
			merged[id] = p.getClientHistory().GetVolume(id)
		}
	}
	return merged
}

// exchangeClientHistories makes the nodes' histories of the volumes with ids equal.
func (p *Pair) exchangeClientHistories(t *task.Task, s *session, ids []uint64) error {
	if p.getClientHistory() == nil {
		return nil
	}
	own := clientHistories{}
	for _, id := range ids {
		own[id] = p.getClientHistory().GetVolume(id)
	}
	received, err := exchangeHistoriesProcedure.Call(t, s.Connection, own)
	p.mergeClientHistories(received)
	return err
}

// sendClientHistory implements clienthistory.Store.SendVolume. Any goroutine may call it.
func (p *Pair) sendClientHistory(id uint64) <-chan struct{} {
	done := make(chan struct{})
	p.Post(func() {
		p.Go(func(t *task.Task) {
			defer close(done)
			if s := p.session; s != nil && s.IsReady() {
				_ = p.exchangeClientHistories(t, s, []uint64{id}) // The next session repeats it.
			}
		})
	})
	return done
}

// sendChangedHistories starts to send this node's changes. Those that fail are part of the next session's exchange.
func (p *Pair) sendChangedHistories() {
	s := p.session
	if p.getClientHistory() == nil || s == nil || !s.IsReady() || s.isSendingHistories {
		return
	}
	s.isSendingHistories = true
	p.Go(func(t *task.Task) {
		defer func() { s.isSendingHistories = false }()
		for s.Err() == nil {
			if ids := p.getClientHistory().TakeUnsentIDs(); len(ids) == 0 || p.exchangeClientHistories(t, s, ids) != nil {
				return
			}
		}
	})
}
