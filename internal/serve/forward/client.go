package forward

import (
	"errors"
	"maps"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/platform/transport"
)

var (
	errPrimarySilent = errors.New("the peer has not announced itself as the primary within peer_timeout")
	errPromoted      = errors.New("this node is the primary")
	errAborted       = errors.New("a volume with unanswered requests is no longer served")
)

// client is the end of a lane on the node that is not the primary. It runs on the lane's loop.
//
// It keeps each operation until the primary answers it, and sends it again on every new connection.
// It gives one back without an answer only while it has no ready connection.
type client struct {
	options  *Options
	executor eventloop.Executor
	inbox    *mailbox
	header   transport.ConnectionHeader
	// onContact follows each frameReady.
	onContact func(instance uint64)

	isEnabled, isDialing bool
	redialDelay          time.Duration
	connection           *connection
	// isReady means that connection has brought a frameReady.
	isReady bool
	// failure is why the latest dial has failed, or the latest connection has ended.
	failure error
	// heldSince starts the IOHoldTimeout: then the client was last ready, or the guests were last suspended.
	heldSince time.Duration

	lastID uint64
	unsent fifo.Queue[*operation]
	sent   map[uint64]*operation
	calls  map[uint64]func(reply []byte, err error)
}

func newClient(options *Options, executor eventloop.Executor) *client {
	c := &client{
		options: options, executor: executor,
		sent: map[uint64]*operation{}, calls: map[uint64]func([]byte, error){},
	}
	c.inbox = newBatchingMailbox(c.executor, func(operations []*operation) {
		c.unsent.PushAll(operations)
		c.sendOperations()
	})
	return c
}

func (c *client) enable() {
	c.isEnabled, c.redialDelay, c.heldSince = true, 0, c.executor.Now()
	c.dial()
}

func (c *client) disable() {
	c.isEnabled = false
	c.closeConnection(errPromoted)
	c.sendOperations()
}

func (c *client) dial() {
	if !c.isEnabled || c.isDialing || c.connection != nil {
		return
	}
	c.isDialing = true
	c.options.Network.Dial(c.header, func(dialed transport.Connection, err error) {
		c.executor.Post(func() { c.handleDialed(dialed, err) })
	})
}

func (c *client) handleDialed(dialed transport.Connection, err error) {
	c.isDialing = false
	switch {
	case err != nil:
		c.failure = err
		c.scheduleRedial()
	case !c.isEnabled:
		dialed.Close()
	default:
		c.connection = openConnection(c.executor, dialed, c.handleReady)
	}
}

func (c *client) scheduleRedial() {
	c.executor.After(c.redialDelay, c.dial)
	c.redialDelay = min(max(2*c.redialDelay, time.Millisecond), c.options.getTickInterval())
}

func (c *client) tick() {
	if c.connection != nil && c.executor.Now()-c.connection.receivedAt > c.options.PeerTimeout {
		c.closeConnection(errPrimarySilent)
	}
	if c.options.AreGuestsSuspended() {
		c.heldSince = c.executor.Now()
	}
	c.returnAborted()
}

// returnAborted gives back the operations of aborted Routers, and sends the others.
func (c *client) returnAborted() {
	for _, op := range c.sent {
		if op.router.isAborted.Load() {
			c.closeConnection(errAborted)
			break
		}
	}
	for range c.unsent.Len() {
		if op := c.unsent.Pop(); op.router.isAborted.Load() {
			op.Err = block.ErrUnavailable
			op.router.inbox.send(op)
		} else {
			c.unsent.Push(op)
		}
	}
	c.sendOperations()
}

// closeConnection fails the calls, whose reports are out of date, and queues the sent operations again.
func (c *client) closeConnection(reason error) {
	if c.connection == nil {
		return
	}
	c.connection.close()
	if c.isReady {
		c.options.logClosure(reason)
		c.heldSince = c.executor.Now()
	}
	c.connection, c.isReady, c.failure = nil, false, reason
	var unanswered fifo.Queue[*operation]
	if !c.isEnabled || !faultpoint.IsActive("no-resend-on-reconnect") {
		for _, id := range slices.Sorted(maps.Keys(c.sent)) {
			unanswered.Push(c.sent[id])
		}
		clear(c.sent)
	}
	unanswered.PushAll(c.unsent.Items())
	c.unsent = unanswered
	for _, id := range slices.Sorted(maps.Keys(c.calls)) {
		c.calls[id](nil, block.ErrNotPrimary)
	}
	clear(c.calls)
	c.scheduleRedial()
}

func (c *client) handleReady() {
	if err := c.connection.receiveFrames(c); err != nil {
		c.closeConnection(err)
	}
	c.sendOperations()
}

func (c *client) sendOperations() {
	switch {
	case c.unsent.Len() == 0:
	case !c.isEnabled:
		c.returnUnsent(block.ErrNotPrimary)
	case c.isReady:
		for c.unsent.Len() > 0 && !c.connection.stream.IsCongested() {
			c.sendOperation(c.unsent.Pop())
		}
		c.connection.stream.Flush()
	case c.executor.Now()-c.heldSince > c.options.IOHoldTimeout && !c.options.AreGuestsSuspended():
		c.returnUnsent(block.ErrUnavailable)
	}
}

func (c *client) sendOperation(op *operation) {
	var payload []byte
	if op.Op == block.OpWrite {
		payload = op.buffer
	}
	c.lastID++
	c.sent[c.lastID] = op
	c.connection.sendFrame(newRequestHeader(c.lastID, op.router.volumeID, &op.Request), payload)
}

func (c *client) returnUnsent(err error) {
	for c.unsent.Len() > 0 {
		op := c.unsent.Pop()
		op.Err = err
		op.router.inbox.send(op)
	}
}

// sendCall passes the waiting operations, so that a heartbeat is not late because of them.
func (c *client) sendCall(call []byte, done func(reply []byte, err error)) {
	if !c.isReady {
		done(nil, block.ErrNotPrimary)
		return
	}
	c.lastID++
	c.calls[c.lastID] = done
	c.connection.sendFrame(header{frameType: frameCall, id: c.lastID}, call)
}

func (c *client) getPayloadBuffer(h *header) (buffer []byte, isReady bool, err error) {
	op := c.sent[h.id]
	switch {
	case h.frameType == frameReady, h.frameType == frameReply && c.calls[h.id] != nil:
		return make([]byte, h.payloadLength), true, nil
	case h.frameType != frameResult || op == nil:
		return nil, false, h.newError("unexpected")
	case op.Op == block.OpExtents:
		buffer = make([]byte, h.payloadLength)
	case op.Op == block.OpRead && h.status == 0:
		buffer = op.buffer
	}
	if h.payloadLength != len(buffer) {
		return nil, false, h.newError("unexpected")
	}
	return buffer, true, nil
}

func (c *client) handleFrame(h *header, payload []byte) error {
	switch h.frameType {
	case frameReady:
		c.isReady, c.redialDelay = true, 0
		c.onContact(h.id)
		if len(payload) > 0 {
			c.options.OnAnnouncement(payload)
		}
	case frameReply:
		c.calls[h.id](payload, statusErrors[h.status])
		delete(c.calls, h.id)
	default:
		op := c.sent[h.id]
		if op.Op == block.OpExtents {
			if err := decodeExtents(payload, &op.Request); err != nil {
				return err
			}
		}
		delete(c.sent, h.id)
		op.Err = statusErrors[h.status]
		op.router.inbox.send(op)
	}
	return nil
}
