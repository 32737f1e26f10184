package nbd

import (
	"cmp"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/drain"
)

const (
	// chunkCost is the memory of a chunk and its command, without data.
	chunkCost = 512
	// A socket's send buffer grows once the client has received more than the initial one holds. The larger one
	// lets a turn's large read replies fit, as far as net.core.wmem_max allows. Linux doubles both values.
	initialSendBufferSize = 32 << 10
	sendBufferSize        = 1 << 20
	// turnBudget bounds the bytes that a connection moves before it yields the loop.
	// Each command counts as commandCost bytes besides its data.
	turnBudget  = 512 << 10
	commandCost = 4 << 10
	// evictionInterval is the minimum, and half the maximum, of the time for which a
	// device buffer waits for the rest of a payload.
	evictionInterval = 5 * time.Millisecond
)

// connection is the transmission phase. Only its loop uses it.
//
// Device callbacks only record an event and schedule run, so no method is reentered,
// and all replies of a turn leave in one write.
//
// Device buffers are shared with other volumes, so a client must not be able to keep one. A result
// that the socket does not take, and a payload that arrives slowly, move to private memory, which the account bounds.
type connection struct {
	session
	loop    *eventloop.Loop
	device  *drain.Connection
	socket  *socket.Conn
	fd      int
	account *account
	// isSuspended belongs to the Server.
	isSuspended *atomic.Bool
	// idleFlag is nil unless the connection is in an fdstore.Store.
	idleFlag *atomic.Uint32
	share

	// statusLength bounds the range of a block status query for one extent. It is 0 before the first reply.
	statusLength int64
	// cachedExtents has the first extents from cachedOffset on. Its last one may be incomplete.
	cachedExtents []block.Extent
	cachedOffset  int64

	header       [requestHeaderSize]byte
	headerLength int
	// current is the command that is being received and split, and incoming its next chunk.
	current  *command
	incoming *chunk
	// payloadLength counts the received bytes of incoming. They are in spill, if that
	// is not nil, and otherwise in the device's buffer.
	payloadLength int
	spill         []byte
	// exclusive is a read of several chunks with a simple reply. Such a reply cannot be
	// interleaved with another, so the command runs alone.
	exclusive *command

	// completed lists the chunks whose OnDone has not been handled.
	completed []*chunk
	// replies lists the chunks whose result data is to be sent, in order.
	replies     []*chunk
	replyBuffer []byte
	chunkCount  int
	// resultBytes bounds the results of the unretired chunks.
	resultBytes int
	// sentBytes counts the results that were passed to the socket.
	sentBytes          int
	hasLargeSendBuffer bool

	budget                                    int
	evictionTick                              uint64
	runDeferred, resumePosted, evictionArmed  bool
	deferredRun, postedResume, evictionExpiry func()

	// inputEnded means that no request follows, and aborted that no reply does either.
	inputEnded, aborted, ended bool
	// hasDetached is set by NBD_CMD_DISC, and err is the reason for an abnormal end. They may be read once finished is closed.
	hasDetached bool
	err         error
	finished    chan struct{}
}

func newConnection(session session, account *account, isSuspended *atomic.Bool) *connection {
	c := &connection{
		session: session, account: account, isSuspended: isSuspended,
		loop: session.export.Loop, finished: make(chan struct{}),
	}
	c.deferredRun = func() {
		c.runDeferred = false
		c.run()
	}
	c.postedResume = func() {
		c.resumePosted = false
		c.resume()
	}
	c.evictionExpiry = c.evictPayload
	return c
}

func (c *connection) start(fd int) {
	c.account.connections[c] = struct{}{}
	c.fd, c.socket = fd, socket.Open(c.loop, fd, c.handleSocketEvent)
	c.socket.MarkRequestSource()
	backend := cmp.Or(c.export.ClientDevice, c.export.Device)
	c.device = c.export.Barrier.NewConnection(backend, drain.Client{FD: fd, IsGranted: c.export.IsWritable, IsClosed: c.isClosedByClient})
}

func (c *connection) handleSocketEvent() {
	if c.countHeldBytes() < c.chargedBytes { // The client has received output.
		c.stallTickCount = 0
	}
	if c.socket.HasHangUpEvent() && c.isClosedByClient() {
		c.abortClosed()
		c.deferRun()
	}
	c.resume()
}

// countHeldBytes returns the memory that the connection holds, or has been promised, for its client.
func (c *connection) countHeldBytes() int {
	heldBytes := c.chunkCount*chunkCost + c.resultBytes + len(c.spill)
	if c.spill == nil && c.incoming != nil && c.incoming.request.Op == block.OpWrite {
		heldBytes += int(c.incoming.request.Length)
	}
	if c.socket.IsCongested() { // Less output may leave without an event.
		heldBytes += c.socket.GetOutputLength()
	}
	return heldBytes
}

// isWaitingForClient reports that the connection holds memory which only its client can free.
func (c *connection) isWaitingForClient() bool {
	return c.socket.IsCongested() || c.spill != nil && (c.incoming == nil || c.payloadLength < len(c.spill))
}

// resume runs with a new budget. Completions do not renew it, because a device that
// completes requests within the turn would then never let the turn end.
func (c *connection) resume() {
	if !c.resumePosted {
		c.budget = turnBudget
		c.run()
	}
}

