package simulation

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of each seeded test")
	seedCount   = flag.Uint64("seeds", 0, "the number of seeds of each seeded test, instead of its default")
	maxFailures = flag.Uint64("max-failures", 1, "the number of failed seeds after which a test stops")
	isTracing   = flag.Bool("trace", false, "print every fault, log line and I/O operation")
)

const (
	nodeA, nodeB = block.NodeA, block.NodeB
	// recoveryTimeout is how long a pair without faults may take to be in sync again.
	recoveryTimeout = 60 * time.Second
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(800) // A run's live heap is small, and nearly all that it allocates is garbage.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), 3<<30))
	m.Run()
}

// violation is the panic that ends a run.
type violation string

// simulation is one pair with its guests and checkers.
type simulation struct {
	*world.World
	seed  uint64
	nodes [2]*node
	// configure changes the options of each node that starts.
	configure func(*pair.Options)
	poolSize  int64
	// volumeSize is that of the volumes of a scenario.
	volumeSize int64
	// hasSmallVolumes gives a checked run 40 volumes.
	hasSmallVolumes bool
	// usesBasePath disables the payload path of each node that starts.
	usesBasePath bool
	// repeatRate is the share of the guests' writes that repeat an earlier content.
	repeatRate float64
	// laneCount is small, so that payloads share a lane in some seeds.
	laneCount int
	// onExport runs on a volume's loop when a node starts to offer the volume.
	onExport func(*attachment)
	// reports holds every divergence that a node has announced.
	reports []divergence.Report
	// record is the latest one that the witness has held, even if it was emptied or rolled back since.
	record membership.Record
	// mayRepeatTerms means that the nodes and the witness may all have forgotten it.
	mayRepeatTerms bool
	// excludedAt is when that record became degraded.
	excludedAt time.Duration
	// swappedAt is when it last changed, and onSwap follows each change.
	swappedAt time.Duration
	onSwap    func()
	cleanUp   []func()
	logs      [2]*logReader
	// volumeIDs holds the ID of the latest exported volume of each name.
	volumeIDs map[string]uint64
}

// node is one process.
type node struct {
	sim               *simulation
	id                block.NodeID
	process           *world.Process
	pair              *pair.Pair
	isStarted         bool
	startErr          error
	isStopping        bool
	hasStoppedCleanly bool
	commandCount      int
	offer             export.Set
	attachments       map[string]*attachment
	// onApplyExports, unless it is nil, precedes each ApplyExports, and may block.
	onApplyExports func(export.Set)
}

// attachment is a VM's use of a volume during one promotion term.
type attachment struct {
	export.Volume
	node     *node
	isClosed bool
}

var basePathTests sync.Map

// useBasePath makes the runs of the top-level test t log no payloads, so that its small writes stand for large ones.
func useBasePath(t *testing.T) { basePathTests.Store(t.Name(), true) }

// forEachSeed runs scenario for each seed on all cores, until one fails.
func forEachSeed(t *testing.T, defaultCount uint64, scenario func(s *simulation)) {
	count := defaultCount
	if *seedCount > 0 {
		count = *seedCount
	}
	if _, isSet := basePathTests.Load(strings.Split(t.Name(), "/")[0]); isSet {
		script := scenario
		scenario = func(s *simulation) { s.usesBasePath = true; script(s) }
	}
	var failureCount atomic.Uint64
	batchSize := uint64(max(16, 4*runtime.GOMAXPROCS(0))) //nolint:gosec // It is positive.
	for first := uint64(0); first < count; first += batchSize {
		var nextIndex atomic.Uint64
		var workers sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				for index := nextIndex.Add(1) - 1; index < min(batchSize, count-first) && failureCount.Load() < *maxFailures; index = nextIndex.Add(1) - 1 {
					if _, err := runSeed(*firstSeed+first+index, scenario); err != nil {
						failureCount.Add(1)
						t.Errorf("seed %d: %v", *firstSeed+first+index, err)
					}
				}
			})
		}
		workers.Wait()
		// The product's pooled objects refer to earlier runs. Two collections between runs empty every sync.Pool.
		runtime.GC()
		runtime.GC()
	}
}

