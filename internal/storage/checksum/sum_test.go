package checksum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/support/blocktest"
)

func TestVersionsOfSelfChecksummedBlockHaveDistinctSums(t *testing.T) {
	sums := map[Sum]bool{}
	for version := range 256 {
		content := blocktest.BuildSelfChecksummed(block.Size, byte(version))
		require.Equal(t, version != 0, isNonZero(Compute(content)))
		sums[Compute(content)] = true
	}
	require.Len(t, sums, 256)
}

// The sums are stored, so the function must not change.
func TestSumsAreStable(t *testing.T) {
	content := make([]byte, block.Size)
	copy(content, "twindisk")
	require.Equal(t, Sum(0x884ebea5), Compute(content))
}
