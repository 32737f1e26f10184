package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/serve/holder"
)

func TestSourceIsStrayOnlyAfterItsMigrationHasEnded(t *testing.T) {
	for state, expected := range map[admin.VMState]bool{admin.VMMigrating: false, admin.VMPaused: true, admin.VMRunning: true} {
		require.Equal(t, expected, isStrayVM(holder.MustClaim, state, admin.VMRunning, false), state)
		require.False(t, isStrayVM(holder.MustClaim, state, admin.VMMigrating, false), state)
	}
}
