package pair

import (
	"errors"
	"time"

	"twindisk/internal/membership"
	"twindisk/internal/transport"
)

const (
	minRedialDelay, maxRedialDelay = 10 * time.Millisecond, 400 * time.Millisecond
	// failureRedialDelay keeps a peer with a bad disk from delaying guests again and again.
	failureRedialDelay = 2 * time.Second
)

// connector opens the control connection. Node a dials it. Node b dials only to
// learn whether a is down, and to tell a that b has no session.
type connector struct {
	session   *session
	isDialing bool
	// dialAt is the time of the next dial, and acceptAt the end of a delay after a disk failure.
	dialAt, acceptAt time.Duration
	redialDelay      time.Duration
	// connectProblem says why the latest attempt failed.
	connectProblem string
	reconnectCount int64
	// settingWarnings names the settings in which the peer differed when it last connected.
	settingWarnings []string
}

func (p *Pair) dialIfDue(now time.Duration) {
	if p.session != nil || p.isDialing || p.stopping || now < max(p.dialAt, p.acceptAt) {
		return
	}
	p.isDialing = true
	greeting := transport.Greeting{Session: p.options.Random.Uint64()}
	p.options.Network.Dial(greeting, func(connection transport.Connection, err error) {
		p.Post(func() { p.handleDialed(greeting, connection, err) })
	})
}

func (p *Pair) handleDialed(greeting transport.Greeting, connection transport.Connection, err error) {
	p.isDialing = false
	switch {
	case err == nil && p.options.Self == membership.NodeA && !p.stopping && p.Now() >= p.acceptAt:
		p.openSession(greeting.Session, connection)
	case err == nil:
		connection.Close()
	case p.session != nil:
	default:
		if errors.Is(err, transport.ErrRefused) {
			p.machine.ReportPeerDown(p.Now())
		}
		p.noteConnectProblem(err)
	}
	if p.session == nil {
		p.scheduleRedial()
	}
	p.step()
}

func (p *Pair) scheduleRedial() {
	p.dialAt = p.Now() + p.redialDelay
	p.After(p.redialDelay, func() { p.dialIfDue(p.Now()) })
	p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
}

func (p *Pair) delayReconnect() { p.acceptAt = p.Now() + failureRedialDelay }

func (p *Pair) noteConnectProblem(err error) {
	if !errors.Is(err, membership.ErrRetry) && err.Error() != p.connectProblem {
		p.connectProblem = err.Error()
		p.logger.Warn("no session with the peer", "reason", err)
	}
}

func (p *Pair) postAccepted(greeting transport.Greeting, connection transport.Connection) {
	p.Post(func() {
		if greeting.Volume != 0 {
			p.acceptLink(greeting, connection)
			return
		}
		p.acceptControl(greeting, connection)
		p.step()
	})
}

func (p *Pair) acceptControl(greeting transport.Greeting, connection transport.Connection) {
	s, isDialer := p.session, p.options.Self == membership.NodeA
	// A probe from b may be older than a's session, so it ends only one that has gone quiet.
	if s != nil && (!isDialer || p.Now()-s.receivedAt > 2*p.getTickInterval()) {
		p.closeSession(s, errors.New("the peer has opened a new connection"))
	}
	if isDialer || p.stopping || p.Now() < p.acceptAt {
		connection.Close()
		p.dialAt = 0
		return
	}
	p.openSession(greeting.Session, connection)
}

// acceptLink gives a volume's connection to that volume, on a prepared secondary.
func (p *Pair) acceptLink(greeting transport.Greeting, connection transport.Connection) {
	s, v := p.session, p.findVolume(greeting.Volume)
	if s == nil || s.id != greeting.Session || !s.isReady || p.machine.IsPrimary() || v == nil {
		connection.Close()
		return
	}
	// The primary notices a failed link too, and decides what follows.
	v.Post(func() {
		v.Attach(connection, false, func(err error) { p.logLinkFailure(err) })
	})
}
