package simulation

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
)

// scenarioSeedCount is the default number of seeds of a scripted scenario.
const scenarioSeedCount = 8

// rareScenarioSeedCount is for a scenario in which few seeds expose a fault point. Any change of the code changes which ones do.
const rareScenarioSeedCount = 48

// scenario is a scripted run. It starts from an in-sync pair under guest load, with either node as the primary.
type scenario struct {
	*injector
	// primary and secondary are the roles at the start.
	primary, secondary block.NodeID
}

func runScenario(t *testing.T, script func(c *scenario)) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) { script(startScenario(s)) })
}

// runSmallScenario is for a script that loses the checksums of whole volumes, after which each scan reads the holes too.
func runSmallScenario(t *testing.T, script func(c *scenario)) {
	forEachSeed(t, scenarioSeedCount/2, func(s *simulation) {
		s.volumeSize = minVolumeSize
		script(startScenario(s))
	})
}

// runForEachRole runs script with the primary, and then with the secondary, as the faulty node.
func runForEachRole(t *testing.T, script func(c *scenario, faultyNode block.NodeID)) {
	t.Run("primary", func(t *testing.T) { runScenario(t, func(c *scenario) { script(c, c.primary) }) })
	t.Run("secondary", func(t *testing.T) { runScenario(t, func(c *scenario) { script(c, c.secondary) }) })
}

func startScenario(s *simulation) *scenario {
	c := &scenario{injector: &injector{guests: startGuests(s)}}
	if s.DrawBool(0.5) {
		requireNoError(c.executeSwitchover(nodeA))
	}
	c.RunFor(2 * time.Second)
	c.primary, c.secondary, c.errorCount, c.maxLatency = c.record.Primary, c.record.Primary.Peer(), 0, 0
	c.startBurst()
	return c
}

// startBurst puts requests in flight, for the next fault to hit.
func (c *scenario) startBurst() {
	c.burst(8)
	c.RunFor(time.Duration(c.Random.Int64N(int64(time.Millisecond))))
}

// stopWitness starts an outage, and waits until no node can still base a swap on an earlier read.
func (c *scenario) stopWitness() {
	c.Witness.SetDown(true)
	c.RunFor(300 * time.Millisecond)
	c.startBurst()
}

func (c *scenario) executeSwitchover(id block.NodeID) error {
	return c.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.ExchangeRoles(t, admin.RestartVMs, admin.Operation{}) })
}

func (c *scenario) createVolume(name string, size int64) {
	c.histories[name] = history{}
	requireNoError(c.runCommand(c.record.Primary, func(t *task.Task, p *pair.Pair) error {
		return p.CreateVolume(t, admin.VolumeSpec{Name: name, Size: size, Provisioning: admin.Sparse}, admin.Operation{})
	}))
}

// writeBlocks writes blockCount blocks from firstBlock through node id.
func (c *scenario) writeBlocks(id block.NodeID, volume string, firstBlock, blockCount int64) error {
	return c.executeOn(id, volume, &block.Request{Op: block.OpWrite, Offset: firstBlock * block.Size, Length: blockCount * block.Size})
}

// awaitSoleRole waits until id serves as the only in-sync node.
func (c *scenario) awaitSoleRole(id block.NodeID, timeout time.Duration) {
	c.waitUntil(timeout, "served by node "+id.String()+" alone", func() bool { return c.isExcluded(id.Peer()) && c.getStatus(id).Serving })
}

// awaitSoleServer is awaitSoleRole, and requires that guests get answers from id.
func (c *scenario) awaitSoleServer(id block.NodeID, timeout time.Duration) {
	c.awaitSoleRole(id, timeout)
	requireNoError(c.executeOn(id, volumeNames[0], &block.Request{Op: block.OpRead, Length: areaBlocks * block.Size}))
}

func containsPhrase(problems []string, phrase string) bool {
	return slices.ContainsFunc(problems, func(problem string) bool { return strings.Contains(problem, phrase) })
}

// requireProblems checks that the status of id rules out a failover, and contains each of phrases.
func (c *scenario) requireProblems(id block.NodeID, phrases ...string) {
	status := c.getStatus(id)
	for _, phrase := range phrases {
		require(containsPhrase(status.Problems, phrase) && !status.WouldTakeOver, "node %s has the problems %q, expected one with %q", id, status.Problems, phrase)
	}
}

// requireRefusal checks that no node answers a request for longer than every
// timeout of membership, and that the status of id contains each of phrases.
func (c *scenario) requireRefusal(id block.NodeID, phrases ...string) {
	answerCount, term := c.answerCount, c.record.Term
	c.RunFor(12 * time.Second)
	require(c.answerCount == answerCount && !c.getStatus(id).Serving, "node %s serves, and %d requests succeeded", id, c.answerCount-answerCount)
	require(c.record.Term == term, "the record changed to %+v", c.record)
	c.requireProblems(id, phrases...)
}

// requireErrorText checks that err contains each of phrases.
func requireErrorText(err error, phrases ...string) {
	for _, phrase := range phrases {
		require(err != nil && strings.Contains(err.Error(), phrase), "got the error %v, expected one with %q", err, phrase)
	}
}

// acceptLoss lets each sector hold any earlier write, as `promote --force` warns.
func (c *scenario) acceptLoss() {
	for _, sectors := range c.histories {
		for _, writes := range sectors {
			for _, w := range writes {
				w.isSaved = false
			}
		}
	}
}

// forcePromotion suspends the guests, whose checks assume that the witness knows the primary, and promotes id.
func (c *scenario) forcePromotion(id block.NodeID) {
	c.isIdle = true
	c.acceptLoss()
	requireNoError(c.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
}

// releaseLostBlocks runs `repair --accept-loss` for every volume, with the primary's copies as the source.
func (c *scenario) releaseLostBlocks() {
	c.runVerify()
	for _, name := range volumeNames {
		c.acceptLossOf(name)
	}
}

func (c *scenario) acceptLossOf(volume string) {
	c.oracle.noteAcceptedLoss(volumeRange{volume, 0, math.MaxInt64 / 2}, c.record.Primary)
	c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: volume}, Source: c.record.Primary, AcceptsLoss: true, OverwritesUnreadable: true})
}

func (s *simulation) repair(spec admin.RepairSpec) {
	requireNoError(s.runCommand(s.record.Primary, func(t *task.Task, p *pair.Pair) error {
		_, err := p.Repair(t, spec, admin.Operation{})
		return err
	}))
}

// discardLocalWrites is `rejoin --discard-local-writes`, which first waits for the comparison.
func (c *scenario) discardLocalWrites(id block.NodeID) {
	c.RunUntil(3*time.Second, func() bool {
		comparison := c.getStatus(id).Rejoin
		return comparison == nil || comparison.State == admin.Compared
	})
	requireNoError(c.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.DiscardLocalWrites(t) }))
}
