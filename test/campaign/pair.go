package campaign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

const (
	// operationTimeout bounds each wait for something that the product promises to do.
	operationTimeout = time.Minute
	pollInterval     = 25 * time.Millisecond
	// backgroundVerifyRate keeps verify running during every fault.
	backgroundVerifyRate = 4 << 20
)

// node is one server of a pair, with the proxies through which it dials.
type node struct {
	process
	config                  *config.Node
	admin                   *rpc.Client
	peerProxy, witnessProxy *Proxy
	peer                    *node
}

// pair is two nodes with a witness of their own, so that its faults affect no other pair.
// Its first failure cancels ctx. All later steps then return at once, so a fault reads as
// a plain sequence of steps.
type pair struct {
	options   Options
	directory string
	ctx       context.Context
	cancel    context.CancelCauseFunc
	random    *rand.Rand
	logFile   *os.File
	logger    *slog.Logger

	nodes [2]*node
	// primary and secondary are the roles when the pair was last seen in sync.
	primary, secondary *node
	witness            process
	witnessClient      config.WitnessClient
	proxies            []*Proxy
	load               *load

	longestStall atomic.Int64
	seenReports  map[string]bool
	lostBytes    int64
	saves        saveHistory
	// hasLostPower and haveBothLostPower describe the latest stop of nodes.
	hasLostPower, haveBothLostPower bool
	// imagesBeforePowerLoss holds the images of the first node of that stop, by volume name.
	imagesBeforePowerLoss map[string]history.Image
	// unflushedAtStop holds, by volume, the unflushed blocks at the latest stop of an in-sync node, before any exclusion.
	unflushedAtStop atomic.Pointer[map[string]history.BlockSet]
	// The following describe the current fault.
	reports  []divergence.Report
	expected history.ExpectedReports
}

// startPair returns a pair that must be stopped, even if it has failed.
func startPair(ctx context.Context, options Options, directory string) *pair {
	p := &pair{options: options, directory: directory, seenReports: map[string]bool{}, logger: slog.New(slog.DiscardHandler)}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	p.random, p.saves.random = rand.New(rand.NewPCG(options.Seed, 0)), rand.New(rand.NewPCG(options.Seed, 1))
	if !p.check(p.createCluster()) {
		return p
	}
	p.witness = process{name: "witness", configPath: cluster.WitnessConfigPath(directory), start: cluster.StartWitness}
	p.startProcess(&p.witness)
	for index, created := range p.nodes {
		created.peer, created.admin = p.nodes[1-index], rpc.NewClient(created.config.ControlSocketPath())
	}
	p.startNodes(p.nodes[:]...)
	p.waitUntilInSync()
	p.createVolumes()
	return p
}

// hasNamedImage reports that the volume is created with the paths of existing files, whose identity a node records.
// At least one volume is, so that the faults that restore named images always apply.
func (o LoadOptions) hasNamedImage(volumeIndex int) bool {
	return volumeIndex%2 == 1 || o.VolumeCount == 1
}

func (p *pair) createVolumes() {
	for _, server := range p.nodes {
		p.createNamedImages(server)
	}
	for index := range p.options.VolumeCount {
		spec := admin.VolumeSpec{Name: cluster.FormatVolumeName(index), Size: p.options.Layout.VolumeSize, Provisioning: admin.Sparse}
		if p.options.hasNamedImage(index) {
			spec.Provisioning = admin.Thick
			spec.Paths = [2]string{p.nodes[0].config.ImagePath(spec.Name), p.nodes[1].config.ImagePath(spec.Name)}
		}
		p.runStep("create "+spec.Name, func(ctx context.Context) error {
			return p.primary.admin.CreateVolume(ctx, spec, func(admin.Progress) {})
		})
	}
	if p.options.SavedVMPercent > 0 {
		p.createSavedVolume()
	}
	p.waitUntilInSync()
}

// startGuests starts the load, and checks the pair once before any fault.
func (p *pair) startGuests() {
	p.runStep("start the guests", func(context.Context) (err error) {
		p.load, err = startLoad(p.directory, p.options.LoadOptions, p.listEndpoints, p.recordStall)
		return err
	})
	if p.load != nil {
		p.waitForWrites()
		p.checkPromises()
	}
}

func (p *pair) createCluster() (err error) {
	if err := os.Mkdir(p.directory, 0o755); err != nil {
		return err
	}
	if p.logFile, err = os.Create(filepath.Join(p.directory, "faults.log")); err != nil {
		return err
	}
	p.logger = slog.New(slog.NewTextHandler(p.logFile, nil))
	options := cluster.Options{Directory: p.directory, Executable: p.options.Executable, VerifyRate: backgroundVerifyRate}
	if p.options.secondaryDiskFault.Kind != "" {
		options.VerifyRate = 0 // The checkers must meet that fault before verify does.
		// After a takeover, the faulty disk would break another rule first.
		options.Configure = func(settings *config.Node) {
			settings.TakeoverTimeout, settings.IOHoldTimeout = 2*operationTimeout, 2*operationTimeout
		}
	}
	err = cluster.Up(p.ctx, options)
	if err != nil {
		return err
	}
	// The pair restarts the processes as its own children, which dial through its proxies.
	if err := cluster.Down(context.WithoutCancel(p.ctx), p.directory); err != nil {
		return err
	}
	for index := range p.nodes {
		if p.nodes[index], err = p.insertProxies(cluster.NodeConfigPath(p.directory, 0, block.NodeID(index))); err != nil {
			return err
		}
	}
	if _, err = os.Stat(powerloss.GetDirectory(p.nodes[0].config)); p.options.PowerLoss && err != nil {
		return fmt.Errorf("%s was not built with -tags powerloss: %w", p.options.Executable, err)
	}
	return nil
}

