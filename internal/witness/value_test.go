package witness

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
)

var degradedRecord = membership.Record{PairID: "id", Term: 17, Degraded: true, Disks: [2]string{"x", "y"}, Incarnation: "<i>"}

// requireDetectedFlips requires that encoded decodes to expected, and fails after any single bit has flipped.
func requireDetectedFlips[T any](t *testing.T, encoded []byte, expected T, decode func(string, []byte) (T, error)) {
	decoded, err := decode("key", encoded)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := decode("key", damaged)
		require.Error(t, err, "%s", damaged)
	}
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	encoded, err := encodeVersion(recordVersion, "key", degradedRecord)
	require.NoError(t, err)
	requireDetectedFlips(t, []byte(encoded), degradedRecord, decodeRecord)

	position := membership.LogPosition{Term: 3, Batch: 4096, RunID: 9, Disk: "disk"}
	lease := membership.Lease{RenewedAt: 12345, Checkpoint: membership.Checkpoint{Disk: "disk", Number: 7}, Position: position}
	encoded, err = encodeValue("key", lease)
	require.NoError(t, err)
	requireDetectedFlips(t, []byte(encoded), lease, decodeValue[membership.Lease])

	transaction, err := PositionRequest{RecordRevision: 1, Position: position}.BuildTransaction("pair")
	require.NoError(t, err)
	requireDetectedFlips(t, transaction.Success[0].GetRequestTxn().Failure[0].GetRequestPut().Value, position, decodePosition)
}

func TestValuesWithoutChecksum(t *testing.T) {
	record, err := decodeRecord("key", []byte(`{"version":3,"value":{"term":17,"degraded":true}}`))
	require.NoError(t, err)
	require.Equal(t, membership.Record{Term: 17, Degraded: true}, record)
	_, err = decodeRecord("key", []byte(`{"version":3,"value":{"term":17,"degsaded":true}}`))
	require.ErrorContains(t, err, "unknown field")
	_, err = decodeValue[membership.Checkpoint]("key", []byte(`{"version":1,"value":{"Disk":"x","number":7}}`))
	require.ErrorContains(t, err, "the name of a field is damaged")

	position, err := decodePosition("key", []byte("1 0000000000000003 0000000000001000 0000000000000009 disk"))
	require.NoError(t, err)
	require.Equal(t, membership.LogPosition{Term: 3, Batch: 4096, RunID: 9, Disk: "disk"}, position)
}

func FuzzDecodedRecordCanBeEncodedAgain(f *testing.F) {
	encoded, err := encodeVersion(recordVersion, "key", degradedRecord)
	require.NoError(f, err)
	f.Add([]byte(encoded))
	f.Add([]byte(`{"version":1,"value":{"term":7,"primary":"b","tenure":6}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if record, err := decodeRecord("key", content); err == nil {
			encoded, err := encodeVersion(recordVersion, "key", record)
			require.NoError(t, err)
			decoded, err := decodeRecord("key", []byte(encoded))
			require.NoError(t, err)
			require.Equal(t, record, decoded)
		}
	})
}
