package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormat1PromotionLastsUntilRejoin(t *testing.T) {
	const forcedTerm = 1 << 20
	for name, c := range map[string]struct {
		record   Format1Record
		isForced bool
	}{
		"never forced":       {Format1Record{Term: 5, Degraded: true}, false},
		"unwritten":          {Format1Record{Term: forcedTerm, ForcedTerm: forcedTerm, Degraded: true}, true},
		"written":            {Format1Record{Term: forcedTerm + 101, ForcedTerm: forcedTerm, Degraded: true}, true},
		"incremented":        {Format1Record{Term: forcedTerm + 102, ForcedTerm: forcedTerm, Degraded: true}, true},
		"rejoined":           {Format1Record{Term: forcedTerm + 102, ForcedTerm: forcedTerm}, false},
		"excluded once more": {Format1Record{Term: forcedTerm + 103, ForcedTerm: forcedTerm, Degraded: true}, false},
	} {
		require.Equal(t, c.isForced, c.record.Migrate().IsForced, name)
	}
}
