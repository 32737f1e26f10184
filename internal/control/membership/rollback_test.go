package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// A promotion during the resync must know the rollback, unless the volumes have recorded it.
func TestRollbackOutlastsStartOfRejoin(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		record := Record{Term: 1, Primary: block.NodeB, Degraded: true, IsForced: isForced}
		m := New(Config{Self: block.NodeA, NewInstance: 1, IsRolledBack: true}, State{Disk: "a", Record: record}, VolatileState{}, 0)
		m.BecomeTarget()
		require.Equal(t, isForced, new(m.GetState()).MayBeRolledBack(), "isForced=%v", isForced)
	}
}
