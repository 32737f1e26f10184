package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClaimsWithoutBufferAreBounded(t *testing.T) {
	account := (&Pool{}).NewAccount(nil)
	for range 10_000 { // They widen the window.
		claim := &Claim{}
		require.True(t, account.Acquire(claim))
		account.Release(claim)
	}
	grantedCount := 0
	for account.Acquire(&Claim{}) {
		grantedCount++
	}
	require.Equal(t, 64, grantedCount)
}
