package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullWitnessLeavesNoExclusionPending(t *testing.T) {
	for name, detect := range map[string]func(f *fixture){
		"failed publication": func(f *fixture) { f.a.SetWitnessRefusing(true) },
		"refused exclusion":  func(f *fixture) { f.a.failSwap(ErrSwapRefused); f.a.observe() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.disconnect()
			detect(f)
			for range 3 {
				require.True(t, f.a.failSwap(ErrSwapRefused).IsRenewal())
				require.Equal(t, NoSwap, f.a.stored.Pending, "a crash would leave the swap pending")
			}
			f.run(refusalRetryDelay+time.Second, f.a)
			require.True(t, f.a.getPermission().IsStandalone, "the witness accepts writes again")
		})
	}
}
