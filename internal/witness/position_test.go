package witness

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
)

func FuzzPositionEncodingKeepsValueAndOrder(f *testing.F) {
	f.Add(uint64(2), uint64(15), uint64(2), uint64(16), "disk")
	f.Add(uint64(1)<<63, uint64(0), uint64(3), ^uint64(0), "%s\\")
	f.Fuzz(func(t *testing.T, firstTerm, firstBatch, secondTerm, secondBatch uint64, disk string) {
		_, _ = decodePosition("key", []byte(disk)) // It must not panic.
		positions := []membership.LogPosition{
			{Term: firstTerm, Batch: firstBatch, RunID: 9, Disk: disk}, {Term: secondTerm, Batch: secondBatch, RunID: 1, Disk: disk},
		}
		var values [2][]byte
		for index, position := range positions {
			transaction, err := PositionRequest{RecordRevision: 1, Position: position}.BuildTransaction("pair")
			if err != nil {
				t.Skip(err)
			}
			values[index] = transaction.Success[0].GetRequestTxn().Failure[0].GetRequestPut().Value
			decoded, err := decodePosition("key", values[index])
			require.NoError(t, err)
			require.Equal(t, position, decoded)
		}
		require.Equal(t, positions[0].IsBelow(positions[1]), bytes.Compare(values[0], values[1]) < 0)
	})
}
