package forward

import (
	"errors"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/token"
)

var (
	errReplaced  = errors.New("the peer has opened a new connection")
	errNotDialed = errors.New("the peer has not connected to listen_address")
	errDemoted   = errors.New("this node's promotion has ended")
)

// server is the primary's end of a lane. It runs on the lane's loop.
//
// It has one connection, which ends at the next one and with the promotion. The client sends nothing before a
// frameReady, so a connection that is accepted late has no requests. Those of an ended connection never start.
//
// Each request gets a buffer of Options.ServerPools, so that no volume's device can stop the reading. The peer's
// own pool and its quota for each volume bound what it sends.
type server struct {
	options  *Options
	executor eventloop.Executor
	accounts accounts
	// volumes leads to each volume's feeder, and inbox back.
	volumes map[uint64]*mailbox
	inbox   *mailbox
	// executeCall calls done on this loop.
	executeCall func(c *connection, call []byte, done func(reply []byte, err error))

	// While isEnabled is false, connection waits unanswered for this node's promotion.
	isEnabled  bool
	connection *connection
	// announcement is the latest of this promotion, and unsentAnnouncement is that until connection has had it.
	announcement, unsentAnnouncement []byte
	// incoming is the operation whose payload is awaited.
	incoming     *operation
	requestCount uint64
	results      fifo.Queue[*operation]
	free         []*operation
}

func newServer(options *Options, executor eventloop.Executor) *server {
	s := &server{options: options, executor: executor, volumes: map[uint64]*mailbox{}}
	s.accounts = options.ServerPools.newAccounts((*bufferpool.Pool).NewUnlimitedAccount, executor)
	s.inbox = newBatchingMailbox(s.executor, func(operations []*operation) {
		s.results.PushAll(operations)
		s.sendResults()
	})
	return s
}

// newVolumeMailbox returns an element for volumes. Any goroutine may call it.
func (s *server) newVolumeMailbox(executor eventloop.Executor, gate *token.Gate) *mailbox {
	f := &feeder{executor: executor, gate: gate, onResult: s.inbox.send}
	f.isCancelled = func(op *operation) bool { return op.connection.isClosed.Load() }
	return newMailbox(executor.Post, f.pushAll)
}

func (s *server) enable() {
	s.isEnabled = true
	s.announceReady()
}

func (s *server) disable() {
	s.closeConnection(errDemoted)
	s.isEnabled, s.announcement = false, nil
}

func (s *server) setAnnouncement(announcement []byte) {
	s.announcement, s.unsentAnnouncement = announcement, announcement
	s.announceReady()
}

func (s *server) acceptConnection(accepted transport.Connection) {
	s.closeConnection(errReplaced)
	s.connection, s.unsentAnnouncement = openConnection(s.executor, accepted, s.handleReady), s.announcement
	s.announceReady()
}

func (s *server) announceReady() {
	if s.isEnabled && s.connection != nil && !s.connection.stream.IsCongested() {
		s.connection.sendFrame(header{frameType: frameReady, id: s.options.Instances.Self}, s.unsentAnnouncement)
		s.unsentAnnouncement = nil
	}
}

func (s *server) closeConnection(reason error) {
	if s.connection == nil {
		return
	}
	if s.isEnabled {
		s.options.logClosure(reason)
	}
	s.connection.close()
	s.connection = nil
	if s.incoming != nil {
		s.freeOperation(s.incoming)
		s.incoming = nil
	}
	s.sendResults()
}

func (s *server) handleReady() {
	if s.connection == nil {
		return
	}
	if err := s.connection.receiveFrames(s); err != nil {
		s.closeConnection(err)
	}
	s.sendResults()
}

func (s *server) getPayloadBuffer(h *header) (buffer []byte, isReady bool, err error) {
	switch {
	case !s.isEnabled || h.frameType != frameCall && h.frameType != frameRequest:
		return nil, false, h.newError("unexpected")
	case h.frameType == frameCall:
		return make([]byte, h.payloadLength), true, nil
	case s.incoming == nil:
		s.incoming = s.newOperation(h)
		s.accounts.get(h.op).Acquire(&s.incoming.claim)
	}
	op := s.incoming
	if len(op.claim.Buffer) < op.claim.Size {
		return nil, false, nil
	}
	op.buffer = op.claim.Buffer[:op.claim.Size]
	return op.buffer[:h.payloadLength], true, nil
}

func (s *server) newOperation(h *header) (op *operation) {
	if last := len(s.free) - 1; last >= 0 {
		op, s.free = s.free[last], s.free[:last]
	} else {
		op = &operation{}
		op.bindCallbacks()
		op.claim.OnGrant = func() { s.executor.Defer(s.handleReady) }
	}
	h.fillRequest(&op.Request)
	op.connection, op.frameID, op.claim.Size = s.connection, h.id, op.getDataLength()
	return op
}

func (s *server) freeOperation(op *operation) {
	s.accounts.get(op.Op).Release(&op.claim)
	op.connection = nil
	s.free = append(s.free, op)
}

func (s *server) handleFrame(h *header, payload []byte) error {
	if h.frameType == frameCall {
		c, id := s.connection, h.id
		s.executeCall(c, payload, func(reply []byte, err error) {
			if c == s.connection {
				c.sendFrame(header{frameType: frameReply, id: id, status: encodeStatus(err)}, reply)
			}
		})
		return nil
	}
	op := s.incoming
	s.incoming = nil
	s.requestCount++
	if volume := s.volumes[h.volumeID]; volume != nil {
		volume.send(op)
		return nil
	}
	op.Err = block.ErrUnavailable
	s.results.Push(op)
	return nil
}

// sendResults drops those of ended connections.
func (s *server) sendResults() {
	c, hasSent := s.connection, false
	for s.results.Len() > 0 && (c == nil || !c.stream.IsCongested()) {
		op := s.results.Pop()
		if op.connection == c {
			h := header{frameType: frameResult, id: op.frameID, status: encodeStatus(op.Err)}
			c.sendFrame(h, getResultPayload(op))
			hasSent = true
		}
		s.freeOperation(op)
	}
	if hasSent {
		c.stream.Flush()
	}
}

func getResultPayload(op *operation) []byte {
	switch {
	case op.Err == nil && op.Op == block.OpRead:
		return op.buffer
	case op.Err == nil && op.Op == block.OpExtents:
		return encodeExtents(op.Extents)
	default:
		return nil
	}
}
