package attachments

import (
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of each seeded test")
	seedCount   = flag.Uint64("seeds", 0, "the number of seeds of each seeded test, instead of its default")
	maxFailures = flag.Uint64("max-failures", 1, "the number of failed seeds after which a test stops")
	isTracing   = flag.Bool("trace", false, "print every fault, command, log line and I/O operation")
)

const (
	nodeA, nodeB                 = block.NodeA, block.NodeB
	peerTimeout, takeoverTimeout = 500 * time.Millisecond, 3 * time.Second
	ioHoldTimeout                = 15 * time.Second
	recoveryTimeout              = 90 * time.Second
	diskTimeout, roleReturnDelay = 2 * time.Second, 20 * time.Second
	guestSize                    = 256 << 10
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

// violation is the panic that ends a run. Its text starts with the name of a property, if it violates one.
type violation string

func (v violation) Error() string { return string(v) }

func require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(violation(fmt.Sprintf(format, arguments...)))
	}
}

func requireNoError(err error) { require(err == nil, "unexpected error: %v", err) }

// simulation is one pair with its clients and the oracle.
type simulation struct {
	*world.World
	// scheduler runs the clients and the operator, outside both daemons. changed follows each of their events.
	scheduler *task.Scheduler
	changed   task.Condition
	nodes     [2]*node
	hosts     [2]*host
	volumes   []*volume
	vms       []*vm
	processes []*process
	oracle    *oracle
	storage   storageFaults
	// routerPoolSize is small in some seeds, so that requests wait for buffers.
	routerPoolSize int64
	cleanUps       []func()
}

// outerExecutor runs callbacks in the world itself, so no fault affects them.
type outerExecutor struct {
	eventloop.Executor
	world *world.World
}

func (e outerExecutor) Post(callback func())                       { e.world.After(0, callback) }
func (e outerExecutor) Defer(callback func())                      { e.world.After(0, callback) }
func (e outerExecutor) After(delay time.Duration, callback func()) { e.world.After(delay, callback) }

// forEachIndex runs body on all cores, until -max-failures calls have failed.
func forEachIndex(t *testing.T, count uint64, body func(index uint64) error) {
	var nextIndex, failureCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failureCount.Load() < *maxFailures {
				index := nextIndex.Add(1) - 1
				if index >= count {
					return
				}
				if err := body(index); err != nil {
					failureCount.Add(1)
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}

func getSeedCount(defaultCount uint64) uint64 {
	if *seedCount > 0 {
		return *seedCount
	}
	return defaultCount
}

func forEachSeed(t *testing.T, defaultCount uint64, scenario func(s *simulation)) {
	forEachIndex(t, getSeedCount(defaultCount), func(index uint64) error { return runSeed(*firstSeed+index, scenario) })
}

func runSeed(seed uint64, scenario func(s *simulation)) (err error) {
	config := world.DefaultConfig()
	if *isTracing {
		config.Trace = os.Stdout
	}
	s := &simulation{World: world.New(seed, config), routerPoolSize: []int64{64 << 10, 8 << 20}[seed%2]}
	s.scheduler, s.oracle = task.NewScheduler(outerExecutor{world: s.World}), newOracle(s.World)
	for id := range s.hosts {
		s.hosts[id] = s.newHost(block.NodeID(id))
	}
	defer func() {
		failure := recover()
		if inTask, isInTask := failure.(*task.PanicError); isInTask {
			if _, isViolation := inTask.Value.(violation); isViolation {
				failure = inTask.Value
			}
		}
		if violated, isViolation := failure.(violation); isViolation {
			err = fmt.Errorf("seed %d at %v: %w", seed, s.Now(), violated)
		} else if failure != nil {
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, s.Now(), failure, debug.Stack())
		}
		s.oracle.isFinished = true
		s.scheduler.Abandon()
		for _, cleanUp := range s.cleanUps {
			cleanUp()
		}
	}()
	scenario(s)
	return nil
}

func drawElement[T any](s *simulation, elements []T) T { return elements[s.Random.IntN(len(elements))] }

// drawDuration is uniform in the logarithm, so that short and long durations both occur.
func (s *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), s.Random.Float64()))
}

