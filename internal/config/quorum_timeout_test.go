package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuorumHookNeedsTimeBeforeTakeover(t *testing.T) {
	const hook = "on_quorum = ['/bin/true']\n"
	_, err := LoadNode(writeFile(t, nodeKeys+hook+"takeover_timeout = '2999ms'"+witnessTable))
	require.ErrorContains(t, err, "six times peer_timeout")
	for _, lines := range []string{hook + "takeover_timeout = '3s'", "takeover_timeout = '1s'"} {
		_, err = LoadNode(writeFile(t, nodeKeys+lines+witnessTable))
		require.NoError(t, err, lines)
	}
}
