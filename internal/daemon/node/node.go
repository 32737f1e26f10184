// Package node assembles one server: the control plane on real disks and sockets,
// the guests' front ends, and the operator's interfaces.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"twindisk/internal/base/cpu"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/logging"
	"twindisk/internal/base/task"
	"twindisk/internal/base/version"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/store"
	"twindisk/internal/platform/transport"
	"twindisk/internal/witness"
)

const (
	// stopTimeout bounds a clean shutdown. After it, the next start recovers as from a crash.
	stopTimeout = 30 * time.Second
	// prefaultDelay lets a restarted primary reconnect its guests first, whose mappings would wait for prefaultHeap.
	prefaultDelay = 250 * time.Millisecond
	// lockTimeout lets the previous process of this node finish exiting.
	lockTimeout = 3 * time.Second
	// statusCheckInterval bounds how late `fleet status` learns of a change.
	statusCheckInterval = 500 * time.Millisecond
)

var errStartAbandoned = errors.New("the node was stopped during its start")

// node holds what Run has opened.
type node struct {
	loops    *eventloop.Group
	polling  *pollingSelector
	disk     *store.Disk
	config   *config.Node
	logger   *slog.Logger
	frontend *frontend
	witness  *witness.Client
	network  *transport.TCPNetwork
	service  *service
	revoked  *pki.RevocationList
	runState *runState
	// prefaultOnce is prefaultHeap. An excluded node calls it before it rejoins, since each write would then wait for it.
	prefaultOnce func()
	// storeErr is why the data directory cannot be used.
	storeErr error
	// closers run in reverse order. They release what could hinder the next process; its exit releases the rest.
	closers []func() error
}

// Run serves the node that settings describes until ctx ends, then shuts it down
// cleanly. The process should exit when it returns.
func Run(ctx context.Context, settings *config.Node) error {
	logger := logging.New(os.Stderr, logging.Text, settings.LogLevel).With("pair", settings.Pair, "node", settings.Node)
	slog.SetDefault(logger)
	defer logging.Flush(logger)
	tuneRuntime()
	go growDescriptorTable()
	n := &node{config: settings, logger: logger, prefaultOnce: sync.OnceFunc(prefaultHeap)}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	err := n.start(ctx, stop)
	if err == nil {
		logger.Info("started", "version", version.Get())
		_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // Without systemd this does nothing.
		go n.publishStatus(ctx)
		time.AfterFunc(prefaultDelay, n.prefaultOnce)
		<-ctx.Done()
		if err = n.stop(); errors.Is(err, pair.ErrIncompleteImages) && errors.Is(context.Cause(ctx), ErrRestart) {
			err = nil // The next process has the log.
		}
	} else if errors.Is(err, errStartAbandoned) {
		logger.Info(err.Error())
		err = nil
	}
	if err = n.close(err); err == nil && errors.Is(context.Cause(ctx), ErrRestart) {
		return ErrRestart
	}
	return err
}

// close runs the closers, and joins their errors to err.
func (n *node) close(err error) error {
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer())
	}
	return err
}

func (n *node) start(ctx context.Context, stop context.CancelCauseFunc) error {
	startedAt := time.Now()
	if err := n.claimRunDirectory(ctx); err != nil {
		return err
	}
	if n.storeErr = n.claimDataDirectory(ctx); n.storeErr == nil {
		_, n.storeErr = n.convertStore(ctx, false)
	}
	if n.storeErr != nil && (ctx.Err() != nil || !n.hasRecordedVMs()) {
		return n.storeErr
	}
	var err error
	if n.runState, err = n.openRunState(); err != nil {
		return err
	}
	if err := n.pauseCrashLoop(ctx); err != nil {
		return err
	}
	// Its threads copy the descriptors of the locks, which therefore outlast a killed process's disk operations.
	sentinels, err := transport.StartSentinelHolder()
	if err != nil {
		return err
	}
	if n.revoked, err = pki.LoadRevocationList(n.config.TLS); err != nil {
		return err
	}
	options, err := n.openEnvironment()
	if err != nil {
		return err
	}
	go n.watchRevocations(ctx, n.revoked)
	certificates, err := startCertificateMonitor(ctx, n.config)
	if err != nil {
		return err
	}
	options.GetCertificateExpiry, options.HoldSentinel = certificates.ownExpiry.Load, sentinels.Hold
	options.PrepareRejoin = n.prefaultOnce
	space := &spaceMonitor{}
	options.Host = host{n.frontend.vms, space}
	options.PrepareFiles = func(t *task.Task) error { return rewriteCopyOnWriteFiles(t, options.MetadataDirectory, n.logger) }
	slowStart := make(chan struct{})
	options.OnSlowStart = sync.OnceFunc(func() { close(slowStart) })
	n.service = &service{space: space, frontend: n.frontend, vms: n.frontend.vms, certificates: certificates, network: n.network, startedAt: startedAt, stop: stop}
	n.frontend.vms.service = n.service
	if n.service.pair, err = n.frontend.start(options, &n.runState.instances); err != nil {
		return err
	}
	n.service.pair.SetLogMover(func(t *task.Task) error { return moveLogFiles(t, n.config, n.logger) })
	n.frontend.vms.start(n.frontend.serveAnnounced)
	if err := n.startPair(ctx, slowStart); err != nil {
		return err
	}
	n.runState.unfinishedStartCount, n.runState.storelessStartCount = 0, 0
	n.frontend.vms.hooks.NotifyDivergences()
	go space.run(ctx, n.config, n.service.getPairStatus)
	go n.frontend.recorder.SampleLoad(ctx, witness.StatusInterval)
	return nil
}

