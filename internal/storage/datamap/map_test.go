package datamap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

func TestFullListOfExtentsEndsMap(t *testing.T) {
	blocks := rangeset.Range{Count: 4 * store.MaxExtents}
	var extents []block.Extent
	for index := range int64(store.MaxExtents) {
		extents = append(extents, block.Extent{Offset: 2 * index * block.Size, Length: block.Size})
	}
	require.EqualValues(t, 2*store.MaxExtents-1, New(blocks, extents).End)
	require.Equal(t, blocks.End(), New(blocks, extents[1:]).End)
}

func TestWalkFindsEveryHoleBetweenMoreRunsThanOneMapHolds(t *testing.T) {
	blocks := rangeset.Range{Count: 5 * store.MaxExtents}
	var evenBlocks rangeset.Set
	var expectedHoles, holes []rangeset.Range
	for index := int64(0); index < blocks.End(); index += 2 {
		evenBlocks.Add(rangeset.Range{First: index, Count: 1})
		expectedHoles = append(expectedHoles, rangeset.Range{First: index + 1, Count: 1})
	}
	mapData := func(_ *task.Task, blocks rangeset.Range) (Map, error) {
		m := New(blocks, nil)
		m.AddBlocks(blocks.First, evenBlocks.Clone())
		require.LessOrEqual(t, len(m.Ranges), store.MaxExtents)
		return m, nil
	}
	require.NoError(t, Walk(nil, blocks, mapData, func(part rangeset.Range, data *rangeset.Set) error {
		holes = slices.AppendSeq(holes, ListHoles(part, data))
		return nil
	}))
	require.Equal(t, expectedHoles, holes)
}
