package holder

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
)

// The delay between two starts of a VM doubles until that has got its volumes.
const minRestartDelay, maxRestartDelay = time.Second, time.Minute

var errSuperseded = errors.New("the primary has not confirmed its token")

// Host is the node's server, with its VM manager. Its methods block, and any goroutine may call them.
type Host interface {
	// IsRunning is called for each client at each heartbeat, and must not block.
	IsRunning(process Process) bool
	// CheckVMs lists the defined VMs.
	CheckVMs() ([]VMStatus, error)
	// StartVM boots a defined VM, unless it has a process.
	StartVM(name string) error
	// KillVM returns once the CPUs of vm can no longer run. Its process may take longer to exit.
	KillVM(vm Identity) error
	// SetSuspended stops the CPUs of all running VMs, or continues those that it has stopped. It may be repeated.
	SetSuspended(isSuspended bool) error
}

type suspension uint32

const (
	// suspensionUnknown follows a daemon start, and a failure of Host.SetSuspended.
	suspensionUnknown suspension = iota
	suspended
	resumed
)

type restart struct {
	notBefore, delay time.Duration
	isRunning        bool
}

// Supervisor lets the node's VMs run under a lease, which each answer of a serving primary to a heartbeat renews.
// The primary ends this node's attachments, and restarts its VMs, only after a longer silence.
type Supervisor struct {
	registry *Registry
	options  *Options
	// suspension holds a value of that type.
	suspension atomic.Uint32
	restarts   map[string]*restart
	// changed is notified at each tick, and after each heartbeat.
	changed task.Condition
}

// StartSupervisor starts the tasks of the registry's supervisor, which run as long as its loop.
func StartSupervisor(registry *Registry) *Supervisor {
	s := &Supervisor{registry: registry, options: &registry.options, restarts: map[string]*restart{}}
	for _, body := range []func(*task.Task){s.checkVMs, s.sendHeartbeats, s.enforceLease} {
		s.options.Scheduler.Go(body)
	}
	s.tick()
	return s
}

// AreGuestsSuspended means that requests may be held without a timeout. Any goroutine may call it.
func (s *Supervisor) AreGuestsSuspended() bool { return suspension(s.suspension.Load()) == suspended }

func (s *Supervisor) getTickInterval() time.Duration { return s.options.PeerTimeout / 5 }

func (s *Supervisor) tick() {
	s.options.Scheduler.After(s.getTickInterval(), s.tick)
	s.killLostVMs()
	s.changed.Notify()
}

func (s *Supervisor) checkVMs(t *task.Task) {
	for ; ; t.Sleep(s.options.CheckInterval) {
		var statuses []VMStatus
		s.registry.vms.beginCheck()
		err := t.Offload(func() (err error) {
			statuses, err = s.options.Host.CheckVMs()
			return err
		})
		if err != nil {
			s.options.Logger.Warn("cannot list the VMs", "error", err)
			continue
		}
		s.registry.vms.recordCheck(statuses)
	}
}

// reportedState identifies the state in which a heartbeat has reported a grant.
type reportedState struct {
	client      *client
	grant       *grant
	changeCount int
}

func (s *Supervisor) sendHeartbeats(t *task.Task) {
	r := s.registry
	for {
		sentAt, report := s.options.Scheduler.Now(), r.buildReport()
		var reported []reportedState
		for _, c := range r.clients {
			for _, g := range c.Grants {
				reported = append(reported, reportedState{c, g, g.changeCount})
			}
		}
		reply, err := s.options.Primary.Call(t, token.Call{Op: token.Heartbeat, Report: report})
		if err != nil {
			t.Sleep(2 * retryInterval)
			continue
		}
		s.applyVerdicts(reply, reported)
		// A VM may have been restarted on the other node while the lease had expired.
		if s.registry.HasLease() || !slices.ContainsFunc(r.clients, (*client).mustBeKilled) {
			r.region.setLeaseExpiry(sentAt + s.options.PeerTimeout)
		}
		s.supersedeVMs(reply.PeerVMs)
		s.killLostVMs()
		s.restartVMs(reply.RestartVMs)
		s.changed.Notify()
		t.Sleep(s.getTickInterval())
	}
}

