// Package demo runs twindisk's main job on one machine, and checks each step's outcome.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/delay"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest"
)

const (
	volumeCount = 40
	volumeSize  = 100 << 30
	// peakWriteRate is the rate of the profile peak. One CPU sustains writeRatePerCPU of
	// it while it runs the guests and both nodes.
	peakWriteRate   = 20000
	writeRatePerCPU = 2500
	memoryDirectory = "/dev/shm"
	requiredSpace   = 2 << 30
	waitTimeout     = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
)

// Options configures Run.
type Options struct {
	// Executable is the twindisk program.
	Executable string
	// ParentDirectory receives the temporary directory. Empty means /dev/shm if
	// it has space, since two copies on one disk halve its rate, and otherwise os.TempDir.
	ParentDirectory string
	// Duration and WriteRate describe each load.
	Duration  time.Duration
	WriteRate int
	Output    io.Writer
}

// Summary is what Run observed.
type Summary struct {
	Load            guest.Result      `json:"load"`
	Divergence      divergence.Report `json:"divergence"`
	RoleChangeLoad  guest.Result      `json:"role_change_load"`
	FailoverLoad    guest.Result      `json:"failover_load"`
	TakeoverSeconds float64           `json:"takeover_seconds"`
	RejoinSeconds   float64           `json:"rejoin_seconds"`
}

type demo struct {
	Options
	directory string
	configs   [2]*config.Node
	nodes     [2]admin.Service
	summary   Summary
}

// GetDefaultWriteRate returns the rate of the profile peak, or the part of it that this machine's CPUs sustain.
func GetDefaultWriteRate() int { return min(peakWriteRate, writeRatePerCPU*runtime.GOMAXPROCS(0)) }

// Run performs the demo. Whatever its outcome, it stops its processes and removes its files.
func Run(ctx context.Context, options Options) (_ Summary, err error) {
	if options.Duration < time.Second || options.WriteRate < 1 {
		return Summary{}, fmt.Errorf("the duration must be at least 1s and the rate positive, got %v and %d", options.Duration, options.WriteRate)
	}
	var memory unix.Statfs_t
	if options.ParentDirectory == "" && unix.Statfs(memoryDirectory, &memory) == nil && memory.Bavail*uint64(memory.Bsize) >= requiredSpace {
		options.ParentDirectory = memoryDirectory
	}
	d := &demo{Options: options}
	if d.directory, err = os.MkdirTemp(options.ParentDirectory, "twindisk-demo-"); err != nil {
		return Summary{}, err
	}
	defer func() {
		if d.configs[block.NodeA] != nil { // A failed cluster.Up stops its own processes.
			err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx), d.directory))
		}
		err = errors.Join(err, os.RemoveAll(d.directory))
	}()
	steps := []struct {
		title string
		run   func(context.Context) error
	}{
		{fmt.Sprintf("Start a witness and two nodes with %d sparse volumes of %s", volumeCount, humanize.IBytes(volumeSize)), d.startCluster},
		{fmt.Sprintf("Run %d guests that change their buffers in flight, at %d writes/s", volumeCount, d.WriteRate), d.runLoad},
		{"Compare the two copies", d.compareCopies},
		{"Flip one bit in node b's image, and verify again", d.damageAndRepair},
		{"Move the role to node b and back under load", d.moveRole},
		{"Kill the primary under load", d.failOver},
		{"Restart node a, and compare the copies", d.rejoin},
	}
	for index, step := range steps {
		fmt.Fprintf(d.Output, "\n[%d/%d] %s\n", index+1, len(steps), step.title)
		if err := step.run(ctx); ctx.Err() != nil {
			return d.summary, context.Cause(ctx)
		} else if err != nil {
			return d.summary, fmt.Errorf("demo step %d: %w", index+1, err)
		}
	}
	fmt.Fprintln(d.Output, "\nEvery check passed.")
	return d.summary, nil
}

func (d *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(d.Output, indentation+format+"\n", arguments...)
}

func (d *demo) startCluster(ctx context.Context) (err error) {
	if err := cluster.Up(ctx, cluster.Options{Directory: d.directory, Executable: d.Executable, Volumes: volumeCount, VolumeSize: volumeSize}); err != nil {
		return err
	}
	for _, node := range []block.NodeID{block.NodeA, block.NodeB} {
		if d.configs[node], err = config.LoadNode(cluster.NodeConfigPath(d.directory, 0, node)); err != nil {
			return errors.Join(err, cluster.Down(context.WithoutCancel(ctx), d.directory))
		}
		d.nodes[node] = rpc.NewClient(d.configs[node].ControlSocketPath()).Service
	}
	d.printLine("The pair is in sync in %s, with node a as the primary.", d.directory)
	return nil
}

