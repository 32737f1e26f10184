package transport

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/eventloop"
)

const eventTimeout = time.Minute

// streamEnd lets the test's goroutine use a stream, and wait for its onReady.
type streamEnd struct {
	t       *testing.T
	loop    *eventloop.Loop
	stream  *stripedStream
	isReady chan struct{}
}

func openStreamEnd(t *testing.T, connection Connection) *streamEnd {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	end := &streamEnd{t: t, isReady: make(chan struct{}, 1)}
	end.loop = group.NewLoop()
	end.loop.Call(func() {
		end.stream, _ = connection.Open(end.loop, func() {
			select {
			case end.isReady <- struct{}{}:
			default:
			}
		}).(*stripedStream)
	})
	t.Cleanup(func() { end.loop.Call(end.stream.Close); end.loop.Close(); group.Close() })
	return end
}

// readFull reads length bytes of lane, or of the main connection if lane is 0. It retries only after onReady.
func (e *streamEnd) readFull(lane, length int) (data []byte, err error) {
	data = make([]byte, length)
	for filled, count := 0, 0; filled < length && err == nil; filled += count {
		e.loop.Call(func() {
			if lane == 0 {
				count, err = e.stream.Read(data[filled:])
			} else {
				count, err = e.stream.ReadLane(lane, data[filled:])
			}
		})
		if count == 0 && err == nil {
			select {
			case <-e.isReady:
			case <-time.After(eventTimeout):
				require.FailNow(e.t, "onReady was not called")
			}
		}
	}
	return data, err
}

func (e *streamEnd) selectLane() (lane int) {
	e.loop.Call(func() { lane = e.stream.SelectLane() })
	return lane
}

func (e *streamEnd) waitForLanes() {
	selected := map[int]bool{0: true}
	require.Eventually(e.t, func() bool {
		selected[e.selectLane()] = true
		return len(selected) > LaneCount
	}, eventTimeout, time.Millisecond)
}

// openStreamPair returns two ends that have each received a byte. configure runs before the first dial.
func openStreamPair(t *testing.T, plaintext bool) (dialed, accepted *streamEnd) {
	config := newTLSConfig(t)
	server := newNetwork(t, config, "", plaintext)
	client := newNetwork(t, config, server.Addr().String(), plaintext)
	server.options.PeerAddress = client.Addr().String()
	client.options.DialsLanes, server.options.DialsLanes = true, true
	connections := make(chan Connection, 1)
	server.Accept(func(_ ConnectionHeader, connection Connection) { connections <- connection })
	client.Accept(func(ConnectionHeader, Connection) { t.Error("a lane reached the receiver of connections") })
	connection, err := dialOnce(client, ConnectionHeader{ControlID: 5, LinkID: 9})
	require.NoError(t, err)
	dialed, accepted = openStreamEnd(t, connection), openStreamEnd(t, <-connections)
	for _, ends := range [][2]*streamEnd{{dialed, accepted}, {accepted, dialed}} {
		ends[0].loop.Call(func() { ends[0].stream.Write([]byte{1}) })
		_, err = ends[1].readFull(0, 1)
		require.NoError(t, err)
	}
	return dialed, accepted
}

func TestLanesDeliverPayloadsInBothDirections(t *testing.T) {
	// The data exceeds the kernel's buffers, so the lanes become congested before the first read.
	data := make([]byte, 24<<20)
	_, _ = rand.Read(data)
	for _, plaintext := range []bool{false, true} {
		dialed, accepted := openStreamPair(t, plaintext)
		for _, ends := range [][2]*streamEnd{{dialed, accepted}, {accepted, dialed}} {
			sender, receiver := ends[0], ends[1]
			sender.waitForLanes()
			var payloads [][]byte
			var lanes []int
			sender.loop.Call(func() {
				for unsent, length := data, 1; len(unsent) > 0; length = (length*31 + 7) % 200_003 {
					payload, lane := unsent[:min(length+1, len(unsent))], sender.stream.SelectLane()
					sender.stream.WriteLane(lane, payload)
					payloads, lanes, unsent = append(payloads, payload), append(lanes, lane), unsent[len(payload):]
				}
			})
			require.ElementsMatch(t, []int{1, 2}, lanes[:LaneCount])
			for index, expected := range payloads {
				actual, err := receiver.readFull(lanes[index], len(expected))
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual), "payload %d", index)
			}
		}
	}
}

func TestCloseReleasesQueuedPayloads(t *testing.T) {
	sender, receiver := openStreamPair(t, false)
	sender.waitForLanes()
	const payloadCount = 1000
	payload, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	sender.loop.Call(func() {
		for range payloadCount {
			sender.stream.WriteLane(1, payload)
		}
	})
	_, err = receiver.readFull(1, len(payload))
	require.NoError(t, err)
	// A later access to payload is a segmentation fault.
	sender.loop.Call(func() { sender.stream.Close(); err = unix.Munmap(payload) })
	require.NoError(t, err)
	for count := 0; count < payloadCount && err == nil; count++ {
		_, err = receiver.readFull(1, 1<<20)
	}
	require.ErrorContains(t, err, "EOF")
}

func TestLaneFailureFailsTheStream(t *testing.T) {
	sender, receiver := openStreamPair(t, false)
	sender.waitForLanes()
	receiver.loop.Call(receiver.stream.incoming[1].close)
	_, err := sender.readFull(0, 1)
	require.ErrorContains(t, err, "outgoing lane 2")
	_, err = receiver.readFull(LaneCount+1, 1)
	require.EqualError(t, err, "lane 3 is outside 1 to 2")
}

func TestStreamSurvivesARefusedLane(t *testing.T) {
	sender, receiver := openStreamPair(t, false)
	receiver.stream.network.Close()
	sender.stream.network.dialLane(sender.stream.id, 1, sender.stream.outgoing[0])
	for range LaneCount {
		require.Zero(t, sender.selectLane())
	}
	receiver.loop.Call(func() { receiver.stream.Write([]byte{7}) })
	data, err := sender.readFull(0, 1)
	require.NoError(t, err)
	require.Equal(t, []byte{7}, data)
}
