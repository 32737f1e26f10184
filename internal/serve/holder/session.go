package holder

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
)

// maxCheckedQueueCount bounds the record.
const maxCheckedQueueCount = 64

// Session is one connection of a client to a volume.
type Session struct {
	// OnLost, unless it is nil, runs when a client that had the volume for itself is fenced. It must not block.
	OnLost func()

	registry *Registry
	client   *client
	grant    *grant
	access   Access
	// mayReadBeforeLoad lets a standby grant read beyond the first block without a claim.
	mayReadBeforeLoad bool
	// Since all queues stopped, hasContinuedQueue means that one has started where it stopped, and hasResetQueue that
	// one has started at 0 instead.
	hasContinuedQueue, hasResetQueue bool
}

func (r *Registry) newSession(c *client, g *grant, target Target) *Session {
	s := &Session{registry: r, client: c, grant: g, access: target.Access}
	s.mayReadBeforeLoad = target.HasFormatDriver && target.Access.UsesNBD() && !g.NeedsToken && !g.IsRestoreAllowed
	g.sessions = append(g.sessions, s)
	r.sessionCounts[g.VolumeID]++
	if g.HasRunningQueue { // QEMU then derives each position from guest memory.
		g.AcceptsAnyIndex = true
	}
	if c.hasProcess() && target.Access == OpenNBD {
		g.OpenCount++
	}
	if c.hasProcess() {
		r.storeRecord()
	}
	return s
}

// GetStamp returns the value for a new in-flight region.
func (s *Session) GetStamp() block.Token {
	if s.grant.Stamp.IsZero() {
		s.grant.Stamp = s.registry.drawID()
		s.registry.storeRecord()
	}
	return s.grant.Stamp
}

// CheckStamp refuses the in-flight region of an earlier VM that ran in the client's process. A hypervisor is one VM.
func (s *Session) CheckStamp(stamp block.Token) error {
	if s.client.Kind == VM || stamp == s.GetStamp() {
		return nil
	}
	if s.access == BootVhost { // It was taken for a new VM.
		s.Fence(ErrStale)
	}
	return ErrStale
}

// IsWritable reports that the client has the token, or may still claim it. Any goroutine may call it.
func (s *Session) IsWritable() bool {
	state := grantState(s.grant.sharedState.Load())
	return state != refused && state != lost
}

// TakeSavedSize returns the capacity in bytes that the guest knew at its latest save, once after its claim, or else 0.
func (s *Session) TakeSavedSize() (size int64) {
	if s.grant.State == held && s.grant.Size != 0 {
		size, s.grant.Size = s.grant.Size, 0
		s.registry.storeRecord()
	}
	return size
}

// Fence ends the client's attachments because of reason.
func (s *Session) Fence(reason error) { s.registry.loseGrant(s.client, s.grant, reason) }

// RecordGuestSize follows each read of the capacity. A paused guest does not learn of a resize.
func (s *Session) RecordGuestSize(size int64) {
	if s.grant.GuestSize != size {
		s.grant.GuestSize = size
		s.registry.storeRecord()
	}
}

// StartQueue follows Registry.Claim, and precedes the first start of a vhost-user queue since all have stopped.
// It fences a VM whose position shows that it has been restored without a Load. A negative position is not checked.
func (s *Session) StartQueue(queueIndex, position int) error {
	g := s.grant
	if position >= 0 && !s.checkPosition(queueIndex, uint16(position)) && (s.client.Kind == VM || s.client.Process.PID == 0) {
		s.Fence(ErrNotLoaded)
		return ErrNotLoaded
	}
	if !g.HasRunningQueue {
		g.HasRunningQueue = true
		s.registry.storeRecord()
	}
	return nil
}

// checkPosition accepts a device that resets all of its queues, or continues all. A mixture of both is a restore.
func (s *Session) checkPosition(queueIndex int, position uint16) bool {
	g := s.grant
	switch {
	case g.AcceptsAnyIndex:
		return true
	case queueIndex >= len(g.StopIndexes):
		return position == 0 || queueIndex >= maxCheckedQueueCount && g.StopIndexes != nil
	case position == g.StopIndexes[queueIndex]:
		s.hasContinuedQueue = s.hasContinuedQueue || position != 0
	case position == 0:
		s.hasResetQueue = true
	default:
		return false
	}
	return !s.hasContinuedQueue || !s.hasResetQueue
}

// RecordQueuesStopped follows the orderly stop of the last vhost-user queue, with the position of each.
func (s *Session) RecordQueuesStopped(positions []uint16) {
	g := s.grant
	g.HasRunningQueue, g.AcceptsAnyIndex, s.hasContinuedQueue, s.hasResetQueue = false, false, false, false
	g.StopIndexes = positions[:min(len(positions), maxCheckedQueueCount)]
	s.registry.storeRecord()
}

