package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequiredVersionOfTablesThatDisagree(t *testing.T) {
	for name, test := range map[string]struct{ a, b, expected string }{
		// The table of b contradicts its log, which no known history produces.
		"write that both nodes have applied": {
			"a holds:junk1 table:v1 v1:applied dirty", "b holds:v0 table:v0 v1:applied dirty", "reject, requiring v1; report no-good-copy",
		},
		"unacknowledged write dates no table": {
			"a holds:v0 table:v0", "b holds:v1 table:v1 v1:unacknowledged dirty", "refer; report undecided",
		},
		"uncertain write of other content dates no table": {
			"a holds:v0 table:v0", "b holds:v1 table:v1 v2:uncertain dirty", "refer; report undecided",
		},
		"unknown checksum is no reason to date the other table": {
			"a holds:v1 table:unknown", "b holds:junk1 table:v0 v1:uncertain v0@2:uncertain dirty", "overwrite b with v1, saving the bytes",
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := Block{EraStart: testEraStart, Sides: [2]Evidence{parseEvidence(t, test.a), parseEvidence(t, test.b)}}
			decision, sum := Decide(&b)
			require.Equal(t, test.expected, formatDecision(decision, sum, [2]string{"a", "b"}))
		})
	}
}
