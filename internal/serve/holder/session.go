package holder

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
)

// Session is one connection of a client to a volume.
type Session struct {
	registry *Registry
	client   *client
	grant    *grant
}

func (r *Registry) newSession(c *client, g *grant) *Session {
	g.sessionCount++
	if c.Kind == ReconnectingTool {
		g.OpenCount++
		r.storeRecord()
	}
	return &Session{registry: r, client: c, grant: g}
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

// SetQueuesRunning precedes the start of a vhost-user queue, and follows the orderly stop of the last one.
func (s *Session) SetQueuesRunning(isRunning bool) {
	if s.grant.HasRunningQueue != isRunning {
		s.grant.HasRunningQueue = isRunning
		s.registry.storeRecord()
	}
}

// Close follows the connection's last request. hasDetached means that the client has ended the connection by request,
// and so does not reconnect. Otherwise its attachment lasts until its process exits.
func (s *Session) Close(hasDetached bool) {
	c, g := s.client, s.grant
	g.sessionCount--
	if hasDetached && c.Kind == ReconnectingTool {
		g.OpenCount--
		s.registry.storeRecord()
	}
	isUnused := hasDetached && g.sessionCount == 0 && g.OpenCount == 0
	if c.Kind == PlainTool && g.sessionCount == 0 || c.hasProcess() && isUnused && !c.isLostVM() {
		s.registry.removeGrant(c, g)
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
	isTool := s.client.Kind != VM && s.client.Kind != uri
	return &Device{
		backend: backend, grant: s.grant, token: s.grant.Token, isTool: isTool, executor: executor, session: s,
	}
}

// Size implements block.Device. Any goroutine may call it.
func (d *Device) Size() int64 { return d.backend.Size() }

// needsToken is false for the requests that a client may make without the attachment. QEMU flushes a disk that it has
// given up or not yet taken, and probes a destination's first block when it starts.
func (d *Device) needsToken(state grantState, request *block.Request) bool {
	isRead := request.Op == block.OpRead || request.Op == block.OpExtents
	switch state {
	case refused:
		return request.Op.IsWrite()
	case standby:
		return request.Op != block.OpFlush && (!isRead || request.Offset+request.Length > block.Size)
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
