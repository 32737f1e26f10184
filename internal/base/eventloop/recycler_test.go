package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecyclerPrefersTheObjectsOfItsWorker(t *testing.T) {
	var recycler Recycler[int]
	loop := (&Group{}).NewLoop()
	recycler.Initialize(loop, &ObjectPool[int]{})
	objects := []*int{new(int), new(int), new(int)}
	for index, object := range objects {
		loop.beginTurn(&worker{index: index}, &turnState{}, 0)
		recycler.Put(object)
		loop.runTurn()
	}
	loop.beginTurn(&worker{index: maxSmallTurnCount + 1}, &turnState{}, 0)
	for _, expectedIndex := range []int{1, 0, 2} {
		require.Same(t, objects[expectedIndex], recycler.Get())
	}
	require.NotNil(t, recycler.Get())
}
