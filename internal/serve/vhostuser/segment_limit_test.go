package vhostuser

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/vhostuser/virtqueue"
)

func TestLongChainsInFlightAreBounded(t *testing.T) {
	const requestCount, expectedInFlightCount = 100, 16
	e := newFixture(t).attachFrontend()
	e.disk.SetBufferLimit(requestCount)
	awaitRequest := e.holdRequests()
	table := e.buildIndirect(slices.Concat([]testDescriptor{e.allocateHeader(typeFlush, 0)}, slices.Repeat([]testDescriptor{e.allocateWritable(1)}, virtqueue.MaxChainLength-1))...)
	for range requestCount {
		e.submitChain(table)
	}
	var held []heldRequest
	for range expectedInFlightCount {
		held = append(held, awaitRequest())
	}
	for range requestCount { // Each call lets the queue take another turn.
		e.options.Loop.Call(func() {})
	}
	inFlightCount := e.disk.GetStatistics().Submitted[block.OpFlush]
	for _, request := range held {
		request.complete(nil)
	}
	for range requestCount - expectedInFlightCount {
		awaitRequest().complete(nil)
	}
	for range requestCount {
		e.awaitCompletion()
	}
	require.Equal(t, expectedInFlightCount, inFlightCount)
}
