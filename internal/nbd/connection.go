package nbd

import (
	"time"

	"twindisk/internal/block"
	"twindisk/internal/eventloop"
	"twindisk/internal/socket"
)

const (
	// maxChunkCount and maxReadBytes bound a connection's unretired chunks.
	maxChunkCount = 1024
	maxReadBytes  = 4 << 20
	// turnBudget bounds the bytes that a connection moves before it yields the loop.
	// Each command counts as commandCost bytes besides its data.
	turnBudget  = 512 << 10
	commandCost = 4 << 10
	// evictionInterval is the minimum, and half the maximum, of the time for which a
	// device buffer waits for a client.
	evictionInterval = 100 * time.Millisecond
)

// connection is the transmission phase. Only its loop uses it.
//
// Device callbacks only record an event and schedule run, so no method is reentered,
// and all replies of a turn leave in one write.
//
// Device buffers are shared with other connections, so a client must not be able to
// keep one. A buffer that waits for the client is evicted: a partial payload moves to
// private memory, and an unsent read result is dropped and later read again.
type connection struct {
	session
	loop   *eventloop.Loop
	device block.Device
	socket *socket.Conn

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
	readBytes   int64

	freeCommands freeList[command]
	freeChunks   freeList[chunk]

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

func newConnection(session session) *connection {
	c := &connection{session: session, loop: session.export.Loop, device: session.export.Device, finished: make(chan struct{})}
	c.deferredRun = func() {
		c.runDeferred = false
		c.run()
	}
	c.postedResume = func() {
		c.resumePosted = false
		c.resume()
	}
	c.evictionExpiry = c.evictBuffers
	return c
}

func (c *connection) start(fd int) { c.socket = socket.Open(c.loop, fd, c.resume) }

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
		close(c.finished)
	} else if !c.evictionArmed && (c.incoming != nil || len(c.replies) > 0) && c.hasEvictableBuffer() {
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
	c.replies = nil
}

// newChunk returns the next chunk of command.
func (c *connection) newChunk(command *command) *chunk {
	next := c.freeChunks.get()
	if next == nil {
		next = c.allocateChunk()
	}
	next.command, next.queued = command, false
	request := &next.request
	request.Op, request.Offset, request.Length = command.op, command.offset, command.getChunkLength()
	request.FUA = command.flags&flagFUA != 0 && (command.op == block.OpWrite || command.op == block.OpZero)
	request.KeepAllocated = command.flags&flagNoHole != 0
	command.chunkCount++
	c.chunkCount++
	if command.op == block.OpRead {
		c.readBytes += request.Length
	}
	return next
}

func (c *connection) allocateChunk() *chunk {
	allocated := &chunk{}
	allocated.request.OnAdmit = func() {
		allocated.state, allocated.heldSince = chunkAdmitted, c.evictionTick
		c.deferRun()
	}
	allocated.request.OnDone = func() {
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
	chunk.state = chunkSubmitted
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
		chunk.state, chunk.heldSince = chunkComplete, c.evictionTick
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
	if chunk.request.Op == block.OpRead {
		c.readBytes -= chunk.request.Length
	}
	c.release(chunk)
	c.freeChunks.put(chunk)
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
	c.freeCommands.put(command)
}

func (c *connection) hasEvictableBuffer() bool {
	if c.incoming != nil && c.incoming.state == chunkAdmitted {
		return true
	}
	for _, chunk := range c.replies {
		if chunk.state == chunkComplete {
			return true
		}
	}
	return false
}

// evictBuffers releases the buffers that have waited since before the previous call.
func (c *connection) evictBuffers() {
	c.evictionArmed = false
	if chunk := c.incoming; chunk != nil && chunk.state == chunkAdmitted && chunk.heldSince < c.evictionTick &&
		chunk.request.Op == block.OpWrite && c.spill == nil {
		c.spill = make([]byte, chunk.request.Length)
		copy(c.spill, chunk.request.Data[:c.payloadLength])
		c.release(chunk)
	}
	for _, chunk := range c.replies {
		// Repeating a read is safe, because its command has not been answered.
		if chunk.state == chunkComplete && chunk.heldSince < c.evictionTick {
			chunk.command.recordResult(chunk.request.Err)
			c.release(chunk)
		}
	}
	c.evictionTick++
	c.run()
}
