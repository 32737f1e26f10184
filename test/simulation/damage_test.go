package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// The cases of damage that need a simulated disk. test/verify has the others, on real processes.

var damagedPath = getImagePath("vm00")

// startWithIdleGuests returns a pair in which the first area of vm00 is written and durable. Only `verify run` scans it.
func startWithIdleGuests(s *simulation) *guests {
	configure := s.configure
	s.configure = func(options *pair.Options) {
		options.VerifyPeriod = 24 * time.Hour
		configure(options)
	}
	g := startGuests(s)
	g.isStopped = true
	g.writeFirstArea()
	s.RunFor(3 * time.Second)
	return g
}

func (g *guests) writeFirstArea() {
	requireNoError(g.execute("vm00", &block.Request{Op: block.OpWrite, Length: areaBlocks * block.Size}))
	requireNoError(g.execute("vm00", &block.Request{Op: block.OpFlush}))
}

// requireBlockReport requires that reports has exactly the block at index, with the given attributes.
func requireBlockReport(reports []divergence.Report, index int64, cause divergence.Cause, id block.NodeID, isRepaired bool) {
	require(slices.ContainsFunc(reports, func(report divergence.Report) bool {
		return report.FirstBlock == index && report.BlockCount == 1 && report.Cause == cause &&
			report.DamagedNode != nil && *report.DamagedNode == id && report.Repaired == isRepaired
	}), "block %d on node %s is not reported as %s, repaired: %t, in %+v", index, id, cause, isRepaired, reports)
}

func (g *guests) cutPowerOfBoth() {
	for _, host := range g.Hosts {
		host.PowerOff()
	}
}

func (g *guests) startBothAndAwaitSync() {
	g.start(nodeA)
	g.start(nodeB)
	g.awaitInSync()
}

func TestDamageUnreadableBlocks(t *testing.T) {
	forEachSeed(t, 50, func(s *simulation) {
		g := startWithIdleGuests(s)
		s.Hosts[nodeA].Disk.MarkUnreadable(damagedPath, 1)
		s.Hosts[nodeB].Disk.MarkUnreadable(damagedPath, 3)
		g.requireReadable("vm00", 0, 2*block.Size)
		requireBlockReport(s.runVerify().Divergences, 3, divergence.ReadError, nodeB, true)
		requireBlockReport(s.reports, 1, divergence.ReadError, nodeA, true)

		for _, host := range s.Hosts {
			host.Disk.MarkUnreadable(damagedPath, 2)
		}
		require(g.execute("vm00", &block.Request{Op: block.OpRead, Offset: 2 * block.Size, Length: block.Size}) != nil, "a block without a readable copy was read")
		g.writeFirstArea()
		g.checkFinalState()
	})
}

// The guests check every reply, so a repair that undoes a write fails the run.
func TestDamageRepairRacesWithWrites(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		g := startGuests(s)
		faultyNode := block.NodeID(s.Random.IntN(2))
		for range 20 {
			g.isStopped = true
			s.RunFor(200 * time.Millisecond) // The guests inspect the disks at each acknowledgement.
			index := s.Random.Int64N(areaBlocks)
			s.Hosts[faultyNode].Disk.MarkUnreadable(damagedPath, index)
			g.isStopped = false
			g.burst(4)
			s.runVerify()
			require(len(s.runVerify().Divergences) == 0, "block %d was not repaired", index)
		}
		g.checkFinalState()
		g.requireCauses(divergence.ReadError)
	})
}

