package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/volumestate"
)

func FuzzDecodeBitmapPart(f *testing.F) {
	f.Add(`{"index":3,"bitmap":{"name":"a","size":65536},"extents":"OjAAAAAAAAA=","bounds":{"First":1,"Count":2}}`)
	f.Add(`{"index":4,"extents":"OjAAAAAAAAA="}`)
	f.Add(`{"extents":"OjAAAAAAAAA=","bounds":{"First":1,"Count":9223372036854775807}}`)
	f.Fuzz(func(t *testing.T, payload string) {
		if part, extents, err := decodeBitmapPart([]byte(payload)); err == nil {
			require.NotNil(t, extents)
			require.True(t, part.Index >= 0 && part.Index < volumestate.MaxBitmapCount)
			require.True(t, part.Bounds.Count == 0 || part.Bounds == part.Bounds.Intersect(allExtents))
		}
	})
}
