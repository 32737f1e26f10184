package forward

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/transport"
	"twindisk/test/support/blocktest"
)

// scriptedStream is a connection whose peer sends input. It ignores the output.
type scriptedStream struct {
	input    []byte
	isClosed bool
}

func (s *scriptedStream) Open(executor eventloop.Executor, onReady func()) transport.Stream {
	// The delay lets a client send its requests after the first frame.
	input := s.input
	s.input = input[:min(len(input), headerSize)]
	executor.Post(onReady)
	executor.After(10*time.Millisecond, func() {
		if s.input = input[min(len(input), headerSize):]; !s.isClosed {
			onReady()
		}
	})
	return s
}

func (s *scriptedStream) Read(buffer []byte) (int, error) {
	count := copy(buffer, s.input[:min(len(s.input), 1000)])
	s.input = s.input[count:]
	return count, nil
}

func (s *scriptedStream) Write([]byte)      {}
func (s *scriptedStream) Flush() bool       { return true }
func (s *scriptedStream) IsCongested() bool { return false }
func (s *scriptedStream) Close()            { s.isClosed = true }

func appendFrame(output []byte, h header, payload []byte) []byte {
	var encoded [headerSize]byte
	h.payloadLength, h.payloadDigest = len(payload), xxh3.Hash(payload)
	h.encode(&encoded)
	return append(append(output, encoded[:]...), payload...)
}

// repairDigests lets the fuzzer's changes reach the code behind the digests.
func repairDigests(input []byte) {
	for len(input) >= headerSize {
		end := min(len(input), headerSize+int(binary.LittleEndian.Uint32(input[4:])))
		binary.LittleEndian.PutUint64(input[52:], xxh3.Hash(input[headerSize:end]))
		binary.LittleEndian.PutUint32(input[60:], digestHeader((*[headerSize]byte)(input)))
		input = input[end:]
	}
}

var sampleRequests = []block.Request{
	newRequest(block.OpRead, 512, 100), newRequest(block.OpWrite, 0, 100), newRequest(block.OpZero, 1, 1<<20),
	newRequest(block.OpFlush, 0, 0), newRequest(block.OpExtents, 0, 1<<20),
}

func buildClientFrames() (frames []byte) {
	for index, request := range sampleRequests {
		var payload []byte
		if request.Op == block.OpWrite {
			payload = bytes.Repeat([]byte{1}, int(request.Length))
		}
		frames = appendFrame(frames, newRequestHeader(uint64(index), 0, &request), payload)
	}
	call := `{"op":"claim","grants":[{"volume_id":0,"token":"01000000000000000000000000000000"}],` +
		`"report":{"absent_vms":["x"]}}`
	return appendFrame(frames, header{frameType: frameCall, id: 9}, []byte(call))
}

func buildServerFrames() []byte {
	frames := appendFrame(nil, header{frameType: frameReady}, nil)
	payloads := [][]byte{make([]byte, 100), nil, nil, nil, encodeExtents([]block.Extent{{Offset: 4096, Length: 8192}})}
	for index, payload := range payloads {
		frames = appendFrame(frames, header{frameType: frameResult, id: uint64(index + 1)}, payload)
	}
	return frames
}

// runScript gives input to a primary, or else to a client that has sent sampleRequests. It returns the number of
// requests that were executed or answered, and whether the input has ended the connection.
func runScript(t *testing.T, input []byte, isPrimary bool) (requestCount int, isClosed bool) {
	n := newVirtualNode(t)
	e, executor, scheduler, router := n.Endpoint, n.scheduler.Executor, n.scheduler, n.router
	device, stream := blocktest.NewMemoryDevice(executor, volumeSize), &scriptedStream{input: input}
	executor.Post(func() {
		if isPrimary {
			scheduler.Go(func(t *task.Task) {
				e.SetExports(t, []Export{{Device: device, Store: fixedStore{}}})
				executor.Post(func() { e.lanes[0].server.acceptConnection(stream) })
			})
			return
		}
		e.lanes[0].client.handleDialed(stream, nil)
		for _, request := range sampleRequests {
			request.OnAdmit, request.OnDone = func() {}, func() { requestCount++ }
			router.Admit(&request)
			router.Submit(&request)
		}
	})
	n.RunFor(100 * time.Millisecond)
	for _, count := range device.GetStatistics().Submitted {
		requestCount += count
	}
	require.Zero(t, device.GetStatistics().Admitted)
	return requestCount, stream.isClosed
}

// FuzzFrames requires that no input panics either end, or makes the primary break its device's contract.
func FuzzFrames(f *testing.F) {
	f.Add(buildClientFrames(), true)
	f.Add(buildServerFrames(), false)
	f.Fuzz(func(t *testing.T, input []byte, isPrimary bool) {
		input = slices.Clone(input)
		repairDigests(input)
		runScript(t, input, isPrimary)
	})
}

func TestEachFlippedByteEndsTheConnection(t *testing.T) {
	for isPrimary, frames := range map[bool][]byte{true: buildClientFrames(), false: buildServerFrames()} {
		requestCount, isClosed := runScript(t, frames, isPrimary)
		require.Equal(t, len(sampleRequests), requestCount)
		require.False(t, isClosed)
		for index := range frames {
			frames[index] ^= 1 << (index % 8)
			_, isClosed = runScript(t, frames, isPrimary)
			require.True(t, isClosed, "byte %d, primary %t", index, isPrimary)
			frames[index] ^= 1 << (index % 8)
		}
	}
}

func TestMalformedHeadersAreRefused(t *testing.T) {
	for name, h := range map[string]header{
		"unknown type":       {frameType: frameReply + 1},
		"unknown op":         {frameType: frameRequest, op: block.OpExtents + 1, length: 1},
		"unknown flag":       {frameType: frameRequest, length: 1, flags: flagLimit},
		"unknown status":     {frameType: frameResult, status: uint8(len(statusErrors))},
		"empty read":         {frameType: frameRequest},
		"negative offset":    {frameType: frameRequest, offset: -1, length: 1},
		"overflowing range":  {frameType: frameRequest, offset: 1<<63 - 1, length: 1},
		"read of two chunks": {frameType: frameRequest, offset: 1, length: block.MaxChunkSize},
		"short write":        {frameType: frameRequest, op: block.OpWrite, length: 2, payloadLength: 1},
		"long call":          {frameType: frameCall, payloadLength: maxMessageLength + 1},
	} {
		var encoded [headerSize]byte
		h.encode(&encoded)
		require.ErrorContains(t, new(header).decode(&encoded), "malformed frame", name)
	}
}
