package simulation

import (
	"flag"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// These histories are large or long, so that a cost which grows with them shows as a long turn or as growing metadata.

var dirtyBlockCount = flag.Int64("dirty-blocks", 50_000, "the number of scattered blocks that the peer misses in TestPairWithLargeDirtySetRejoins")

func TestPairWithLargeDirtySetRejoins(t *testing.T) {
	const size, queueDepth, writeInterval = 4 << 40, 256, 64
	forEachSeed(t, 1, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("bulk", size)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		a, stride := c.nodes[c.primary].attachments["bulk"], size/block.Size / *dirtyBlockCount
		var startedCount, endedCount int64
		var submitNext func()
		submitNext = func() {
			if startedCount == *dirtyBlockCount {
				return
			}
			// A discard makes a block as dirty as a write does, and takes no memory on the simulated disks.
			request := &block.Request{Op: block.OpZero, Offset: startedCount * stride * block.Size, Length: block.Size}
			if startedCount%writeInterval == 0 {
				request.Op = block.OpWrite
			}
			startedCount++
			c.submit(a, request, func() {
				requireNoError(request.Err)
				endedCount++
				a.Executor.Post(submitNext)
			})
		}
		for range queueDepth {
			a.Executor.Post(submitNext)
		}
		require(c.RunUntil(time.Hour, func() bool { return endedCount == *dirtyBlockCount }), "only %d requests ended", endedCount)
		c.RunFor(settleTime)
		c.crashAndRestart(c.primary)
		c.start(c.secondary)
		c.waitUntil(time.Hour, "in sync", c.isInSync)
		for index := int64(0); index < *dirtyBlockCount; index += writeInterval {
			c.requireIdentical("bulk", index*stride, 1)
			c.requireOnDisk("a degraded write", c.secondary, "bulk", index*stride*block.Size, block.Size, anyWrite)
		}
		c.requireCauses()
	})
}

// getMetadataSize returns the size of the files that a node replaces as a whole, which hold its state.
func (r *checkedRun) getMetadataSize() (size int64) {
	for _, host := range r.Hosts {
		for _, path := range r.listMetadataPaths(host.Node) {
			if strings.Contains(path, ".checkpoint") {
				size += host.Disk.GetSize(path)
			}
		}
	}
	return size
}

// The last thousand failures may cost no more operations and no more stored state than the first thousand, with a margin.
func TestCostOfRepeatedFailuresIsBounded(t *testing.T) {
	const roundCount, writeCount = 4, 1000
	setFaults := func(faults world.DiskFaults) script {
		return func(r *checkedRun) {
			for _, host := range r.Hosts {
				host.Disk.Faults = faults
			}
		}
	}
	full := setFaults(world.DiskFaults{IsFull: true, PathSuffix: ".img"})
	runVariants(t, 1, map[string]script{
		"two full disks": full,
		"full sole node": func(r *checkedRun) { r.degrade(); full(r) },
		"failing sole node": func(r *checkedRun) {
			r.degrade()
			setFaults(world.DiskFaults{WriteErrorRate: 1, PathSuffix: ".img"})(r)
		},
	}, func(r *checkedRun) {
		r.isIdle = true
		var byteCount int64
		for _, host := range r.Hosts {
			host.Disk.OnApply = func(_ string, op *store.Op) { byteCount += int64(len(op.Data)) }
		}
		b := r.oracle.getBlock(volumeNames[0], unwrittenBlock)
		var byteCounts, sizes [roundCount]int64
		for round := range roundCount {
			byteCount = 0
			errorCount := r.repeatWrite(b, writeCount, time.Hour)
			require(errorCount > writeCount*9/10, "only %d of %d writes failed", errorCount, writeCount)
			r.RunFor(settleTime)
			byteCounts[round], sizes[round] = byteCount, r.getMetadataSize()
		}
		require(byteCounts[roundCount-1] <= 2*byteCounts[0], "the rounds read and wrote %d bytes", byteCounts)
		require(sizes[roundCount-1] <= sizes[0]+block.Size, "after each round, the state files had %d bytes", sizes)
	})
}
