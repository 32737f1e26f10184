package peer

import (
	"errors"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/transport"
)

const (
	minRedialDelay, maxRedialDelay = 2 * time.Millisecond, 400 * time.Millisecond
	// The failure delay keeps a peer with a bad disk or link from delaying guests again and again.
	minFailureDelay, maxFailureDelay = 2 * time.Second, 16 * time.Second
)

// Connector keeps at most one Connection open. Node a dials it. Node b dials only
// to learn whether a is down, and to tell a that b has no connection.
type Connector struct {
	options                          Options
	current                          *Connection
	isDialing, isStopped, hasDelayed bool
	// IsPaused prevents new connections.
	IsPaused bool
	// dialAt is the time of the next dial, and acceptAt the end of DelayReconnect.
	dialAt, acceptAt          time.Duration
	redialDelay, failureDelay time.Duration
	problem                   string
	reconnectCount            int64
	announcer                 announcer
}

// NewConnector returns a connector that does nothing until Start.
func NewConnector(options Options) *Connector { return &Connector{options: options} }

// Start accepts the peer's connections. Dialing starts with DialIfDue.
func (c *Connector) Start() {
	c.options.Network.Accept(func(header transport.ConnectionHeader, connection transport.Connection) {
		c.options.Scheduler.Post(func() {
			switch header.LinkID {
			case 0:
				c.acceptControl(header, connection)
				c.options.Owner.HandleBatchEnd()
			case noticeLinkID:
				connection.Close()
				c.options.Owner.HandlePeerProgress(header.ControlID)
			default:
				c.acceptLink(header, connection)
			}
		})
	})
}

// Stop prevents new connections. The current one stays open.
func (c *Connector) Stop() { c.isStopped = true }

// GetConnection returns the open connection, or nil.
func (c *Connector) GetConnection() *Connection { return c.current }

// GetProblem returns why the latest attempt to connect failed, or "" if it was accepted.
func (c *Connector) GetProblem() string { return c.problem }

// GetReconnectCount returns how many ready connections have ended.
func (c *Connector) GetReconnectCount() int64 { return c.reconnectCount }

// DelayReconnect prevents new connections for a delay that doubles with each failure, until ResetFailureDelay.
// Calls before the next connection belong to the same failure. That connection tells the peer of it.
func (c *Connector) DelayReconnect() {
	if !c.hasDelayed {
		c.failureDelay = min(max(2*c.failureDelay, minFailureDelay), maxFailureDelay)
		c.acceptAt, c.hasDelayed = c.now()+c.failureDelay, true
	}
}

// ResetFailureDelay follows a successful rejoin.
func (c *Connector) ResetFailureDelay() { c.failureDelay = 0 }

// DialIfDue dials unless a connection is open, a dial is in progress or a delay applies.
func (c *Connector) DialIfDue() {
	if c.current != nil || c.isDialing || c.isStopped || c.IsPaused || c.now() < max(c.dialAt, c.acceptAt) {
		return
	}
	c.isDialing = true
	header := transport.ConnectionHeader{ControlID: c.options.Random.Uint64()}
	c.options.Network.Dial(header, func(connection transport.Connection, err error) {
		c.options.Scheduler.Post(func() { c.handleDialed(header, connection, err) })
	})
}

func (c *Connector) now() time.Duration { return c.options.Scheduler.Now() }

func (c *Connector) isDialer() bool { return c.options.Self == block.NodeA }

func (c *Connector) mayOpen() bool { return !c.isStopped && !c.IsPaused && c.now() >= c.acceptAt }

func (c *Connector) handleDialed(header transport.ConnectionHeader, connection transport.Connection, err error) {
	c.isDialing = false
	if c.current == nil {
		c.options.Owner.HandleDialResult(err)
	}
	switch {
	case err == nil && c.isDialer() && c.mayOpen():
		c.open(header.ControlID, connection)
	case err == nil:
		connection.Close()
	case c.current == nil:
		c.recordProblem(err)
	}
	if c.current == nil {
		c.scheduleRedial()
	}
	c.options.Owner.HandleBatchEnd()
}

func (c *Connector) scheduleRedial() {
	c.dialAt = c.now() + c.redialDelay
	c.options.Scheduler.After(c.redialDelay, c.DialIfDue)
	c.redialDelay = min(max(2*c.redialDelay, minRedialDelay), maxRedialDelay)
}

func (c *Connector) recordProblem(err error) {
	if !errors.Is(err, membership.ErrRetry) && err.Error() != c.problem {
		c.problem = err.Error()
		c.options.Logger.Warn("no connection to the peer", "reason", err)
	}
}

func (c *Connector) acceptControl(header transport.ConnectionHeader, connection transport.Connection) {
	// A dial of b may be older than a's connection, so it ends only one without recent input.
	if current := c.current; current != nil && (!c.isDialer() || c.now()-current.receivedAt > 2*c.options.TickInterval) {
		current.Close(errors.New("the peer has opened a new connection"))
	}
	if c.isDialer() || !c.mayOpen() {
		connection.Close()
		c.dialAt = 0
		return
	}
	c.open(header.ControlID, connection)
}

func (c *Connector) acceptLink(header transport.ConnectionHeader, link transport.Connection) {
	switch {
	case !c.current.IsReady() || c.current.id != header.ControlID:
		link.Close()
	case header.LinkID >= firstSentinelLinkID:
		c.acceptSentinel(header.LinkID, link)
	default:
		c.options.Owner.HandleLink(c.current, header.LinkID, link)
	}
}

func (c *Connector) open(id uint64, connection transport.Connection) {
	opened := &Connection{connector: c, options: &c.options, id: id, liveness: liveness{receivedAt: c.now()}, calls: map[uint64]*pendingCall{}}
	c.current, c.hasDelayed = opened, false
	opened.channel.stream = connection.Open(c.options.Scheduler.Executor, opened.receive)
	opened.hello = c.options.Owner.HandleOpen(opened)
	opened.channel.send(&message{Hello: &opened.hello, Health: c.options.Owner.GetHealth()})
}

func (c *Connector) handleClosed(closed *Connection) {
	c.current = nil
	c.options.Owner.HandleClose(closed)
	if closed.isReady {
		c.redialDelay = 0
		c.reconnectCount++
	} else if errors.Is(closed.Err(), membership.ErrRetry) {
		c.redialDelay = minRedialDelay
	}
	c.recordProblem(closed.Err())
	c.scheduleRedial()
	c.options.Scheduler.Defer(c.options.Owner.HandleBatchEnd)
}
