package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/replica"
)

func TestCopiesKeepEachField(t *testing.T) {
	copies := []replica.Copy{
		{Digest: [16]byte{1}, Content: 2, Stored: 3, OpenPosition: 1<<63 + 4, OpenSum: 5},
		{IsAdopted: true}, {IsUnreadable: true}, {IsBad: true}, {IsDirty: true},
	}
	decoded, err := DecodeCopies(nil, AppendCopies(nil, copies), int64(len(copies)))
	require.NoError(t, err)
	require.Equal(t, copies, decoded)
}