func runOnce(seed uint64, scenario func(s *simulation), meter *turnMeter) (traceHash uint64, err error) {
	config := world.DefaultConfig()
	if *isTracing {
		config.Trace = os.Stdout
	} else if *tracedBlock != "" {
		config.Trace = faultFilter{os.Stdout}
	}
	s := &simulation{World: world.New(seed, config), seed: seed, poolSize: 64 << 20, volumeSize: volumeSize, laneCount: 1 + int(seed%3), configure: func(*pair.Options) {}, onExport: func(*attachment) {}}
	s.onSwap, s.OnTurn = func() {}, func(hasEnded bool) { meter.noteTurn(s.World, hasEnded) }
	s.volumeIDs = map[string]uint64{}
	for _, host := range s.Hosts {
		s.logs[host.Node] = &logReader{disk: host.Disk, payloads: map[blockKey]loggedBlock{}}
		host.Disk.Observer = s.logs[host.Node].observeOperation
	}
	s.Witness.OnSwap = func(_ block.NodeID, _, next membership.Record) {
		// A late commit is older. A term recurs if a restore has erased a swap that no node saw.
		if next.Term < s.record.Term && !s.mayRepeatTerms {
			return
		}
		if next.Degraded && !s.record.Degraded {
			s.excludedAt = s.Now()
		}
		s.Tracef("record: term %d, primary %s, degraded: %t", next.Term, next.Primary, next.Degraded)
		s.record, s.swappedAt = next, s.Now()
		s.onSwap()
	}
	defer func() {
		defer func() {
			if failure := recover(); failure != nil && err == nil {
				err = fmt.Errorf("clean up: %v", failure)
			}
		}()
		for _, release := range s.cleanUp {
			release()
		}
	}()
	defer func() {
		recovered := recover()
		if inTask, isInTask := recovered.(*task.PanicError); isInTask {
			if found, isViolation := inTask.Value.(violation); isViolation {
				recovered = found
			}
		}
		switch failure := recovered.(type) {
		case nil:
		case violation:
			if *isTracing {
				_ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1) // Shows what each task waits for.
			}
			err = fmt.Errorf("at %v: %s", s.Now(), failure)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.Now(), failure, debug.Stack())
		}
	}()
	scenario(s)
	return s.TraceHash(), nil
}

// require ends the run unless condition holds.
func require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(violation(fmt.Sprintf(format, arguments...)))
	}
}

func requireNoError(err error) { require(err == nil, "unexpected error: %v", err) }

func drawElement[T any](s *simulation, elements []T) T { return elements[s.Random.IntN(len(elements))] }

type traceWriter struct{ *world.World }

func (w traceWriter) Write(line []byte) (int, error) {
	w.Tracef("LOG %s", line[:len(line)-1])
	return len(line), nil
}

func (s *simulation) newLogger(id block.NodeID) *slog.Logger {
	if !s.IsTracing() {
		return slog.New(slog.DiscardHandler)
	}
	var output io.Writer = traceWriter{s.World}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: omitTime})).With("node", id)
}

