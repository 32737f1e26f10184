package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/block"
	"twindisk/internal/vhostuser/virtqueue"
)

// requireResubmission restarts the server while only the first of two requests is in flight.
func (e *frontend) requireResubmission(whileDisconnected func()) {
	awaitRequest := e.holdRequests()
	status := e.submitRequest(typeWrite, 0, e.allocate(generateBytes(1, 512)))
	e.submitRequest(typeWrite, 1, e.allocate(generateBytes(2, 512)))
	first, second := awaitRequest(), awaitRequest()
	e.server.Suspend()
	first.complete(block.ErrUnavailable)
	second.complete(nil)
	require.EqualValues(e.t, 1, e.awaitCompletion().Head)
	e.restartServer()
	whileDisconnected()

	e.connect()
	require.NoError(e.t, e.startDevice())
	awaitRequest().complete(nil)
	require.EqualValues(e.t, 0, e.awaitCompletion().Head)
	require.EqualValues(e.t, statusOK, *status)
}

func TestQueueLargerThanAnnouncedSurvivesRestart(t *testing.T) {
	e := newFixture(t).newFrontend()
	e.announcedQueueSize = testQueueSize / 2
	e.connect()
	e.readCapacity()
	require.NoError(t, e.startDevice())
	e.requireResubmission(func() {})
}

func TestRegionOfEarlierReleaseSurvivesRestart(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.requireResubmission(func() {
		size := inflightHeaderSize + virtqueue.InflightLogSize(testQueueSize)
		fd, region := e.createMemory(size)
		_, err := unix.Pread(e.inflightFD, region, 0)
		require.NoError(t, err)
		e.inflightFD, e.inflight.Size = fd, uint64(size)
	})
}
