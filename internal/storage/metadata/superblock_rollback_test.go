package metadata

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/storage/envelope"
)

func TestSuperblockMigrationDerivesRollback(t *testing.T) {
	forcedByPeer := membership.Record{Term: 1, Primary: block.NodeB, IsForced: true}
	for name, test := range map[string]struct {
		version      uint32
		state        membership.State
		isRolledBack bool
	}{
		"outdated":       {3, membership.State{Defect: membership.Outdated}, true},
		"no defect":      {3, membership.State{}, false},
		"rejoining":      {3, membership.State{Defect: membership.Outdated, Record: forcedByPeer}, false},
		"current format": {envelope.FormatVersion, membership.State{Defect: membership.Outdated}, false},
	} {
		t.Run(name, func(t *testing.T) {
			payload, err := json.Marshal(Superblock{Node: block.NodeA, Membership: test.state})
			require.NoError(t, err)
			superblock, err := decodeSuperblock(encodeVersion(superblockMagic, test.version, string(payload)))
			require.NoError(t, err)
			require.Equal(t, test.isRolledBack, superblock.Membership.IsRolledBack)
		})
	}
}
