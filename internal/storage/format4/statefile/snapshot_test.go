package statefile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/writelog"
)

func TestSnapshotIsDecodedOnlyForItsVolumeAndDisk(t *testing.T) {
	stored := &Snapshot{
		Progress: logstate.Progress{Position: 5, Generation: 3}, VolumeID: 7, DiskID: "disk", BlockCount: 256,
		Log: writelog.PlanLayout(1, 1<<20, 0), Summary: []byte("two\nlines"),
	}
	content := stored.Encode()
	decoded, generation, err := Decode(content, 7, "disk")
	require.NoError(t, err)
	require.Equal(t, stored, decoded)
	require.EqualValues(t, 3, generation)

	_, _, err = Decode(content, 8, "disk")
	require.ErrorContains(t, err, "expected volume 8 on disk disk")
	_, _, err = Decode(content, 7, "other")
	require.ErrorContains(t, err, "expected volume 7 on disk other")
}
