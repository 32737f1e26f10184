package transport

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordCounterFindsEveryEnd(t *testing.T) {
	var input []byte
	var ends []int
	for _, length := range []int{0, 1, 300, 0, 16401, 5} {
		input = binary.BigEndian.AppendUint16(append(input, 23, 3, 3), uint16(length))
		input = append(input, slices.Repeat([]byte{0xff}, length)...)
		ends = append(ends, len(input))
	}
	for _, chunkSize := range []int{1, 2, 3, 4, 5, 6, 7, 299, 4096, len(input)} {
		var counter recordCounter
		scannedLength := 0
		for chunk := range slices.Chunk(input, chunkSize) {
			counter.scan(chunk)
			scannedLength += len(chunk)
			expectedCount, _ := slices.BinarySearch(ends, scannedLength+1)
			require.Equal(t, expectedCount, counter.unreadCount, "after %d bytes in chunks of %d", scannedLength, chunkSize)
		}
	}
}

func TestReadWithoutInputAllocatesNothing(t *testing.T) {
	dialed, accepted := connectPair(t, false)
	runStream(t, dialed, func(stream Stream) { stream.Write([]byte{1}) })
	allocationCounts, buffer := make(chan float64, 1), make([]byte, 100)
	var once sync.Once
	runStream(t, accepted, func(stream Stream) {
		for count, _ := stream.Read(buffer); count > 0; count, _ = stream.Read(buffer) {
			once.Do(func() { allocationCounts <- testing.AllocsPerRun(1000, func() { _, _ = stream.Read(buffer) }) })
		}
	})
	require.Zero(t, <-allocationCounts)
}
