// Package transport carries authenticated, non-blocking byte streams between the
// two nodes of a pair.
package transport

import (
	"errors"

	"twindisk/internal/base/eventloop"
)

// ErrRefused reports that the peer's host is up and no node listens there.
var ErrRefused = errors.New("connection refused")

// IncompatibleError reports that the peer's daemon runs, and that the nodes cannot connect until one is changed.
type IncompatibleError struct{ Reason string }

func (e *IncompatibleError) Error() string { return e.Reason }

// ConnectionHeader is what the dialing node tells the accepting node about a connection.
type ConnectionHeader struct {
	// ControlID identifies the control connection that this connection belongs to.
	ControlID uint64
	// LinkID is 0 for the control connection, and otherwise numbers the connections of the link that replicates the volumes.
	LinkID uint64
}

// Network connects a node to its peer. Its callbacks run on any goroutine.
type Network interface {
	// Dial connects to the peer without blocking, and calls done once, within a timeout.
	Dial(header ConnectionHeader, done func(Connection, error))
	// Accept sets the receiver of the peer's connections. It is called once.
	Accept(receive func(ConnectionHeader, Connection))
}

// Connection is an established connection that no executor owns yet. Exactly one
// of its methods is called.
type Connection interface {
	// Open binds the connection to executor, and runs on it. onReady is called
	// soon after Open, and then whenever input arrives, congestion ends or the
	// stream fails. Calls may be spurious.
	Open(executor eventloop.Executor, onReady func()) Stream
	// Close discards the connection.
	Close()
}

// Stream is a non-blocking byte stream. Only its executor may use it.
type Stream interface {
	// Read copies available input into buffer. It returns 0 and nil when there is
	// none; only then is onReady guaranteed for later input. Any failure of the
	// stream, including a failed write or the peer's close, is returned here.
	Read(buffer []byte) (int, error)
	// Write copies all of data to the output, which is sent no later than the end
	// of the executor's current batch of events.
	Write(data []byte)
	// Flush sends the output now, as far as that does not block, and reports whether none remains.
	Flush() bool
	// IsCongested reports that the output buffer is full. Write still succeeds, but
	// the caller bounds memory by waiting for onReady.
	IsCongested() bool
	// Close sends what it can of the output without blocking, and closes the stream.
	// onReady is not called again.
	Close()
}
