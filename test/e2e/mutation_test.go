package e2e_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

// startMutator keeps changing one byte in each sector of buffer, until stop is called or the test ends.
func startMutator(t *testing.T, buffer []byte) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var mutator sync.WaitGroup
	mutator.Go(func() {
		for ctx.Err() == nil {
			for offset := 0; offset < len(buffer); offset += 512 {
				buffer[offset]++
			}
		}
	})
	stop = func() { cancel(); mutator.Wait() }
	t.Cleanup(stop)
	return stop
}

// startMutatedWrites issues writeCount writes of 512 B to 1 MiB from a buffer that keeps
// changing. isFinished also stops the changes once it is true.
func startMutatedWrites(d disk, writeCount int) (isFinished func() bool) {
	buffer, err := d.Alloc(mib)
	require.NoError(d.t, err)
	stopMutator, random := startMutator(d.t, buffer), rand.New(rand.NewPCG(1, 1))
	var completedCount atomic.Int64
	const depth = 16
	for range depth {
		remainingCount := writeCount / depth
		submitNext := func(request *client.Request) {
			if remainingCount--; request.Err != nil || remainingCount < 0 {
				assert.True(d.t, request.Err == nil || d.t.Context().Err() != nil, "a write failed: %v", request.Err)
				completedCount.Add(1)
				return
			}
			request.Offset, request.Data = 512*random.Int64N(32*mib/512), buffer[:512<<random.IntN(12)]
			if random.IntN(2) == 0 {
				request.Offset &^= 4*kib - 1
			}
			d.Submit(request)
		}
		d.Submit(&client.Request{Op: client.OpWrite, Data: buffer, OnDone: submitNext})
	}
	return func() bool {
		if completedCount.Load() < depth {
			return false
		}
		stopMutator()
		return true
	}
}

func (p *pair) requireNoLinkFault() {
	p.t.Helper()
	for _, n := range p.getNodes() {
		require.Equal(p.t, admin.Counters{}, n.getStatus().Counters)
	}
}

func TestGuestChangesBuffersInFlight(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 5, Configure: setLongTimeouts})
	guests := p.a.startLoad(4, "--touched", "32MiB")
	d := p.a.openDisk(client.VhostUser, "vm04", client.Options{})
	pairtest.WaitUntil(t, "the writes finish", startMutatedWrites(d, selectSize(2000, 100_000)))
	require.NoError(t, d.runRequest(client.Request{Op: client.OpFlush}))
	require.True(t, guests.Finish().Mutated)
	p.requireIdenticalCopies()
	p.requireNoLinkFault()
}

func TestBuildWithoutFreezeCopyIsDetected(t *testing.T) {
	t.Parallel()
	executable := program.ActivateFaultPoint(t, program.Build(t, "twindisk", program.FaultPoints), "no-freeze-copy")
	for name, startGuests := range map[string]func(*node){
		"peak": func(n *node) { n.startLoad(4, "--touched", "32MiB") },
		"large writes": func(n *node) {
			startMutatedWrites(n.openDisk(client.VhostUser, "vm00", client.Options{}), 100_000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t, cluster.Options{Executable: executable, Volumes: 4, Configure: setLongTimeouts})
			startTime := time.Now()
			startGuests(p.a)
			pairtest.WaitUntil(t, "a digest fails or a divergence is reported", func() bool {
				status := p.b.getStatus()
				return status.Counters.DigestFailures > 0 || status.Divergences > 0
			})
			t.Logf("detected after %v", time.Since(startTime))
		})
	}
}

// Windows maps one scratch page several times into a read buffer.
func TestGuestReadsIntoAliasedChangingPages(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1, Configure: setLongTimeouts})
	data := pairtest.GenerateData(1, 4*mib)
	p.a.openNBD("vm00").writeAndFlush(0, data)

	d := p.a.openDisk(client.VhostUser, "vm00", client.Options{SegmentSize: 4 * kib, AliasSegments: true})
	buffer, err := d.Alloc(256 * kib)
	require.NoError(t, err)
	stopMutator := startMutator(t, buffer[:4*kib])
	var results []chan error
	for index := range selectSize(500, 20_000) {
		results = append(results, d.submit(client.Request{Op: client.OpRead, Offset: int64(index % 16 * len(buffer)), Data: buffer}))
	}
	for _, result := range results {
		require.NoError(t, d.waitForResult(result))
	}
	stopMutator()
	require.Equal(t, make([]byte, 4*kib), buffer[4*kib:8*kib], "every segment must have been the first page")
	p.a.openNBD("vm00").requireContent(0, data)
	p.requireIdenticalCopies()
	p.requireNoLinkFault()
}
