package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/format4/recovery"
)

func TestCopiesKeepRejectedWrite(t *testing.T) {
	decoded, err := DecodeCopies(nil, AppendCopies(nil, []recovery.Copy{{HasRejectedWrite: true}, {}}), 2)
	require.NoError(t, err)
	require.True(t, decoded[0].HasRejectedWrite)
	require.False(t, decoded[1].HasRejectedWrite)
}
