package guest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/guest/client"
)

// silentConn has no server.
type silentConn struct{ client.Conn }

func (silentConn) Abort(error) {}
func (silentConn) Close()      {}

func newLoadedVM() *virtualMachine {
	return &virtualMachine{phase: phaseLoad, loop: &eventLoop{}, conn: silentConn{}, config: &config{StallTimeout: time.Hour}}
}

func TestStallThatOutlastsTheRunIsMeasured(t *testing.T) {
	vm := newLoadedVM()
	vm.outstandingCount, vm.waitingSince = 1, readClock()-time.Second
	require.GreaterOrEqual(t, vm.finish().LongestStallMs, 1000.0)
}

func TestDisconnectionWithoutOutstandingRequestsIsAStall(t *testing.T) {
	vm := newLoadedVM()
	vm.isDisconnected, vm.isStalled, vm.waitingSince, vm.reconnectResult = true, true, time.Second, make(chan error, 1)
	vm.reconnectResult <- nil
	vm.superviseConnection(3 * time.Second)
	require.Equal(t, 2*time.Second, vm.longestStall)
}

func TestReadsDoNotEndAStallOfWrites(t *testing.T) {
	vm := newLoadedVM()
	vm.outstandingWriteCount = 1
	for now := time.Millisecond; now <= time.Second; now += time.Millisecond {
		vm.noteProgress(now, false)
	}
	require.Equal(t, time.Second, vm.longestStall)
}
