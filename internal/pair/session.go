package pair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"twindisk/internal/membership"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/transport"
	"twindisk/internal/wire"
)

var errMembershipChanged = errors.New("the membership has changed")

// session is one control connection, and the volume links that belong to it. Any
// failure of any of them ends all of them.
type session struct {
	id      uint64
	channel wire.Channel
	hello   membership.Hello
	plan    membership.Plan
	// isAccepted means that the greetings led to a plan. isReady means that the
	// primary has linked every volume, or that the secondary accepts links.
	isAccepted, isReady bool
	// err is why the session ended.
	err error

	// receivedAt dates the latest input, and echoedAt the latest message known to have reached the secondary.
	receivedAt, echoedAt time.Duration
	// frameAt is a lower bound on the time of the latest frame on a volume's link.
	frameAt time.Duration
	// echo is the SentAt of the peer's latest message.
	echo          time.Duration
	peerDiskStall time.Duration
	announcedTerm uint64
	// peerLacksWitness is the LacksWitness of the peer's latest message.
	peerLacksWitness bool

	lastRequestID uint64
	replies       map[uint64]*wire.Reply
}

func (p *Pair) openSession(id uint64, connection transport.Connection) {
	s := &session{id: id, hello: p.machine.GetHello(), receivedAt: p.Now(), replies: map[uint64]*wire.Reply{}}
	s.channel.Stream = connection.Open(p.Executor, func() { p.receive(s) })
	s.channel.Send(&wire.Message{Hello: &s.hello, Settings: p.listSharedSettings()})
	p.session = s
}

func (p *Pair) closeSession(s *session, err error) {
	if s.err != nil {
		return
	}
	s.err, p.session = err, nil
	s.channel.Stream.Close()
	if s.isAccepted {
		p.machine.Disconnect()
		for _, v := range p.volumes {
			v.Post(v.Detach)
		}
	}
	if s.isReady {
		p.redialDelay = 0
		p.reconnectCount++
	} else if errors.Is(err, membership.ErrRetry) {
		p.redialDelay = minRedialDelay
	}
	p.noteConnectProblem(err)
	p.scheduleRedial()
	p.Defer(p.step)
}

// failSession ends the session because of err, and backs off if a disk was the cause.
func (p *Pair) failSession(s *session, err error) {
	if s.err == nil && errors.Is(err, replication.ErrPeerFailure) {
		p.machine.ReportPeerFailure(p.Now())
		p.delayReconnect()
	}
	p.closeSession(s, err)
}

func (p *Pair) logLinkFailure(err error) {
	level := slog.LevelDebug
	if errors.Is(err, wire.ErrDigest) {
		level = slog.LevelError
	}
	p.logger.Log(context.Background(), level, "a volume's link failed", "error", err)
}

func (p *Pair) leaveSession(s *session, message *wire.Message) {
	p.send(s, message)
	p.closeSession(s, fmt.Errorf("this node has left: %s", message.Goodbye))
}

func (p *Pair) send(s *session, message *wire.Message) {
	if s.err != nil || !s.isAccepted {
		return
	}
	message.SentAt, message.Echo, message.DiskStall = p.Now(), s.echo, p.diskStall
	message.LacksWitness = p.witnessErr != nil
	s.channel.Send(message)
}

// announceRecord tells the peer of each record that this node has stored.
func (p *Pair) announceRecord() {
	if s, record := p.session, p.stored.Membership.Record; s != nil && s.isAccepted && record.Term > s.announcedTerm {
		s.announcedTerm = record.Term
		p.send(s, &wire.Message{Record: &record})
	}
}

