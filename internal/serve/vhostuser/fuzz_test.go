package vhostuser

import (
	"encoding/binary"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// FuzzMessages sends arbitrary bytes to a running device that has requests in its
// ring. The input is a sequence of writes: a byte that selects a file descriptor,
// a length byte, and the data.
func FuzzMessages(f *testing.F) {
	encodeWrite := func(fdSelector byte, kind messageType, values ...any) []byte {
		encoded := encodeMessage(kind, flagNeedReply, values...)
		return append([]byte{fdSelector, byte(len(encoded))}, encoded...)
	}
	stop, kick := encodeWrite(0, messageGetVringBase, vringState{}), encodeWrite(2, messageSetVringKick, uint64(0))
	f.Add(encodeWrite(0, messageGetConfig, configHeader{Size: 60}, make([]byte, 60)))
	f.Add(encodeWrite(1, messageSetMemTable, memoryTableHeader{RegionCount: 1}, baseRegion))
	f.Add(slices.Concat(encodeWrite(0, messageRemMemReg, singleRegion{Region: baseRegion}), encodeWrite(1, messageAddMemReg, singleRegion{Region: baseRegion})))
	f.Add(slices.Concat(stop, encodeWrite(0, messageSetVringAddr, vringAddresses{Descriptors: testUserAddress, Used: testUserAddress, Available: testUserAddress}), kick))
	f.Add(slices.Concat(stop, encodeWrite(0, messageGetInflightFD, inflightDescription{QueueCount: 2, QueueSize: 8}), encodeWrite(0, messageSetVringNum, vringState{Value: 8}), kick))
	f.Add(slices.Concat(encodeWrite(0, messageResetOwner), encodeWrite(4, messageSetInflightFD, inflightDescription{QueueCount: 1, QueueSize: 256}), kick))
	f.Add(slices.Concat(encodeWrite(3, messageSetVringCall, uint64(1)), encodeWrite(3, messageSetBackendReqFD), encodeWrite(0, messageSetVringEnable, vringState{})))
	f.Fuzz(func(t *testing.T, input []byte) {
		fixture := newFixture(t)
		fixture.options.Logger = slog.New(slog.DiscardHandler)
		fixture.restartServer()
		e := fixture.attachFrontend()
		for range 16 {
			e.submitRequest(typeRead, 0, e.allocateWritable(512))
		}
		go func() { _, _ = io.Copy(io.Discard, e.socket) }() // Discards replies and their file descriptors.
		controls := [][]byte{nil, unix.UnixRights(e.memoryFD), unix.UnixRights(e.kickFD), unix.UnixRights(e.callFD), unix.UnixRights(e.inflightFD)}
		for len(input) >= 2 {
			control, data := controls[int(input[0])%len(controls)], input[2:min(len(input), 2+int(input[1]))]
			if _, _, err := e.socket.WriteMsgUnix(data, control, nil); err != nil {
				break
			}
			input = input[2+len(data):]
		}
		_ = e.socket.CloseWrite() // The server may have closed the connection.
		require.Equal(t, statusOK, fixture.attachFrontend().executeRequest(typeFlush, 0))
	})
}

// FuzzRequest submits a request with arbitrary readable bytes. The in-memory device
// panics if the server passes it an invalid range.
func FuzzRequest(f *testing.F) {
	for _, kind := range []uint64{typeRead, typeWrite, typeFlush, typeGetID, typeDiscard, typeWriteZeroes} {
		header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, kind), 7)
		f.Add(header, uint16(512))
		f.Add(append(header, make([]byte, zeroSegmentSize)...), uint16(0))
		f.Add(append(header, make([]byte, 512)...), uint16(0))
	}
	f.Fuzz(func(t *testing.T, readable []byte, outputLength uint16) {
		e := newFixture(t).attachFrontend()
		readable = append(readable, make([]byte, max(0, requestHeaderSize-len(readable)))...)
		writable := e.allocateWritable(int(outputLength) + 1)
		e.submitChain(e.allocate(readable), writable)
		require.Equal(t, writable.Length, e.awaitCompletion().Length)
		require.LessOrEqual(t, e.getBytes(writable)[outputLength], byte(statusUnsupported))
	})
}
