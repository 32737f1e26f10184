package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallLoopPassesOnlyRecentBulkLoops(t *testing.T) {
	old, recent, small := &Loop{announcedBytes: bulkTurnBytes}, &Loop{announcedBytes: 2 * bulkTurnBytes}, &Loop{}
	for passesBulk, expected := range map[bool][]*Loop{false: {old, recent, small}, true: {old, small, recent}} {
		var queue readyQueue
		queue.push(old, 0, passesBulk)
		queue.push(recent, 1, passesBulk)
		queue.push(small, maxQueueDelay, passesBulk)
		require.Equal(t, expected, queue.loops, "passesBulk is %t", passesBulk)
	}
}
