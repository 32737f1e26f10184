package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecideOnFallbacks(t *testing.T) { checkDecisions(t, "testdata/fallbacks.txt") }

func TestDecideRejectsCopyBetweenTwoWritesOfOneContent(t *testing.T) {
	const holder = "b holds:unreadable table:v1 v1@3:applied dirty"
	for line, isRejected := range map[string]bool{
		"a holds:v2 table:v1 v2:uncertain v1@3:uncertain dirty unresolved": true,
		"a holds:v2 table:v1 v2:uncertain dirty unresolved":                true,
		"a holds:junk1 table:v1 v1@3:uncertain v2@4:uncertain dirty":       false, // It may stand as a torn write.
	} {
		b := Block{Sides: [2]Evidence{parseEvidence(t, line), parseEvidence(t, holder)}, EraStart: testEraStart, IsLastAttempt: true}
		decision, sum := Decide(&b)
		require.Equal(t, Retry, decision.Action, line)
		require.Equal(t, parseSum(t, "v1"), sum, line)
		require.Equal(t, [2]bool{isRejected, false}, decision.MayLackWrite, line)
	}
}