// node is one daemon process.
type node struct {
	sim     *simulation
	id      block.NodeID
	process *world.Process
	pair    *pair.Pair
	control *task.Scheduler
	// loops holds that of each volume.
	loops      map[uint64]*task.Scheduler
	endpoint   *forward.Endpoint
	registry   *holder.Registry
	supervisor *holder.Supervisor
	routers    map[uint64]*forward.Router
	pools      []*bufferpool.Pool
	exports    exporter

	isStarted, isStopping bool
}

type randomReader struct{ *rand.Rand }

func (r randomReader) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(r.Uint32())
	}
	return len(buffer), nil
}

type traceWriter struct{ *world.World }

func (w traceWriter) Write(line []byte) (int, error) {
	w.Tracef("LOG %s", line[:len(line)-1])
	return len(line), nil
}

func (s *simulation) newLogger(id block.NodeID) *slog.Logger {
	if !s.IsTracing() {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceWriter{s.World}, &slog.HandlerOptions{Level: slog.LevelDebug})).
		With("node", id)
}

// startNode starts the node's daemon unless it runs.
func (s *simulation) startNode(id block.NodeID) {
	if s.Hosts[id].Process() != nil {
		return
	}
	process := s.Hosts[id].StartProcess()
	n := &node{sim: s, id: id, process: process, routers: map[uint64]*forward.Router{}}
	n.control, n.loops = task.NewScheduler(process.NewExecutor()), map[uint64]*task.Scheduler{}
	n.exports, s.nodes[id] = exporter{node: n, devices: map[uint64]*device{}}, n
	s.cleanUps = append(s.cleanUps, n.control.Abandon)
	n.startEndpoint()
	n.startPair()
	var err error
	n.registry, err = holder.Open(holder.Options{
		Scheduler: n.control, Primary: n.endpoint, Host: s.hosts[id], Volatile: process.VolatileStore(),
		Random: randomReader{s.NewProcessRandom()}, PeerTimeout: peerTimeout, IOHoldTimeout: ioHoldTimeout,
		CheckInterval: 400 * time.Millisecond, Logger: s.newLogger(id),
	})
	requireNoError(err)
	n.control.Post(func() {
		for _, v := range s.volumes {
			n.addVolume(v)
		}
		n.supervisor = holder.StartSupervisor(n.registry)
		s.changed.Notify()
	})
	for _, pool := range n.pools {
		s.cleanUps = append(s.cleanUps, func() { _ = pool.Close() })
	}
}

func (n *node) startEndpoint() {
	var pools [2]forward.Pools
	for index := range pools {
		pool, err := bufferpool.New(n.sim.routerPoolSize)
		requireNoError(err)
		pools[index].Pool, n.pools = pool, append(n.pools, pool)
	}
	region, err := n.process.VolatileStore().Map("instances", int(unsafe.Sizeof(forward.Instances{})))
	requireNoError(err)
	instances := (*forward.Instances)(unsafe.Pointer(&region[0]))
	if instances.Self == 0 {
		instances.Self = 1 + uint64(n.sim.Now()) // Each boot of a node has another time.
	}
	n.endpoint = forward.NewEndpoint(forward.Options{
		Options: token.Options{
			Self: n.id, Scheduler: n.control, TakeoverTimeout: takeoverTimeout, Logger: n.sim.newLogger(n.id),
			IsServing: func() bool { return n.pair.IsServing() },
		},
		NewExecutor: func() eventloop.Executor { return n.process.NewExecutor() },
		Network:     observedNetwork{n.process.Network(), n},
		Instances:   instances, RouterPools: pools[0], ServerPools: pools[1],
		PeerTimeout: peerTimeout, IOHoldTimeout: ioHoldTimeout,
		AreGuestsSuspended: pairHost{n}.AreGuestsSuspended,
	})
}

