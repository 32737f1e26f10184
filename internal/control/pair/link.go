package pair

import (
	"context"
	"fmt"
	"log/slog"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/replication"
)

// This file gives each session its link, and each volume its loop.

// backgroundLinkParallelism applies while guests are served without a link. More TLS
// handshakes at once would take the CPUs from them.
const backgroundLinkParallelism = 2

// loops holds the loops of the data path, which outlive their links and volumes.
type loops struct {
	// linkExecutors has one element for each connection of a link.
	linkExecutors []eventloop.Executor
	// schedulers holds every loop that the log or a volume has used, and freeSchedulers those that nothing uses now.
	schedulers, freeSchedulers []*task.Scheduler
	// volumeLoops holds the others, by volume ID.
	volumeLoops map[uint64]*volumeLoop
}

type volumeLoop struct {
	scheduler *task.Scheduler
	userCount int
}

func (p *Pair) createScheduler() *task.Scheduler {
	created := task.NewScheduler(p.options.NewExecutor())
	p.schedulers = append(p.schedulers, created)
	return created
}

// AcquireVolumeLoop returns the loop of the volume with id, until ReleaseVolumeLoop. It is the same in both roles,
// and whether or not the volume is open. Each volume has its own, so that none waits for another's disk.
func (p *Pair) AcquireVolumeLoop(id uint64) *task.Scheduler {
	if p.volumeLoops[id] == nil {
		if len(p.freeSchedulers) == 0 {
			p.freeSchedulers = append(p.freeSchedulers, p.createScheduler())
		}
		p.volumeLoops[id], p.freeSchedulers = &volumeLoop{scheduler: p.freeSchedulers[0]}, p.freeSchedulers[1:]
	}
	p.volumeLoops[id].userCount++
	return p.volumeLoops[id].scheduler
}

// ReleaseVolumeLoop ends one AcquireVolumeLoop.
func (p *Pair) ReleaseVolumeLoop(id uint64) {
	loop := p.volumeLoops[id]
	loop.userCount--
	if loop.userCount == 0 {
		delete(p.volumeLoops, id)
		p.freeSchedulers = append(p.freeSchedulers, loop.scheduler)
	}
}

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
