//go:build !race

// With the race detector, sync.Pool drops a share of its objects.

package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test writes few blocks, so that the checksum table stops growing, and ends before the log needs a checkpoint.
func TestMirroredWritesAndFlushesDoNotAllocate(t *testing.T) {
	const writeCount = 200
	w := newNullWorkload(t, 1)
	w.ranks = rand.NewZipf(w.random, 1.1, 1, 8)
	require.Zero(t, testing.AllocsPerRun(50, func() {
		for range writeCount {
			w.writeBlock()
		}
	}))
}
