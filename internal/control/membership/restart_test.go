package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// The primary waits for a lost lease for as long as the secondary waits for it to start mirroring.
func TestSecondaryGivesPrimaryTimeToReconnectAfterALateConfirmation(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.a.awaitNewRecord() // The exclusion never arrives.
	f.restoreWitness(f.witness)
	f.b = f.b.restart()
	f.run(time.Second, f.a, f.b)
	plan, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	require.True(t, plan.AwaitsNewTerm)
	for f.a.HasSession() {
		f.exchangeHeartbeats(f.a, f.b)
		f.b.observe()
		f.run(tickInterval, f.a)
	}
	f.b.Disconnect() // The connection ends before node b learns of the record.

	f.run(2*time.Second, f.b)
	require.Equal(t, block.NodeA, f.witness.Record.Primary)
	f.resync(f.a, f.b)
	require.True(t, f.a.getPermission().Serve)
}

func TestReadThatPrecedesAHandoverCausesNoConfirmation(t *testing.T) {
	f := newFixture(t)
	f.now += secondaryPollInterval
	f.exchangeHeartbeats(f.a, f.b)
	require.Equal(t, ReadWitness, f.b.Next(f.now).Kind)
	earlier := f.witness
	f.a.BeginHandover()
	f.run(2*time.Second, f.a)
	f.resync(f.a, f.b)
	f.exchangeHeartbeats(f.a, f.b)
	require.True(t, f.b.IsPrimary())

	f.b.ObserveWitness(earlier, nil, f.now)
	require.Equal(t, ReadWitness, f.b.Next(f.now).Kind)
	require.LessOrEqual(t, f.b.state.ProposedTerm, f.b.state.Record.Term)
}

func TestSecondaryReplacesPrimaryThatNeverKeepsMirroring(t *testing.T) {
	for name, test := range map[string]struct {
		isLinked, isStoppedCleanly, isReplaced bool
		sessionDuration                        time.Duration
	}{
		"link never opens":  {sessionDuration: 2 * time.Second, isReplaced: true},
		"crash after link":  {isLinked: true, sessionDuration: 200 * time.Millisecond, isReplaced: true},
		"stop after link":   {isLinked: true, sessionDuration: 200 * time.Millisecond, isStoppedCleanly: true},
		"crash after 1.5 s": {isLinked: true, sessionDuration: 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for deadline := f.now + 20*time.Second; f.now < deadline && !f.b.IsPrimary(); f.run(200*time.Millisecond, f.b) {
				f.a = f.a.restart()
				f.b.RecordPeerProgress(f.lastID, f.now)
				if _, err := f.connect(f.a, f.b); err != nil {
					continue // Node b is taking over.
				}
				f.a.StartMirroring(f.now)
				if f.b.StartMirroring(f.now); test.isLinked {
					f.b.RecordLinkOpen(f.now)
				}
				for end := f.now + test.sessionDuration; f.now < end; f.run(tickInterval, f.b) {
					f.exchangeHeartbeats(f.a, f.b)
				}
				if test.isStoppedCleanly {
					f.b.ConfirmMirroring()
				}
				f.disconnect()
			}
			require.Equal(t, test.isReplaced, f.b.IsPrimary())
		})
	}
}
