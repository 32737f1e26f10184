package fifo

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueIsFIFOWithBoundedMemory(t *testing.T) {
	var queue Queue[int]
	random, poppedCount := rand.New(rand.NewPCG(1, 0)), 0
	for item := range 10_000 {
		queue.Push(item)
		for queue.Len() > random.IntN(20) {
			require.Equal(t, poppedCount, queue.Peek())
			require.Equal(t, poppedCount, queue.Pop())
			poppedCount++
		}
	}
	require.Less(t, cap(queue.items), 100)
}
