package replication

import (
	"fmt"

	"twindisk/internal/base/cpu"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
)

// channel is one volume's part of a Link. Only the volume's executor may use it, except through a delivery.
//
// Frames cross between the executors in batches, because each crossing takes a lock, often from another CPU's cache.
type channel struct {
	link   *Link
	volume *Volume
	// outbox holds the frames of the current turn. While it has some, onTurnEnd is deferred.
	outbox             []outgoingFrame
	onTurnEnd, onFlush func()

	// mutex guards inbox. While that has events, a call of onDeliver is posted.
	mutex        cpu.SpinMutex
	inbox, spare []event
	onDeliver    func()
}

// outgoingFrame borrows its sums and its payload.
type outgoingFrame struct {
	header  wire.Header
	sums    []checksum.Sum
	payload []byte
	// call receives the lane that takes the payload of a Write. With prefersLane, one does whatever the size.
	call        *peerCall
	prefersLane bool
}

// event is the arrival of a request, the end of its payload on a lane, or with a nil frame the arrival of a reply.
type event struct {
	frame        *frame
	isPayloadEnd bool
	payload      payloadState
	reply        reply
}

// reply is a Done.
type reply struct {
	sequence, status uint64
	payload          []byte
}

// openChannel returns nil if the link has ended.
func (l *Link) openChannel(v *Volume) *channel {
	c := &channel{link: l, volume: v}
	c.onDeliver, c.onFlush = c.handleInbox, c.flush
	// Deferring twice lets the turn's other deferred work, such as a completed write, add its frames first.
	c.onTurnEnd = func() { v.Defer(c.onFlush) }
	if !l.setChannel(v.id, c) {
		return nil
	}
	return c
}

func (c *channel) isDetached() bool { return c.volume.link != c }

func (c *channel) detachVolume() {
	if !c.isDetached() {
		c.volume.Detach()
	}
}

// close makes the link skip the volume's frames, as after its deletion. With hasWrites it
// ends the link instead, because a lane cannot skip a payload.
func (c *channel) close(hasWrites bool) {
	if !hasWrites {
		c.flush()
		c.link.setChannel(c.volume.id, nil)
		return
	}
	c.link.end(fmt.Errorf("volume %s was detached during a transfer", c.volume.name))
	for _, lane := range c.link.lanes {
		lane.awaitBorrowed()
	}
}

// fail detaches the volume and ends the whole link, since the nodes repair a link only by connecting again.
func (c *channel) fail(err error) {
	if !c.isDetached() {
		c.link.end(fmt.Errorf("volume %s: %w", c.volume.name, err))
		c.volume.Detach()
	}
}

// send queues next until the end of the turn, unless the volume is detached.
func (c *channel) send(next outgoingFrame) {
	if c.isDetached() {
		return
	}
	next.header.VolumeID = c.volume.id
	c.outbox = append(c.outbox, next)
	if len(next.payload) >= minLanePayload {
		c.flush() // Another thread can encrypt it while this one copies the next.
	} else if len(c.outbox) == 1 {
		c.volume.Defer(c.onTurnEnd)
	}
}

func (c *channel) flush() {
	if len(c.outbox) > 0 {
		c.link.queueFrames(c.outbox)
		c.outbox = c.outbox[:0]
	}
}

func (c *channel) handleInbox() {
	c.mutex.Lock()
	events := c.inbox
	c.inbox = c.spare[:0]
	c.mutex.Unlock()
	for index := range events {
		c.handleEvent(&events[index])
	}
	c.spare = events
}

func (c *channel) handleEvent(next *event) {
	v, f := c.volume, next.frame
	if f != nil {
		f.payload = next.payload
	}
	switch {
	case next.isPayloadEnd && f.isDiscarded:
		c.release(f)
	case next.isPayloadEnd && f.request != nil:
		f.request.owner.applyWrite(f.request)
	case next.isPayloadEnd: // The frame waits for room in the log.
	case c.isDetached():
		c.release(f)
	case f == nil && v.caller != nil:
		v.caller.handleReply(&next.reply)
	case f != nil && v.secondary != nil:
		v.secondary.handleFrame(f)
	default:
		c.fail(errWrongDirection)
		c.release(f)
	}
}

// release frees f, which may be nil, as soon as no lane uses it.
func (c *channel) release(f *frame) {
	if f == nil {
		return
	}
	f.isDiscarded = true
	if f.payload != payloadOnLane {
		c.link.shared.freeFrame(f)
	}
}

// delivery passes events from one of the link's executors to their volumes, with one batch for consecutive events of a volume.
type delivery struct {
	channel *channel
	events  []event
}

func (d *delivery) add(target *channel, next event) {
	if target != d.channel {
		d.flush()
		d.channel = target
	}
	d.events = append(d.events, next)
}

func (d *delivery) flush() {
	if len(d.events) == 0 {
		return
	}
	c := d.channel
	c.mutex.Lock()
	wasEmpty := len(c.inbox) == 0
	c.inbox = append(c.inbox, d.events...)
	c.mutex.Unlock()
	if wasEmpty {
		c.volume.Post(c.onDeliver)
	}
	d.events = d.events[:0]
}
