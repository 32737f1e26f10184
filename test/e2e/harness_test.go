// Package e2e_test takes pairs of real processes through operators' incidents, with
// real clients. Some tests need root, for loop devices and mounts.
package e2e_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/admin"
	"twindisk/internal/cluster"
	"twindisk/internal/config"
	"twindisk/internal/control"
	"twindisk/internal/membership"
)

const kib, mib = 1 << 10, 1 << 20

var (
	isFull = flag.Bool("full", false, "use the full sizes and the default timeouts, which need an idle machine")
	// binDirectory holds twindisk and twindisk-guest.
	binDirectory string
	// waitTimeout bounds each wait. It allows for a heavily loaded machine.
	waitTimeout time.Duration
)

func TestMain(m *testing.M) {
	flag.Parse()
	waitTimeout = selectSize(90*time.Second, 5*time.Minute)
	var err error
	if binDirectory, err = os.MkdirTemp("", "e2e-bin"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDirectory)
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binDirectory, "twindisk/cmd/...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the programs: %v\n%s", err, output))
	}
	m.Run()
}

// selectSize returns full under -full, and otherwise quick.
func selectSize[T any](quick, full T) T {
	if *isFull {
		return full
	}
	return quick
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after %v: %s", waitTimeout, description)
	}
}

// runCommand requires exit status 0, and returns the standard output.
func runCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s %q failed, or is missing (run `make test`):\n%s%s", name, arguments, output, &errorOutput)
	return strings.TrimSpace(string(output))
}

// readText returns an empty string for a missing file.
func readText(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

// createDirectory replaces t.TempDir, whose paths can be too long for a socket.
func createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "e2e")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	return directory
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

// pair is the first pair of a running cluster.
type pair struct {
	t         *testing.T
	directory string
	a, b      *node
}

// startPair starts a cluster in which node a is the primary. Volumes default to
// 64 MiB, and without -full the timeouts are long.
func startPair(t *testing.T, options cluster.Options) *pair {
	t.Helper()
	options.Directory = createDirectory(t)
	if options.Executable == "" {
		options.Executable = filepath.Join(binDirectory, "twindisk")
	}
	if options.VolumeSize == 0 {
		options.VolumeSize = 64 * mib
	}
	configure := options.Configure
	options.Configure = func(settings *config.Node) {
		if !*isFull {
			setLongTimeouts(settings)
		}
		if configure != nil {
			configure(settings)
		}
	}
	require.NoError(t, cluster.Up(t.Context(), options))
	p := &pair{t: t, directory: options.Directory, a: loadNode(t, options, membership.NodeA), b: loadNode(t, options, membership.NodeB)}
	t.Cleanup(func() {
		if t.Failed() || *isFull {
			p.a.logState()
			p.b.logState()
		}
		assert.NoError(t, cluster.Down(context.Background(), p.directory))
	})
	return p
}

func (p *pair) getNodes() []*node { return []*node{p.a, p.b} }

// waitForSync returns the primary, once the secondary could take over from it.
func (p *pair) waitForSync() (primary *node) {
	p.t.Helper()
	waitUntil(p.t, "both nodes are in sync", func() bool {
		a, b := p.a.pollStatus(), p.b.pollStatus()
		if primary = p.a; b.Serving {
			primary = p.b
		}
		return a.CanFailOver && b.CanFailOver && a.Serving != b.Serving
	})
	return primary
}

// requireIdenticalCopies compares the images with an outside tool, and then requires
// that verify finds nothing and that nothing was ever reported. Guests must be idle.
func (p *pair) requireIdenticalCopies() {
	p.t.Helper()
	primary := p.waitForSync()
	for _, volume := range primary.getStatus().Volumes {
		runCommand(p.t, "qemu-img", "compare", "--force-share", "-f", "raw", "-F", "raw", "-T", "none", p.a.getImagePath(volume), p.b.getImagePath(volume))
	}
	primary.runCommand("verify", "run")
	for _, n := range p.getNodes() {
		reports, err := n.service.ListDivergences(p.t.Context())
		require.NoError(p.t, err)
		require.Empty(p.t, reports)
	}
}

type node struct {
	t                                 *testing.T
	executable, directory, configPath string
	settings                          *config.Node
	service                           admin.Service
}

func loadNode(t *testing.T, options cluster.Options, id membership.Node) *node {
	path := cluster.NodeConfigPath(options.Directory, 0, id)
	settings, err := config.LoadNode(path)
	require.NoError(t, err)
	return &node{
		t: t, executable: options.Executable, directory: filepath.Dir(path), configPath: path,
		settings: settings, service: control.NewClient(settings.ControlSocketPath()),
	}
}

func (n *node) getImagePath(volume admin.Volume) string {
	if path := volume.Paths[n.settings.Node]; path != "" {
		return path
	}
	return n.settings.ImagePath(volume.Name)
}

func (n *node) runCommand(arguments ...string) string {
	n.t.Helper()
	return runCommand(n.t, n.executable, append(arguments, "--config", n.configPath)...)
}

func (n *node) getStatus() admin.Status {
	n.t.Helper()
	status, err := n.service.GetStatus(n.t.Context())
	require.NoError(n.t, err)
	return status
}

// pollStatus returns the zero Status if the node does not answer.
func (n *node) pollStatus() admin.Status {
	status, _ := n.service.GetStatus(context.Background())
	return status
}

func (n *node) waitUntilServing() {
	n.t.Helper()
	waitUntil(n.t, fmt.Sprintf("node %s serves", n.settings.Node), func() bool { return n.pollStatus().Serving })
}

func (n *node) readLog() string { return readText(filepath.Join(n.directory, "node.log")) }

func (n *node) logState() {
	status, lines := n.pollStatus(), strings.Split(n.readLog(), "\n")
	status.Volumes = nil
	n.t.Logf("node %s: %+v\n%s", n.settings.Node, status, strings.Join(lines[max(0, len(lines)-40):], "\n"))
}

func readPID(t *testing.T, path string) int {
	t.Helper()
	pid, err := strconv.Atoi(strings.TrimSpace(readText(path)))
	require.NoError(t, err, path)
	return pid
}

func (n *node) getPID() int { return readPID(n.t, n.settings.PIDPath()) }

func (n *node) sendSignal(signal syscall.Signal) {
	require.NoError(n.t, syscall.Kill(n.getPID(), signal))
}

// stop sends signal, and waits for the process to end.
func (n *node) stop(signal syscall.Signal) {
	n.t.Helper()
	pid := n.getPID()
	n.sendSignal(signal)
	waitUntil(n.t, "the node exits", func() bool { return syscall.Kill(pid, 0) != nil })
}

// start returns once the new process answers.
func (n *node) start() {
	n.t.Helper()
	_, err := cluster.StartNode(n.executable, n.configPath)
	require.NoError(n.t, err)
	waitUntil(n.t, "the node answers", func() bool { return n.pollStatus().Pair != "" })
}