// Close follows the connection's last request. hasDetached means that the client has ended the connection by request.
// Otherwise its attachment lasts until its process exits.
func (s *Session) Close(hasDetached bool) {
	r, c, g := s.registry, s.client, s.grant
	g.sessions = slices.DeleteFunc(g.sessions, func(other *Session) bool { return other == s })
	if r.sessionCounts[g.VolumeID]--; r.sessionCounts[g.VolumeID] == 0 {
		delete(r.sessionCounts, g.VolumeID)
	}
	g.disconnectedAt = r.options.Scheduler.Now()
	if hasDetached && c.hasProcess() && g.OpenCount > 0 {
		g.OpenCount--
		r.storeRecord()
	}
	hasWritten, mayReconnect := g.State == held || g.State == saved, !g.UsesNBD || g.OpenCount > 0
	switch {
	case len(g.sessions) > 0:
	case c.Kind == PlainTool:
		r.removeGrant(c, g)
	case !hasDetached || !c.hasProcess() || c.isLostVM():
	case hasWritten && mayReconnect && g.IsExclusive:
		r.detachGrant(g)
	case g.OpenCount == 0 || !hasWritten && g.State != lost:
		r.removeGrant(c, g)
	}
}

// Device is the block.Device of a Session. It adds the token to each request, and holds the requests of a saved or
// loaded VM until that has claimed its volumes. Only the volume's loop may use it.
type Device struct {
	backend block.Device
	grant   *grant
	token   block.Token
	// isTool means that reads need no token, so a tool that a VM has replaced can finish its copy.
	isTool bool

	executor eventloop.Executor
	session  *Session
	// waiting holds the requests that await the claim. Their DeviceState is the Device.
	waiting    []*block.Request
	isClaiming bool
}

// NewDevice returns the session's view of backend, which leads to the volume's Router, and runs on executor.
func (s *Session) NewDevice(executor eventloop.Executor, backend block.Device) *Device {
	isTool := !s.grant.IsExclusive && s.client.Kind != uri
	return &Device{
		backend: backend, grant: s.grant, token: s.grant.Token, isTool: isTool, executor: executor, session: s,
	}
}

// Size implements block.Device. Any goroutine may call it.
func (d *Device) Size() int64 { return d.backend.Size() }

// needsToken is false for the requests that a client may make without the attachment. QEMU flushes a disk that it has
// given up or not yet taken, and probes a destination's first block when it starts. Its drivers for LUKS and qcow2
// read further, so such a VM that runs without a Load is fenced only at its first write.
func (d *Device) needsToken(state grantState, request *block.Request) bool {
	isRead := request.Op == block.OpRead || request.Op == block.OpExtents
	switch state {
	case refused:
		return request.Op.IsWrite()
	case standby:
		return request.Op != block.OpFlush && (!isRead || request.Offset+request.Length > block.Size && !d.session.mayReadBeforeLoad)
	case loaded, saved:
		return request.Op != block.OpFlush
	default:
		return !isRead || !d.isTool
	}
}

// Admit implements block.Device.
func (d *Device) Admit(request *block.Request) bool {
	state := grantState(d.grant.sharedState.Load())
	mayClaim := state == standby || state == loaded || state == saved
	if !d.isClaiming && (!mayClaim || !d.needsToken(state, request)) {
		return d.backend.Admit(request)
	}
	d.waiting, request.DeviceState = append(d.waiting, request), d
	if !d.isClaiming {
		d.isClaiming = true
		d.startClaim()
	}
	return false
}

func (d *Device) startClaim() {
	registry, process := d.session.registry, d.session.client.Process
	scheduler := registry.options.Scheduler
	scheduler.Post(func() {
		scheduler.Go(func(t *task.Task) {
			_ = registry.Claim(t, process) // Submit finds the result in the grant's state.
			d.executor.Post(d.admitWaiting)
		})
	})
}

func (d *Device) admitWaiting() {
	waiting := d.waiting
	d.waiting, d.isClaiming = nil, false
	for _, request := range waiting {
		request.DeviceState = nil
		if d.backend.Admit(request) {
			request.OnAdmit()
		}
	}
}

// Submit implements block.Device.
func (d *Device) Submit(request *block.Request) {
	switch state := grantState(d.grant.sharedState.Load()); {
	case !d.needsToken(state, request):
		request.Token = block.Token{}
		d.backend.Submit(request)
	case state == held || state == saved: // A write that races with a save clears the save ID.
		request.Token = d.token
		d.backend.Submit(request)
	case state == loaded: // The primary could not store the claim.
		request.Err = block.ErrIO
		request.OnDone()
	default:
		request.Err = block.ErrFenced
		request.OnDone()
	}
}

// Release implements block.Device. It clears the token, because a client without a Device may reuse request.
func (d *Device) Release(request *block.Request) {
	request.Token = block.Token{}
	if request.DeviceState != d {
		d.backend.Release(request)
		return
	}
	d.waiting = slices.DeleteFunc(d.waiting, func(other *block.Request) bool { return other == request })
	request.DeviceState = nil
}
