package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"twindisk/internal/eventloop"
)

// The ALPN protocols.
const (
	// streamProtocol marks the main connection of a stream.
	streamProtocol = "twindisk-stream"
	// laneProtocol marks a lane. Its ConnectionHeader holds the stream's ID as ControlID, and the lane's number as LinkID.
	laneProtocol = "twindisk-lane"
)

// deriveStreamID returns a number that both ends of a connection share.
func deriveStreamID(state tls.ConnectionState) (uint64, error) {
	id, err := state.ExportKeyingMaterial("EXPERIMENTAL twindisk stream ID", nil, 8)
	if err != nil {
		return 0, fmt.Errorf("derive the stream ID: %w", err)
	}
	return binary.BigEndian.Uint64(id), nil
}

// stripedStream is the Stream of a TCPNetwork. The node that sends on a lane dials it,
// when SelectLane is first called, so a stream that never asks for a lane has one connection.
type stripedStream struct {
	byteStream
	loop    *eventloop.Loop
	network *TCPNetwork
	id      uint64

	// outgoing and incoming each hold LaneCount lanes. Without DialsLanes, outgoing is empty.
	outgoing, incoming []*lane
	selectionCount     int
	// hasInput proves that the peer has opened its end, and so accepts lanes.
	hasInput, hasDialed, isClosed bool
	// sendErr is the failure of an outgoing lane.
	sendErr    error
	isNotified atomic.Bool
}

// Open implements Connection. executor must be an *eventloop.Loop.
func (c *tcpConnection) Open(executor eventloop.Executor, onReady func()) Stream {
	loop, ok := executor.(*eventloop.Loop)
	if !ok {
		panic(fmt.Sprintf("transport: executor has type %T, expected *eventloop.Loop", executor))
	}
	s := &stripedStream{byteStream: c.openByteStream(loop, onReady), loop: loop, network: c.network, id: c.streamID}
	handleNotification := func() {
		s.isNotified.Store(false)
		if !s.isClosed {
			s.checkOutgoingLanes()
			onReady()
		}
	}
	notify := func() {
		if !s.isNotified.Swap(true) {
			loop.Post(handleNotification)
		}
	}
	for range LaneCount {
		s.incoming = append(s.incoming, newLane(loop, notify))
		if c.network.options.DialsLanes {
			s.outgoing = append(s.outgoing, newLane(loop, notify))
		}
	}
	c.network.streams.Store(s.id, s)
	return s
}

func (s *stripedStream) checkOutgoingLanes() {
	for index, l := range s.outgoing {
		if _, err := l.getState(); err != nil {
			s.sendErr = fmt.Errorf("outgoing lane %d: %w", index+1, err)
		}
	}
}

// Read implements Stream.
func (s *stripedStream) Read(buffer []byte) (int, error) {
	count, err := s.byteStream.Read(buffer)
	if count == 0 && err == nil {
		return 0, s.sendErr
	}
	s.hasInput = true
	return count, err
}

// HasSpareCore implements Stream.
func (s *stripedStream) HasSpareCore() bool { return s.loop.HasSpareWorkers() }

// SelectLane implements Stream.
func (s *stripedStream) SelectLane() int {
	if len(s.outgoing) == 0 {
		return 0
	}
	if !s.hasDialed && s.hasInput {
		s.hasDialed = true
		for index, l := range s.outgoing {
			go s.network.dialLane(s.id, index+1, l)
		}
	}
	s.selectionCount++
	index := s.selectionCount % LaneCount
	if isAttached, _ := s.outgoing[index].getState(); !isAttached {
		return 0
	}
	return index + 1
}

// WriteLane implements Stream.
func (s *stripedStream) WriteLane(lane int, data []byte) { s.outgoing[lane-1].write(data) }

// ReadLane implements Stream.
func (s *stripedStream) ReadLane(lane int, buffer []byte) (int, error) {
	if lane < 1 || lane > len(s.incoming) {
		return 0, fmt.Errorf("lane %d is outside 1 to %d", lane, len(s.incoming))
	}
	return s.incoming[lane-1].read(buffer)
}

// Close implements Stream.
func (s *stripedStream) Close() {
	s.isClosed = true
	s.network.streams.Delete(s.id)
	for _, l := range slices.Concat(s.outgoing, s.incoming) {
		l.close()
	}
	s.byteStream.Close()
}

// dialLane makes one attempt. After a failure, the stream's main connection carries the lane's share.
func (n *TCPNetwork) dialLane(streamID uint64, number int, l *lane) {
	connection, err := n.dial(ConnectionHeader{ControlID: streamID, LinkID: uint64(number)}, laneProtocol)
	if err == nil {
		l.attach(connection)
	} else if n.lifetime.Err() == nil {
		n.options.Logger.Warn("cannot open an additional replication connection", "error", err)
	}
}

func (n *TCPNetwork) acceptLane(header ConnectionHeader, connection *tcpConnection) {
	value, _ := n.streams.Load(header.ControlID)
	if s, isOpen := value.(*stripedStream); isOpen && header.LinkID >= 1 && header.LinkID <= LaneCount {
		s.incoming[header.LinkID-1].attach(connection)
	} else {
		connection.Close()
	}
}