func TestDamageFailedRepairKeepsTheBlockChecked(t *testing.T) {
	forEachSeed(t, 50, func(s *simulation) {
		g := startWithIdleGuests(s)
		disk := s.Hosts[nodeA].Disk
		disk.DamageBlock(damagedPath, 1)
		s.Hosts[nodeB].Disk.DamageBlock(damagedPath, 4)
		disk.Faults = world.DiskFaults{PathSuffix: damagedPath, WriteErrorRate: 1}
		reports := s.runVerify().Divergences
		requireBlockReport(reports, 1, divergence.ChecksumMismatch, nodeA, false)
		requireBlockReport(reports, 4, divergence.ChecksumMismatch, nodeB, true)

		// Alone, the node must still know that its copy is wrong, unless the failed write has landed.
		s.Hosts[nodeB].Process().Crash()
		s.waitUntil(recoveryTimeout, "degraded", func() bool { return s.record.Degraded && s.getStatus(nodeA).Serving })
		_ = g.execute("vm00", &block.Request{Op: block.OpRead, Offset: block.Size, Length: block.Size}) // The guest checks a success.
		disk.Faults = world.DiskFaults{}
		g.startBothAndAwaitSync()
		g.requireReadable("vm00", 0, areaBlocks*block.Size)
		g.checkFinalState()
	})
}

func TestDamageAfterBothLosePower(t *testing.T) {
	forEachSeed(t, 200, func(s *simulation) {
		g := startWithIdleGuests(s)
		old := s.Hosts[nodeA].Disk.GetCurrentBlock(damagedPath, 2)
		g.isStopped = false
		g.burst(4)
		s.RunFor(time.Duration(s.Random.Int64N(int64(2 * time.Millisecond))))
		g.isStopped = true
		g.writeFirstArea()
		g.cutPowerOfBoth()
		s.Hosts[nodeB].Disk.MarkUnreadable(damagedPath, 1)
		g.startBothAndAwaitSync()
		s.runVerify() // The marked regions may still await their comparison.
		isUnrepaired := func(report divergence.Report) bool { return !report.Repaired && report.Cause != divergence.Unverified }
		require(!slices.ContainsFunc(s.nodes[nodeA].pair.ListDivergences(), isUnrepaired), "the pair has failed to repair some of %+v", s.reports)

		// The checksums from before the power loss must not make the old content look right.
		faultyNode := block.NodeID(s.Random.IntN(2))
		s.Hosts[faultyNode].Disk.SetBlock(damagedPath, 2, old)
		s.runVerify()
		requireBlockReport(s.reports, 2, divergence.ChecksumMismatch, faultyNode, true)
		require(!bytes.Equal(s.Hosts[faultyNode].Disk.GetCurrentBlock(damagedPath, 2), old), "the old content is back")
		g.checkFinalState()
	})
}

func TestDamageIsListedAfterTheClockIsSetBack(t *testing.T) {
	forEachSeed(t, 10, func(s *simulation) {
		var clockError time.Duration
		s.configure = func(options *pair.Options) {
			readClock := options.WallClock
			options.WallClock = func() time.Time { return readClock().Add(clockError) }
		}
		g := startWithIdleGuests(s)
		s.Hosts[nodeA].Disk.DamageBlock(damagedPath, 1)
		s.runVerify()
		s.RunFor(time.Second) // The image check that follows must not read one copy before the next fault, and the other after it.
		clockError = -time.Hour
		for _, host := range s.Hosts {
			host.Disk.MarkUnreadable(damagedPath, 1)
		}
		for _, expected := range []int{1, 0} {
			s.runVerify()
			s.RunFor(time.Second)
			for _, host := range s.Hosts {
				count := s.getStatus(host.Node).UnrepairedDivergences
				require(count == expected, "node %s lists %d unrepaired reports, expected %d", host.Node, count, expected)
			}
			g.writeFirstArea()
		}
	})
}

// The sync that follows an Extend can stall every write to the disk.
func TestVerifyOfIntactImageDoesNotExtendIt(t *testing.T) {
	runScenario(t, func(c *scenario) {
		countByKind := map[store.Kind]int{}
		for _, host := range c.Hosts {
			host.Disk.OnApply = func(_ string, op *store.Op) { countByKind[op.Kind]++ }
		}
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.RunVerify(t, admin.Scope{}, admin.Operation{})
			return err
		}))
		require(countByKind[store.ListExtents] > 0 && countByKind[store.Extend] == 0, "the operations by kind were %v", countByKind)
	})
}
