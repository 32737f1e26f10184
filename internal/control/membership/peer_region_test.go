package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestPeerRegionReturnsStoredValues(t *testing.T) {
	region, expectedLast := make(PeerRegion, PeerRegionSize), LastPeer{Instance: 7, RequiredTerm: 8}
	for _, expected := range []Checkpoint{{Disk: "longer-disk", Number: 9}, {Disk: "disk", Number: 1}, {}} {
		region.Store(expectedLast, expected)
		last, checkpoint := region.Load()
		require.Equal(t, expectedLast, last)
		require.Equal(t, expected, checkpoint)
	}
}

// Both stores are restored and the witness is emptied. Only node a has not rebooted.
func TestRunDirectoryExposesRestoredPeer(t *testing.T) {
	for name, isReplaced := range map[string]bool{"restored store": false, "empty store": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			backup, restoredPeer := f.a.stored, f.b.clone()
			f.a.ReachCheckpoint(backup.Checkpoint + 1)
			f.a.LearnPeerCheckpoint(f.b.state.Checkpoint + 1)
			f.a.store()
			volatile := f.a.GetVolatileState()
			if isReplaced {
				backup, volatile = State{Disk: "new-disk"}, VolatileState{PeerCheckpoint: volatile.PeerCheckpoint}
			}
			f.restoreWitness(Snapshot{})
			_, err := f.connect(f.start(block.NodeA, backup, volatile), restoredPeer)
			require.Error(t, err)
			require.Equal(t, Outdated, restoredPeer.GetState().Defect)
		})
	}
}

func TestForeignStoreKeepsItsPeerCheckpoint(t *testing.T) {
	f, expected := newFixture(t), Checkpoint{Disk: "foreign-peer", Number: 1}
	foreign := f.start(block.NodeA, State{Disk: "foreign", PeerCheckpoint: expected}, VolatileState{PeerCheckpoint: Checkpoint{Disk: "disk-b", Number: 2}})
	require.Equal(t, expected, foreign.GetState().PeerCheckpoint)
}