func (d *demo) runLoad(ctx context.Context) (err error) {
	waitForDuration := func(ctx context.Context) error {
		delay.Sleep(ctx, d.Duration)
		return nil
	}
	if d.summary.Load, err = d.runGuests(ctx, waitForDuration); err != nil {
		return err
	}
	load := d.summary.Load
	d.printLine("%.0f writes/s, write p50 %.0f µs, p99 %.0f µs. Every read was correct.", load.WritesPerSecond, load.Write.P50, load.Write.P99)
	if load.WritesPerSecond < 0.95*float64(d.WriteRate) {
		d.printLine("This machine did not sustain the rate, so those latencies are mostly queueing. Try a lower --rate.")
	}
	return nil
}

func (d *demo) compareCopies(ctx context.Context) error { return d.requireMatch(ctx, block.NodeA) }

// requireMatch also fails if continuous verify has reported anything but the demo's own damage.
func (d *demo) requireMatch(ctx context.Context, primary block.NodeID) error {
	result, reports, err := d.verify(ctx, primary, admin.Scope{})
	if err != nil {
		return err
	}
	for _, report := range append(reports, result.Divergences...) {
		if damage := d.summary.Divergence; len(result.Divergences) > 0 || report.Volume != damage.Volume || report.Offset != damage.Offset {
			return fmt.Errorf("the copies differed: %+v", report)
		}
	}
	d.printLine("Identical: %s compared in %.1f s, of which %s is data.", humanize.IBytes(uint64(result.CoveredBytes)), result.Seconds, humanize.IBytes(uint64(result.ReadBytes)))
	return nil
}

// verify returns the result of a verify run, and all stored reports.
func (d *demo) verify(ctx context.Context, node block.NodeID, scope admin.Scope) (admin.ScanResult, []divergence.Report, error) {
	if err := d.waitUntilInSync(ctx, node); err != nil {
		return admin.ScanResult{}, nil, err
	}
	result, err := d.nodes[node].RunVerify(ctx, scope, nil)
	if err != nil {
		return result, nil, err
	}
	reports, err := d.nodes[node].ListDivergences(ctx)
	return result, reports, err
}

func (d *demo) moveRole(ctx context.Context) (err error) {
	if d.summary.RoleChangeLoad, err = d.runGuests(ctx, d.switchOverAndBack, "--seed=2", "--any-initial-data"); err != nil {
		return err
	}
	d.printLine("No guest lost its connection, and every read was correct. The longest stall was %.0f ms.", d.summary.RoleChangeLoad.LongestStallMs)
	return nil
}

func (d *demo) failOver(ctx context.Context) error {
	load, err := d.runGuests(ctx, d.killPrimary, "--seed=3", "--any-initial-data", "--failover-dir", d.configs[block.NodeB].RunDirectory)
	if err != nil {
		return err
	}
	d.summary.FailoverLoad = load
	if load.Restarts == 0 || load.ReadBackBytes == 0 {
		return fmt.Errorf("expected the guests to restart on node b and read back, got %d restarts and %d bytes", load.Restarts, load.ReadBackBytes)
	}
	d.printLine("%d guests restarted on node b, read back %s, and found every acknowledged write.", load.Restarts, humanize.IBytes(uint64(load.ReadBackBytes)))
	return nil
}

func (d *demo) rejoin(ctx context.Context) error {
	start := time.Now()
	if _, err := cluster.StartNode(d.Executable, cluster.NodeConfigPath(d.directory, 0, block.NodeA)); err != nil {
		return err
	}
	status, err := d.waitForStatus(ctx, block.NodeB, "be in sync", func(status admin.Status) bool { return status.State == admin.InSync })
	if err != nil {
		return err
	}
	d.summary.RejoinSeconds = time.Since(start).Seconds()
	d.printLine("Node a is the secondary and in sync after %.1f s. The resync copied %s.", d.summary.RejoinSeconds, humanize.IBytes(uint64(status.Resync.CopiedBytes)))
	return d.requireMatch(ctx, block.NodeB)
}

// waitUntilInSync precedes each step that needs both copies, since a busy machine may have excluded one.
func (d *demo) waitUntilInSync(ctx context.Context, node block.NodeID) error {
	_, err := d.waitForStatus(ctx, node, "be in sync", func(status admin.Status) bool { return status.WouldTakeOver })
	return err
}

func (d *demo) waitForStatus(
	ctx context.Context, node block.NodeID, goal string, isReached func(admin.Status) bool,
) (status admin.Status, err error) {
	err = delay.Poll(ctx, pollInterval, waitTimeout, func(ctx context.Context) (err error) {
		if status, err = d.nodes[node].GetStatus(ctx); err == nil && isReached(status) {
			return nil
		}
		return errors.Join(fmt.Errorf("wait for node %s to %s, with problems %q", node, goal, status.Problems), err)
	})
	return status, err
}
