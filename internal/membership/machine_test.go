package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var inSyncRecord = Record{PairID: "pair", Term: 5, Tenure: 1, Primary: NodeA, Disks: [2]string{"disk-a", "disk-b"}}

// fixture is two machines, a witness and one clock.
type fixture struct {
	*testing.T
	machines [2]*Machine
	record   Record
	now      time.Duration
}

// newFixture returns a connected pair that is in sync, with node a as the primary.
func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, record: inSyncRecord, now: time.Minute}
	for _, id := range []Node{NodeA, NodeB} {
		f.start(id, State{Disk: f.record.Disks[id], Record: f.record, PeerCheckpoint: Checkpoint{Disk: f.record.Disks[id.Peer()]}})
	}
	f.connectAndResync()
	require.Equal(t, Permission{Serve: true}, f.machines[NodeA].GetPermission())
	return f
}

func (f *fixture) start(id Node, state State) {
	config := Config{Self: id, BootID: "boot", PeerTimeout: time.Second / 2, TakeoverTimeout: 3 * time.Second, CatchUpTimeout: 10 * time.Second}
	f.machines[id] = New(config, state, f.now)
	f.observe(id)
}

func (f *fixture) observe(id Node) {
	f.machines[id].ObserveWitness(Snapshot{Record: f.record}, nil, f.now)
}

func (f *fixture) store(id Node) { f.machines[id].SetStored(f.machines[id].GetState()) }

func (f *fixture) connect() (Plan, error) {
	a, b := f.machines[NodeA].GetHello(), f.machines[NodeB].GetHello()
	planA, errA := f.machines[NodeA].Connect(a, b, f.now)
	planB, errB := f.machines[NodeB].Connect(b, a, f.now)
	require.Equal(f, planA, planB)
	return planA, errors.Join(errA, errB)
}

func (f *fixture) connectAndResync() {
	plan, err := f.connect()
	require.NoError(f, err)
	f.machines[plan.Source.Peer()].BecomeTarget()
	for id, m := range f.machines {
		m.StartMirroring(f.now)
		m.BeginRejoin()
		m.FinishResync()
		f.store(Node(id))
	}
}

func (f *fixture) disconnect() {
	for _, m := range f.machines {
		m.Disconnect()
	}
}

// getNextAction answers the node's reads of the witness, and returns its next other action.
func (f *fixture) getNextAction(id Node) Action {
	action := f.machines[id].Next(f.now)
	if action.Kind == ReadWitness {
		f.observe(id)
		action = f.machines[id].Next(f.now)
	}
	return action
}

// sealPrimary disconnects the nodes, and takes node a up to its exclusion swap, which is not yet stored.
func (f *fixture) sealPrimary() {
	f.disconnect()
	f.now += time.Second
	require.Equal(f, SealVolumes, f.getNextAction(NodeA).Kind)
	f.machines[NodeA].FinishSeal()
}

// swap stores node a's state and executes the swap that it then asks for.
func (f *fixture) swap() {
	f.store(NodeA)
	action := f.getNextAction(NodeA)
	require.Equal(f, Action{Kind: SwapRecord, Expected: f.record, Next: action.Next}, action)
	f.record = action.Next
	f.observe(NodeA)
}

// beginRejoin excludes and resyncs node b, and leaves node a with a stored, unsent rejoin.
func (f *fixture) beginRejoin() {
	f.sealPrimary()
	f.swap()
	f.observe(NodeB)
	f.connectAndResync()
	f.getNextAction(NodeA)
	f.store(NodeA)
	require.Equal(f, Rejoin, f.machines[NodeA].GetState().Pending)
}

func TestSwapIsStoredBeforeItIsSent(t *testing.T) {
	f := newFixture(t)
	f.sealPrimary()
	require.Equal(t, NoAction, f.getNextAction(NodeA).Kind)
	f.swap()
	require.True(t, f.record.Degraded)
}

func TestRecordIsStoredBeforeServing(t *testing.T) {
	f := newFixture(t)
	f.sealPrimary()
	f.swap()
	require.False(t, f.machines[NodeA].GetPermission().Serve)
	f.store(NodeA)
	require.Equal(t, Permission{Serve: true, Alone: true, Durable: true}, f.machines[NodeA].GetPermission())
}

func TestUnresolvedExclusionPreventsConnecting(t *testing.T) {
	f := newFixture(t)
	f.sealPrimary()
	_, err := f.connect()
	require.ErrorContains(t, err, "node a must learn the outcome of a swap")
}

func TestPrimaryExcludesStoppedPeerAtOnce(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	require.Equal(t, NoAction, f.getNextAction(NodeA).Kind)
	for _, m := range f.machines {
		m.ReportPeerDown(f.now)
	}
	require.Equal(t, SealVolumes, f.getNextAction(NodeA).Kind)
	f.now += 2 * time.Second
	require.Equal(t, NoAction, f.getNextAction(NodeB).Kind)
}

func TestFailedDiskNeverExcludesPeer(t *testing.T) {
	for _, id := range []Node{NodeA, NodeB} {
		f := newFixture(t)
		f.machines[id].FailDisk()
		f.disconnect()
		f.now += time.Minute
		require.Equal(t, NoAction, f.getNextAction(id).Kind)
		plan, err := f.connect()
		require.NoError(t, err)
		require.Equal(t, Plan{Resync: true, Source: id.Peer()}, plan)
	}
}

func TestUnresolvedRejoinSatisfiesBothOutcomes(t *testing.T) {
	f := newFixture(t)
	f.beginRejoin()
	require.Equal(t, Permission{Serve: true, Durable: true}, f.machines[NodeA].GetPermission())
	f.disconnect()
	require.False(t, f.machines[NodeA].GetPermission().Serve)
	f.swap()
	f.store(NodeA)
	require.True(t, f.record.Degraded, "a no-op swap must resolve the rejoin of a disconnected peer")
	require.True(t, f.machines[NodeA].GetPermission().Alone)
}

