// Package pairtest operates a pair of real processes through the twindisk command, for tests.
package pairtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/test/program"
)

// The nodes of a pair.
const (
	A = block.NodeA
	B = block.NodeB
)

// Nodes lists both nodes.
var Nodes = []block.NodeID{A, B}

// WaitTimeout bounds each wait. It allows for a heavily loaded machine. Only TestMain may change it.
var WaitTimeout = 90 * time.Second

var binaryDirectory string

// RunTests builds the programs with tags, runs the tests and exits. TestMain calls it.
// The programs inherit an active fault point from the test. On a machine without Go,
// TWINDISK_TEST_PROGRAMS names a directory with programs that were built with tags.
func RunTests(m *testing.M, tags ...string) {
	binaryDirectory = os.Getenv("TWINDISK_TEST_PROGRAMS")
	if binaryDirectory != "" {
		os.Exit(m.Run())
	}
	if os.Getenv("TWINDISK_FAULT_POINT") != "" {
		tags = append(tags, program.FaultPoints)
	}
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "twindisk-bin"); err == nil {
		err = program.Compile(binaryDirectory, tags...)
	}
	code := 1
	if err == nil {
		code = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, err)
	}
	os.RemoveAll(binaryDirectory)
	os.Exit(code)
}

// RaiseParallelism lets at least testCount tests run at once, unless -parallel is given. It suits
// tests that mostly wait for timeouts. TestMain calls it before the flags are parsed.
func RaiseParallelism(testCount int) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(testCount, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}

// GetExecutable returns the path of the twindisk program that RunTests has built.
func GetExecutable() string { return filepath.Join(binaryDirectory, "twindisk") }

// Pair is a running pair with its witness, under $TMPDIR. Its methods fail the test on any error.
type Pair struct {
	Directory, Executable string
	// SkipsWriteBack keeps ReadImage and WriteImage from waiting for complete images, which a steady load prevents.
	SkipsWriteBack bool
	t              *testing.T
}

// CreateDirectory replaces t.TempDir, whose paths can be too long for a socket.
func CreateDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "pair")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// NewPair returns the first pair of a cluster that the caller starts in its Directory. The cluster ends with the test.
func NewPair(t *testing.T, executable string) *Pair {
	p := &Pair{Directory: CreateDirectory(t), Executable: executable, t: t}
	t.Cleanup(func() {
		if t.Failed() {
			p.LogState()
		}
		assert.NoError(t, cluster.Down(context.Background(), p.Directory))
	})
	return p
}

// StartCluster returns the first pair of a new cluster, with node a as the primary. It ends with
// the test. It sets options.Directory, and options.Executable defaults to GetExecutable.
func StartCluster(t *testing.T, options cluster.Options) *Pair {
	t.Helper()
	p := NewPair(t, cmp.Or(options.Executable, GetExecutable()))
	options.Directory, options.Executable = p.Directory, p.Executable
	require.NoError(t, cluster.Up(t.Context(), options))
	return p
}

// StartRelease returns an in-sync pair without volumes, whose files and processes are those of another release's executable.
func StartRelease(t *testing.T, executable string) *Pair {
	p := NewPair(t, executable)
	output, err := exec.Command(executable, "cluster", "up", "--dir", p.Directory, "--volumes", "0").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return p
}

// SetModerateTimeouts keeps a busy machine from excluding a node, but lets a test wait for a takeover.
func SetModerateTimeouts(node *config.Node) {
	node.PeerTimeout, node.TakeoverTimeout, node.DiskTimeout = 2*time.Second, 4*time.Second, 30*time.Second
}

// DelayTakeover keeps the secondary from taking over while a test restarts the primary, even on a busy machine.
func DelayTakeover(node *config.Node) {
	node.TakeoverTimeout, node.IOHoldTimeout = time.Minute, time.Minute
}

// Start returns an in-sync pair with sparse volumes vm00, vm01 and so on, for tests that are not about failure detection.
func Start(t *testing.T, volumeCount int, volumeSize int64, configure ...func(*config.Node)) *Pair {
	return StartCluster(t, cluster.Options{
		Volumes: volumeCount, VolumeSize: volumeSize,
		Configure: func(node *config.Node) {
			SetModerateTimeouts(node)
			for _, edit := range configure {
				edit(node)
			}
		},
	})
}

