package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedPromotionAwaitsConfirmedRecord(t *testing.T) {
	runForEachInterruption(t, func(t *testing.T, resumeNode func(n *testNode) *testNode) {
		f := newTakeoverFixture(t)
		f.a.stopAndRelease()
		f.b = resumeNode(f.b)
		for deadline := f.now + 3*WitnessLeaseDuration; f.now < deadline; {
			f.b.runCutOff(tickInterval)
			require.False(t, f.b.getPermission().Serve)
		}
		require.Contains(t, f.b.joinProblems(), "rules out that the peer has taken over")

		f.restoreWitness(Snapshot{})
		f.requireNeverServes(f.b)
		require.Zero(t, f.witness.Record)
		f.b.forcePromotion()
	})
}

func TestInterruptedPromotionResumesOnEvidence(t *testing.T) {
	for name, provideEvidence := range map[string]func(f *fixture){
		"witness": func(f *fixture) { f.run(RenewalTimeout, f.b) },
		"peer": func(f *fixture) {
			f.exchangeHellos(f.a.restart(), f.b)
			f.b.runCutOff(RenewalTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachInterruption(t, func(t *testing.T, resumeNode func(n *testNode) *testNode) {
				f := newFixture(t)
				f.disconnect()
				f.b.forcePromotion()
				f.now += 2 * pauseThreshold
				f.b = resumeNode(f.b)
				f.b.runCutOff(WitnessLeaseDuration)
				require.False(t, f.b.getPermission().Serve)
				provideEvidence(f)
				require.True(t, f.b.getPermission().Serve)
			})
		})
	}
}
