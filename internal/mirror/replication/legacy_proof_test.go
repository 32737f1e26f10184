package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

func TestLastAttemptKeepsLegacyProofOfUnreadableCopy(t *testing.T) {
	const legacySum = 7
	rejected := recovery.Copy{Actual: 1, LegacySum: 2, Stored: legacySum, MayHaveLegacySums: true, Sets: blockset.Rejected | blockset.Dirty}
	written := rejected
	written.Sets = blockset.Dirty
	rejectedAfterWrite := rejected
	rejectedAfterWrite.HasRejectedWrite = true
	unreadable := recovery.Copy{IsUnreadable: true, Stored: legacySum, MayHaveLegacySums: true}
	restored := unreadable
	restored.Sets = blockset.Restored
	for name, test := range map[string]struct {
		listed, excluded recovery.Copy
		isRejected       bool
	}{
		"no write was missed":          {rejected, unreadable, false},
		"the sole node has written":    {written, unreadable, true},
		"a rejection followed a write": {rejectedAfterWrite, unreadable, true},
		"the excluded node is a copy":  {rejected, restored, true},
	} {
		b := recovery.Block{IsLastAttempt: true, Sides: [2]recovery.Evidence{
			{Copy: test.listed, VolumeEvidence: recovery.VolumeEvidence{IsListed: true}}, {Copy: test.excluded},
		}}
		decision, sum := recovery.Decide(&b)
		require.Equal(t, recovery.Retry, decision.Action, name)
		require.Equal(t, test.isRejected, needsRejection(&b, recovery.Peer, decision, sum), name)
	}
}
