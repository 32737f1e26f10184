package volumes

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// awaitAuditRecord waits until the log of node has a record with message for method.
func awaitAuditRecord(p *pairtest.Pair, node block.NodeID, message, method string) {
	pattern := regexp.MustCompile(`"` + message + `" .*command=` + method)
	p.WaitUntil("the log has "+message+" for "+method, func() bool {
		return pattern.MatchString(pairtest.ReadText(p.GetPath(node, "node.log")))
	})
}

// interruptCommand sends signal to a command once node has started method, and returns the ended command.
func interruptCommand(t *testing.T, p *pairtest.Pair, node block.NodeID, signal syscall.Signal, method string, arguments ...string) *pairtest.Command {
	command := p.StartCommand(node, arguments...)
	awaitAuditRecord(p, node, "command started", method)
	require.NoError(t, command.Process.Signal(signal))
	require.NotZero(t, command.AwaitExitCode(), "%s", &command.Output)
	awaitAuditRecord(p, node, "command failed", method)
	return command
}

func TestCancelledCommandsChangeNothingWhenQuorumReturns(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 3, imageSize, pairtest.DelayTakeover)
			expected := p.GetStatus(nodeA).Volumes
			p.StopWitness(syscall.SIGKILL)
			p.WaitUntil("the witness is unreachable", func() bool { return !p.GetStatus(nodeA).WitnessReachable })
			p.StopNodes(syscall.SIGKILL, nodeB)
			p.WaitUntil("node a has no quorum", func() bool { return !p.GetStatus(nodeA).Serving })
			for method, arguments := range map[string][]string{
				"delete-volume":     {"volume", "delete", "vm00"},
				"resize-volume":     {"volume", "resize", "vm01", "--size", "32M"},
				"set-volume-limits": {"volume", "set", "vm02", "--iops", "10"},
				"force-promote":     {"promote", "--force", "--yes"},
			} {
				command := interruptCommand(t, p, nodeA, signal, method, arguments...)
				if signal == syscall.SIGINT {
					require.Contains(t, command.ErrorOutput.String(), "twindisk: the command was cancelled")
				}
			}
			p.StartNodes(nodeB)
			p.StartWitness()
			p.AwaitInSync()
			p.RunCommand(nodeA, 0, "volume", "set", "vm02", "--iops", "0") // It follows any command that still waits.
			require.Equal(t, expected, p.GetStatus(nodeA).Volumes)
			require.NotContains(t, pairtest.ReadText(p.GetPath(nodeA, "node.log")), "forced promotion")
		})
	}
}

func TestCancelledSwitchoverKeepsRoles(t *testing.T) {
	t.Parallel()
	for _, caller := range pairtest.Nodes {
		t.Run(caller.String(), func(t *testing.T) {
			t.Parallel()
			// A planned on_demote waits while the file exists, and shows that by writing to it.
			path := createFile(t, nil)
			require.NoError(t, os.Remove(path))
			p := pairtest.Start(t, 1, imageSize, func(node *config.Node) {
				node.OnDemote = []string{"sh", "-c", `while [ "$TWINDISK_PLANNED" ] && [ -e "$0" ]; do echo >>"$0"; sleep 0.1; [ -e "$0.end" ] && exit; done; true`, path}
			})
			term := p.GetStatus(nodeA).Term
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			command := p.StartCommand(caller, "switchover")
			p.WaitUntil("on_demote runs", func() bool { return pairtest.ReadText(path) != "" })
			require.NoError(t, command.Process.Kill())
			command.AwaitExitCode()
			// The secondary forwards the cancellation at its next tick.
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			p.WaitUntil("on_demote has run for a second more", func() bool { return strings.Count(pairtest.ReadText(path), "\n") > 10 })
			require.NoError(t, os.WriteFile(path+".end", nil, 0o600))
			awaitAuditRecord(p, caller, "command failed", "switchover")
			require.Contains(t, pairtest.ReadText(p.GetPath(caller, "node.log")), "cancelled, so the roles stay")
			require.Equal(t, nodeA, p.AwaitInSync())
			require.Equal(t, term, p.GetStatus(nodeA).Term)
		})
	}
}
