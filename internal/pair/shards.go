package pair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"twindisk/internal/metadata"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/transport"
	"twindisk/internal/wire"
)

// This file gives each shard its link for one session. A shard is one event loop with a fixed set of volumes.

// backgroundLinkParallelism applies while guests are served without links. More TLS
// handshakes at once would take the CPUs from them.
const backgroundLinkParallelism = 2

func (p *Pair) getShard(entry metadata.CatalogEntry) int { return entry.GetShard() % len(p.shards) }

// getLink returns the link of a shard, which may have no connection yet.
func (p *Pair) getLink(s *session, shard int) *replication.Link {
	if s.links[shard] == nil {
		// The primary notices a failed link too, and decides what follows.
		onFailure := p.logLinkFailure
		if p.machine.IsPrimary() {
			onFailure = func(err error) { p.Post(func() { s.Close(fmt.Errorf("link %d: %w", shard, err)) }) }
		}
		s.links[shard] = replication.NewLink(p.shards[shard].Executor, p.shared, onFailure)
	}
	return s.links[shard]
}

// dialLinks connects the shards of volumes that have no link in this session.
func (p *Pair) dialLinks(t *task.Task, s *session, volumes []*volume) error {
	var shards []int
	for _, v := range volumes {
		if shard := p.getShard(v.entry); s.links[shard] == nil && s.Err() == nil {
			p.getLink(s, shard)
			shards = append(shards, shard)
		}
	}
	parallelism := len(p.shards)
	if p.policy.IsStandalone && !p.policy.RequiresPeer {
		parallelism = backgroundLinkParallelism
	}
	return task.ForEach(t, shards, parallelism, func(t *task.Task, shard int) error {
		connection, err := s.DialLink(t, uint64(shard)+1)
		if err == nil {
			p.openLink(s, shard, connection)
		}
		return err
	})
}

func (p *Pair) openLink(s *session, shard int, connection transport.Connection) {
	link := p.getLink(s, shard)
	p.shards[shard].Post(func() { link.Open(connection) })
}

func (p *Pair) closeLinks(s *session) {
	for shard, link := range s.links {
		if link != nil {
			p.shards[shard].Post(link.Close)
		}
	}
}

func (p *Pair) logLinkFailure(err error) {
	level := slog.LevelDebug
	if errors.Is(err, wire.ErrDigest) {
		level = slog.LevelError
	}
	p.logger.Log(context.Background(), level, "a shard's link failed", "error", err)
}
