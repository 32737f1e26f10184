package forward

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/platform/transport"
)

// frameHandler is one end's use of the frames that it receives.
type frameHandler interface {
	// getPayloadBuffer returns h.payloadLength bytes. Unless isReady, the handler later calls receiveFrames again.
	getPayloadBuffer(h *header) (buffer []byte, isReady bool, err error)
	// handleFrame gets the filled and verified buffer.
	handleFrame(h *header, payload []byte) error
}

type receiveStage uint8

const (
	receivingHeader receiveStage = iota
	awaitingBuffer
	receivingPayload
)

// connection sends and receives frames. It belongs to a lane's loop, except for isClosed.
type connection struct {
	executor eventloop.Executor
	stream   transport.Stream
	isClosed atomic.Bool
	// receivedAt is the time of the latest input, or else of the opening.
	receivedAt time.Duration

	stage  receiveStage
	header header
	// filledLength counts the received bytes of input or payload.
	filledLength  int
	payload       []byte
	input, output [headerSize]byte
}

func openConnection(executor eventloop.Executor, opened transport.Connection, onReady func()) *connection {
	return &connection{executor: executor, stream: opened.Open(executor, onReady), receivedAt: executor.Now()}
}

func (c *connection) close() {
	c.isClosed.Store(true)
	c.stream.Close()
}

func (c *connection) sendFrame(h header, payload []byte) {
	c.executor.AnnounceWork(len(payload))
	h.payloadLength, h.payloadDigest = len(payload), xxh3.Hash(payload)
	h.encode(&c.output)
	c.stream.Write(c.output[:])
	if len(payload) > 0 {
		c.stream.Write(payload)
	}
}

// receiveFrames passes the available frames to handler. After an error, the caller closes the connection.
func (c *connection) receiveFrames(handler frameHandler) error {
	for now := c.executor.Now(); ; {
		hasAdvanced, err := c.advanceFrame(handler, now)
		if !hasAdvanced || err != nil {
			return err
		}
	}
}

// advanceFrame reports whether the current stage has ended.
func (c *connection) advanceFrame(handler frameHandler, now time.Duration) (hasAdvanced bool, err error) {
	switch c.stage {
	case receivingHeader:
		if hasAdvanced, err = c.fillBuffer(c.input[:], now); hasAdvanced {
			c.stage, err = awaitingBuffer, c.header.decode(&c.input)
		}
	case awaitingBuffer:
		if c.payload, hasAdvanced, err = handler.getPayloadBuffer(&c.header); hasAdvanced {
			c.stage = receivingPayload
			c.executor.AnnounceWork(len(c.payload))
		}
	case receivingPayload:
		if hasAdvanced, err = c.fillBuffer(c.payload, now); hasAdvanced {
			c.stage, err = receivingHeader, c.finishFrame(handler)
		}
	}
	return hasAdvanced, err
}

func (c *connection) finishFrame(handler frameHandler) error {
	payload := c.payload
	c.payload = nil
	if xxh3.Hash(payload) != c.header.payloadDigest && !faultpoint.IsActive("forward-without-digest") {
		return fmt.Errorf("%w in the payload of frame %d", errDigest, c.header.id)
	}
	return handler.handleFrame(&c.header, payload)
}

func (c *connection) fillBuffer(buffer []byte, now time.Duration) (isFull bool, err error) {
	for c.filledLength < len(buffer) {
		count, err := c.stream.Read(buffer[c.filledLength:])
		if count == 0 {
			return false, err
		}
		c.filledLength, c.receivedAt = c.filledLength+count, now
	}
	c.filledLength = 0
	return true, nil
}
