package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With IsForced, a merge would bring back the volumes that format 1 deleted without a tombstone, and overwrite their former named images.
func TestFormat1PromotionMigratesWithoutIsForced(t *testing.T) {
	const forcedTerm = 1 << 20
	for _, term := range []uint64{forcedTerm, forcedTerm + 101, forcedTerm + 102, forcedTerm + 103} {
		record := Format1Record{Term: term, ForcedTerm: forcedTerm, Degraded: true}.Migrate()
		require.False(t, record.IsForced, "term %d", term)
		require.EqualValues(t, forcedTerm, record.ForcedTerm)
	}
}
