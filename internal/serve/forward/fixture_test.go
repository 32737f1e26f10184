package forward

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/token"
	"twindisk/test/simulation/world"
	"twindisk/test/support/blocktest"
)

const (
	// eventTimeout is long, so that no test fails because the machine is busy.
	eventTimeout = time.Minute
	volumeSize   = 16 << 20
	volumeCount  = 40
)

var clientToken = block.Token{1}

// fixedStore says that clientToken holds the volume.
type fixedStore struct{}

func (fixedStore) GetAttachment() (value block.AttachmentValue) {
	const holderOffset = 32
	copy(value[:], clientToken[:])
	value[holderOffset] = byte(token.RunningVM)
	return value
}

func (fixedStore) StoreAttachment(_ block.AttachmentValue, done func(error)) { done(block.ErrIO) }

// testNode has real loops, and reaches its peer over TLS on loopback.
type testNode struct {
	*Endpoint
	t       testing.TB
	group   *eventloop.Group
	control *eventloop.Loop
	loops   [volumeCount]*eventloop.Loop
	devices [volumeCount]*blocktest.MemoryDevice
}

// splitNetwork lets both nodes listen before either knows the other's port.
type splitNetwork struct {
	transport.Network
	listener *transport.TCPNetwork
}

func (n splitNetwork) Accept(receive func(transport.ConnectionHeader, transport.Connection)) {
	n.listener.Accept(receive)
}

func newNetworks(t testing.TB) (networks [2]splitNetwork) {
	directory := t.TempDir()
	authority, err := pki.CreateAuthority(directory)
	require.NoError(t, err)
	listen := func(id block.NodeID, peerAddress string) *transport.TCPNetwork {
		files := pki.NewFiles(directory, id.String())
		require.NoError(t, authority.Issue(files, pki.NewNodeIdentity("pair0", id), time.Hour))
		server, client, err := pki.NewReplicationConfigs(files, "pair0", id)
		require.NoError(t, err)
		network, err := transport.Listen(transport.Options{
			ListenAddress: "127.0.0.1:0", PeerAddress: peerAddress, ServerTLS: server, ClientTLS: client,
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		return network
	}
	for id := range block.NodeID(2) {
		networks[id].listener = listen(id, "")
	}
	for id := range block.NodeID(2) {
		networks[id].Network = listen(id, networks[id.Peer()].listener.Addr().String())
	}
	return networks
}

func newPools(t testing.TB, sizeBytes int64) (pools Pools) {
	for _, pool := range []**bufferpool.Pool{&pools.Pool, &pools.ReadPool} {
		var err error
		*pool, err = bufferpool.New(sizeBytes)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, (*pool).Close()) })
	}
	return pools
}

func (n *testNode) countUsedBytes() (total int64) {
	for _, pools := range []Pools{n.options.RouterPools, n.options.ServerPools} {
		for _, pool := range []*bufferpool.Pool{pools.Pool, pools.ReadPool} {
			usedBytes, _ := pool.GetUsage()
			total += usedBytes
		}
	}
	return total
}

// newPair returns two nodes, of which neither is the primary.
func newPair(t testing.TB) (a, b *testNode) {
	var nodes [2]*testNode
	for id, network := range newNetworks(t) {
		n := &testNode{t: t}
		pools := [2]Pools{newPools(t, 32<<20), newPools(t, 32<<20)}
		var err error
		n.group, err = eventloop.NewGroup()
		require.NoError(t, err)
		t.Cleanup(n.group.Close)
		n.control, nodes[id] = n.group.NewLoop(), n
		n.control.Call(func() { n.start(block.NodeID(id), network, pools) })
	}
	return nodes[0], nodes[1]
}

