package pairtest

import (
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"
)

// maxStopAttemptCount bounds the attempts of StopInSync.
const maxStopAttemptCount = 3

// StopInSync cleanly stops both nodes while the witness lists both, and keeps their roles.
// On a busy machine, one node can exclude its stopped peer before it handles its own signal. The pair is then restarted, and stopped again.
func (p *Pair) StopInSync() {
	p.t.Helper()
	primary := p.AwaitInSync()
	for range maxStopAttemptCount {
		swapCount := p.countSwaps()
		p.AwaitInSync()
		p.StopNodes(syscall.SIGTERM, Nodes...)
		if p.countSwaps() == swapCount {
			return
		}
		p.StartNodes(Nodes...)
		p.MakePrimary(primary)
	}
	require.FailNow(p.t, "a node has changed the witness record during each stop of both nodes")
}

// countSwaps returns how many swaps of the witness record the nodes have logged.
func (p *Pair) countSwaps() (count int) {
	for _, node := range Nodes {
		count += strings.Count(ReadText(p.GetPath(node, "node.log")), "swapping the witness record")
	}
	require.Positive(p.t, count, "the logs lack the swap that created the record")
	return count
}
