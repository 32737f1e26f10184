package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

func (s *simulation) asksForConfirmation(id block.NodeID) bool {
	return s.isUp(id) && slices.ContainsFunc(s.getStatus(id).Problems, func(problem string) bool {
		return strings.Contains(problem, "twindisk confirm-pair")
	})
}

// confirmLostRecord runs `twindisk confirm-pair` on a node that asks for it, provided that the witness has lost data.
func (s *simulation) confirmLostRecord() {
	for _, id := range []block.NodeID{nodeA, nodeB} {
		if s.Witness.HasLostData && s.asksForConfirmation(id) {
			// After a refusal, the caller's wait repeats the command or times out.
			_ = s.runCommand(id, func(_ *task.Task, p *pair.Pair) error { return p.ConfirmPair() })
		}
	}
}

func TestRebootedSoleNodeServesOnceRestartedWitnessIsConfirmed(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		survivor := faultyNode.Peer()
		c.cutPower(faultyNode)
		c.awaitSoleServer(survivor, 5*time.Second)
		c.startBurst()
		c.Hosts[survivor].PowerOff() // Every acknowledged write is durable, so no loss is excused.
		c.Witness.Restart()
		c.start(survivor)
		c.requireRefusal(survivor, "fleet confirm-witness")
		c.Witness.Confirm()
		c.awaitSoleServer(survivor, membership.WitnessLeaseDuration+5*time.Second)
		c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch) // The power loss may tear a write in flight.
	})
}

func TestConfirmationOfRestartedWitnessAdmitsNoExcludedNode(t *testing.T) {
	runForEachRole(t, func(c *scenario, staleNode block.NodeID) {
		endAbsence := c.excludeUnnoticed(staleNode)
		c.crash(staleNode.Peer())
		c.Witness.Restart()
		c.Witness.Confirm()
		endAbsence()
		c.requireNeverServing(staleNode)
		c.requireRecovery()
	})
}
