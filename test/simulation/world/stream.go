package world

import (
	"io"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/transport"
)

// endpoint is one end of a connection. It implements transport.Connection and transport.Stream.
type endpoint struct {
	world    *World
	process  *Process
	peer     *endpoint
	header   transport.ConnectionHeader
	executor *Executor
	onReady  func()

	input      byteQueue
	inputError error
	// isInputAwaited is set by an empty Read. Only then does input cause onReady.
	isInputAwaited bool
	isNotifying    bool
	isClosed       bool

	// output holds the bytes that have not arrived. Its first sentCount are in transit.
	output    byteQueue
	sentCount int
	// hasWritten means that Write was called, even after a reset.
	hasWritten bool
	// isSending means that an arrival is scheduled, or the endpoint is stalled.
	isSending    bool
	wasCongested bool
	// isShutDown means that the endpoint accepts no more data in either direction.
	isShutDown bool
	// finalError is what the peer reads after output. It is nil once it has arrived.
	finalError error
	// bootCount identifies the boot of the host in which the connection exists.
	bootCount int

	boundArrive, boundNotify func()
}

// byteQueue is a FIFO of bytes.
type byteQueue []byte

// drop removes the first count bytes, and keeps the capacity of a queue that becomes empty.
func (q *byteQueue) drop(count int) {
	if count == len(*q) {
		*q = (*q)[:0]
	} else {
		*q = (*q)[count:]
	}
}

func newEndpoint(process *Process, header transport.ConnectionHeader) *endpoint {
	end := &endpoint{world: process.world, process: process, header: header, bootCount: process.Host.bootCount}
	end.boundArrive, end.boundNotify = end.arrive, end.runOnReady
	process.endpoints = append(slices.DeleteFunc(process.endpoints, func(old *endpoint) bool { return old.isShutDown }), end)
	return end
}

func (e *endpoint) Open(_ eventloop.Executor, onReady func()) transport.Stream {
	if e.executor != nil || e.isClosed {
		panic("world: Connection.Open was called after Open or Close")
	}
	e.executor, e.onReady = e.process.getCurrentExecutor("Connection.Open"), onReady
	e.notify()
	return e
}

func (e *endpoint) Read(buffer []byte) (int, error) {
	e.executor.assertCurrent("Stream.Read")
	if e.isClosed {
		return 0, io.ErrClosedPipe
	}
	if len(e.input) == 0 {
		e.isInputAwaited = true
		return 0, e.inputError
	}
	count := copy(buffer, e.input)
	e.input.drop(count)
	if sender := e.peer; sender.wasCongested && !sender.isBufferFull() {
		sender.wasCongested = false
		sender.notify()
	}
	return count, nil
}

func (e *endpoint) Write(data []byte) {
	e.executor.assertCurrent("Stream.Write")
	e.hasWritten = true
	if e.isShutDown {
		return
	}
	e.world.AddToHash(xxh3.Hash(data))
	e.output = append(e.output, data...)
	e.wasCongested = e.wasCongested || e.isBufferFull()
	e.send()
}

// Flush has no effect: output leaves after a random delay in any case.
func (e *endpoint) Flush() bool { return len(e.output) == 0 }

func (e *endpoint) IsCongested() bool {
	e.executor.assertCurrent("Stream.IsCongested")
	return e.isBufferFull()
}

func (e *endpoint) isBufferFull() bool {
	return len(e.output)+len(e.peer.input) >= e.world.config.StreamBufferSize
}

func (e *endpoint) Close() {
	if e.executor != nil {
		e.executor.assertCurrent("Stream.Close")
	}
	e.isClosed = true
	e.shutDown(e.world.config.StreamBufferSize, io.EOF)
}

// abort ends the connection after a random prefix of the output.
func (e *endpoint) abort() {
	var finalError error
	if e.process.Host.isOn {
		finalError = unix.ECONNRESET
	}
	e.shutDown(e.world.noise.IntN(2*len(e.output)+1), finalError)
}

// shutDown keeps at most keptCount bytes of the output, and sends finalError after them.
func (e *endpoint) shutDown(keptCount int, finalError error) {
	if e.isShutDown {
		return
	}
	e.isShutDown, e.finalError = true, finalError
	e.output = e.output[:min(len(e.output), keptCount)]
	e.send()
}

func (e *endpoint) send() {
	if !e.isSending && (len(e.output) > 0 || e.finalError != nil) {
		e.isSending, e.sentCount = true, len(e.output)
		e.world.After(e.world.DrawDelay(e.world.config.NetworkDelay), e.boundArrive)
	}
}

// isLost reports that the host has lost power since the connection was established.
func (e *endpoint) isLost() bool {
	return !e.process.Host.isOn || e.process.Host.bootCount != e.bootCount
}

// arrive moves the bytes in transit, or a prefix of them, to the peer.
func (e *endpoint) arrive() {
	w, network, peer := e.world, e.world.Network, e.peer
	sender := e.process.Host.Node
	if network.isCut[sender] || network.isControlCut[sender] && e.header.LinkID == 0 || network.isLinkCut[sender] && e.header.LinkID != 0 || !peer.process.Host.isOn {
		if e.isLost() {
			e.output, e.finalError, e.isSending = nil, nil, false
		} else {
			network.stalled = append(network.stalled, e)
		}
		return
	}
	e.isSending = false
	if peer.isShutDown {
		// The peer's kernel answers a segment for an unknown connection with a reset.
		if len(e.output) > 0 && e.inputError == nil && peer.finalError == nil {
			peer.finalError = unix.ECONNRESET
			peer.send()
		}
		e.output, e.finalError = nil, nil
		return
	}
	count := min(e.sentCount, len(e.output))
	if count > 1 && w.drawNoise(w.config.FragmentRate) {
		count = 1 + w.noise.IntN(count-1)
	}
	if count > 0 {
		if e.header.LinkID != 0 && w.drawNoise(network.BitFlipRate) {
			w.Tracef("network: bit flip on connection %+v from %s", e.header, e.process.Host.Node)
			network.BitFlipCount++
			network.FailedAt = w.Now()
			w.flipBit(e.output[:count])
		}
		peer.receive(e.output[:count])
		e.output.drop(count)
	}
	if len(e.output) == 0 && e.finalError != nil {
		peer.fail(e.finalError)
		e.finalError = nil
	}
	e.send()
}

func (e *endpoint) receive(data []byte) {
	if e.world.IsTracing() {
		e.world.Tracef("%s: %d bytes arrive on connection %+v", e.process.Host.Node, len(data), e.header)
	}
	e.input = append(e.input, data...)
	if e.isInputAwaited {
		e.isInputAwaited = false
		e.notify()
	}
}

func (e *endpoint) fail(err error) {
	if e.inputError == nil {
		e.inputError = err
		e.notify()
	}
}

func (e *endpoint) notify() {
	if e.executor != nil && !e.isNotifying {
		e.isNotifying = true
		e.executor.Post(e.boundNotify)
	}
}

func (e *endpoint) runOnReady() {
	e.isNotifying = false
	if !e.isClosed {
		e.onReady()
	}
}
