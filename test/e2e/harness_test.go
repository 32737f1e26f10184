// Package e2e_test takes pairs of real processes through operators' incidents, with
// real clients. Some tests need root, for loop devices and mounts.
package e2e_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

const kib, mib = 1 << 10, 1 << 20

var isFull = flag.Bool("full", false, "use the full sizes and the default timeouts, which need an idle machine")

func TestMain(m *testing.M) {
	flag.Parse()
	pairtest.WaitTimeout = selectSize(pairtest.WaitTimeout, 5*time.Minute)
	pairtest.RunTests(m)
}

// selectSize returns full under -full, and otherwise quick.
func selectSize[T any](quick, full T) T {
	if *isFull {
		return full
	}
	return quick
}

// runCommand requires exit status 0, and returns the standard output.
func runCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), pairtest.WaitTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s %q failed, or is missing (run `make test`):\n%s%s", name, arguments, output, &errorOutput)
	return strings.TrimSpace(string(output))
}

// setLongTimeouts keeps a busy machine from causing an exclusion or a takeover.
func setLongTimeouts(settings *config.Node) {
	settings.PeerTimeout, settings.TakeoverTimeout = 10*time.Second, time.Minute
	settings.IOHoldTimeout, settings.DiskTimeout = time.Minute, time.Minute
}

// enableTakeover suits a test that waits for a takeover.
func enableTakeover(settings *config.Node) {
	if !*isFull {
		settings.PeerTimeout, settings.TakeoverTimeout = 2*time.Second, 5*time.Second
	}
}

// pair is a pairtest.Pair with a handle for each node.
type pair struct {
	*pairtest.Pair
	t    *testing.T
	a, b *node
}

// startPair starts a cluster in which node a is the primary. Volumes default to
// 64 MiB, and without -full the timeouts are long.
func startPair(t *testing.T, options cluster.Options) *pair {
	t.Helper()
	options.VolumeSize = cmp.Or(options.VolumeSize, 64*mib)
	configure := options.Configure
	options.Configure = func(settings *config.Node) {
		if !*isFull {
			setLongTimeouts(settings)
		}
		if configure != nil {
			configure(settings)
		}
	}
	p := &pair{Pair: pairtest.StartCluster(t, options), t: t}
	p.a, p.b = p.loadNode(pairtest.A), p.loadNode(pairtest.B)
	if *isFull {
		t.Cleanup(p.LogState)
	}
	return p
}

func (p *pair) getNodes() []*node { return []*node{p.a, p.b} }

// waitForSync returns the primary, once the secondary could take over from it.
func (p *pair) waitForSync() *node {
	p.t.Helper()
	return p.getNodes()[p.AwaitInSync()]
}

// requireIdenticalCopies compares the images with an outside tool, and then requires
// that verify finds nothing and that nothing was ever reported. Guests must be idle.
func (p *pair) requireIdenticalCopies() {
	p.t.Helper()
	primary := p.waitForSync()
	p.AwaitWriteBack(pairtest.Nodes...)
	for _, volume := range primary.getStatus().Volumes {
		runCommand(p.t, "qemu-img", "compare", "--force-share", "-f", "raw", "-F", "raw", "-T", "none", p.a.getImagePath(volume), p.b.getImagePath(volume))
	}
	primary.runCommand("verify", "run")
	for _, n := range p.getNodes() {
		require.Empty(p.t, p.ListReports(n.id))
	}
}

type node struct {
	t         *testing.T
	pair      *pairtest.Pair
	id        block.NodeID
	directory string
	settings  *config.Node
	service   admin.Service
}

func (p *pair) loadNode(id block.NodeID) *node {
	settings, err := config.LoadNode(p.GetPath(id, "node.toml"))
	require.NoError(p.t, err)
	return &node{t: p.t, pair: p.Pair, id: id, directory: p.GetPath(id, ""), settings: settings, service: p.GetService(id)}
}

func (n *node) getImagePath(volume admin.Volume) string {
	if path := volume.Paths[n.settings.Node]; path != "" {
		return path
	}
	return n.settings.ImagePath(volume.Name)
}

func (n *node) runCommand(arguments ...string) string {
	n.t.Helper()
	return runCommand(n.t, n.pair.Executable, append(arguments, "--config", n.pair.GetPath(n.id, "node.toml"))...)
}

func (n *node) getStatus() admin.Status {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), pairtest.WaitTimeout)
	defer cancel()
	status, err := n.service.GetStatus(ctx)
	require.NoError(n.t, err)
	return status
}

// pollStatus returns the zero Status if the node does not answer.
func (n *node) pollStatus() admin.Status { return n.pair.GetStatus(n.id) }

func (n *node) waitUntilServing() {
	n.t.Helper()
	pairtest.WaitUntil(n.t, fmt.Sprintf("node %s serves", n.id), func() bool { return n.pollStatus().Serving })
}

func (n *node) readLog() string { return pairtest.ReadText(n.pair.GetPath(n.id, "node.log")) }

func (n *node) getPID() int { return pairtest.ReadPID(n.t, n.settings.PIDPath()) }

func (n *node) sendSignal(signal syscall.Signal) {
	require.NoError(n.t, syscall.Kill(n.getPID(), signal))
}

func (n *node) stop(signal syscall.Signal) { n.pair.StopNodes(signal, n.id) }

func (n *node) start() { n.pair.StartNodes(n.id) }
