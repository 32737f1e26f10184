// Package forward lets the clients of either node use the volumes, while one primary orders and accepts all requests.
//
//	endpoint.go    one node's assembly, and its role
//	lane.go        both ends of one lane on this node
//	instance.go    whose lanes it accepts
//	router.go      a volume's block.Device, which outlives role changes
//	client.go      sends requests and calls to the primary, and again on each new connection
//	server.go      receives them there
//	feeder.go      executes them on the volume's device, behind those of earlier connections
//	connection.go  frames on a stream
//	frame.go       their format
//
// The node that is not the primary dials connections of their own, the lanes. They need neither that node's disk nor
// a replication session, so they outlive an exclusion. Each volume always uses the same lane, which keeps its
// requests in order. The first lane also carries the calls of package token.
package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/token"
)

// Options configures an Endpoint. The Scheduler of token.Options is its control loop.
type Options struct {
	token.Options
	// NewExecutor starts the loop of a lane.
	NewExecutor func() eventloop.Executor
	Network     transport.Network
	Instances   *Instances
	// RouterPools hold the requests that this node forwards, and ServerPools those that it receives as the primary.
	// The hung disk of a former primary keeps the latter, and a secondary needs the pools of the volumes in order to
	// replicate its own forwarded writes. So none may be shared.
	RouterPools, ServerPools Pools
	// PeerTimeout bounds the primary's silence on a connection.
	PeerTimeout time.Duration
	// IOHoldTimeout is how long requests wait without a connection before they fail, unless AreGuestsSuspended.
	IOHoldTimeout time.Duration
	// AreGuestsSuspended runs on the loops of the lanes.
	AreGuestsSuspended func() bool
	// OnAnnouncement gets the primary's argument of Announce, also on each new connection. It must not block.
	OnAnnouncement func(announcement []byte)
	// OnLoadChange, unless it is nil, runs on a lane's loop when that lane becomes busy, and when it no longer is.
	OnLoadChange func(isBusy bool)
}

// Pools has the buffers of one end of the lanes.
type Pools struct {
	Pool *bufferpool.Pool
	// ReadPool, unless it is nil, keeps reads from waiting for the buffers of held writes.
	ReadPool *bufferpool.Pool
}

// accounts has one account of each of Pools.
type accounts struct{ write, read *bufferpool.Account }

func (p Pools) newAccounts(newAccount func(*bufferpool.Pool, eventloop.Executor) *bufferpool.Account, executor eventloop.Executor) accounts {
	write := newAccount(p.Pool, executor)
	if p.ReadPool == nil {
		return accounts{write, write}
	}
	return accounts{write, newAccount(p.ReadPool, executor)}
}

func (a accounts) get(op block.Op) *bufferpool.Account {
	if op == block.OpRead || op == block.OpExtents {
		return a.read
	}
	return a.write
}

func (o *Options) getTickInterval() time.Duration { return o.PeerTimeout / 5 }

func (o *Options) logClosure(reason error) {
	level := slog.LevelDebug
	if errors.Is(reason, errDigest) || errors.Is(reason, transport.ErrCorruptedRecord) {
		level = slog.LevelError
	}
	o.Logger.Log(context.Background(), level, "the forwarding connection has ended", "reason", reason)
}

// Export is a volume that this node serves as the primary. AddVolume must have preceded it.
type Export struct {
	ID     uint64
	Device block.Device
	Store  block.AttachmentStore
}

// Endpoint is one node's part in forwarding. Only the control loop may use it, except for WrapNetwork and CheckLanes.
type Endpoint struct {
	options    Options
	arbiter    *token.Arbiter
	lanes      []*lane
	routers    map[uint64]*Router
	operations eventloop.ObjectPool[operation]
	isPrimary  bool
	// reservedUntil is the time from which another instance of the peer is accepted. refusedInstance is the latest that was not.
	reservedUntil   time.Duration
	refusedInstance uint64
}

// NewEndpoint returns the endpoint of a node that is not the primary. It starts to dial the peer.
func NewEndpoint(options Options) *Endpoint {
	e := &Endpoint{options: options, arbiter: token.NewArbiter(options.Options), routers: map[uint64]*Router{}}
	for index := range uint64(laneCount) {
		e.lanes = append(e.lanes, e.startLane(index))
	}
	return e
}

// AddVolume returns the Router and the Gate of the volume with id. scheduler is that volume's loop in both roles.
func (e *Endpoint) AddVolume(id uint64, scheduler *task.Scheduler) (*Router, *token.Gate) {
	gate := token.NewGate(scheduler)
	e.routers[id] = e.newRouter(id, scheduler.Executor, gate)
	l := e.getLane(id)
	feederMailbox := l.server.newVolumeMailbox(scheduler.Executor, gate)
	l.Post(func() { l.server.volumes[id] = feederMailbox })
	return e.routers[id], gate
}

// RemoveVolume unexports and forgets a volume whose Router has no requests.
func (e *Endpoint) RemoveVolume(id uint64) {
	e.Unexport(id)
	delete(e.routers, id)
	l := e.getLane(id)
	l.Post(func() { delete(l.server.volumes, id) })
}

