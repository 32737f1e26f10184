package world

import (
	"errors"
	"time"

	"twindisk/internal/control/membership"
	"twindisk/internal/platform/store"
	"twindisk/internal/platform/transport"
)

// errProcessDead is what the remainder of a function gets from its blocking calls
// when its process has crashed in BeforeBlockingCall.
var errProcessDead = errors.New("the process has crashed")

// Process is one run of a node. It provides everything that the node needs from
// its environment.
type Process struct {
	Host *Host
	// BeforeBlockingCall, if set, precedes each FileSystem and Witness call. An
	// offloaded function runs in one instant, so crashing the process here is the
	// only way to crash between two of its calls; the later calls have no effect.
	BeforeBlockingCall func()

	world      *World
	isDead     bool
	endedAt    time.Duration
	isPaused   bool
	heldEvents []event
	endpoints  []*endpoint
	receive    func(transport.ConnectionHeader, transport.Connection)
}

// FileSystem returns the process's view of its host's disk.
func (p *Process) FileSystem() store.FileSystem { return fileSystem{p} }

// Network returns the process's access to the other host.
func (p *Process) Network() transport.Network { return networkClient{p} }

// Witness returns the process's client of the witness.
func (p *Process) Witness() membership.Witness { return witnessClient{p} }

// IsAlive reports that the process is running or paused.
func (p *Process) IsAlive() bool { return !p.isDead }

// GetEndTime returns when the process ended, or 0.
func (p *Process) GetEndTime() time.Duration { return p.endedAt }

// IsPaused reports that the process is alive and paused.
func (p *Process) IsPaused() bool { return p.isPaused && !p.isDead }

// Crash ends the process, as SIGKILL does: none of its callbacks runs again, its
// connections are reset, and a random subset of its writes in flight takes effect.
func (p *Process) Crash() {
	if p.isDead {
		return
	}
	p.world.Tracef("%s: process crashes", p.Host.Node)
	p.isDead, p.endedAt, p.Host.process = true, p.world.now, nil
	p.Host.Disk.abortOperations()
	for _, end := range p.endpoints {
		end.abort()
	}
	if p.Host.OnProcessEnd != nil {
		p.Host.OnProcessEnd()
	}
}

// Pause holds the process's callbacks, as SIGSTOP does. Its clock, its submitted
// disk operations and its sent data continue.
func (p *Process) Pause() {
	p.world.Tracef("%s: process pauses", p.Host.Node)
	p.isPaused = true
}

// Resume ends a pause. Expired timers, completions and input run in random order.
func (p *Process) Resume() {
	p.world.Tracef("%s: process resumes", p.Host.Node)
	p.isPaused = false
	for _, held := range p.heldEvents {
		p.world.schedule(p.world.DrawDelay(p.world.config.SchedulingDelay), held)
	}
	p.heldEvents = nil
}

// beginBlockingCall returns an error if the call must have no effect.
func (p *Process) beginBlockingCall() error {
	if p.BeforeBlockingCall != nil && !p.isDead {
		p.BeforeBlockingCall()
	}
	if p.isDead {
		return errProcessDead
	}
	return nil
}