func (n *testNode) start(id block.NodeID, network transport.Network, pools [2]Pools) {
	n.Endpoint = NewEndpoint(Options{
		Options: token.Options{
			Self: id, Scheduler: task.NewScheduler(n.control), TakeoverTimeout: time.Hour,
			IsServing: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		},
		NewExecutor: func() eventloop.Executor { return n.group.NewLoop() },
		Network:     network, Instances: &Instances{Self: uint64(id) + 1},
		RouterPools: pools[0], ServerPools: pools[1], PeerTimeout: 500 * time.Millisecond,
		AreGuestsSuspended: func() bool { return true },
	})
	n.WrapNetwork().Accept(func(_ transport.ConnectionHeader, connection transport.Connection) { connection.Close() })
	for index := range volumeCount {
		n.loops[index] = n.group.NewLoop()
		n.devices[index] = blocktest.NewMemoryDevice(n.loops[index], volumeSize)
		n.AddVolume(uint64(index), task.NewScheduler(n.loops[index]))
	}
}

func receive[T any](t testing.TB, channel <-chan T) (value T) {
	select {
	case value = <-channel:
	case <-time.After(eventTimeout):
		t.Fatalf("no %T within %v", value, eventTimeout)
	}
	return value
}

func (n *testNode) runTask(body func(t *task.Task)) {
	done := make(chan struct{})
	n.control.Post(func() {
		n.options.Scheduler.Go(func(t *task.Task) {
			body(t)
			close(done)
		})
	})
	receive(n.t, done)
}

// promote exports devices, or else the node's own. It returns once the Routers know.
func (n *testNode) promote(devices ...block.Device) {
	if devices == nil {
		for _, device := range n.devices {
			devices = append(devices, device)
		}
	}
	var exports []Export
	for index, device := range devices {
		exports = append(exports, Export{ID: uint64(index), Device: device, Store: fixedStore{}})
	}
	n.runTask(func(t *task.Task) { n.SetExports(t, exports) })
	for _, loop := range n.loops {
		loop.Call(func() {})
	}
}

// result is a request as it was at its completion.
type result struct {
	err     error
	data    []byte
	extents []block.Extent
}

// submit fills a write with fill. Requests are admitted and submitted in the order of the calls, while none waits.
func (n *testNode) submit(volume int, request block.Request, fill byte) <-chan result {
	results, router, loop := make(chan result, 1), n.routers[uint64(volume)], n.loops[volume]
	start := func() {
		for index := range request.Data {
			request.Data[index] = fill
		}
		router.Submit(&request)
	}
	request.OnAdmit = func() { loop.Defer(start) }
	request.OnDone = func() {
		completed := result{request.Err, append([]byte(nil), request.Data...), request.Extents}
		router.Release(&request)
		results <- completed
	}
	loop.Call(func() {
		if router.Admit(&request) {
			start()
		}
	})
	return results
}

func newRequest(op block.Op, offset, length int64) block.Request {
	return block.Request{Op: op, Offset: offset, Length: length, Token: clientToken}
}

const virtualPeerTimeout, virtualTakeoverTimeout, virtualHoldTimeout = time.Second, 10 * time.Second, 15 * time.Second

// virtualNode has one volume and one loop, in virtual time. Its peer is down.
type virtualNode struct {
	*world.World
	*Endpoint
	scheduler   *task.Scheduler
	router      *Router
	isSuspended bool
}

func newVirtualNode(t *testing.T) *virtualNode {
	n := &virtualNode{World: world.New(1, world.DefaultConfig())}
	process := n.Hosts[0].StartProcess()
	n.scheduler = task.NewScheduler(process.NewExecutor())
	routerPools, serverPools := newPools(t, 1<<20), newPools(t, 1<<20)
	t.Cleanup(n.scheduler.Abandon)
	n.Endpoint = NewEndpoint(Options{
		Options: token.Options{
			Scheduler: n.scheduler, TakeoverTimeout: virtualTakeoverTimeout, IsServing: func() bool { return true },
			Logger: slog.New(slog.DiscardHandler),
		},
		NewExecutor: func() eventloop.Executor { return n.scheduler.Executor }, Network: process.Network(),
		Instances: &Instances{Self: 1}, RouterPools: routerPools, ServerPools: serverPools,
		PeerTimeout: virtualPeerTimeout, IOHoldTimeout: virtualHoldTimeout,
		AreGuestsSuspended: func() bool { return n.isSuspended }, OnAnnouncement: func([]byte) {},
	})
	n.router, _ = n.AddVolume(0, n.scheduler)
	return n
}
