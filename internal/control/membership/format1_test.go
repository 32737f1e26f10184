package membership

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// buildFormat1State returns what a conversion makes of the state of node id in release 0.2.1.
func buildFormat1State(id block.NodeID, isDegraded bool) State {
	old := Format1Record{PairID: "pair", Term: 5, Degraded: isDegraded, Disks: [2]string{"disk-a", "disk-b"}, Tenure: 3}
	state := State{
		Disk: old.Disks[id], Record: old.Migrate(), ProposedTerm: 6,
		Checkpoint: 20, PeerCheckpoint: Checkpoint{Disk: old.Disks[id.Peer()], Number: 19},
	}
	if isDegraded && id == block.NodeA {
		state.StandaloneBootID = "boot"
	}
	return state
}

func newFormat1Fixture(t *testing.T, isDegraded bool, editsOfA ...func(*State)) *fixture {
	f, stateOfA := &fixture{T: t, now: time.Minute}, buildFormat1State(block.NodeA, isDegraded)
	for _, edit := range editsOfA {
		edit(&stateOfA)
	}
	f.a = f.start(block.NodeA, stateOfA, VolatileState{})
	f.b = f.start(block.NodeB, buildFormat1State(block.NodeB, isDegraded), VolatileState{})
	f.restoreWitness(Snapshot{Record: f.a.state.Record})
	return f
}

// An unchanged promotion term keeps the VMs' attachments valid.
func TestSoleNodeOfFormat1ServesAtOnceInItsBoot(t *testing.T) {
	f := newFormat1Fixture(t, true)
	f.a.store()
	f.a = f.a.restart()
	f.run(2*tickInterval, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
	require.EqualValues(t, 3, f.witness.Record.PromotionTerm)
}

// The first process stores the migrated superblock, and ends while it converts the volumes.
func TestSoleNodeOfFormat1ServesAfterInterruptedUpgrade(t *testing.T) {
	f := newFormat1Fixture(t, true)
	content, err := json.Marshal(buildFormat1State(block.NodeA, true))
	require.NoError(t, err)
	var migrated State
	require.NoError(t, json.Unmarshal(content, &migrated))
	f.a = f.start(block.NodeA, migrated, VolatileState{})
	f.run(2*tickInterval, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
}

func TestOtherNodesOfFormat1NeedTheirPeer(t *testing.T) {
	for _, f := range []*fixture{
		newFormat1Fixture(t, false), newFormat1Fixture(t, false, func(s *State) { s.Pending = Exclusion }),
		newFormat1Fixture(t, true, func(s *State) { s.StandaloneBootID = "earlier" }),
		newFormat1Fixture(t, true, func(s *State) { s.Pending = Rejoin }),
	} {
		f.requireNeverServes(f.a, f.b)
		f.confirm(f.a, f.b)
		f.resync(f.a, f.b)
		f.run(2*time.Second, f.a, f.b)
		require.True(t, f.a.IsInSync() && f.a.getPermission().Serve)
		require.EqualValues(t, 3, f.witness.Record.PromotionTerm)
	}
}
