package peer

import (
	"fmt"
	"time"
)

// liveness holds the times from which a connection's timeouts count.
type liveness struct {
	// receivedAt dates the latest input, and echoedAt the latest message known to have reached the peer.
	receivedAt, echoedAt time.Duration
	// frameAt is a lower bound on the time of the latest frame on a volume's link.
	frameAt time.Duration
	// diskBusyAt is the latest time at which either disk explained late replies.
	diskBusyAt time.Duration
}

// LinkActivity summarizes the volumes' links at a tick.
type LinkActivity struct {
	// HasFrames means that a frame has arrived since the previous tick.
	HasFrames bool
	// Stall is how long the oldest requests to the peer have made no progress.
	Stall time.Duration
}

// DiscountPause postpones the timeouts by the delay for which this process did
// not run, because the peer's messages may be waiting unread.
func (c *Connection) DiscountPause(delay time.Duration) {
	c.receivedAt, c.echoedAt, c.frameAt = c.receivedAt+delay, c.echoedAt+delay, c.frameAt+delay
}

// GetTickDelay returns the time until the next Tick, which is early if the secondary's silence will reach PeerTimeout by then.
func (c *Connection) GetTickDelay() time.Duration {
	// The margin lets the owner's timeout expire too, which starts just after receivedAt.
	const margin = time.Millisecond
	remaining := max(c.receivedAt, c.frameAt) + c.options.PeerTimeout - c.connector.now()
	if remaining < 0 || !c.options.Owner.IsPrimary() {
		return c.options.TickInterval
	}
	return min(remaining+margin, c.options.TickInterval)
}

// Tick sends the primary's heartbeat, and closes the connection if a timeout has expired.
func (c *Connection) Tick(links LinkActivity) {
	options, now, isPrimary := c.options, c.connector.now(), c.options.Owner.IsPrimary()
	timeout := options.TakeoverTimeout
	if isPrimary && c.isAccepted {
		timeout = options.PeerTimeout
		c.SendHeartbeat()
	}
	// A saturated link drops heartbeats, and TCP then delays them for seconds. Meanwhile the
	// frames on the volumes' links show that the peer is alive, and postpone a takeover.
	if c.isReady && links.HasFrames {
		c.frameAt = now - options.TickInterval
		if !isPrimary && c.receivedAt < c.frameAt {
			options.Owner.HandleLinkActivity()
		}
	}
	overdue := now - c.receivedAt - timeout
	if isPrimary && c.isAccepted {
		overdue = max(overdue, now-c.echoedAt-2*timeout)
	}
	health := options.Owner.GetHealth()
	localStall, peerStall := health.DiskStall, c.peerHealth.DiskStall
	if health.IsDiskBusy || c.peerHealth.IsDiskBusy {
		c.diskBusyAt = now
	}
	switch {
	case overdue > 0 && now-c.frameAt > timeout:
		c.Close(fmt.Errorf("the peer has not answered for %v", timeout))
	case overdue > options.DiskTimeout:
		c.Close(fmt.Errorf("the control connection has stalled for over %v", timeout+options.DiskTimeout))
	case IsOnlyStalledDisk(peerStall, localStall, options.DiskTimeout):
		c.Close(fmt.Errorf("%w: it has made no progress for over %v", ErrDiskStalled, options.DiskTimeout))
	// The reply to a long operation may still be on its way when the disk is no longer busy.
	case c.isReady && links.Stall > options.DiskTimeout && now-c.diskBusyAt > options.PeerTimeout:
		c.Close(fmt.Errorf("%w for over %v", ErrLinkStalled, options.DiskTimeout))
	}
}

// IsOnlyStalledDisk takes each disk's Health.DiskStall. When both are slow, excluding one of them gains nothing.
func IsOnlyStalledDisk(stall, otherStall, diskTimeout time.Duration) bool {
	return stall > diskTimeout && otherStall < diskTimeout/5
}
