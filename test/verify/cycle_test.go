package verify

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

func setPeriod(period time.Duration) func(*config.Node) {
	return func(node *config.Node) { node.VerifyPeriod = period }
}

func TestContinuousVerifyFindsDamage(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 3, volumeSize, setPeriod(3*time.Second))
	writeData(p)
	damageBlocks(p, nodeA, 1, 1)
	damageBlocks(p, nodeB, volumeSize/block.Size-1, 1)
	damagedAt := time.Now()
	// The age is a promise: whatever was damaged before it is reported.
	p.WaitUntil("every block has been compared", func() bool { return p.GetStatus(nodeA).Verify.OldestUncompared.After(damagedAt) })
	p.RequireIdentical("vm00")
	awaitReports(t, p, "1+1 checksum-mismatch a repaired", "16383+1 checksum-mismatch b repaired")

	p.StopNodes(syscall.SIGKILL, nodeB)
	stoppedAt := time.Now()
	p.AwaitDegraded(nodeA)
	damageBlocks(p, nodeA, 50, 1)
	p.WaitUntil("the scrub has found the damage", func() bool { return p.GetStatus(nodeA).UnrepairedDivergences == 1 })
	require.True(t, p.GetStatus(nodeA).Verify.OldestUncompared.Before(stoppedAt), "a scrub is no comparison")
}

func TestCursorSurvivesRestartAndFailover(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize, setPeriod(10*time.Minute))
	p.WaitUntil("the cursor has moved", func() bool { return p.GetStatus(nodeA).Verify.CycleDoneBytes > 400<<10 })
	before := p.GetStatus(nodeA).Verify
	primary := p.RestartNodes(syscall.SIGTERM, nodeA, nodeB)
	after := p.GetStatus(primary).Verify
	require.GreaterOrEqual(t, after.CycleDoneBytes, before.CycleDoneBytes)
	require.Equal(t, before.OldestUncompared, after.OldestUncompared)

	p.WriteVolume(primary, "vm00", 0, make([]byte, block.Size)) // The checkpoint after it carries the cursor.
	p.WaitUntil("the secondary has the cursor", func() bool { return p.GetStatus(primary.Peer()).Verify.CycleDoneBytes >= after.CycleDoneBytes })
	p.StopNodes(syscall.SIGKILL, primary)
	p.AwaitDegraded(primary.Peer())
	p.StartNodes(primary)
	last := p.GetStatus(p.AwaitInSync()).Verify
	require.GreaterOrEqual(t, last.CycleDoneBytes, after.CycleDoneBytes)
	require.Equal(t, before.OldestUncompared, last.OldestUncompared)
}

// A node is also in that state for a moment if its peer's stop comes just before its own.
func TestCursorSurvivesRestartOfNodeThatDoesNotServe(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize, setPeriod(10*time.Minute))
	p.WaitUntil("the cursor has moved", func() bool { return p.GetStatus(nodeA).Verify.CycleDoneBytes > 400<<10 })
	p.StopWitness(syscall.SIGKILL)
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.WaitUntil("node a stops serving", func() bool { return !p.GetStatus(nodeA).Serving })
	before := p.GetStatus(nodeA).Verify
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.StartNodes(nodeA)
	require.Equal(t, before.CycleDoneBytes, p.GetStatus(nodeA).Verify.CycleDoneBytes)
}

func TestVerifyRunResetsTheAge(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 2, volumeSize)
	p.WaitUntil("a cycle has started", func() bool { return p.GetStatus(nodeA).Verify.CycleDoneBytes > 0 })
	for _, node := range pairtest.Nodes {
		startedAt := time.Now()
		p.RunScan(node, 0, "verify", "run", "vm00")
		p.RunScan(node, 0, "verify", "run", "vm01", "--offset", "4K")
		require.True(t, p.GetStatus(nodeA).Verify.OldestUncompared.Before(startedAt), "one block was not compared")
		requireFindings(t, p, node)
		for _, observer := range pairtest.Nodes {
			require.WithinRange(t, p.GetStatus(observer).Verify.OldestUncompared, startedAt, time.Now())
		}
	}
	p.RequireRefusal(nodeB, "does not exist", "verify", "run", "vm02")
	p.RequireRefusal(nodeB, "outside volume vm00", "verify", "run", "vm00", "--offset", "64M")
}

func TestVerifyRunShowsProgressAndStops(t *testing.T) {
	t.Parallel()
	const size = 15 << 40
	p := pairtest.Start(t, 8, size)
	for _, node := range pairtest.Nodes {
		ctx, cancel := context.WithCancel(t.Context())
		var once sync.Once
		_, err := p.GetService(node).RunVerify(ctx, admin.Scope{}, func(progress admin.Progress) {
			if progress.Done > 0 && progress.Done < progress.Total {
				once.Do(cancel)
			}
		})
		cancel()
		require.ErrorIs(t, err, context.Canceled, "node %s showed no progress", node)
	}
	command := p.StartCommand(nodeB, "verify", "run")
	record := regexp.MustCompile(fmt.Sprintf(`"command started" .* pid=%d\n`, command.Process.Pid))
	p.WaitUntil("node b has started the command", func() bool { return record.MatchString(pairtest.ReadText(p.GetPath(nodeB, "node.log"))) })
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NotContains(t, []int{0, 1}, command.AwaitExitCode())
	p.RunScan(nodeA, 0, "verify", "run", "vm00", "--length", "1G")
}

func TestScatteredBlocks(t *testing.T) {
	const size = 100 << 30
	volumeCount, blocksPerVolume := chooseSize(2, 40), chooseSize[int64](1500, 25_000)
	stride := size / blocksPerVolume / block.Size * block.Size
	p := pairtest.Start(t, volumeCount, size)
	var writers errgroup.Group
	for index := range volumeCount {
		disk, data := p.OpenDisk(nodeA, cluster.FormatVolumeName(index)), pairtest.GenerateData(1, block.Size)
		writers.Go(func() (err error) {
			defer disk.Close()
			for position := int64(0); position < blocksPerVolume && err == nil; position++ {
				err = disk.Do(t.Context(), client.Request{Op: client.OpWrite, Offset: position * stride, Data: data})
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	for _, node := range pairtest.Nodes {
		result := p.RunScan(node, 0, "verify", "run")
		require.EqualValues(t, volumeCount*size, result.CoveredBytes)
		require.Equal(t, int64(volumeCount)*blocksPerVolume*block.Size, result.ReadBytes, "holes must not be read")
		t.Logf("node %s: %d scattered blocks in %.1f s", node, result.ReadBytes/block.Size, result.Seconds)
	}
}
