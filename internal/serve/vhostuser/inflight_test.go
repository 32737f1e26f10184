package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// The server restarts while only the first of two requests is in flight.
func TestQueueLargerThanAnnouncedSurvivesRestart(t *testing.T) {
	e := newFixture(t).newFrontend()
	e.announcedQueueSize = testQueueSize / 2
	e.connect()
	e.readCapacity()
	require.NoError(t, e.startDevice())
	awaitRequest := e.holdRequests()
	status := e.submitRequest(typeWrite, 0, e.allocate(generateBytes(1, 512)))
	e.submitRequest(typeWrite, 1, e.allocate(generateBytes(2, 512)))
	first, second := awaitRequest(), awaitRequest()
	e.server.Suspend()
	first.complete(block.ErrUnavailable)
	second.complete(nil)
	require.EqualValues(t, 1, e.awaitCompletion().Head)
	e.restartServer()

	e.connect()
	require.NoError(t, e.startDevice())
	awaitRequest().complete(nil)
	require.EqualValues(t, 0, e.awaitCompletion().Head)
	require.EqualValues(t, statusOK, *status)
}

func TestRegionReportsRequestsUntilTheyArePublished(t *testing.T) {
	for _, announcedQueueSize := range []uint16{testQueueSize, testQueueSize / 2} {
		e := newFixture(t).newFrontend()
		e.announcedQueueSize = announcedQueueSize
		e.connect()
		e.readCapacity()
		require.NoError(t, e.startDevice())
		hasRequests := func() (result bool) {
			e.options.Loop.Call(func() { result = e.server.device.inflight.hasRequests() })
			return result
		}
		awaitRequest := e.holdRequests()
		e.submitRequest(typeFlush, 0)
		flush := awaitRequest()
		require.True(t, hasRequests())
		flush.complete(nil)
		e.awaitCompletion()
		require.False(t, hasRequests())
	}
}
