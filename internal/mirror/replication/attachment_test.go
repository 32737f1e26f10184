package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// A listed replica may take over before any Advance. It must not keep a save ID that the primary has cleared.
func TestJoinLeavesBothReplicasWithOneAttachment(t *testing.T) {
	earlier := &replica.Summary{Attachment: volumestate.Attachment{Position: 1}}
	later := &replica.Summary{Attachment: volumestate.Attachment{Position: 2}}
	for _, test := range []struct {
		join     Join
		expected bool
	}{
		{Join{Own: earlier, Peer: later, IsListed: true, IsPeerListed: true}, true},
		{Join{Own: later, Peer: earlier, IsListed: true, IsPeerListed: true}, false},
		{Join{Own: later, Peer: earlier, IsPeerListed: true}, true},
		{Join{Own: earlier, Peer: later, IsListed: true}, false},
	} {
		require.Equal(t, test.expected, test.join.takesPeerAttachment(), "%+v", test.join)
	}
}
