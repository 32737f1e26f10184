package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
)

// startRefusingScenario returns an idle pair that holds, and then refuses, the writes without a peer.
func startRefusingScenario(s *simulation) *scenario {
	s.configure = func(options *pair.Options) { options.RequiresPeer = true }
	c := startScenario(s)
	c.isIdle = true
	c.RunFor(time.Second)
	return c
}

func TestReadsInFlightSurviveTheRefusalOfWrites(t *testing.T) {
	forEachSeed(t, 3, func(s *simulation) {
		c := startRefusingScenario(s)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		a, readCount, failureCount, isStopped := c.nodes[c.primary].attachments[volumeNames[0]], 0, 0, false
		var startRead func()
		startRead = func() {
			read := &block.Request{Op: block.OpRead, Length: block.Size}
			c.submit(a, read, func() {
				if readCount++; read.Err != nil {
					failureCount++
				}
				if !isStopped {
					a.Executor.Post(startRead)
				}
			})
		}
		a.Executor.Post(startRead)
		a.Executor.Post(startRead)
		isRefused := false
		a.Executor.Post(func() {
			write := &block.Request{Op: block.OpWrite, Offset: block.Size, Length: block.Size}
			c.submit(a, write, func() { isRefused = write.Err != nil })
		})
		c.waitUntil(time.Minute, "refusing writes", func() bool { return isRefused })
		isStopped = true
		c.RunFor(time.Second)
		require(readCount > 0 && failureCount == 0, "%d of %d reads failed", failureCount, readCount)
		c.requireRecovery()
	})
}

func TestReadBetweenInterruptedWritesIsServed(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		c := startRefusingScenario(s)
		a := c.nodes[c.primary].attachments[volumeNames[0]]
		c.cutPower(c.secondary)
		for _, index := range []int64{2, 4} {
			a.Executor.Post(func() {
				c.submit(a, &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: block.Size}, func() {})
			})
		}
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(3 * time.Second)
		startedAt := c.Now()
		c.requireReadable(volumeNames[0], 3*block.Size, block.Size)
		require(c.Now() < startedAt+time.Second, "the read took %v", c.Now()-startedAt)
		c.requireRecovery()
	})
}
