package replication

import (
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// errLinkLost fails a request whose link has ended.
var errLinkLost = fmt.Errorf("%w any more", ErrNoLink)

// deepQueueLength is the number of a volume's requests in flight from which its small payloads take the lanes too.
// They then delay no other volume's, and other cores encrypt them.
const deepQueueLength = 8

// closeDelay bounds the time for which the peer is not told that a record is closed.
const closeDelay = 10 * time.Millisecond

// peerCall is a request that awaits the secondary's reply.
type peerCall struct {
	// isLogged means that the peer has taken the payload path. The status is then wire.StatusOK.
	isDone, isLogged bool
	status           uint64
	reply            []byte
	// writeBytes is the size of the payload, and lane has borrowed that unless it is nil.
	writeBytes int
	lane       *lane
	stallToken uint32
	// onReply follows Done, or the end of the link if that comes first.
	onReply func()
}

// caller is the primary's end of one link.
type caller struct {
	*channel
	// calls ends with the request of lastSequence. An answered request is nil until those before it are answered too.
	calls        fifo.Queue[*peerCall]
	lastSequence uint64
	// pendingCount counts the requests that await their Done.
	pendingCount int
	// closedPosition is that of the latest request. While isCloseScheduled, a timer will call onCloseDue.
	closedPosition   replica.Position
	isCloseScheduled bool
	onCloseDue       func()
	// closeDeadline is 0 unless a record has been closed since the latest request.
	closeDeadline time.Duration
}

func newCaller(link *channel) *caller {
	c := &caller{channel: link}
	c.onCloseDue = c.sendCloseIfDue
	return c
}

// scheduleClose tells the peer of the closed records, unless a request does so within closeDelay.
func (c *caller) scheduleClose() {
	if c.closeDeadline == 0 {
		c.closeDeadline = c.volume.Now() + closeDelay
	}
	if !c.isCloseScheduled {
		c.isCloseScheduled = true
		c.volume.After(closeDelay, c.onCloseDue)
	}
}

func (c *caller) sendCloseIfDue() {
	if !c.isDetached() && !faultpoint.IsActive("pending-record-delays-later-closes") {
		// No ClosedPosition passes a pending record, and a zeroing can stay pending for seconds.
		for _, ended := range c.volume.Replica.TakeEndedRanges() {
			c.notify(wire.Header{Type: wire.Close, Position: ended.First, Argument: uint64(ended.Last)})
		}
	}
	if remaining := c.closeDeadline - c.volume.Now(); remaining > 0 {
		c.volume.After(remaining, c.onCloseDue)
		return
	}
	c.isCloseScheduled, c.closeDeadline = false, 0
	if c.volume.Replica.GetClosedPosition() > c.closedPosition {
		c.notify(wire.Header{Type: wire.Close})
	}
}

func (c *caller) sendRequest(next outgoingFrame) {
	c.closedPosition, c.closeDeadline = c.volume.Replica.GetClosedPosition(), 0
	next.header.ClosedPosition = c.closedPosition
	c.send(next)
}

// start sends a request, whose sums and payload stay valid until Done or until the link ends.
func (c *caller) start(call *peerCall, header *wire.Header, sums []checksum.Sum, payload []byte) {
	c.lastSequence++
	*call = peerCall{onReply: call.onReply, writeBytes: len(payload), stallToken: c.volume.PeerStall.Begin()}
	header.Sequence = c.lastSequence
	c.calls.Push(call)
	c.sendRequest(outgoingFrame{header: *header, sums: sums, payload: payload, call: call, prefersLane: c.pendingCount >= deepQueueLength})
	c.pendingCount++
}

// notify sends a request that gets no reply.
func (c *caller) notify(header wire.Header) { c.sendRequest(outgoingFrame{header: header}) }

// run sends a request, and returns the payload of its Done.
func (c *caller) run(t *task.Task, header wire.Header, sums []checksum.Sum, payload []byte) ([]byte, error) {
	call := &peerCall{}
	c.beginCall(call, &header, sums, payload)
	return c.awaitCall(t, call, &header)
}

// beginCall lets a task do its own part of a request before awaitCall, without a second task.
func (c *caller) beginCall(call *peerCall, header *wire.Header, sums []checksum.Sum, payload []byte) {
	call.onReply = func() {}
	if !c.isDetached() {
		c.start(call, header, sums, payload)
	}
}

// awaitCall returns the payload of the call's Done.
func (c *caller) awaitCall(t *task.Task, call *peerCall, header *wire.Header) ([]byte, error) {
	if !call.isDone && !c.isDetached() {
		t.Await(func(resume func()) {
			call.onReply = func() { c.volume.Defer(resume) }
		})
	}
	switch {
	case !call.isDone:
		return nil, errLinkLost
	case call.status == wire.StatusOK:
		return call.reply, nil
	case header.Type == wire.Advance || header.Type == wire.Flush:
		c.fail(convertStatus(call.status))
		return nil, errLinkLost
	case call.status == wire.StatusNoSpace || header.Flags&wire.Repair != 0:
		return nil, convertStatus(call.status)
	}
	return nil, fmt.Errorf("%w on the peer, for blocks %d to %d", block.ErrIO, header.Blocks.First, header.Blocks.End())
}

// convertStatus returns the error for the status of a change.
func convertStatus(status uint64) error {
	switch status {
	case wire.StatusOK:
		return nil
	case wire.StatusNoSpace:
		return fmt.Errorf("%w: the peer has %w", ErrPeerFailure, block.ErrNoSpace)
	case wire.StatusImageError:
		return fmt.Errorf("%w: %w", ErrPeerFailure, errPeerImage)
	}
	return fmt.Errorf("%w, with status %d", ErrPeerFailure, status)
}

func (c *caller) hasWrites() bool {
	return slices.ContainsFunc(c.calls.Items(), func(call *peerCall) bool { return call != nil && call.writeBytes > 0 })
}

func (c *caller) detach() {
	for _, call := range c.calls.Items() {
		if call != nil {
			c.volume.PeerStall.End(call.stallToken)
			call.onReply()
		}
	}
}

// findCall returns nil unless the request of sequence awaits its Done.
func (c *caller) findCall(sequence uint64) *peerCall {
	calls := c.calls.Items()
	if age := c.lastSequence - sequence; age < uint64(len(calls)) {
		return calls[len(calls)-1-int(age)]
	}
	return nil
}

func (c *caller) removeCall(sequence uint64) {
	c.calls.Items()[c.calls.Len()-1-int(c.lastSequence-sequence)] = nil
	for c.calls.Len() > 0 && c.calls.Peek() == nil {
		c.calls.Drop(1)
	}
}

func (c *caller) handleReply(answer *reply) {
	call := c.findCall(answer.sequence)
	if call == nil {
		c.fail(fmt.Errorf("unexpected reply to request %d", answer.sequence))
		return
	}
	c.removeCall(answer.sequence)
	c.pendingCount--
	c.volume.PeerStall.End(call.stallToken)
	if call.lane != nil {
		call.lane.inFlightBytes.Add(-int64(call.writeBytes))
	}
	call.isDone, call.status, call.reply = true, answer.status, answer.payload
	if answer.status == wire.StatusLogged {
		call.isLogged, call.status = true, wire.StatusOK
	}
	call.onReply()
}