// watchSession runs on every tick. peerStall is the age of the oldest request that the peer has not answered.
func (p *Pair) watchSession(s *session, peerStall, now time.Duration) {
	options, isPrimary := &p.options, p.machine.IsPrimary()
	timeout := options.TakeoverTimeout
	if isPrimary && s.isAccepted {
		timeout = options.PeerTimeout
		p.send(s, &wire.Message{})
	}
	// A saturated link drops heartbeats, and TCP then delays them for seconds. Meanwhile the
	// frames on the volumes' links show that the peer is alive, and postpone a takeover.
	if s.isReady && p.shared.LinkFrames.IsCurrent() {
		s.frameAt = now - p.getTickInterval()
		if !isPrimary && s.receivedAt < s.frameAt {
			p.machine.RecordContact(now)
		}
	}
	overdue := now - s.receivedAt - timeout
	if isPrimary && s.isAccepted {
		overdue = max(overdue, now-s.echoedAt-2*timeout)
	}
	switch {
	case overdue > 0 && now-s.frameAt > timeout:
		p.closeSession(s, fmt.Errorf("the peer has not answered for %v", timeout))
	case overdue > options.DiskTimeout:
		p.closeSession(s, fmt.Errorf("the control connection has been stuck for over %v", timeout+options.DiskTimeout))
	// When both disks are slow, excluding one of them gains nothing.
	case s.peerDiskStall > options.DiskTimeout && p.diskStall < options.DiskTimeout/5:
		p.failSession(s, fmt.Errorf("%w: an operation has been pending for over %v", replication.ErrPeerFailure, options.DiskTimeout))
	case s.isReady && peerStall > 2*options.DiskTimeout && s.peerDiskStall == 0 && p.diskStall == 0:
		p.closeSession(s, fmt.Errorf("a volume's link has been stuck for over %v", 2*options.DiskTimeout))
	}
}

func (p *Pair) receive(s *session) {
	receivedBytes := s.channel.ReceivedBytes
	for s.err == nil {
		message, err := s.channel.Receive()
		if s.channel.ReceivedBytes != receivedBytes {
			s.receivedAt = p.Now()
		}
		if message == nil && err == nil {
			break
		}
		if err == nil {
			err = p.handleMessage(s, message)
		}
		if err != nil {
			p.failSession(s, err)
		}
	}
	p.step()
}

func (p *Pair) handleMessage(s *session, message *wire.Message) error {
	if !s.isAccepted {
		return p.handleHello(s, message.Hello, message.Settings)
	}
	if message.Record != nil {
		p.machine.Adopt(*message.Record, p.Now())
	}
	if !p.machine.HasSession() {
		return errMembershipChanged
	}
	p.machine.RecordContact(p.Now())
	p.machine.ConfirmRecord(message.Echo)
	s.echo, s.peerDiskStall, s.peerLacksWitness = message.SentAt, message.DiskStall, message.LacksWitness
	if !p.machine.IsPrimary() {
		p.send(s, &wire.Message{})
	} else if message.Echo > 0 {
		s.echoedAt = max(s.echoedAt, message.Echo)
		p.shared.LeaseExpiry.Store(int64(p.machine.RenewLease(message.Echo)))
	}
	switch {
	case message.Goodbye == wire.DiskFailed:
		if !message.IsDiskFull {
			p.machine.RecordPeerDiskFailure()
		}
		return fmt.Errorf("%w, and it has left", replication.ErrPeerFailure)
	case message.Goodbye != "":
		p.machine.ReportPeerDown(p.Now())
		return errors.New("the peer is stopping")
	case message.Request != nil:
		p.Go(func(t *task.Task) { p.handleCall(t, s, message.Request) })
	case message.Reply != nil:
		s.replies[message.Reply.ID] = message.Reply
	case message.Resolution != nil:
		p.queueResolution(*message.Resolution)
	case message.Reports != nil:
		p.queueReports(message.Reports, false)
	}
	return nil
}

func (p *Pair) handleHello(s *session, hello *membership.Hello, peerSettings map[string]string) (err error) {
	if hello == nil || hello.Node != p.options.Self.Peer() {
		return errors.New("the peer did not identify itself as the other node of the pair")
	}
	if s.plan, err = p.machine.Connect(s.hello, *hello, p.Now()); err != nil {
		return err
	}
	s.isAccepted, s.echoedAt, s.announcedTerm, p.connectProblem = true, p.Now(), s.hello.State.Record.Term, ""
	p.peerCheckpointFloor = hello.State.Checkpoint
	p.logger.Info("connected to the peer", "resync", s.plan.Resync, "source", s.plan.Source)
	p.compareSettings(peerSettings)
	if p.machine.IsPrimary() && !s.plan.AwaitsNewTerm {
		p.Go(func(t *task.Task) { p.runPrimarySession(t, s) })
	}
	return nil
}
