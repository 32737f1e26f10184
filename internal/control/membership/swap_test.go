package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// syncForExclusion disconnects the nodes, and takes node a up to its exclusion swap, which is not yet stored.
func (f *fixture) syncForExclusion() {
	f.disconnect()
	f.now += time.Second
	f.a.observe()
	require.Equal(f, SyncVolumes, f.a.Next(f.now).Kind)
	f.a.FinishSync()
}

func TestSwapIsStoredBeforeItIsSent(t *testing.T) {
	f := newFixture(t)
	f.syncForExclusion()
	require.Equal(t, NoAction, f.a.Next(f.now).Kind)
	f.a.store()
	require.True(t, f.a.Next(f.now).Next.Degraded)
}

func TestRecordIsStoredBeforeServing(t *testing.T) {
	f := newFixture(t)
	f.syncForExclusion()
	f.applySwap(f.a.getNextSwap())
	f.a.observe()
	require.False(t, f.a.getPermission().Serve)
	f.a.store()
	require.True(t, f.a.getPermission().IsStandalone)
}

func TestUnresolvedExclusionPreventsConnecting(t *testing.T) {
	f := newFixture(t)
	f.syncForExclusion()
	_, err := f.connect(f.a, f.b)
	require.ErrorContains(t, err, "node a must learn the outcome of a swap")
}

func TestPrimaryExcludesStoppedPeerAtOnce(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.b.ReportPeerDown(f.now)
	f.run(2*time.Second, f.b)
	require.False(t, f.witness.Record.Degraded)
	f.resync(f.a, f.b)
	f.disconnect()
	f.a.ReportPeerDown(f.now)
	f.run(tickInterval, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
}

func TestFailedDiskNeverExcludesPeer(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	for _, n := range []*testNode{f.a, f.b} {
		n.FailDisk()
		require.Equal(t, Failed, n.GetReplicaState())
		f.requireNeverServes(n)
		f.requireNeverServes(n.restart())
	}
}

func TestExclusionIsRepeatedOnlyWithinItsBoot(t *testing.T) {
	f := newFixture(t)
	f.syncForExclusion()
	f.a.store()
	require.True(t, f.a.restart().awaitNewRecord().Next.Degraded)
	f.requireNeverServes(f.a.clone())
}

func TestUnresolvedRejoinSatisfiesBothOutcomes(t *testing.T) {
	f := newDegradedFixture(t)
	lateRejoin := f.beginRejoin()
	require.Equal(t, block.Permission{Serve: true, IsSoleAuthority: true}, f.a.getPermission())
	f.disconnect()
	require.False(t, f.a.getPermission().Serve)
	f.run(time.Second, f.a)
	f.applySwap(lateRejoin)
	require.True(t, f.witness.Record.Degraded, "a no-op swap must resolve the rejoin of a disconnected peer")
	require.True(t, f.a.getPermission().IsStandalone)
}

func TestReconnectDuringRejoinKeepsPeerAnAuthority(t *testing.T) {
	f := newDegradedFixture(t)
	f.applySwap(f.beginRejoin())
	_, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	f.b.BecomeTarget()
	f.disconnect()
	f.a.MarkOutdated()
	f.a.observe()
	plan, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	require.Equal(t, [2]bool{false, true}, plan.IsAuthority)
}

// The rejoin could still list the original node b, which would lack what its copy receives.
func TestPendingRejoinAllowsOnlyItsInstance(t *testing.T) {
	f := newDegradedFixture(t)
	f.beginRejoin()
	f.resync(f.a, f.b)
	f.now += time.Minute
	_, err := f.connect(f.a, f.b.clone())
	require.ErrorContains(t, err, "node a must learn the outcome of a swap")
}

func TestUnlistedPeerDiskPreventsServing(t *testing.T) {
	f := newFixture(t)
	replacement := f.start(block.NodeB, State{Disk: "replacement"}, VolatileState{})
	replacement.observe()
	f.resync(f.a, replacement)
	require.False(t, f.a.getPermission().Serve)
}

func TestLeaseIsRenewedWhileRejoinAwaitsStore(t *testing.T) {
	f := newDegradedFixture(t)
	f.resync(f.a, f.b)
	for deadline := f.now + 2*WitnessLeaseDuration; f.now < deadline; f.now += tickInterval {
		f.exchangeHeartbeats(f.a, f.b)
		if action := f.a.Next(f.now); action.Kind != NoAction {
			f.applySwap(action)
			f.a.observe()
		}
		require.True(t, f.a.getPermission().Serve)
	}
	require.Equal(t, Rejoin, f.a.GetState().Pending)
	require.True(t, f.witness.Record.Degraded)
}
