// Package peertest connects two nodes in the simulated world, for tests of code that uses a peer.Connection.
package peertest

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/platform/transport"
	"twindisk/test/simulation/world"
)

// The timeouts of every Node.
const (
	TickInterval    = 100 * time.Millisecond
	PeerTimeout     = 500 * time.Millisecond
	TakeoverTimeout = 3 * time.Second
	DiskTimeout     = 5 * time.Second
)

// Node is a peer.Owner that accepts every connection, marks it ready and records its events. Node a is the primary.
type Node struct {
	Process   *world.Process
	Scheduler *task.Scheduler
	Connector *peer.Connector

	// A test may set these at any time.
	Health                 peer.Health
	Links                  peer.LinkActivity
	HelloErr, HeartbeatErr error

	LatestEcho                          time.Duration
	Records                             []membership.Record
	LinkIDs                             []uint64
	CloseErrors                         []error
	RefusedDialCount, LinkActivityCount int
	NoticeCount                         int
	Sentinels                           [transport.SentinelCount]transport.Connection

	world *world.World
	self  block.NodeID
}

// Start starts a process on the host of self.
func Start(w *world.World, self block.NodeID, registry *peer.Registry) *Node {
	n := &Node{Process: w.Hosts[self].StartProcess(), world: w, self: self}
	n.Scheduler = task.NewScheduler(n.Process.NewExecutor())
	n.Connector = peer.NewConnector(peer.Options{
		Self: self, Owner: owner{n}, Registry: registry, Scheduler: n.Scheduler, Network: n.Process.Network(), Random: w.Random,
		Logger: slog.New(slog.DiscardHandler), TickInterval: TickInterval, PeerTimeout: PeerTimeout, TakeoverTimeout: TakeoverTimeout, DiskTimeout: DiskTimeout,
		HoldSentinel: func(index int, sentinel transport.Connection) { n.Sentinels[index] = sentinel },
	})
	n.Scheduler.Post(func() { n.Connector.Start(); n.tick() })
	return n
}

// Connect starts both nodes, and runs w until they are connected. They reconnect after a failure.
func Connect(t testing.TB, w *world.World, registryA, registryB *peer.Registry) (a, b *Node) {
	a, b = Start(w, block.NodeA, registryA), Start(w, block.NodeB, registryB)
	t.Cleanup(a.Scheduler.Abandon)
	t.Cleanup(b.Scheduler.Abandon)
	WaitUntilConnected(t, a, b)
	return a, b
}

// WaitUntilConnected runs the world until both nodes have a ready connection.
func WaitUntilConnected(t testing.TB, a, b *Node) {
	t.Helper()
	require.True(t, a.world.RunUntil(time.Minute, func() bool { return a.Connection().IsReady() && b.Connection().IsReady() }), "the nodes did not connect")
}

// Connection returns the open connection, or nil.
func (n *Node) Connection() *peer.Connection { return n.Connector.GetConnection() }

// RunTask runs the world until body has finished as a task of the node.
func (n *Node) RunTask(t testing.TB, body func(t *task.Task)) {
	t.Helper()
	var isDone bool
	n.Scheduler.Post(func() { n.Scheduler.Go(func(t *task.Task) { body(t); isDone = true }) })
	require.True(t, n.world.RunUntil(time.Hour, func() bool { return isDone }), "the task did not finish")
}

func (n *Node) tick() {
	if c := n.Connection(); c != nil {
		c.Tick(n.Links)
	}
	n.Connector.DialIfDue()
	delay := TickInterval
	if n.Connection() != nil {
		delay = n.Connection().GetTickDelay()
	}
	n.Scheduler.After(delay, n.tick)
}

type owner struct{ *Node }

func (o owner) IsPrimary() bool                 { return o.self == block.NodeA }
func (o owner) GetHealth() peer.Health          { return o.Health }
func (o owner) HandleAccept(c *peer.Connection) { c.MarkReady() }
func (o owner) HandleLinkActivity()             { o.LinkActivityCount++ }
func (o owner) HandleOwnProgress()              {}
func (o owner) HandlePeerProgress(uint64)       { o.NoticeCount++ }
func (o owner) HandleBatchEnd()                 { o.Connector.DialIfDue() }
func (o owner) HandleClose(c *peer.Connection)  { o.CloseErrors = append(o.CloseErrors, c.Err()) }

func (o owner) HandleOpen(*peer.Connection) peer.Hello {
	return peer.Hello{Membership: membership.Hello{Node: o.self}}
}

func (o owner) HandleHello(*peer.Connection, peer.Hello, peer.Hello) error { return o.HelloErr }

func (o owner) HandleHeartbeat(_ *peer.Connection, heartbeat peer.Heartbeat) error {
	o.LatestEcho = heartbeat.Echo
	if heartbeat.Record != nil {
		o.Records = append(o.Records, *heartbeat.Record)
	}
	return o.HeartbeatErr
}

func (o owner) HandleLink(_ *peer.Connection, linkID uint64, link transport.Connection) {
	o.LinkIDs = append(o.LinkIDs, linkID)
	link.Close()
}

func (o owner) HandleDialResult(err error) {
	if errors.Is(err, transport.ErrRefused) {
		o.RefusedDialCount++
	}
}