func (n *node) startPair() {
	s, process := n.sim, n.process
	options := pair.Options{
		PairName: "pair0", Self: n.id, MetadataDirectory: "/metadata", VolumeDirectory: "/volumes",
		PeerTimeout: peerTimeout, TakeoverTimeout: takeoverTimeout, IOHoldTimeout: ioHoldTimeout,
		DiskTimeout: diskTimeout, VerifyPeriod: time.Hour, Executor: n.control.Executor, LaneCount: 1,
		NewExecutor: func() eventloop.Executor { return process.NewExecutor() }, LogSize: 1 << 20, Host: pairHost{n},
		Files: process.FileSystem(), Volatile: process.VolatileStore(), Witness: process.Witness(),
		Network: n.endpoint.WrapNetwork(), Frontend: &n.exports,
		DescribeClients: func() pair.Clients { return pair.Clients{VMCount: n.registry.CountOwners()} }, RoleReturnDelay: roleReturnDelay,
		Checksums: checksum.NewCache(1 << 20), Logger: s.newLogger(n.id),
		Random: s.NewProcessRandom(), BootID: process.Host.BootID(),
		WallClock: func() time.Time { return time.Unix(1_800_000_000, 0).Add(s.Now()) },
	}
	requireNoError(options.CreatePools(s.routerPoolSize))
	n.pair, n.pools = pair.New(options), append(n.pools, options.ListPools()...)
	s.cleanUps = append(s.cleanUps, n.pair.Abandon)
	n.startCommand(n.pair.Start, func(err error) {
		if n.isStarted = err == nil; err != nil {
			s.Tracef("%s: cannot start: %v", n.id, err)
			s.After(0, n.process.Crash)
		}
	})
}

// pairHost keeps the pair from failing the requests of suspended guests.
type pairHost struct{ *node }

func (h pairHost) DescribeHost() admin.Host { return admin.Host{} }
func (h pairHost) SetQuorum(bool)           {}
func (h pairHost) AreGuestsSuspended() bool {
	return h.supervisor != nil && h.supervisor.AreGuestsSuspended()
}

func (n *node) addVolume(v *volume) {
	n.loops[v.id] = n.pair.AcquireVolumeLoop(v.id)
	n.routers[v.id], _ = n.endpoint.AddVolume(v.id, n.loops[v.id])
	n.routers[v.id].SetSize(guestSize)
}

// startCommand runs body as a task of the pair.
func (n *node) startCommand(body func(t *task.Task) error, done func(error)) {
	n.pair.Post(func() { n.pair.Go(func(t *task.Task) { done(body(t)) }) })
}

// runCommand advances the world until body has returned.
func (s *simulation) runCommand(id block.NodeID, body func(t *task.Task, p *pair.Pair) error) (err error) {
	n, isDone := s.nodes[id], false
	n.startCommand(func(t *task.Task) error { return body(t, n.pair) },
		func(result error) { err, isDone = result, true })
	require(s.RunUntil(recoveryTimeout, func() bool { return isDone }), "a command on node %s did not return", id)
	return err
}

// runTask advances the world until body, a task outside the daemons, has returned.
func (s *simulation) runTask(body func(t *task.Task) error) (err error) {
	isDone := false
	s.scheduler.Go(func(t *task.Task) { err, isDone = body(t), true })
	require(s.RunUntil(recoveryTimeout, func() bool { return isDone }),
		"no-recovery: a client's command did not return")
	return err
}

// stopNode begins a clean shutdown.
func (s *simulation) stopNode(id block.NodeID) {
	if n := s.nodes[id]; s.isUp(id) {
		n.isStopping = true
		n.startCommand(n.pair.Stop, func(error) { s.After(0, n.process.Crash) })
	}
}

func (s *simulation) isUp(id block.NodeID) bool {
	n := s.nodes[id]
	return n != nil && n.process.IsAlive() && n.isStarted && !n.isStopping
}

func (s *simulation) getStatus(id block.NodeID) admin.Status {
	if !s.isUp(id) {
		return admin.Status{}
	}
	return s.nodes[id].pair.GetStatus()
}

func (s *simulation) getPrimary() block.NodeID { return s.Witness.GetSnapshot().Record.Primary }

