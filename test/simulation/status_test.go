package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestStatusNamesDiskFaultOnBothNodes(t *testing.T) {
	for kind, causes := range map[string]struct{ own, peer string }{
		"hung":         {"has made no progress", "has stopped responding"},
		"write-errors": {"has failed", "has failed"},
	} {
		t.Run(kind, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.breakDisk(faultyNode, kind)
				c.startBurst()
				c.awaitSoleServer(faultyNode.Peer(), 12*time.Second)
				hasFirstProblem := func(id block.NodeID, prefix string) bool {
					problems := c.getStatus(id).Problems
					return len(problems) > 0 && strings.HasPrefix(problems[0], prefix)
				}
				c.waitUntil(4*time.Second, "explained on both nodes", func() bool {
					return hasFirstProblem(faultyNode, "this node's disk "+causes.own) && hasFirstProblem(faultyNode.Peer(), "node "+faultyNode.String()+"'s disk "+causes.peer)
				})
				c.requireRecovery()
			})
		})
	}
}