// RecordPeerContact must follow each message on the control connection, and each progress notice.
func (e *Endpoint) RecordPeerContact() { e.arbiter.RecordPeerContact() }

// CheckLanes returns why a lane had no usable connection at its latest tick, or nil. Any goroutine may call it.
func (e *Endpoint) CheckLanes() error {
	for _, l := range e.lanes {
		if err := l.failure.Load(); err != nil {
			return *err
		}
	}
	return nil
}

// IsPrimary reports that SetExports has followed the latest Demote.
func (e *Endpoint) IsPrimary() bool { return e.isPrimary }

// SetExports makes this node the primary, and those volumes the ones that it serves. Requests for any other fail.
// Demote must separate two promotions. No two calls of these methods may overlap.
func (e *Endpoint) SetExports(t *task.Task, exports []Export) {
	var gated []token.Export
	for _, export := range exports {
		gate := e.routers[export.ID].gate
		gated = append(gated, token.Export{ID: export.ID, Gate: gate, Device: export.Device, Store: export.Store})
	}
	e.arbiter.SetExports(t, gated)
	if e.isPrimary {
		return
	}
	e.setRole(true)
	for _, l := range e.lanes {
		l.Post(l.client.disable)
		l.Post(l.server.enable)
	}
}

// Announce sends announcement to the peer, which thereby learns of the volumes without a disk of its own.
// It holds until the next call, or Demote.
func (e *Endpoint) Announce(announcement any) error {
	encoded, err := encodeMessage(announcement)
	if err == nil {
		e.lanes[0].Post(func() { e.lanes[0].server.setAnnouncement(encoded) })
	}
	return err
}

// CheckUnusedByPeer is that of token.Arbiter.
func (e *Endpoint) CheckUnusedByPeer(id uint64) error { return e.arbiter.CheckUnusedByPeer(id) }

// MayPeerRunVM is that of token.Arbiter.
func (e *Endpoint) MayPeerRunVM(name string) bool { return e.arbiter.MayPeerRunVM(name) }

// Unexport fails all further calls and requests for the volume with id, until SetExports lists it again.
func (e *Endpoint) Unexport(id uint64) { e.arbiter.RemoveVolume(id) }

// Demote ends this node's promotion, if it has one. It does not wait for the started requests.
func (e *Endpoint) Demote(t *task.Task) {
	if !e.isPrimary {
		return
	}
	// The peer's requests must count as cancelled before they can find their volume unexported.
	_ = task.ForEach(t, e.lanes, laneCount, func(t *task.Task, l *lane) error {
		t.Await(func(resume func()) {
			l.Post(func() {
				l.server.disable()
				l.client.enable()
				e.options.Scheduler.Post(resume)
			})
		})
		return nil
	})
	e.setRole(false)
	e.arbiter.Demote()
}

func (e *Endpoint) setRole(isPrimary bool) {
	e.isPrimary = isPrimary
	for _, id := range slices.Sorted(maps.Keys(e.routers)) {
		router := e.routers[id]
		router.executor.Post(func() { router.setLocal(isPrimary) })
	}
}

// Call executes call on the primary, whichever node that is. After block.ErrNotPrimary, it may or may not
// have taken effect, and it cannot take effect after a later call. The caller then repeats it with a new report.
func (e *Endpoint) Call(t *task.Task, call token.Call) (reply token.Reply, err error) {
	if e.isPrimary {
		return e.arbiter.Execute(t, e.options.Self, call, func() bool { return false })
	}
	encoded, err := encodeMessage(call)
	if err != nil {
		return reply, err
	}
	err = t.AwaitError(func(done func(error)) {
		e.lanes[0].Post(func() {
			e.lanes[0].client.sendCall(encoded, func(received []byte, err error) {
				e.options.Scheduler.Post(func() {
					encoded = received
					done(err)
				})
			})
		})
	})
	if err == nil {
		err = json.Unmarshal(encoded, &reply)
	}
	return reply, err
}

// executePeerCall runs on the loop of c, and so does done.
func (e *Endpoint) executePeerCall(c *connection, encoded []byte, done func(reply []byte, err error)) {
	e.options.Scheduler.Post(func() {
		e.options.Scheduler.Go(func(t *task.Task) {
			reply, err := e.answerCall(t, encoded, c.isClosed.Load)
			c.executor.Post(func() { done(reply, err) })
		})
	})
}

func (e *Endpoint) answerCall(t *task.Task, encoded []byte, isAbandoned func() bool) ([]byte, error) {
	var call token.Call
	if err := json.Unmarshal(encoded, &call); err != nil {
		return nil, err
	}
	if call.Op != token.RunCommand && !isAbandoned() {
		e.recordPeerReport(call.Report)
	}
	reply, err := e.arbiter.Execute(t, e.options.Self.Peer(), call, isAbandoned)
	if err != nil {
		return nil, err
	}
	return encodeMessage(reply)
}

func encodeMessage(message any) ([]byte, error) {
	encoded, err := json.Marshal(message)
	if len(encoded) > maxMessageLength {
		return nil, fmt.Errorf("%T takes %d bytes, and the limit is %d", message, len(encoded), maxMessageLength)
	}
	return encoded, err
}