func (s *simulation) isServing(id block.NodeID) bool {
	return s.isUp(id) && s.nodes[id].endpoint.IsPrimary() && s.nodes[id].pair.IsServing()
}

func (s *simulation) isInSync() bool {
	record := s.Witness.GetSnapshot().Record
	isNodeInSync := func(id block.NodeID) bool {
		status := s.getStatus(id)
		return status.State == admin.InSync && status.Term == record.Term
	}
	return !record.Degraded && s.isServing(record.Primary) && isNodeInSync(nodeA) && isNodeInSync(nodeB)
}

// waitUntil advances the world until condition holds.
func (s *simulation) waitUntil(description string, condition func() bool) {
	for deadline := s.Now() + recoveryTimeout; !condition(); s.RunFor(20 * time.Millisecond) {
		if s.Now() > deadline {
			a, b := s.getStatus(nodeA), s.getStatus(nodeB)
			require(false, "no-recovery: not %s after %v: a is %s %s %q, b is %s %s %q", description, recoveryTimeout,
				a.Role, a.State, a.Problems, b.Role, b.State, b.Problems)
		}
	}
}

// setUp starts both nodes, and boots one VM for each element of volumeCounts on the primary a.
func (s *simulation) setUp(isIdle bool, volumeCounts ...int) {
	s.startNode(nodeA)
	s.startNode(nodeB)
	s.waitUntil("in sync", s.isInSync)
	var vms []*vm
	for index, count := range volumeCounts {
		defined := &vm{name: fmt.Sprintf("vm%d", index), isIdle: isIdle, isStopped: true}
		for range count {
			defined.volumes = append(defined.volumes, s.createVolume())
		}
		vms = append(vms, defined)
	}
	s.vms = vms
	s.watchInstances()
	for _, defined := range vms {
		s.bootVM(nodeA, defined)
		defined.isStopped = false
	}
}

func (s *simulation) createVolume() *volume {
	v := &volume{name: fmt.Sprintf("volume%d", len(s.volumes))}
	s.volumes = append(s.volumes, v)
	requireNoError(s.runCommand(nodeA, func(t *task.Task, p *pair.Pair) error {
		spec := admin.VolumeSpec{Name: v.name, Size: guestSize, Provisioning: admin.Sparse}
		return p.CreateVolume(t, spec, admin.Operation{})
	}))
	s.waitUntil("exported", func() bool { return v.id != 0 && !s.nodes[nodeA].exports.isApplying })
	s.nodes[nodeB].control.Post(func() { s.nodes[nodeB].addVolume(v) })
	s.RunFor(10 * time.Millisecond)
	return v
}

// observedNetwork shows the oracle when a node hears of its peer, and tells the Endpoint of the control connection.
type observedNetwork struct {
	transport.Network
	node *node
}

func (o observedNetwork) Dial(header transport.ConnectionHeader, done func(transport.Connection, error)) {
	o.Network.Dial(header, func(connection transport.Connection, err error) {
		if err == nil {
			connection = observedConnection{connection, o.node, header}
		}
		done(connection, err)
	})
}

func (o observedNetwork) Accept(receive func(transport.ConnectionHeader, transport.Connection)) {
	o.Network.Accept(func(header transport.ConnectionHeader, connection transport.Connection) {
		receive(header, observedConnection{connection, o.node, header})
	})
}

type observedConnection struct {
	transport.Connection
	node   *node
	header transport.ConnectionHeader
}

func (o observedConnection) Open(executor eventloop.Executor, onReady func()) transport.Stream {
	stream := o.Connection.Open(executor, onReady)
	if o.header.LinkID != 0 {
		return stream
	}
	return controlStream{stream, o.node}
}

type controlStream struct {
	transport.Stream
	node *node
}

func (c controlStream) Read(buffer []byte) (int, error) {
	count, err := c.Stream.Read(buffer)
	if count > 0 {
		c.node.endpoint.RecordPeerContact()
		c.node.sim.oracle.recordContact(c.node.id)
	}
	return count, err
}
