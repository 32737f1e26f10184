package replication

import (
	"fmt"

	"twindisk/internal/checksum"
	"twindisk/internal/cpu"
	"twindisk/internal/wire"
)

// channel is one volume's part of a Link. Only the volume's executor may use it, except for deliver.
type channel struct {
	link   *Link
	volume *Volume
	// onFrame takes each frame that arrives while the volume is attached, and must release it. onPayloadEnd
	// follows if the frame's payload is on a lane, unless the frame has been released.
	onFrame, onPayloadEnd func(*frame)

	// mutex guards inbox. While that has events, a call of onDeliver is posted.
	mutex        cpu.SpinMutex
	inbox, spare []event
	onDeliver    func()
}

// event is the arrival of a frame, or with isPayloadEnd the end of its payload on a lane.
type event struct {
	frame        *frame
	isPayloadEnd bool
	payload      payloadState
}

// openChannel returns nil if the link has ended.
func (l *Link) openChannel(v *Volume) *channel {
	c := &channel{link: l, volume: v}
	c.onDeliver = c.handleInbox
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

// send is Link.queueFrame for the volume, unless that is detached.
func (c *channel) send(header *wire.Header, sums []checksum.Sum, payload []byte, prefersLane bool) *lane {
	if c.isDetached() {
		return nil
	}
	header.VolumeID = c.volume.id
	return c.link.queueFrame(header, sums, payload, prefersLane)
}

// deliver passes next to the volume's executor. Any goroutine may call it.
func (c *channel) deliver(next event) {
	c.mutex.Lock()
	c.inbox = append(c.inbox, next)
	isFirst := len(c.inbox) == 1
	c.mutex.Unlock()
	if isFirst {
		c.volume.Post(c.onDeliver)
	}
}

func (c *channel) handleInbox() {
	c.mutex.Lock()
	events := c.inbox
	c.inbox = c.spare[:0]
	c.mutex.Unlock()
	for _, next := range events {
		f := next.frame
		f.payload = next.payload
		switch {
		case f.isDiscarded, !next.isPayloadEnd && c.isDetached():
			c.release(f)
		case next.isPayloadEnd:
			c.onPayloadEnd(f)
		default:
			c.onFrame(f)
		}
	}
	c.spare = events
}

// release frees f, as soon as no lane uses it.
func (c *channel) release(f *frame) {
	f.isDiscarded = true
	if f.payload != payloadOnLane {
		f.free(c.link.shared.Pool)
	}
}
