package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
)

func TestMemberWithMistypedAddressIsRefusedOrRemoved(t *testing.T) {
	w := startWitness(t, 3)
	operator, lost := w.dialOperator(), w.members[2].GetOwnMember()
	w.retryUntilSuccess(func() error { return operator.CheckMembers(t.Context()) })
	w.stops[2]()
	require.NoError(t, os.RemoveAll(filepath.Join(w.members[2].DataDirectory, "etcd")))
	configureThirdMember := func(peerAddress string) {
		for index := range 2 {
			w.stops[index]()
			w.members[index].Members[2].PeerAddress = peerAddress
			w.startMember(index)
		}
	}
	waitForRefusal := func(peerAddress, message string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.ErrorContains(t, operator.ReplaceMember(w.Context(), peerAddress), message)
		}, testTimeout, 50*time.Millisecond)
	}

	// The lost member's address is now the wrong one, so the command removes it and adds none.
	configureThirdMember(lost.ClientAddress)
	waitForRefusal(lost.PeerAddress, "is no peer_address in witness.toml")
	w.retryUntilSuccess(func() error { return operator.ReplaceMember(t.Context(), lost.ClientAddress) })

	// An earlier release has left this state after a mistyped address.
	configureThirdMember(lost.PeerAddress)
	w.retryUntilSuccess(func() error { return operator.ReplaceMember(t.Context(), lost.PeerAddress) })
	waitForRefusal(lost.ClientAddress, "no witness member has peer address")
	w.startMember(2)
	w.retryUntilSuccess(func() error { return operator.CheckMembers(t.Context()) })
	w.stops[0]()
	require.Equal(t, firstRecord, w.swap(w.dial(w.createPair("pair1"), "pair1"), membership.Record{}, firstRecord).Record)
}
