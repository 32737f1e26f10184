package membership

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// decodeFormat1 returns the state of node id as release 0.2.1 stored it. The keys of overrides replace the defaults.
func decodeFormat1(t *testing.T, id block.NodeID, isDegraded bool, overrides string) (state State) {
	content := fmt.Sprintf(`{"disk":"disk-%s","record":{"pair_id":"pair","term":5,"primary":"a","degraded":%t,"disks":["disk-a","disk-b"],"tenure":3,"forced_term":0},
		"pending":"","sealed":true,"inconsistent":false,"is_old":false,"diverged":false,"owes_term":false,"report_counts":[4,4],
		"complete_boot":"boot","checkpoint":20,"peer_checkpoint":{"disk":"disk-%s","number":19}%s}`, id, isDegraded, id.Peer(), overrides)
	require.NoError(t, json.Unmarshal([]byte(content), &state))
	return state
}

func newFormat1Fixture(t *testing.T, isDegraded bool, overridesOfA string) *fixture {
	f := &fixture{T: t, now: time.Minute}
	f.a = f.start(block.NodeA, decodeFormat1(t, block.NodeA, isDegraded, overridesOfA), VolatileState{})
	f.b = f.start(block.NodeB, decodeFormat1(t, block.NodeB, isDegraded, ""), VolatileState{})
	f.restoreWitness(Snapshot{Record: f.a.state.Record})
	return f
}

func TestFormat1StateIsMigrated(t *testing.T) {
	expected := State{
		Disk: "disk-b", Record: Record{PairID: "pair", Term: 5, Disks: [2]string{"disk-a", "disk-b"}, PromotionTerm: 3},
		ProposedTerm: 6, Checkpoint: 20, PeerCheckpoint: Checkpoint{Disk: "disk-a", Number: 19},
		Format1: Format1Evidence{IsSynced: true, BootID: "boot"},
	}
	for overrides, change := range map[string]func(*State){
		``:                                      func(*State) {},
		`,"inconsistent":true`:                  func(s *State) { s.Defect = Inconsistent },
		`,"inconsistent":true,"is_old":true`:    func(s *State) { s.Defect = Outdated },
		`,"diverged":true`:                      func(s *State) { s.Defect = Diverged },
		`,"is_old_after_restart":true`:          func(s *State) { s.IsOutdatedAfterRestart = true },
		`,"pending":"rejoin"`:                   func(s *State) { s.Pending = Rejoin },
		`,"pending":"lost","restored_term":106`: func(s *State) { s.Pending, s.ProposedTerm = Exclusion, 107 },
	} {
		changed, state := expected, decodeFormat1(t, block.NodeB, false, overrides)
		change(&changed)
		require.Equal(t, changed, state, overrides)

		content, err := json.Marshal(state)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &state))
		require.Equal(t, changed, state, overrides)
	}
}

// An unchanged promotion term keeps the VMs' attachments valid.
func TestSoleNodeOfFormat1ServesAtOnceInItsBoot(t *testing.T) {
	f := newFormat1Fixture(t, true, "")
	f.a.store()
	f.a = f.a.restart()
	f.run(2*tickInterval, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
	require.EqualValues(t, 3, f.witness.Record.PromotionTerm)
}

// The first process stores the migrated superblock, and ends while it converts the volumes.
func TestSoleNodeOfFormat1ServesAfterInterruptedUpgrade(t *testing.T) {
	f := newFormat1Fixture(t, true, "")
	content, err := json.Marshal(decodeFormat1(t, block.NodeA, true, ""))
	require.NoError(t, err)
	var migrated State
	require.NoError(t, json.Unmarshal(content, &migrated))
	f.a = f.start(block.NodeA, migrated, VolatileState{})
	f.run(2*tickInterval, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
}

func TestOtherNodesOfFormat1NeedTheirPeer(t *testing.T) {
	for _, f := range []*fixture{
		newFormat1Fixture(t, false, ""), newFormat1Fixture(t, false, `,"pending":"exclusion"`),
		newFormat1Fixture(t, true, `,"complete_boot":"earlier"`), newFormat1Fixture(t, true, `,"pending":"rejoin"`),
	} {
		f.requireNeverServes(f.a, f.b)
		f.confirm(f.a, f.b)
		f.resync(f.a, f.b)
		f.run(2*time.Second, f.a, f.b)
		require.True(t, f.a.IsInSync() && f.a.getPermission().Serve)
		require.EqualValues(t, 3, f.witness.Record.PromotionTerm)
	}
}

func TestFormat1WritesAreKeptUnlessUnsyncedAtAReboot(t *testing.T) {
	for _, test := range []struct {
		isDegraded bool
		overrides  string
		expected   bool
	}{
		{false, `,"sealed":false`, true},
		{false, `,"sealed":true,"complete_boot":"earlier"`, true},
		{true, `,"sealed":false,"complete_boot":"earlier"`, true},
		{false, `,"sealed":false,"complete_boot":"earlier"`, false},
		{false, `,"sealed":false,"complete_boot":""`, false},
	} {
		f := newFormat1Fixture(t, test.isDegraded, test.overrides)
		require.Equal(t, test.expected, f.a.HasKeptFormat1Writes(), "%+v", test)
		// The process may end before it has migrated its volumes.
		f.a.store()
		content, err := json.Marshal(f.a.stored)
		require.NoError(t, err)
		var stored State
		require.NoError(t, json.Unmarshal(content, &stored))
		require.Equal(t, test.expected, f.start(block.NodeA, stored, VolatileState{}).HasKeptFormat1Writes(), "%+v", test)
	}
}

func TestFormat1NodeIsNoAuthorityIfOnlyItsPeerStoredItsDiskFailure(t *testing.T) {
	f := newFormat1Fixture(t, false, `,"sealed":false`)
	f.b = f.start(block.NodeB, decodeFormat1(t, block.NodeB, false, `,"peer_disk_failed":true`), VolatileState{})
	f.confirm(f.a, f.b)
	plan, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	require.Equal(t, [2]bool{block.NodeB: true}, plan.IsAuthority)

	f.resync(f.a, f.b)
	plan, err = f.connect(f.a, f.b)
	require.NoError(t, err)
	require.Equal(t, [2]bool{true, true}, plan.IsAuthority)
}