// omitTime removes the real time from a log line, so that two traces of one seed are equal.
func omitTime(groups []string, attribute slog.Attr) slog.Attr {
	if len(groups) == 0 && attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

func getImagePath(volume string) string { return "/volumes/" + volume + ".img" }

func (s *simulation) isRunning(id block.NodeID) bool { return s.Hosts[id].Process() != nil }

// start starts the node's process unless it runs.
func (s *simulation) start(id block.NodeID) {
	if !s.isRunning(id) {
		s.nodes[id] = s.startOn(s.Hosts[id])
	}
}

// startOn starts a process on host, which may be a clone.
func (s *simulation) startOn(host *world.Host) *node {
	n := s.newNode(host)
	n.run(n.pair.Start, func(err error) {
		if n.isStarted, n.startErr = err == nil, err; err != nil {
			s.Tracef("node %s cannot start: %v", n.id, err)
			s.After(0, n.exit)
		}
	})
	return n
}

// newNode starts a process on host, and leaves its pair idle.
func (s *simulation) newNode(host *world.Host) *node {
	id, process := host.Node, host.StartProcess()
	n := &node{sim: s, id: id, process: process, attachments: map[string]*attachment{}}
	options := pair.Options{
		PairName: "pair0", Self: id, MetadataDirectory: "/metadata", VolumeDirectory: "/volumes",
		PeerTimeout: 500 * time.Millisecond, TakeoverTimeout: 3 * time.Second, IOHoldTimeout: 15 * time.Second, DiskTimeout: 5 * time.Second,
		VerifyPeriod: 20 * time.Second, Executor: process.NewExecutor(),
		NewExecutor: func() eventloop.Executor { return process.NewExecutor() },
		Files:       process.FileSystem(), Volatile: process.VolatileStore(), Network: process.Network(), Witness: process.Witness(), Frontend: n,
		LaneCount: s.laneCount,
		Checksums: checksum.NewCache(4 << 20), Logger: s.newLogger(id),
		Random: s.NewProcessRandom(), BootID: process.Host.BootID(),
		WallClock: func() time.Time { return time.Unix(1_800_000_000, 0).Add(s.Now()) },
	}
	s.configure(&options)
	requireNoError(options.CreatePools(s.poolSize))
	if n.pair = pair.New(options); s.usesBasePath {
		n.pair.DisablePayloadPath()
	}
	s.cleanUp = append(s.cleanUp, n.pair.Abandon)
	for _, pool := range options.ListPools() {
		s.cleanUp = append(s.cleanUp, func() { requireNoError(pool.Close()) })
	}
	return n
}

func (n *node) exit() {
	if n.process.IsAlive() {
		n.process.Crash()
	}
}

// run starts body on the control loop.
func (n *node) run(body func(t *task.Task) error, done func(error)) {
	n.commandCount++
	n.pair.Post(func() {
		n.pair.Go(func(t *task.Task) {
			done(body(t))
			n.commandCount--
		})
	})
}

// runCommand runs body on the node's control loop, and advances the world until it returns.
func (s *simulation) runCommand(id block.NodeID, body func(t *task.Task, p *pair.Pair) error) (err error) {
	n, isDone := s.nodes[id], false
	n.run(func(t *task.Task) error { return body(t, n.pair) }, func(result error) { err, isDone = result, true })
	require(s.RunUntil(recoveryTimeout, func() bool { return isDone }), "a command on node %s did not return", id)
	return err
}

// stop begins a clean shutdown.
func (s *simulation) stop(id block.NodeID) {
	if n := s.nodes[id]; s.isUp(id) {
		n.isStopping = true
		n.run(n.pair.Stop, func(err error) {
			n.hasStoppedCleanly = err == nil
			s.After(0, n.exit)
		})
	}
}

// isUp reports whether the node has started and accepts commands.
func (s *simulation) isUp(id block.NodeID) bool {
	return s.isRunning(id) && s.nodes[id].isStarted && !s.nodes[id].isStopping
}

func (s *simulation) getStatus(id block.NodeID) admin.Status {
	if !s.isUp(id) {
		return admin.Status{}
	}
	return s.nodes[id].pair.GetStatus()
}

func (s *simulation) isInSync() bool {
	witness := s.Witness.GetSnapshot()
	isNodeInSync := func(id block.NodeID) bool {
		status := s.getStatus(id)
		return status.State == admin.InSync && status.Term == witness.Record.Term
	}
	return witness.Record.Incarnation == witness.Incarnation && s.isUp(nodeB) && isNodeInSync(nodeA) && isNodeInSync(nodeB)
}

// isChecked reports whether the pair is in sync, and has read both nodes' images in full.
func (s *simulation) isChecked() bool {
	return s.isInSync() && !s.getStatus(nodeA).IsChecking() && !s.getStatus(nodeB).IsChecking()
}

// waitUntil advances the world until condition holds, testing it every few milliseconds.
func (s *simulation) waitUntil(timeout time.Duration, description string, condition func() bool) {
	for deadline := s.Now() + timeout; !condition(); s.RunFor(20 * time.Millisecond) {
		if s.Now() > deadline {
			a, b := s.getStatus(nodeA), s.getStatus(nodeB)
			require(false, "not %s after %v: a is %s %s in term %d %q, b is %s %s in term %d %q", description, timeout,
				a.Role, a.State, a.Term, a.Problems, b.Role, b.State, b.Term, b.Problems)
		}
	}
}

func (s *simulation) awaitInSync() { s.waitUntil(recoveryTimeout, "in sync", s.isInSync) }

// setUp starts both nodes and creates sparse volumes of size bytes.
func (s *simulation) setUp(size int64, names ...string) {
	s.start(nodeA)
	s.start(nodeB)
	s.awaitInSync()
	for _, name := range names {
		requireNoError(s.runCommand(nodeA, func(t *task.Task, p *pair.Pair) error {
			return p.CreateVolume(t, admin.VolumeSpec{Name: name, Size: size, Provisioning: admin.Sparse}, admin.Operation{})
		}))
	}
}

func (s *simulation) runVerify() (result admin.ScanResult) {
	requireNoError(s.runCommand(s.record.Primary, func(t *task.Task, p *pair.Pair) (err error) {
		result, err = p.RunVerify(t, admin.Scope{}, admin.Operation{})
		return err
	}))
	return result
}

// ApplyExports implements pair.Frontend.
func (n *node) ApplyExports(offer export.Set) {
	if n.onApplyExports != nil {
		n.onApplyExports(offer)
	}
	if offer.PromotionTerm != n.offer.PromotionTerm {
		for name := range n.attachments {
			_ = n.RemoveExport(name)
		}
	}
	n.offer = offer
	for _, volume := range offer.Volumes {
		if n.attachments[volume.Name] == nil {
			attached := &attachment{Volume: volume, node: n}
			n.attachments[volume.Name], n.sim.volumeIDs[volume.Name] = attached, volume.ID
			volume.Executor.Post(func() { n.sim.onExport(attached) })
		}
	}
}

// RemoveExport implements pair.Frontend.
func (n *node) RemoveExport(name string) error {
	if attached := n.attachments[name]; attached != nil {
		attached.isClosed = true
		delete(n.attachments, name)
	}
	return nil
}

// StopGuests implements pair.Frontend. The guests keep running, which is the harder case.
func (n *node) StopGuests() error { return nil }

// StartGuests implements pair.Frontend.
func (n *node) StartGuests() {}

// ReportDivergences implements pair.Frontend.
func (n *node) ReportDivergences(reports []divergence.Report) {
	n.sim.traceReports(n.id, reports)
	n.sim.reports = append(n.sim.reports, reports...)
}
