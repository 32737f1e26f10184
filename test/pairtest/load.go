package pairtest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/guest"
)

// Load is a running twindisk-guest.
type Load struct {
	t            *testing.T
	command      *exec.Cmd
	output       bytes.Buffer
	progressPath string
}

// StartGuests runs `peak`, or what flags select, on the first volumeCount volumes of node.
func (p *Pair) StartGuests(node block.NodeID, volumeCount int, flags ...string) *Load {
	p.t.Helper()
	l := &Load{t: p.t, progressPath: filepath.Join(p.t.TempDir(), "progress")}
	progress, err := os.Create(l.progressPath)
	require.NoError(p.t, err)
	defer progress.Close()
	l.command = exec.CommandContext(p.t.Context(), filepath.Join(binaryDirectory, "twindisk-guest"), append([]string{
		"--node-dir", p.GetPath(node, ""), "--volumes", strconv.Itoa(volumeCount),
		"--json", "--duration", "1h", "--warmup", "0s", "--wait", "sleep", "--threads", "1",
	}, flags...)...)
	l.command.Stdout, l.command.Stderr = &l.output, progress
	l.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(p.t, l.command.Start())
	p.t.Cleanup(func() { _ = l.command.Wait() }) // The end of the test's context kills it.
	return l
}

// WaitForSeconds waits for count more lines of progress.
func (l *Load) WaitForSeconds(count int) {
	l.t.Helper()
	countLines := func() int { return strings.Count(ReadText(l.progressPath), "writes/s") }
	expectedCount := countLines() + count
	WaitUntil(l.t, "twindisk-guest reports progress", func() bool { return countLines() >= expectedCount })
}

// Finish ends the load, and requires that every guest made progress and read back
// all that it wrote, with no I/O error and no wrong read.
func (l *Load) Finish() guest.Result {
	l.t.Helper()
	result := l.stop(syscall.SIGUSR1)
	require.Positive(l.t, result.LeastGuestWrites)
	require.Positive(l.t, result.ReadBackBytes)
	return result
}

// Kill ends the guests, as the power loss of their server does.
func (l *Load) Kill() {
	require.NoError(l.t, l.command.Process.Kill())
	_ = l.command.Wait() // It reports the signal.
}

func (l *Load) stop(signal os.Signal) (result guest.Result) {
	l.t.Helper()
	require.NoError(l.t, l.command.Process.Signal(signal))
	require.NoError(l.t, l.command.Wait(), "%s%s", ReadText(l.progressPath), &l.output)
	require.NoError(l.t, json.Unmarshal(l.output.Bytes(), &result))
	require.Positive(l.t, result.Write.Count)
	return result
}

// StartLoad starts guests on node a that follow failovers. stop ends them without a
// read-back, and requires that no request failed and no read was wrong.
func (p *Pair) StartLoad(volumeCount int, flags ...string) (stop func() guest.Result) {
	countWrittenBytes := func() (sum uint64) {
		volumes, err := p.GetService(A).GetStatistics(p.t.Context())
		require.NoError(p.t, err)
		for _, volume := range volumes {
			sum += volume.Operations[block.OpWrite].Bytes
		}
		return sum
	}
	initialBytes := countWrittenBytes()
	l := p.StartGuests(A, volumeCount, append([]string{"--failover-dir", p.GetPath(B, ""), "--reconnect", "--quiet"}, flags...)...)
	// A volume is attached before its handshake ends, and no guest repeats its first one. The first write follows all of them.
	p.WaitUntil("the guests write", func() bool { return countWrittenBytes() > initialBytes })
	return func() guest.Result {
		result, primary := l.stop(os.Interrupt), p.AwaitInSync()
		// The guests leave writes in flight, during which the images differ.
		p.WaitUntil("the guests' last requests have completed", func() bool {
			isAttached := slices.ContainsFunc(p.GetStatus(primary).Volumes[:volumeCount], func(volume admin.Volume) bool { return volume.Attached })
			volumes, err := p.GetService(primary).GetStatistics(p.t.Context())
			require.NoError(p.t, err)
			return !isAttached && !slices.ContainsFunc(volumes, func(volume admin.VolumeStatistics) bool { return volume.InFlightCount > 0 })
		})
		return result
	}
}
