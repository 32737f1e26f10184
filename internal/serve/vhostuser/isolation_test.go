package vhostuser

import (
	"encoding/binary"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// requireFailure checks that the device failed for the given reason, and that the server still works.
func (e *frontend) requireFailure(reason string) {
	e.t.Helper()
	e.requireDisconnected()
	e.waitForLog(reason)
	e.disk.SetHook(nil)
	require.Equal(e.t, statusOK, e.attachFrontend().executeRequest(typeFlush, 0))
}

func TestMalformedRingFailsTheDevice(t *testing.T) {
	for reason, submit := range map[string]func(e *frontend){
		"outside a table":      func(e *frontend) { e.submitHead(testQueueSize) },
		"loops":                func(e *frontend) { e.submitChain(testDescriptor{Flags: descriptorNext}) },
		"outside guest memory": func(e *frontend) { e.submitChain(testDescriptor{Address: testMemorySize - 8, Length: 16}) },
		"0xffffffffffffffff":   func(e *frontend) { e.submitChain(testDescriptor{Address: math.MaxUint64, Length: 16}) },
		"nested":               func(e *frontend) { e.submitChain(e.buildIndirect(e.buildIndirect(e.allocateWritable(1)))) },
		"follows a writable":   func(e *frontend) { e.submitChain(e.allocateWritable(1), e.allocateHeader(typeFlush, 0)) },
		"lacks its header":     func(e *frontend) { e.submitChain(e.allocateHeader(typeFlush, 0)) },
		"not below 4 GiB": func(e *frontend) {
			e.submitRequest(typeWrite, 0, slices.Repeat([]testDescriptor{{Length: testMemorySize}}, 256)...)
		},
		"available index moved": func(e *frontend) {
			atomic.StoreUint32(e.getWord(availableOffset), (testQueueSize+1)<<16)
			e.kick()
		},
		"while it is in flight": func(e *frontend) {
			awaitRequest := e.holdRequests()
			e.submitRequest(typeFlush, 0)
			defer awaitRequest().complete(nil)
			e.submitHead(0)
			e.requireDisconnected()
		},
	} {
		t.Run(reason, func(t *testing.T) {
			e := newFixture(t).attachFrontend()
			submit(e)
			e.requireFailure(reason)
		})
	}
}

func TestTruncatedMemoryFailsTheDevice(t *testing.T) {
	const bufferAddress = 1 << 20
	for name, test := range map[string]struct {
		kind          uint32
		flags         uint16
		remainingSize int64
	}{
		"freeze copy": {typeWrite, 0, bufferAddress},
		"read result": {typeRead, descriptorWrite, bufferAddress},
		"rings":       {typeWrite, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFixture(t).attachFrontend()
			e.disk.SetBufferLimit(0)
			e.submitRequest(test.kind, 0, testDescriptor{Address: bufferAddress, Length: 1 << 20, Flags: test.flags})
			e.waitUntil(func() bool { return e.disk.GetStatistics().Waiting == 1 }, "the request waits for admission")
			require.NoError(t, unix.Ftruncate(e.memoryFD, test.remainingSize))
			e.disk.SetBufferLimit(4)
			e.requireFailure("truncated")
			require.Zero(t, e.disk.GetStatistics().Submitted[block.OpWrite])
		})
	}
}

func TestInvalidMessageEndsTheConnection(t *testing.T) {
	for reason, send := range map[string]func(e *frontend) error{
		"not supported":       func(e *frontend) error { return e.call(999, noFD) },
		"the limit is 4096":   func(e *frontend) error { return e.call(messageSetOwner, noFD, make([]byte, maxPayloadSize+1)) },
		"bytes left":          func(e *frontend) error { return e.call(messageSetFeatures, noFD, uint32(0)) },
		"packed rings":        func(e *frontend) error { return e.call(messageSetFeatures, noFD, uint64(featurePackedRing)) },
		"is not below 256":    func(e *frontend) error { return e.call(messageSetVringNum, noFD, vringState{Index: maxQueueCount}) },
		"queue 0 is running":  func(e *frontend) error { return e.call(messageSetInflightFD, e.inflightFD, e.inflight) },
		"another back end":    func(e *frontend) error { return e.call(messageSetInflightFD, e.memoryFD, e.inflight) },
		"is missing":          func(e *frontend) error { return e.call(messageSetVringKick, noFD, uint64(0)) },
		"expected an eventfd": func(e *frontend) error { return e.call(messageSetVringCall, e.memoryFD, uint64(0)) },
		"configuration space": func(e *frontend) error {
			return e.call(messageGetConfig, noFD, configHeader{Offset: 1, Size: math.MaxUint32})
		},
		"overlaps": func(e *frontend) error { return e.call(messageAddMemReg, e.memoryFD, singleRegion{Region: baseRegion}) },
		"outside its file": func(e *frontend) error {
			return e.call(messageAddMemReg, e.memoryFD, singleRegion{Region: regionDescription{GuestAddress: 1 << 30, Size: testMemorySize + 1}})
		},
	} {
		t.Run(reason, func(t *testing.T) {
			e := newFixture(t).attachFrontend()
			require.Error(t, send(e))
			e.requireFailure(reason)
		})
	}
}

func TestBlockingCallEventFDIsDisconnected(t *testing.T) {
	e := newFixture(t).attachFrontend()
	_, err := unix.Read(e.callFD, make([]byte, 8)) // The signal of the queue's start.
	require.NoError(t, err)
	_, err = unix.Write(e.callFD, binary.NativeEndian.AppendUint64(nil, math.MaxUint64-1))
	require.NoError(t, err)
	require.NoError(t, unix.SetNonblock(e.callFD, false))
	e.submitRequest(typeFlush, 0)
	e.requireFailure("call eventfd block")
}

func TestLargeRequestYieldsAndIsBounded(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.disk.SetBufferLimit(math.MaxInt)
	var completions []func(error)
	countAtFirstYield := 0
	e.disk.SetHook(func(_ *block.Request, complete func(error)) {
		if completions = append(completions, complete); len(completions) == 1 {
			e.options.Loop.Post(func() { countAtFirstYield = len(completions) })
		}
	})
	e.submitRequest(typeWrite, 0, slices.Repeat([]testDescriptor{{Length: testMemorySize}}, 100)...)
	e.waitUntil(func() bool { return e.disk.GetStatistics().Admitted >= maxPendingChunks }, "the chunk limit is reached")
	e.options.Loop.Call(func() {}) // A resumption, if one were scheduled, runs first.
	e.options.Loop.Call(func() {
		e.disk.SetHook(nil)
		for _, complete := range completions {
			complete(block.ErrIO)
		}
	})
	e.awaitCompletion()
	require.Len(t, completions, maxPendingChunks)
	require.LessOrEqual(t, countAtFirstYield, maxTurnCost/block.MaxChunkSize)
}

func TestConnectionsLeakNoFileDescriptors(t *testing.T) {
	e := newFixture(t).attachFrontend()
	countFDs := func() int {
		e.socket.Close()
		e.restartServer()
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	expectedCount := countFDs()
	for range 10 {
		e.connect()
		require.NoError(t, e.startDevice())
		for _, kind := range []messageType{messageSetVringKick, messageSetVringCall, messageSetVringErr, messageSetBackendReqFD, messageSetBackendReqFD} {
			require.NoError(t, e.call(kind, e.kickFD, uint64(0)))
		}
		require.Error(t, e.call(messageSetVringKick, e.kickFD, uint64(1))) // Queue 1 has no size.
		e.requireDisconnected()
		e.socket.Close()
	}
	require.Equal(t, expectedCount, countFDs())
}