func TestEmptiedWitnessKeepsRejoinPending(t *testing.T) {
	f := newFixture(t)
	f.beginRejoin()
	f.disconnect()
	f.record = Record{}
	f.observe(NodeA)
	f.store(NodeA)
	require.False(t, f.machines[NodeA].GetPermission().Serve)
}

func TestRecordIsRestoredOnlyUnderLease(t *testing.T) {
	f := newFixture(t)
	f.machines[NodeA].RenewLease(f.now)
	f.record, f.now = Record{}, f.now+time.Minute
	require.Equal(t, NoAction, f.getNextAction(NodeA).Kind)
	f.store(NodeA)
	require.Equal(t, NoAction, f.getNextAction(NodeA).Kind)
	f.machines[NodeA].RenewLease(f.now)
	require.Equal(t, NoAction, f.getNextAction(NodeA).Kind, "the restoration's term must be stored first")
	f.swap()
	require.Greater(t, f.record.Term, inSyncRecord.Term)
}

func TestUnlistedPeerDiskPreventsServing(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.start(NodeB, State{Disk: "replacement"})
	f.connectAndResync()
	require.False(t, f.machines[NodeA].GetPermission().Serve)
}

// The rejoin lands after the primary has restarted and has forgotten its unfinished writes.
func TestRestartedPrimaryNeverReplays(t *testing.T) {
	f := newFixture(t)
	f.beginRejoin()
	lateSwap := f.getNextAction(NodeA)
	f.start(NodeA, f.machines[NodeA].GetState())
	f.record = lateSwap.Next
	f.observe(NodeA)
	f.observe(NodeB)
	f.disconnect()
	plan, err := f.connect()
	require.NoError(t, err)
	require.True(t, plan.Resync)
}

func TestSourceIsMostCertainNode(t *testing.T) {
	byRank := []Hello{{State: State{Inconsistent: true}}, {}, {SameBoot: true}, {State: State{Sealed: true}}, {Complete: true}}
	for rankA, a := range byRank {
		for rankB, b := range byRank {
			hellos := [2]Hello{a, b}
			for id := range hellos {
				hellos[id].Node, hellos[id].State.Record, hellos[id].State.Disk = Node(id), inSyncRecord, inSyncRecord.Disks[id]
			}
			plan, err := choosePlan(hellos)
			require.Equal(t, rankA+rankB == 0, err != nil, "ranks %d and %d: %v", rankA, rankB, err)
			require.Equal(t, rankB > rankA, plan.Source == NodeB, "ranks %d and %d", rankA, rankB)
		}
	}
}

// Node a hears of b's forced promotion while its own is landing at the witness.
func TestPrevailingForcedPromotionIsNotDiverged(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	for id, m := range f.machines {
		m.ForcePromotion("", f.now)
		f.store(Node(id))
	}
	f.getNextAction(NodeA)
	f.store(NodeA)
	swap := f.getNextAction(NodeA)
	_, err := f.connect()
	require.ErrorIs(t, err, ErrRetry)
	require.True(t, f.machines[NodeA].GetState().Diverged)
	f.record = swap.Next
	for id, m := range f.machines {
		f.observe(Node(id))
		require.Equal(t, Node(id) == NodeB, m.GetState().Diverged)
	}
}

func TestOnlyLaterEchoConfirmsRecord(t *testing.T) {
	f := newFixture(t)
	m := f.machines[NodeB]
	m.ObserveWitness(Snapshot{Record: f.record, ReportCounts: ReportCounts{1, 1}}, nil, f.now)
	f.now += time.Second
	f.observe(NodeB)
	m.ConfirmRecord(f.now - time.Millisecond)
	require.Equal(t, NoAction, f.getNextAction(NodeB).Kind)
	require.Contains(t, m.ListProblems()[0], "the witness has lost data")
	m.ConfirmRecord(f.now + time.Millisecond)
	f.store(NodeB)
	swap := f.getNextAction(NodeB)
	require.Greater(t, swap.Next.Term, f.record.Term+restoredTermStep+1)
	f.record = swap.Next
	f.observe(NodeB)
	m.ConfirmRecord(f.now + time.Millisecond)
	require.Empty(t, m.ListProblems())
}

func TestExclusionOutranksUnansweredRestoration(t *testing.T) {
	f := newFixture(t)
	f.machines[NodeA].RenewLease(f.now)
	f.record = Record{}
	f.observe(NodeA)
	f.getNextAction(NodeA)
	f.store(NodeA)
	restoration := f.getNextAction(NodeA)
	require.Equal(t, SwapRecord, restoration.Kind)
	f.record = inSyncRecord
	f.observe(NodeA)
	f.sealPrimary()
	f.swap()
	require.Greater(t, f.record.Term, restoration.Next.Term)
}

func TestEmptiedWitnessDoesNotExcuseOldBackup(t *testing.T) {
	f := newFixture(t)
	m := f.machines[NodeB]
	m.ObserveWitness(Snapshot{Record: f.record, ReportCounts: ReportCounts{5, 5}}, nil, f.now)
	m.ObserveWitness(Snapshot{}, nil, f.now)
	m.ConfirmRecord(f.now + time.Millisecond)
	f.disconnect()
	f.now += time.Minute
	m.ObserveWitness(Snapshot{Record: f.record, ReportCounts: ReportCounts{1, 1}}, nil, f.now)
	require.Equal(t, NoAction, m.Next(f.now).Kind)
	require.True(t, m.GetState().IsUnconfirmed)
}