// startPair also opens the operator's interfaces. If slowStart is closed first, they show the progress
// of the start, systemd sees the node as ready, and the end of ctx abandons the start.
func (n *node) startPair(ctx context.Context, slowStart <-chan struct{}) error {
	if n.storeErr != nil {
		return n.forwardWithoutStore(ctx, n.storeErr)
	}
	result := make(chan error, 1)
	go func() {
		result <- n.service.run(context.Background(), n.service.pair.Start)
	}()
	select {
	case err := <-result:
		if err != nil {
			return n.forwardWithoutStore(ctx, err)
		}
		return n.listenForOperator()
	case <-slowStart:
	}
	if err := n.listenForOperator(); err != nil {
		return err
	}
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady)
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errStartAbandoned
	}
}

// addControlServer takes the results of an rpc.Listen, and makes that server also listen at control_address.
func (n *node) addControlServer(server *rpc.Server, err error) error {
	if err != nil {
		return err
	}
	n.closers = append(n.closers, server.Close)
	if n.config.ControlAddress == "" {
		return nil
	}
	return server.ListenTLS(n.config.ControlAddress, n.config.TLS, n.revoked)
}

func (n *node) listenForOperator() error {
	if err := n.addControlServer(rpc.Listen(n.config.ControlSocketPath(), n.service.listMethods())); err != nil || n.config.MetricsAddress == "" {
		return err
	}
	sources := metrics.Sources{GetStatus: n.service.GetStatus, ListHookFailures: n.frontend.vms.hooks.ListFailures, Recorder: &n.frontend.recorder}
	endpoint, err := metrics.Listen(n.config, sources, n.logger)
	if err == nil {
		n.closers = append(n.closers, endpoint.Close)
	}
	return err
}

// lockDirectory creates directories with their modes, and makes sure that no other process has the file at lockPath.
func (n *node) lockDirectory(ctx context.Context, lockPath string, mode os.FileMode, directories ...string) error {
	for _, directory := range directories {
		if err := errors.Join(os.MkdirAll(filepath.Dir(directory), 0o750), os.MkdirAll(directory, mode)); err != nil {
			return fmt.Errorf("create data_directory and run_directory: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(lockPath)
	if _, err := lock.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return fmt.Errorf("lock %s, which another twindisk node may be using: %w", filepath.Dir(lockPath), err)
	}
	n.closers = append(n.closers, lock.Unlock)
	return nil
}

func (n *node) claimDataDirectory(ctx context.Context) error {
	metadataDirectory := n.config.MetadataDirectory()
	return n.lockDirectory(ctx, filepath.Join(metadataDirectory, "lock"), 0o700, metadataDirectory, n.config.VolumeDirectory())
}

// claimRunDirectory also writes the PID file. Two processes with one run directory would be one instance to the witness.
func (n *node) claimRunDirectory(ctx context.Context) error {
	settings := n.config
	if err := n.lockDirectory(ctx, filepath.Join(settings.RunDirectory, "node.lock"), 0o750, settings.VhostDirectory()); err != nil {
		return err
	}
	// A full run directory must not stop a restart, whose other files exist already.
	if err := renameio.WriteFile(settings.PIDPath(), []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644); err != nil {
		n.logger.Error("cannot write the PID file", "error", err)
		_ = os.Remove(settings.PIDPath()) // After a crash, it names another process.
		return nil
	}
	n.closers = append(n.closers, func() error { return os.Remove(settings.PIDPath()) })
	return nil
}

func newRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return rand.New(rand.NewChaCha8(seed))
}

func (n *node) openRunDirectory() (store.RunDirectory, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return store.RunDirectory{Path: n.config.VolatileDirectory(), BootID: string(bootID)}, err
}

// openStorage returns the options that need no network.
func (n *node) openStorage() (options pair.Options, err error) {
	settings := n.config
	options = pair.Options{
		HardwareID: readHardwareID(),
		PairName:   settings.Pair, Self: settings.Node, PeerAddress: settings.PeerAddress, MetadataDirectory: settings.MetadataDirectory(), VolumeDirectory: settings.VolumeDirectory(),
		PeerTimeout: settings.PeerTimeout, TakeoverTimeout: settings.TakeoverTimeout, IOHoldTimeout: settings.IOHoldTimeout, DiskTimeout: settings.DiskTimeout,
		RoleReturnDelay: settings.RoleReturnDelay,
		HasQuorumHook:   len(settings.OnQuorum) > 0, HasLocalDegradedFlush: settings.DegradedFlush == config.LocalDegradedFlush,
		RequiresPeer: settings.DegradedWrites != config.AllowDegradedWrites, VerifyPeriod: settings.VerifyPeriod, VerifyRate: int64(settings.VerifyRate),
		Checksums: newChecksumCache(settings), Logger: n.logger, Random: newRandom(), WallClock: time.Now,
	}
	runDirectory, err := n.openRunDirectory()
	if err != nil {
		return options, err
	}
	options.Volatile, options.BootID, options.LogSize = runDirectory, runDirectory.BootID, chooseLogSize(settings)
	if err = options.CreatePools(int64(settings.BufferPoolSize)); err != nil {
		return options, err
	}
	if n.loops, err = eventloop.NewGroup(); err != nil {
		return options, err
	}
	n.polling = &pollingSelector{loops: n.loops, setting: settings.Polling}
	options.OnResyncChange = n.polling.setResyncing
	options.OnResyncChange(false)
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + eventloop.SpareProcessorCount)
	cpu.StartPlacement()
	options.Executor = n.loops.NewBackgroundLoop()
	options.NewExecutor = func() eventloop.Executor { return n.loops.NewLoop() }
	disk, err := store.NewDisk()
	if err != nil {
		return options, err
	}
	n.disk, options.Files, disk.ControlLoop = disk, disk, options.Executor
	if n.storeErr == nil {
		n.storeErr = disk.PrepareMetadataDirectory(settings.MetadataDirectory())
	}
	options.Files = wrapFileSystem(options.Files, settings)
	return options, nil
}

