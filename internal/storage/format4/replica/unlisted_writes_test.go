package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyMarksOfEarlierFormatMayHideUnlistedWrites(t *testing.T) {
	for name, test := range map[string]struct {
		restart               func(f *fixture)
		mayHaveUnlistedWrites bool
	}{
		"upgrade after a power loss": {(*fixture).reboot, true},
		"upgrade after a crash":      {(*fixture).restart, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.False(t, f.replica.GetSummary().MayHaveUnlistedWrites)
			f.write(0, 1)
			f.replica.state.MayHaveUnlistedWrites = true
			f.requireSuccess(f.replica.StoreSnapshot)
			test.restart(f)
			f.write(0, 2)
			f.requireSuccess(f.replica.StoreSnapshot)
			f.reboot()
			require.Equal(t, test.mayHaveUnlistedWrites, f.replica.GetSummary().MayHaveUnlistedWrites)
		})
	}
}
