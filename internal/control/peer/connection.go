package peer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/transport"
)

// ErrLinkDial wraps the error of a failed DialLink.
var ErrLinkDial = errors.New("connect a volume's link")

// Connection is one control connection. It is also the scope of the work that depends on
// it: its calls and waits return an error once it has ended. Close ends it, not Scope.End.
type Connection struct {
	task.Scope
	connector *Connector
	options   *Options
	id        uint64
	channel   channel
	hello     Hello
	// isAccepted means that the owner has accepted the peer's Hello.
	isAccepted, isReady bool
	// peerReason is the argument of the peer's Disconnect, or empty.
	peerReason DisconnectReason

	liveness
	// sentinels is empty on the secondary.
	sentinels []transport.Stream
	// echo is the SentAt of the peer's latest message.
	echo          time.Duration
	peerHealth    Health
	announcedTerm uint64

	lastCallID uint64
	calls      map[uint64]*pendingCall
	transfers  transfers
	// notifications holds those that are being sent, and notified announces that none is left.
	notifications fifo.Queue[queuedNotification]
	notified      task.Condition
}

// IsAccepted reports whether the owner has accepted the peer's Hello.
func (c *Connection) IsAccepted() bool { return c.isAccepted }

// MarkReady records that the primary has linked every volume, or that the secondary accepts links.
func (c *Connection) MarkReady() {
	c.isReady = true
	if c.options.HoldSentinel != nil && c.options.Owner.IsPrimary() {
		c.dialSentinels()
	}
}

// IsReady reports whether MarkReady has been called. c may be nil.
func (c *Connection) IsReady() bool { return c != nil && c.isReady }

// GetPeerHealth returns the Health of the peer's latest message.
func (c *Connection) GetPeerHealth() Health { return c.peerHealth }

// Close ends the connection with err, unless it has ended already.
func (c *Connection) Close(err error) {
	if c.Err() != nil {
		return
	}
	c.End(err)
	c.channel.stream.Close()
	for _, sentinel := range c.sentinels {
		sentinel.Close()
	}
	c.connector.handleClosed(c)
}

// Disconnect tells the peer the reason, and ends the connection.
func (c *Connection) Disconnect(reason DisconnectReason) {
	c.send(&message{Disconnect: reason})
	c.Close(fmt.Errorf("this node has disconnected: %s", reason))
}

// HasPeerResigned reports that the peer has called Disconnect because of its disk.
func (c *Connection) HasPeerResigned() bool { return c.peerReason != "" && c.peerReason != Stopping }

// SendHeartbeat sends the owner's current Health ahead of the next tick.
func (c *Connection) SendHeartbeat() { c.send(&message{}) }

// AnnounceRecord sends a stored record, unless the peer has been told of its term.
func (c *Connection) AnnounceRecord(record membership.Record) {
	if c.isAccepted && record.Term > c.announcedTerm {
		c.announcedTerm = record.Term
		c.send(&message{Record: &record})
	}
}

// DialLink connects a volume's link, which the peer accepts only while this connection is its current one.
func (c *Connection) DialLink(t *task.Task, linkID uint64) (transport.Connection, error) {
	var link transport.Connection
	err := c.Run(t, func(t *task.Task) (err error) {
		t.Await(func(resume func()) {
			c.options.Network.Dial(transport.ConnectionHeader{ControlID: c.id, LinkID: linkID}, func(dialed transport.Connection, dialErr error) {
				c.options.Scheduler.Post(func() { link, err = dialed, dialErr; resume() })
			})
		})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrLinkDial, err)
		}
		return nil
	})
	if err != nil && link != nil {
		link.Close()
		link = nil
	}
	return link, err
}

func (c *Connection) send(m *message) {
	if c.Err() != nil || !c.isAccepted {
		return
	}
	m.SentAt, m.Echo, m.Health = c.connector.now(), c.echo, c.options.Owner.GetHealth()
	c.channel.send(m)
}

func (c *Connection) receive() {
	for c.Err() == nil {
		receivedBytes := c.channel.receivedBytes
		m, err := c.channel.receive()
		if c.channel.receivedBytes != receivedBytes {
			c.receivedAt = c.connector.now()
		}
		if m == nil && err == nil {
			break
		}
		if err == nil {
			err = c.handleMessage(m)
		}
		if err != nil {
			c.Close(err)
		}
	}
	c.options.Owner.HandleBatchEnd()
}

func (c *Connection) handleHello(hello *Hello) error {
	if expected := c.options.Self.Peer(); hello == nil || hello.Membership.Node != expected {
		return fmt.Errorf("the peer did not identify itself as node %s", expected)
	}
	if err := c.options.Owner.HandleHello(c, c.hello, *hello); err != nil {
		return err
	}
	c.isAccepted, c.echoedAt, c.announcedTerm = true, c.connector.now(), c.hello.Membership.State.Record.Term
	c.connector.problem = ""
	c.options.Owner.HandleAccept(c)
	return nil
}

func (c *Connection) handleMessage(m *message) error {
	if !c.isAccepted {
		c.peerHealth = m.Health
		return c.handleHello(m.Hello)
	}
	owner := c.options.Owner
	// The echo grants a lease, so the owner must first have recorded that promise.
	if err := owner.HandleHeartbeat(c, Heartbeat{Echo: m.Echo, Record: m.Record}); err != nil {
		return err
	}
	c.echo, c.peerHealth, c.echoedAt = m.SentAt, m.Health, max(c.echoedAt, m.Echo)
	if !owner.IsPrimary() {
		c.SendHeartbeat()
	}
	switch {
	case m.Disconnect != "":
		c.peerReason = m.Disconnect
		return cmp.Or(disconnectErrors[m.Disconnect], fmt.Errorf("the peer has disconnected with the unknown reason %q", m.Disconnect))
	case m.Request != nil:
		c.options.Scheduler.Go(func(t *task.Task) { c.handleRequest(t, m.Request) })
	case m.Reply != nil:
		return c.handleReply(m.Reply)
	case m.Notification != nil:
		return c.handleNotification(m.Notification)
	case m.Part != nil:
		return c.handlePart(m.Part, m.payload)
	case m.ConfirmsPart:
		c.handlePartConfirmation()
	}
	return nil
}
