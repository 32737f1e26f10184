package pair

import (
	"context"
	"fmt"
	"log/slog"

	"twindisk/internal/base/task"
	"twindisk/internal/mirror/replication"
)

// This file gives each session its link.

// backgroundLinkParallelism applies while guests are served without a link. More TLS
// handshakes at once would take the CPUs from them.
const backgroundLinkParallelism = 2

// getLink returns the link of s, which may have no connection yet.
func (p *Pair) getLink(s *session) *replication.Link {
	if s.link == nil {
		// The primary notices a failed link too, and decides what follows.
		onFailure := p.logLinkFailure
		if p.machine.IsPrimary() {
			onFailure = func(err error) { p.Post(func() { s.Close(fmt.Errorf("link: %w", err)) }) }
		}
		s.link = replication.NewLink(p.linkExecutors, p.shared, onFailure)
	}
	return s.link
}

// dialLink connects the link of s, unless it has one.
func (p *Pair) dialLink(t *task.Task, s *session) error {
	if s.link != nil {
		return nil
	}
	link, parallelism := p.getLink(s), len(p.linkExecutors)
	if p.policy.IsStandalone && !p.policy.RequiresPeer {
		parallelism = backgroundLinkParallelism
	}
	var group task.Group
	for index := range p.linkExecutors {
		group.Go(t, parallelism, func(t *task.Task) error {
			connection, err := s.DialLink(t, uint64(index)+1)
			if err == nil {
				link.Open(index, connection)
			}
			return err
		})
	}
	return group.Wait(t)
}

func (p *Pair) logLinkFailure(err error) {
	level := slog.LevelDebug
	if replication.IsCorruption(err) {
		level = slog.LevelError
	}
	p.logger.Log(context.Background(), level, "the link to the peer failed", "error", err)
}
