package verify

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

// startWriters keeps four overlapping requests from draw in flight on volume, on whichever node serves.
// stop returns the number of requests that succeeded.
func startWriters(t *testing.T, p *pairtest.Pair, volume string, draw func(*rand.Rand) client.Request) (stop func() int64) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var successCount atomic.Int64
	for seed := range uint64(4) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for node := nodeA; ctx.Err() == nil; node = node.Peer() {
				disk, err := client.Open(client.NodeTarget(client.NBD, p.GetPath(node, ""), volume), client.Options{})
				if err != nil {
					time.Sleep(20 * time.Millisecond)
					continue
				}
				for ctx.Err() == nil && disk.Do(t.Context(), draw(random)) == nil {
					successCount.Add(1)
					time.Sleep(time.Millisecond)
				}
				disk.Close()
			}
		})
	}
	return func() int64 {
		cancel()
		writers.Wait()
		return successCount.Load()
	}
}

func TestNoFalseAlarm(t *testing.T) {
	t.Parallel()
	guestCount, cycleCount, faultInterval := chooseSize(2, 40), chooseSize(12, 100), chooseSize(2, 4)
	size := chooseSize[int64](1<<30, 100<<30)
	p := pairtest.Start(t, guestCount+1, size)
	stopLoad := p.StartLoad(guestCount, "--touched", chooseSize("8MiB", "256MiB"), "--rate", chooseSize("500", "10000"))
	stopWriters := startWriters(t, p, cluster.FormatVolumeName(guestCount), func(random *rand.Rand) client.Request {
		offset, length := random.Int64N(1<<20), 1+random.Int64N(200<<10)
		if op := []client.Op{client.OpDiscard, client.OpWriteZeroes, client.OpWrite, client.OpWrite}[random.IntN(4)]; op != client.OpWrite {
			return client.Request{Op: op, Offset: offset, Length: length}
		}
		return client.Request{Op: client.OpWrite, Offset: offset, Data: pairtest.GenerateData(random.Uint64(), int(length))}
	})
	primary := nodeA
	faults := []func(){
		func() { p.RestartNodes(syscall.SIGKILL, primary.Peer()) },
		func() { p.RestartNodes(syscall.SIGKILL, primary) },
		func() { p.RunCommand(primary, 0, "switchover") },
		func() { p.RestartNodes(syscall.SIGTERM, primary) },
		func() {
			p.StopNodes(syscall.SIGKILL, primary)
			p.AwaitDegraded(primary.Peer())
			p.StartNodes(primary)
		},
		func() { p.RestartNodes(syscall.SIGTERM, primary.Peer()) },
	}
	for cycle := range cycleCount {
		if cycle%faultInterval == 1 {
			faults[cycle/faultInterval%len(faults)]()
			primary = p.AwaitInSync()
			p.WaitUntil("the guests are back", func() bool { return p.GetStatus(primary).Volumes[guestCount-1].Attached })
		}
		result := p.RunScan(pairtest.Nodes[cycle%2], 0, "verify", "run")
		require.Equal(t, int64(guestCount+1)*size, result.CoveredBytes, "cycle %d", cycle)
	}
	requestCount, load := stopWriters(), stopLoad()
	require.Positive(t, requestCount)
	awaitReports(t, p)
	for index := range guestCount + 1 {
		p.RequireIdentical(cluster.FormatVolumeName(index))
	}
	t.Logf("%d cycles beside %d guest writes and %d overlapping writes and discards", cycleCount, load.Write.Count, requestCount)
}

// An operator must be able to trust the reports about a range that is overwritten all the time.
func TestDamageAmongHotBlocks(t *testing.T) {
	t.Parallel()
	const hotBlocks, unwritten = 256, 100
	p := pairtest.Start(t, 1, volumeSize)
	p.WriteVolume(nodeA, "vm00", hotBlocks*block.Size, pairtest.GenerateData(1, 64*block.Size))
	stopWriters := startWriters(t, p, "vm00", func(random *rand.Rand) client.Request {
		first, end := int64(0), int64(unwritten)
		if random.IntN(2) == 0 {
			first, end = unwritten+1, hotBlocks
		}
		return client.Request{Op: client.OpWrite, Offset: first * block.Size, Data: pairtest.GenerateData(random.Uint64(), int(end-first)*block.Size)}
	})
	for range 20 {
		require.EqualValues(t, volumeSize, p.RunScan(nodeA, 0, "verify", "run").CoveredBytes)
	}
	damageBlocks(p, nodeB, unwritten, 1)
	damageBlocks(p, nodeA, 260, 1)
	damageBlocks(p, nodeB, 270, 1)
	requireFindings(t, p, nodeA, "100+1 checksum-mismatch b repaired", "260+1 checksum-mismatch a repaired", "270+1 checksum-mismatch b repaired")
	requireFindings(t, p, nodeA)
	require.Positive(t, stopWriters())
	p.RequireIdentical("vm00")
}