func (c *connection) deferRun() {
	if !c.runDeferred {
		c.runDeferred = true
		c.loop.Defer(c.deferredRun)
	}
}

// run makes all the progress that is possible now.
func (c *connection) run() {
	if c.ended {
		return
	}
	if c.isSuspended.Load() {
		c.abort(nil)
	}
	c.markBusy()
	c.handleCompletions()
	c.sendResults()
	for !c.inputEnded && c.budget > 0 && c.advanceInput() {
	}
	if !c.inputEnded && c.budget <= 0 && !c.resumePosted {
		c.resumePosted = true
		c.loop.Post(c.postedResume)
	}

	if c.inputEnded && c.chunkCount == 0 && c.socket.Flush() {
		c.socket.Close()
		c.ended = true
		c.account.remove(c)
		close(c.finished)
		return
	}
	c.updateIdleFlag()
	c.account.charge(c)
	if !c.evictionArmed && c.hasPartialPayload() {
		c.evictionArmed = true
		c.loop.After(evictionInterval, c.evictionExpiry)
	}
}

// abort closes the socket and drops every chunk that is not submitted.
func (c *connection) abort(err error) {
	if c.aborted || c.ended {
		return
	}
	c.aborted, c.inputEnded, c.err = true, true, err
	c.device.Close()
	c.socket.Close()
	if c.incoming != nil {
		c.retire(c.incoming)
		c.incoming = nil
	}
	for _, chunk := range c.replies {
		if chunk.queued = false; chunk.state != chunkSubmitted {
			c.retire(chunk)
		}
	}
	c.replies, c.spill = nil, nil
}

// newChunk returns the next chunk of command.
func (c *connection) newChunk(command *command) *chunk {
	next := c.account.freeChunks.get()
	if next == nil {
		next = allocateChunk()
	}
	next.connection, next.command, next.queued = c, command, false
	request := &next.request
	request.Op, request.Offset, request.Length = command.op, command.offset, command.getChunkLength()
	request.FUA = command.flags&flagFUA != 0 && (command.op == block.OpWrite || command.op == block.OpZero)
	request.KeepAllocated = command.flags&flagNoHole != 0
	command.chunkCount++
	c.chunkCount++
	c.resultBytes += next.getResultLimit()
	return next
}

func allocateChunk() *chunk {
	allocated := &chunk{}
	allocated.request.OnAdmit = func() {
		c := allocated.connection
		allocated.state, allocated.heldSince = chunkAdmitted, c.evictionTick
		c.deferRun()
	}
	allocated.request.OnDone = func() {
		c := allocated.connection
		c.completed = append(c.completed, allocated)
		c.deferRun()
	}
	return allocated
}

// admit requests a buffer for chunk if necessary, and reports whether it has one.
func (c *connection) admit(chunk *chunk) bool {
	if chunk.state == chunkUnadmitted {
		chunk.state, chunk.request.Err = chunkWaiting, nil
		if c.device.Admit(&chunk.request) {
			chunk.state, chunk.heldSince = chunkAdmitted, c.evictionTick
		}
	}
	return chunk.state == chunkAdmitted
}

func (c *connection) submit(chunk *chunk) {
	chunk.state, c.stallTickCount = chunkSubmitted, 0
	c.device.Submit(&chunk.request)
}

func (c *connection) release(chunk *chunk) {
	if chunk.state != chunkUnadmitted {
		c.device.Release(&chunk.request)
		chunk.state = chunkUnadmitted
	}
}

func (c *connection) handleCompletions() {
	// Release may complete another request, which extends the list.
	for index := 0; index < len(c.completed); index++ {
		chunk := c.completed[index]
		chunk.state = chunkComplete
		c.device.RecordCompletion(&chunk.request)
		switch {
		case chunk.queued:
		case chunk.hasResultData() && !c.aborted:
			c.queueResult(chunk)
		default:
			chunk.command.recordResult(chunk.request.Err)
			c.retire(chunk)
		}
	}
	c.completed = c.completed[:0]
}

// retire recycles a chunk that is not in progress on the device.
func (c *connection) retire(chunk *chunk) {
	c.resultBytes -= chunk.getResultLimit()
	c.release(chunk)
	c.account.freeChunks.put(chunk)
	c.chunkCount--
	chunk.command.chunkCount--
	c.finishIfDone(chunk.command)
}

// finishIfDone ends the reply to command and recycles it, unless chunks remain.
func (c *connection) finishIfDone(command *command) {
	if command.chunkCount > 0 || command == c.current || c.aborted {
		return
	}
	c.sendStatus(command)
	if command == c.exclusive {
		c.exclusive = nil
	}
	c.account.freeCommands.put(command)
}

// hasPartialPayload reports, between turns, that a device buffer waits for the client.
func (c *connection) hasPartialPayload() bool {
	return c.incoming != nil && c.incoming.state == chunkAdmitted && c.incoming.request.Op == block.OpWrite && c.spill == nil
}

// evictPayload releases a buffer that has waited since before the previous call.
func (c *connection) evictPayload() {
	c.evictionArmed = false
	if chunk := c.incoming; c.hasPartialPayload() && chunk.heldSince < c.evictionTick && !faultpoint.IsActive("payload-keeps-device-buffer") {
		c.spill = make([]byte, chunk.request.Length)
		copy(c.spill, chunk.request.Data[:c.payloadLength])
		c.release(chunk)
	}
	c.evictionTick++
	c.run()
}
