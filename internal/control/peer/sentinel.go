package peer

import (
	"errors"
	"time"

	"twindisk/internal/platform/transport"
)

// This file lets the primary notice a crash of the secondary's process before Linux closes the control connection.
// The primary dials the sentinels, which carry no data, and the secondary gives them to a transport.SentinelHolder.

const (
	firstSentinelLinkID = noticeLinkID - transport.SentinelCount
	// probeTimeout bounds the wait for an echo after the end of a sentinel, which a firewall may have caused too.
	probeTimeout = 10 * time.Millisecond
)

// ErrCrashed ends a connection that gives no echo after the end of a sentinel.
var ErrCrashed = errors.New("the peer's process has crashed")

func (c *Connection) dialSentinels() {
	for index := range uint64(transport.SentinelCount) {
		header := transport.ConnectionHeader{ControlID: c.id, LinkID: firstSentinelLinkID + index}
		c.options.Network.Dial(header, func(sentinel transport.Connection, err error) {
			if err == nil { // Without sentinels, the end of the control connection shows a crash.
				c.options.Scheduler.Post(func() { c.watchSentinel(sentinel) })
			}
		})
	}
}

func (c *Connection) watchSentinel(sentinel transport.Connection) {
	if c.Err() != nil {
		sentinel.Close()
		return
	}
	var stream transport.Stream
	var hasEnded bool
	stream = sentinel.Open(c.options.Scheduler.Executor, func() {
		_, err := stream.Read(make([]byte, 1))
		if err != nil && !hasEnded {
			hasEnded = true
			c.probePeer()
		}
	})
	c.sentinels = append(c.sentinels, stream)
}

func (c *Connection) probePeer() {
	probedAt := c.connector.now()
	c.SendHeartbeat()
	c.options.Scheduler.After(probeTimeout, func() {
		if c.Err() != nil {
			return
		}
		c.receive() // The echo may be waiting unread.
		if c.echoedAt < probedAt {
			c.Close(ErrCrashed)
		}
	})
}

func (c *Connector) acceptSentinel(linkID uint64, sentinel transport.Connection) {
	if c.options.HoldSentinel == nil {
		sentinel.Close()
		return
	}
	c.options.HoldSentinel(int(linkID-firstSentinelLinkID), sentinel)
}
