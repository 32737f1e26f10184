package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/metadata"
)

func TestMirroredWriteProvesEraOfPeer(t *testing.T) {
	f := newFixture(t)
	f.connect()
	eraStart := f.replica.GetPosition().GetEraStart()
	f.write(0, 1)
	f.requireSuccess(f.replica.Disconnect)
	f.reboot()
	require.NotZero(t, eraStart)
	require.Equal(t, eraStart, f.replica.GetSummary().PeerSync)
}

func TestPeerSyncOutlivesLossOfMetadataAndReboot(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.requireSuccess(f.applyCheckpoint)
	expected := f.replica.GetPosition()
	f.disk.RemoveFile(testPaths.MetadataPrefix + stateSuffix)
	f.disk.RemoveFile(testPaths.MetadataPrefix + stateSuffix + metadata.MirrorSuffix)
	f.restart()
	f.reboot()
	require.Equal(t, expected, f.replica.GetSummary().PeerSync)
}