func (n *node) openEnvironment() (options pair.Options, err error) {
	settings := n.config
	if options, err = n.openStorage(); err != nil {
		return options, err
	}
	if options.Network, err = n.listenForPeer(); err != nil {
		return options, err
	}
	if n.witness, err = witness.Dial(settings.Witness, settings.Pair); err != nil {
		return options, err
	}
	if n.frontend, err = openFrontend(settings, n.polling, options.Volatile, n.logger); err != nil {
		return options, err
	}
	n.closers = append(n.closers, n.witness.Close, n.frontend.close)
	n.frontend.vms.hooks.OpenReportQueue(options.Files)
	options.Witness, options.Frontend = n.witness, n.frontend
	return options, nil
}

func (n *node) listenForPeer() (transport.Network, error) {
	settings := n.config
	serverTLS, clientTLS, err := pki.NewReplicationConfigs(settings.TLS, settings.Pair, settings.Node)
	if err != nil {
		return nil, err
	}
	network, err := transport.Listen(transport.Options{
		ListenAddress: settings.ListenAddress, PeerAddress: settings.PeerAddress, AddressCachePath: filepath.Join(settings.RunDirectory, "peer-addresses.json"),
		ServerTLS: serverTLS, ClientTLS: clientTLS, Revoked: n.revoked, Plaintext: settings.Plaintext, Logger: n.logger,
	})
	if err != nil {
		return nil, err
	}
	n.network, n.closers = network, append(n.closers, func() error { network.Close(); return nil })
	return network, nil
}

// publishStatus keeps the witness's summary of this node fresh until ctx ends.
func (n *node) publishStatus(ctx context.Context) {
	var published admin.Status
	var publishedAt time.Time
	for ; ctx.Err() == nil; awaitTick(ctx, statusCheckInterval) {
		isDue := time.Since(publishedAt) > witness.StatusInterval
		if isDue {
			n.service.certificates.refreshFiles(ctx)
		}
		status, err := n.service.collectStatus(ctx)
		hasChanged := status.State != published.State || status.Term != published.Term || status.CanFailOver != published.CanFailOver ||
			status.WitnessReachable != published.WitnessReachable || status.HasVMProblem != published.HasVMProblem ||
			status.IsChecking() != published.IsChecking()
		// The control plane reports an unreachable witness.
		if err == nil && (hasChanged || isDue) && n.witness.PublishStatus(status) == nil {
			published, publishedAt = status, time.Now()
		}
	}
}

func (n *node) stop() error {
	n.logger.Info("stopping")
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if err := n.service.run(ctx, n.service.pair.StopProbe); err != nil {
		return fmt.Errorf("wait for a read of an image: %w", err)
	}
	// Forwarded clients need no store, and carry on however long that takes to close.
	if n.frontend.checkPrimary() == nil {
		n.frontend.suspend()
	}
	if err := n.service.run(ctx, n.service.pair.Stop); err != nil {
		return fmt.Errorf("shut down cleanly: %w", err)
	}
	return nil
}
