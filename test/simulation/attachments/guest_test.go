package attachments

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/holder"
)

var errProcessEnded = errors.New("the client's process has ended")

type processState uint8

const (
	// starting opens its disks, or awaits a saved state.
	starting processState = iota
	running
	// stopped is being saved, or waits for its claim.
	stopped
	exited
)

// process is a VM or a tool. It runs outside the daemons, and reconnects to each new one as QEMU does.
type process struct {
	sim      *simulation
	host     *host
	identity holder.Identity
	// vm is nil for a tool, and uri is zero unless the client presents it.
	vm    *vm
	uri   block.Token
	disks []*disk
	view  *clientView

	state processState
	// isBusy means that a command of the operator has the process.
	isSuspended, isBusy bool
	// claimsLazily makes a restored VM run without a claim, as on NBD.
	claimsLazily bool
	// isIdle ends the random requests.
	isIdle bool
}

func (p *process) String() string {
	return fmt.Sprintf("%s %s/%d on %s", p.identity.Kind, p.identity.VMName, p.identity.Process.PID, p.host.id)
}

// disk is a process's use of one volume.
type disk struct {
	process *process
	volume  *volume
	// requests holds those without an answer, which a new connection submits again.
	requests   []*guestRequest
	connection *connection
	// successCount counts the requests that have succeeded.
	successCount int
}

type guestRequest struct {
	op             block.Op
	offset, length int64
	isFUA          bool
	view           *requestView
	isDone         bool
	err            error
}

// connection is the front end of a disk in one daemon. It runs on the volume's loop.
type connection struct {
	node    *node
	loop    eventloop.Executor
	disk    *disk
	session *holder.Session
	device  block.Device
	queue   []*guestRequest
	// admitting awaits its admission, or has it if isAdmitted.
	admitting  *block.Request
	isAdmitted bool
}

func (s *simulation) startProcess(id block.NodeID, identity holder.Identity, volumes []*volume) *process {
	identity.Process = holder.Process{PID: len(s.processes) + 1, StartTime: 1}
	p := &process{sim: s, host: s.hosts[id], identity: identity, claimsLazily: s.DrawBool(0.5)}
	for _, v := range volumes {
		p.disks = append(p.disks, &disk{process: p, volume: v})
	}
	s.processes, p.view = append(s.processes, p), s.oracle.addClient(p.String(), id, identity, volumes)
	s.Tracef("%s starts", p)
	return p
}

func (p *process) isAlive() bool { return p.state != exited }

// exit leaves the requests that the daemon has already taken.
func (p *process) exit() {
	if p.isAlive() {
		p.sim.Tracef("%s exits", p)
		p.state = exited
		p.view.recordExit()
		p.sim.changed.Notify()
		for _, d := range p.disks {
			d.connection.post(d.connection.close)
		}
	}
}

// callDaemon runs body on the control loop. The next daemon repeats a call that has no answer.
func (p *process) callDaemon(t *task.Task, body func(t *task.Task, n *node) error) (err error) {
	s := p.sim
	p.view.isCalling = true
	for isDone := false; !isDone; {
		t.WaitUntil(&s.changed, func() bool { return !p.isAlive() || p.host.getDaemon() != nil })
		if !p.isAlive() {
			return errProcessEnded
		}
		n := p.host.getDaemon()
		n.control.Post(func() {
			n.control.Go(func(t *task.Task) {
				err, isDone = body(t, n), true
				s.changed.Notify()
			})
		})
		t.WaitUntil(&s.changed, func() bool { return isDone || !p.isAlive() || !n.process.IsAlive() })
	}
	p.view.isCalling = false
	if !p.isAlive() {
		return errProcessEnded
	}
	return err
}

// openDisks connects each disk, and keeps it connected.
func (p *process) openDisks(t *task.Task) error {
	for _, d := range p.disks {
		if err := d.connect(t); err != nil {
			return err
		}
		p.view.recordAttachment()
		p.sim.scheduler.Go(d.keepConnected)
	}
	return nil
}

func (d *disk) connect(t *task.Task) error {
	p := d.process
	return p.callDaemon(t, func(t *task.Task, n *node) (err error) {
		c := &connection{node: n, disk: d, loop: n.loops[d.volume.id].Executor}
		target := holder.Target{VolumeID: d.volume.id, Name: d.volume.name, URI: p.uri}
		if p.identity.Kind == holder.VM {
			target.Access = holder.BootVhost
		}
		c.session, err = n.registry.Attach(t, p.identity, target)
		if err != nil {
			return err
		}
		c.device = c.session.NewDevice(c.loop, n.routers[d.volume.id])
		c.queue, d.connection = slices.Clone(d.requests), c
		if p.isAlive() {
			c.post(c.submitQueued)
		} else {
			c.post(c.close)
		}
		return nil
	})
}

func (d *disk) keepConnected(t *task.Task) {
	p := d.process
	for {
		t.WaitUntil(&p.sim.changed, func() bool { return !p.isAlive() || !d.connection.node.process.IsAlive() })
		if p.identity.Kind == holder.PlainTool || !p.isAlive() {
			p.exit()
			return
		}
		if err := d.connect(t); err != nil {
			p.sim.Tracef("%s cannot reconnect: %v", p, err)
			if p.vm == nil {
				p.exit()
			}
			return // A VM must be killed.
		}
	}
}