// ReadText returns a file's content, or an empty string if it is missing.
func ReadText(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

// LogState logs each node's status, and the end of its log and of the first witness member's.
func (p *Pair) LogState() {
	for _, node := range Nodes {
		status := p.GetStatus(node)
		status.Volumes = nil
		p.t.Logf("node %s: %+v\n%s", node, status, readLastLines(p.GetPath(node, "node.log"), 40))
	}
	witnessDirectory := filepath.Dir(cluster.WitnessConfigPath(p.Directory))
	p.t.Logf("witness:\n%s", readLastLines(filepath.Join(witnessDirectory, "witness.log"), 10))
}

func readLastLines(path string, lineCount int) string {
	lines := strings.Split(ReadText(path), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// GetPath returns a path in node's directory.
func (p *Pair) GetPath(node block.NodeID, name string) string {
	return filepath.Join(cluster.NodeDirectory(p.Directory, 0, node), name)
}

// GetImagePath returns the default path of a volume's image.
func (p *Pair) GetImagePath(node block.NodeID, volume string) string {
	return p.GetPath(node, "volumes/"+volume+".img")
}

// Command is a twindisk command that has been started.
type Command struct {
	*exec.Cmd
	Output, ErrorOutput bytes.Buffer
}

// AwaitExitCode waits for the command to end.
func (c *Command) AwaitExitCode() int {
	_ = c.Wait() // The exit code holds the result.
	return c.ProcessState.ExitCode()
}

// StartCommand starts `twindisk arguments...` for node.
func (p *Pair) StartCommand(node block.NodeID, arguments ...string) *Command {
	arguments = append([]string{"--config=" + p.GetPath(node, "node.toml")}, arguments...)
	command := &Command{Cmd: exec.CommandContext(p.t.Context(), p.Executable, arguments...)}
	command.Stdout, command.Stderr = &command.Output, &command.ErrorOutput
	require.NoError(p.t, command.Start())
	return command
}

// RunCommand requires exitCode of a command, and returns its standard output.
func (p *Pair) RunCommand(node block.NodeID, exitCode int, arguments ...string) []byte {
	p.t.Helper()
	command := p.StartCommand(node, arguments...)
	require.Equal(p.t, exitCode, command.AwaitExitCode(), "%q: %.2000s%s", arguments, &command.Output, &command.ErrorOutput)
	return command.Output.Bytes()
}

// RequireRefusal requires that a command fails with an error that contains message.
func (p *Pair) RequireRefusal(node block.NodeID, message string, arguments ...string) {
	p.t.Helper()
	command := p.StartCommand(node, arguments...)
	require.Equal(p.t, 2, command.AwaitExitCode(), "%q: %s%s", arguments, &command.Output, &command.ErrorOutput)
	require.Contains(p.t, command.ErrorOutput.String(), message)
}

// RunScan runs `verify run` or `repair`, and returns its result.
func (p *Pair) RunScan(node block.NodeID, exitCode int, arguments ...string) (result admin.ScanResult) {
	p.t.Helper()
	require.NoError(p.t, json.Unmarshal(p.RunCommand(node, exitCode, append(arguments, "--json")...), &result))
	return result
}

// ListReports returns node's stored reports.
func (p *Pair) ListReports(node block.NodeID) []divergence.Report {
	return p.RunScan(node, 0, "verify", "report").Divergences
}

// GetService returns a client of node's control socket.
func (p *Pair) GetService(node block.NodeID) admin.Service {
	return rpc.NewClient(p.GetPath(node, "control.sock")).Service
}

// GetStatus returns node's status, which is empty if it does not answer.
func (p *Pair) GetStatus(node block.NodeID) admin.Status {
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout) // Clean-up functions call this too.
	defer cancel()
	status, _ := p.GetService(node).GetStatus(ctx)
	return status
}

// WaitUntil polls condition for at most WaitTimeout.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after %v: %s", WaitTimeout, description)
	}
}

// WaitUntil is the function of that name for the pair's test.
func (p *Pair) WaitUntil(description string, condition func() bool) {
	p.t.Helper()
	WaitUntil(p.t, description, condition)
}

// WaitForLogText waits until node's log contains text. A node writes its log asynchronously, so a record can follow the reply to its command.
func (p *Pair) WaitForLogText(node block.NodeID, text string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("the log of node %s contains %q", node, text), func() bool { return strings.Contains(ReadText(p.GetPath(node, "node.log")), text) })
}