// applyVerdicts precedes the renewal of the lease.
func (s *Supervisor) applyVerdicts(reply token.Reply, reported []reportedState) {
	for _, state := range reported {
		c, g := state.client, state.grant
		isLost := slices.Contains(reply.Lost, g.Token) && !faultpoint.IsActive("resume-without-token-check")
		isLost = isLost || g.State == held && faultpoint.IsActive("vms-follow-role") && !s.options.Primary.IsPrimary()
		switch {
		case g.changeCount != state.changeCount:
		// A source that has migrated is left to its manager. But one that was suspended may be running again.
		case isLost && (g.State != saved || !s.registry.HasLease()):
			s.registry.loseGrant(c, g, errSuperseded)
		case g.State == loaded && c.mayClaimAt(g, reply.Unopposed):
			// An idle guest on NBD would leave its volumes without an attachment for any time.
			s.options.Scheduler.Go(func(t *task.Task) { _ = s.registry.Claim(t, c.Process) })
		}
	}
}

// mayClaimAt reports that unopposed has all loaded grants of c, and that first is the first of them.
func (c *client) mayClaimAt(first *grant, unopposed []block.Token) bool {
	grants := c.listGrants(loaded)
	isOpposed := func(g *grant) bool { return !slices.Contains(unopposed, g.Token) }
	return first == grants[0] && !slices.ContainsFunc(grants, isOpposed)
}

func (s *Supervisor) supersedeVMs(peerVMs []string) {
	r, hasChanged := s.registry, false
	r.vms.peerNames = peerVMs
	for _, name := range peerVMs {
		runsHere := slices.ContainsFunc(r.clients, func(c *client) bool { return c.VMName == name && c.hasState(held) })
		if !runsHere {
			hasChanged = r.vms.supersede(name) || hasChanged
		}
	}
	if hasChanged {
		r.storeRecord()
	}
}

func (s *Supervisor) killLostVMs() {
	for _, c := range s.registry.clients {
		if c.mustBeKilled() && c.kill == notKilled {
			c.kill = beingKilled
			s.options.Scheduler.Go(func(t *task.Task) { s.killVM(t, c) })
		}
	}
}

func (s *Supervisor) killVM(t *task.Task, c *client) {
	vm := c.Identity
	err := t.Offload(func() error { return s.options.Host.KillVM(vm) })
	if err == nil {
		c.kill = killed
		return
	}
	s.options.Logger.Error("cannot kill a VM that has lost its volumes", "vm", vm.VMName, "error", err)
	t.Sleep(minRestartDelay)
	c.kill = notKilled
}

// enforceLease repeats the suspension, because a VM that was starting may have begun to run since.
func (s *Supervisor) enforceLease(t *task.Task) {
	scheduler := s.options.Scheduler
	var suspendAt, resumeAt time.Duration
	mustSuspend := func() bool { return !s.registry.HasLease() && scheduler.Now() >= suspendAt }
	mayResume := func() bool {
		return s.registry.HasLease() && suspension(s.suspension.Load()) != resumed && scheduler.Now() >= resumeAt
	}
	for {
		t.WaitUntil(&s.changed, func() bool { return mustSuspend() || mayResume() })
		next, repeatAt := resumed, scheduler.Now()+s.options.PeerTimeout
		if s.registry.HasLease() {
			suspendAt, resumeAt = 0, repeatAt
		} else {
			next, suspendAt, resumeAt = suspended, repeatAt, 0
		}
		if err := t.Offload(func() error { return s.options.Host.SetSuspended(next == suspended) }); err != nil {
			s.options.Logger.Error("cannot suspend or resume the VMs", "suspend", next == suspended, "error", err)
			next = suspensionUnknown
		}
		s.suspension.Store(uint32(next))
	}
}

func (s *Supervisor) restartVMs(names []string) {
	for _, c := range s.registry.clients {
		if c.hasState(held) {
			delete(s.restarts, c.VMName)
		}
	}
	for _, name := range names {
		if s.restarts[name] == nil {
			s.restarts[name] = &restart{}
		}
		if state := s.restarts[name]; !state.isRunning && s.options.Scheduler.Now() >= state.notBefore {
			state.isRunning = true
			s.options.Scheduler.Go(func(t *task.Task) { s.startVM(t, name, state) })
		}
	}
}

func (s *Supervisor) startVM(t *task.Task, name string, state *restart) {
	s.options.Logger.Info("starting a VM that has no process on either node", "vm", name)
	if err := t.Offload(func() error { return s.options.Host.StartVM(name) }); err != nil {
		s.options.Logger.Error("cannot start a VM", "vm", name, "error", err)
	}
	s.registry.vms.recordChange(name)
	state.delay = min(max(2*state.delay, minRestartDelay), maxRestartDelay)
	state.isRunning, state.notBefore = false, s.options.Scheduler.Now()+state.delay
}