func (c *connection) post(callback func()) {
	if c != nil {
		c.loop.Post(callback)
	}
}

func (c *connection) close() {
	if c.admitting != nil {
		c.device.Release(c.admitting)
	}
	c.admitting, c.queue = nil, nil
	c.node.control.Post(func() { c.session.Close(false) })
}

func (c *connection) submitQueued() {
	for len(c.queue) > 0 {
		guest := c.queue[0]
		if c.admitting == nil {
			request := &block.Request{Op: guest.op, Offset: guest.offset, Length: guest.length, FUA: guest.isFUA}
			request.OnAdmit = func() {
				c.isAdmitted = true
				c.loop.Defer(c.submitQueued)
			}
			request.OnDone = func() { c.loop.Defer(func() { c.finishRequest(guest, request) }) }
			c.admitting, c.isAdmitted = request, c.device.Admit(request)
		}
		if !c.isAdmitted {
			return
		}
		request := c.admitting
		c.admitting, c.queue = nil, c.queue[1:]
		if guest.op == block.OpWrite {
			guest.view.copyGuestMemory(request.Data)
		}
		c.device.Submit(request)
	}
}

func (c *connection) finishRequest(guest *guestRequest, request *block.Request) {
	defer c.device.Release(request)
	d := c.disk
	if !d.process.isAlive() {
		return
	}
	d.requests = slices.DeleteFunc(d.requests, func(other *guestRequest) bool { return other == guest })
	guest.isDone, guest.err = true, request.Err
	if s := d.process.sim; s.IsTracing() {
		s.Tracef("%s: %s ends with error %v", d.process, guest.view, request.Err)
	}
	guest.view.recordResult(request)
	if request.Err == nil {
		d.successCount++
	}
	if len(d.requests) == 0 {
		d.process.sim.changed.Notify()
	}
}

func (d *disk) submitRequest(op block.Op, offset, length int64) *guestRequest {
	s := d.process.sim
	guest := &guestRequest{op: op, offset: offset, length: length, isFUA: op.IsWrite() && s.DrawBool(0.1)}
	guest.view = d.process.view.recordSubmission(d.volume, op, offset, length)
	if s.IsTracing() {
		s.Tracef("%s submits %s", d.process, guest.view)
	}
	d.requests = append(d.requests, guest)
	if c := d.connection; c != nil {
		c.post(func() {
			if d.process.isAlive() {
				c.queue = append(c.queue, guest)
				c.submitQueued()
			}
		})
	}
	return guest
}

// submitRandom puts most requests on a few sectors, so that they overlap.
func (d *disk) submitRandom() {
	s := d.process.sim
	op := drawElement(s, []block.Op{
		block.OpWrite, block.OpWrite, block.OpWrite, block.OpWrite, block.OpFlush,
		block.OpRead, block.OpRead, block.OpRead, block.OpRead, block.OpZero, block.OpExtents,
	})
	if defined := d.process.vm; defined != nil && defined.onlyReads && op.IsWrite() {
		op = block.OpRead
	}
	offset, length := s.Random.Int64N(4)*block.Size, int64(block.Size)
	switch draw := s.Random.IntN(20); {
	case op == block.OpFlush:
		offset, length = 0, 0
	case draw == 0:
		length = block.MaxChunkSize
	case draw < 5:
		offset, length = s.Random.Int64N(32)*block.SectorSize, (1+s.Random.Int64N(16))*block.SectorSize
	}
	d.submitRequest(op, offset, length)
}

func (p *process) mayRun() bool { return p.state == running && !p.isSuspended }

// submitBurst adds up to count random requests.
func (p *process) submitBurst(count int) {
	const maxQueueDepth = 12
	for ; count > 0 && p.mayRun() && !p.isIdle; count-- {
		if d := drawElement(p.sim, p.disks); len(d.requests) < maxQueueDepth {
			d.submitRandom()
		}
	}
}

// runGuest submits random requests until the process exits.
func (p *process) runGuest() {
	if p.isAlive() {
		p.submitBurst(1 + p.sim.Random.IntN(3))
		p.sim.After(p.sim.drawDuration(time.Millisecond, 400*time.Millisecond), p.runGuest)
	}
}

func (p *process) hasRequests() bool {
	return slices.ContainsFunc(p.disks, func(d *disk) bool { return len(d.requests) > 0 })
}

func (p *process) setState(state processState) {
	if p.isAlive() {
		p.state = state
		p.view.setRunning(p.mayRun())
	}
}

// runRequest advances the world until a request for the first block of the first disk has ended.
func (p *process) runRequest(op block.Op) error {
	return p.waitForRequest(p.disks[0].submitRequest(op, 0, block.Size))
}

func (p *process) waitForRequest(request *guestRequest) error {
	hasEnded := p.sim.RunUntil(recoveryTimeout, func() bool { return request.isDone || !p.isAlive() })
	require(hasEnded, "no-recovery: a request of %s has no answer", p)
	if !request.isDone {
		return errProcessEnded
	}
	return request.err
}