func (p *pair) insertProxies(configPath string) (*node, error) {
	settings, err := config.LoadNode(configPath)
	if err != nil {
		return nil, err
	}
	p.witnessClient = settings.Witness
	// The peer proxy closes its port at times, so that must lie outside the ephemeral range.
	addresses, err := cluster.ChooseAddresses(1)
	if err != nil {
		return nil, err
	}
	// The witness proxy needs the IP address that the witness's certificate names.
	witnessAddress := settings.Witness.ListAddresses()[0]
	witnessHost, _, err := net.SplitHostPort(witnessAddress)
	if err != nil {
		return nil, err
	}
	addresses = append(addresses, net.JoinHostPort(witnessHost, "0"))
	var proxies [2]*Proxy
	for index, target := range []string{settings.PeerAddress, witnessAddress} {
		if proxies[index], err = StartProxy(Address{"tcp", addresses[index]}, Address{"tcp", target}); err != nil {
			return nil, err
		}
		p.proxies = append(p.proxies, proxies[index])
	}
	settings.PeerAddress, settings.Witness.Endpoints = proxies[0].GetAddress(), []string{proxies[1].GetAddress()}
	if err := os.Remove(configPath); err != nil {
		return nil, err
	}
	return &node{
		process: process{name: settings.Node.String(), configPath: configPath, start: cluster.StartNode},
		config:  settings, peerProxy: proxies[0], witnessProxy: proxies[1],
	}, config.Save(configPath, settings)
}

// usesVhost alternates, because a vhost-user client makes its volume read-only for NBD clients.
func usesVhost(volume string) bool { return (volume[len(volume)-1]-'0')%2 == 0 }

func (p *pair) listEndpoints(volume string) (endpoints []history.Endpoint) {
	for _, server := range p.nodes {
		nbd := client.NodeTarget(client.NBD, server.config.RunDirectory, volume)
		writers := []client.Target{nbd, nbd}
		if usesVhost(volume) {
			writers = []client.Target{client.NodeTarget(client.VhostUser, server.config.RunDirectory, volume)}
		}
		for _, target := range writers {
			endpoints = append(endpoints, history.Endpoint{Node: server.name, Target: target})
		}
		endpoints = append(endpoints, history.Endpoint{Node: server.name, Target: nbd, ReadOnly: true})
	}
	return endpoints
}

func (p *pair) recordStall(_ string, start, end time.Time) {
	for stall := int64(end.Sub(start)); ; {
		if longest := p.longestStall.Load(); stall <= longest || p.longestStall.CompareAndSwap(longest, stall) {
			return
		}
	}
}

// check records err as the pair's failure, and reports that the pair has not failed.
func (p *pair) check(err error) bool {
	if err != nil {
		p.cancel(err)
	}
	return p.ctx.Err() == nil
}

// runStep calls step with a timeout, unless the pair has failed.
func (p *pair) runStep(description string, step func(context.Context) error) {
	if p.ctx.Err() != nil {
		return
	}
	p.logger.Info(description)
	ctx, cancel := context.WithTimeout(p.ctx, operationTimeout)
	defer cancel()
	if err := step(ctx); err != nil {
		p.cancel(fmt.Errorf("%s: %w", description, err))
	}
}

// waitUntil polls getObstacle until it returns nil.
func (p *pair) waitUntil(description string, getObstacle func(context.Context) error) {
	p.runStep("wait until "+description, func(ctx context.Context) error {
		for deadline := time.Now().Add(operationTimeout - time.Second); ; time.Sleep(pollInterval) {
			err := getObstacle(ctx)
			if err == nil {
				return nil
			}
			if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("timeout after %v: %w", operationTimeout, err)
			}
		}
	})
}

// sleepBetween sleeps for a random duration, in milliseconds.
func (p *pair) sleepBetween(minimum, maximum int) {
	select {
	case <-time.After(time.Duration(minimum*1000+p.random.IntN((maximum-minimum)*1000+1)) * time.Microsecond):
	case <-p.ctx.Done():
	}
}

// stop ends the pair's processes, and returns its failure. After a failure it saves each
// node's status, and has it write its goroutines to its log.
func (p *pair) stop() error {
	failure := context.Cause(p.ctx)
	p.cancel(nil)
	signal := syscall.SIGKILL
	if failure != nil {
		signal = syscall.SIGQUIT
	}
	for _, server := range p.nodes {
		if server != nil && server.admin != nil && failure != nil {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			status, err := server.admin.GetStatus(ctx)
			cancel()
			encoded, _ := json.Marshal(status)
			p.logger.Info("final status", "node", server.name, "error", err, "status", json.RawMessage(encoded))
		}
	}
	for _, server := range p.nodes {
		if server != nil {
			server.terminate(signal)
		}
	}
	p.witness.terminate(syscall.SIGKILL)
	for _, proxy := range p.proxies {
		proxy.Close()
	}
	if p.load != nil {
		failure = errors.Join(failure, p.load.stop(), joinViolations(p.load.listViolations()))
	}
	if p.logFile != nil {
		fmt.Fprintln(p.logFile, "result:", failure)
		p.logFile.Close()
	}
	return failure
}

func joinViolations(violations []history.Violation) error {
	var all []error
	for _, violation := range violations {
		all = append(all, violation)
	}
	return errors.Join(all...)
}