// IsInSync reports that either node could take over.
func (p *Pair) IsInSync() (primary block.NodeID, isInSync bool) {
	a, b := p.GetStatus(A), p.GetStatus(B)
	if primary = A; b.Serving {
		primary = B
	}
	// Earlier releases report only CanFailOver.
	wouldTakeOver := (a.WouldTakeOver || a.CanFailOver) && (b.WouldTakeOver || b.CanFailOver)
	return primary, a.State == admin.InSync && b.State == admin.InSync && a.Term == b.Term && wouldTakeOver && a.Serving != b.Serving
}

// AwaitInSync waits until either node could take over, and returns the primary.
func (p *Pair) AwaitInSync() (primary block.NodeID) {
	p.t.Helper()
	p.WaitUntil("the pair is in sync", func() (isInSync bool) {
		primary, isInSync = p.IsInSync()
		return isInSync
	})
	return primary
}

// AwaitProven waits until the pair is in sync and has checked both images, and returns the primary.
func (p *Pair) AwaitProven() (primary block.NodeID) {
	p.t.Helper()
	p.WaitUntil("the pair has checked both images", func() (isInSync bool) {
		primary, isInSync = p.IsInSync()
		return isInSync && !p.GetStatus(primary).IsChecking()
	})
	return primary
}

// MakePrimary waits until the pair is in sync, and switches over unless node is the primary.
func (p *Pair) MakePrimary(node block.NodeID) {
	p.t.Helper()
	if primary := p.AwaitInSync(); primary != node {
		p.RunCommand(primary, 0, "switchover")
		require.Equal(p.t, node, p.AwaitInSync())
	}
}

// AwaitDegraded waits until node serves alone.
func (p *Pair) AwaitDegraded(node block.NodeID) {
	p.t.Helper()
	p.WaitUntil("one node serves alone", func() bool {
		status := p.GetStatus(node)
		return status.State == admin.Degraded && status.Serving
	})
}

// ReadPID returns the process ID in a PID file.
func ReadPID(t *testing.T, path string) int {
	t.Helper()
	processID, err := strconv.Atoi(strings.TrimSpace(ReadText(path)))
	require.NoError(t, err, path)
	return processID
}

// StopProcesses sends signal to the processes of pidPaths, and waits for them to end.
func (p *Pair) StopProcesses(signal syscall.Signal, pidPaths ...string) {
	var processIDs []int
	for _, path := range pidPaths {
		processIDs = append(processIDs, ReadPID(p.t, path))
	}
	for _, processID := range processIDs {
		require.NoError(p.t, syscall.Kill(processID, signal))
	}
	for _, processID := range processIDs {
		p.WaitUntil("a process has exited", func() bool { return hasExited(processID) })
	}
}

// hasExited also accepts a zombie without threads, since init may be slow to reap another program's child.
func hasExited(processID int) bool {
	status := ReadText(fmt.Sprintf("/proc/%d/status", processID))
	return status == "" || strings.Contains(status, "State:\tZ") && strings.Contains(status, "Threads:\t1\n")
}

// StopNodes sends signal to nodes, and waits for their processes to end.
func (p *Pair) StopNodes(signal syscall.Signal, nodes ...block.NodeID) {
	var pidPaths []string
	for _, node := range nodes {
		pidPaths = append(pidPaths, p.GetPath(node, "node.pid"))
	}
	p.StopProcesses(signal, pidPaths...)
}

// StartNodes starts stopped nodes, and waits until they answer.
func (p *Pair) StartNodes(nodes ...block.NodeID) {
	p.t.Helper()
	for _, node := range nodes {
		_, err := cluster.StartNode(p.Executable, p.GetPath(node, "node.toml"))
		require.NoError(p.t, err)
	}
	for _, node := range nodes {
		p.WaitUntil("a node answers", func() bool { return p.GetStatus(node).Pair != "" })
	}
}

// RestartSoleNode cleanly restarts a node that serves alone. Its images then hold every write, and its log no payload.
func (p *Pair) RestartSoleNode(node block.NodeID) {
	p.t.Helper()
	p.StopNodes(syscall.SIGTERM, node)
	p.StartNodes(node)
	p.AwaitDegraded(node)
}

// RestartNodes stops nodes with signal, starts them, and returns the primary once the pair is in sync.
func (p *Pair) RestartNodes(signal syscall.Signal, nodes ...block.NodeID) block.NodeID {
	p.t.Helper()
	p.StopNodes(signal, nodes...)
	p.StartNodes(nodes...)
	return p.AwaitInSync()
}
