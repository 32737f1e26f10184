// Package vhostuser serves a block.Device to a VM as a vhost-user-blk back end.
//
// Control messages are handled by one goroutine per connection. Requests are
// handled on the volume's event loop, which alone accesses guest memory. Neither
// the guest nor the front end is trusted: a protocol violation ends its connection.
package vhostuser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twindisk/internal/block"
	"twindisk/internal/eventloop"
	"twindisk/internal/socket"
)

const (
	// handshakeTimeout is how long a front end of unknown tenure keeps others out.
	// A stale VM whose guest has stopped the device would otherwise do so forever.
	handshakeTimeout   = time.Second
	socketMode         = 0o660
	minWarningInterval = 10 * time.Second
)

var (
	errAlreadyAttached = errors.New("another front end is attached")
	errReplaced        = errors.New("the front end did not show its tenure before another one connected")
)

// Options configures a Server.
type Options struct {
	// Path names the socket. Its directory must exist.
	Path string
	// Loop is the loop of Device. It must stay open until Close returns.
	Loop   *eventloop.Loop
	Device block.Device
	// Serial is the disk's serial number. Guests see its first 20 bytes.
	Serial string
	// Tenure identifies this node's unbroken period as primary. It must stay the
	// same when the daemon restarts. A VM that attached under another one is refused.
	Tenure [16]byte
	// Attach, if not nil, is called off the loop for each connection, and its error
	// refuses it. detach is called once the connection's last request is complete.
	Attach func() (detach func(), err error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Server serves one front end at a time on a Unix socket.
type Server struct {
	options     Options
	serial      [serialLength]byte
	listener    *net.UnixListener
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	isSuspended atomic.Bool

	warningLimit rate.Sometimes

	device *device // Belongs to the loop. Nil without a connection.
}

// Listen creates the socket with mode 0660, replacing a stale one, and starts to
// serve. It must be called off the loop.
func Listen(options Options) (*Server, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	options.Logger = options.Logger.With("socket", options.Path)
	listener, err := socket.ListenUnix(options.Path, socketMode)
	if err != nil {
		return nil, fmt.Errorf("create vhost-user socket %s: %w", options.Path, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{options: options, listener: listener, cancel: cancel, warningLimit: rate.Sometimes{Interval: minWarningInterval}}
	copy(s.serial[:], options.Serial)
	s.goroutines.Go(func() { s.acceptConnections(ctx) })
	return s, nil
}

// NotifyResize tells the guest that Device.Size has grown. Any goroutine may call it.
func (s *Server) NotifyResize() {
	s.options.Loop.Post(func() {
		if s.device != nil {
			s.device.announceCapacity()
		}
	})
}

// Suspend prepares for a daemon restart. From now on no request is taken from the
// guest, and one that fails stays in flight for the next daemon instead of being
// reported. Any goroutine may call it. Only Close may follow.
func (s *Server) Suspend() {
	s.isSuspended.Store(true)
	s.options.Loop.Post(func() {
		if s.device != nil {
			s.device.abandonUnsubmitted()
		}
	})
}

// Close removes the socket, closes the connection and waits for the submitted
// requests, whose results the guest no longer receives. It must be called off the loop.
func (s *Server) Close() {
	s.cancel()
	_ = s.listener.Close() // Fails only if it is already closed.
	s.goroutines.Wait()
}

func (s *Server) acceptConnections(ctx context.Context) {
	var previous *connection
	socket.Serve(s.listener.AcceptUnix, s.options.Logger, func(accepted *net.UnixConn) {
		err := awaitPreviousConnection(previous)
		if err == nil {
			previous, err = s.startConnection(ctx, accepted)
		}
		if err != nil {
			s.logWarning("refused a vhost-user front end", err)
			_ = accepted.Close()
		}
	})
}

// awaitPreviousConnection fails at once if previous is in use. If previous is ending, it
// waits for its requests, so that none can overwrite a write of its successor.
func awaitPreviousConnection(previous *connection) error {
	if previous == nil {
		return nil
	}
	if !previous.isEnding() {
		if previous.isCurrent.Load() || time.Since(previous.acceptTime) < handshakeTimeout {
			return errAlreadyAttached
		}
		previous.disconnect(errReplaced)
	}
	<-previous.done
	return nil
}

func (s *Server) startConnection(ctx context.Context, accepted *net.UnixConn) (*connection, error) {
	peerPID, err := getPeerPID(accepted)
	if err != nil {
		return nil, err
	}
	detach := func() {}
	if s.options.Attach != nil {
		if detach, err = s.options.Attach(); err != nil {
			return nil, err
		}
	}
	ctx, disconnect := context.WithCancelCause(ctx)
	c := &connection{
		options: &s.options, socket: accepted, device: newDevice(s, disconnect), peerPID: peerPID, acceptTime: time.Now(),
		disconnect: disconnect, done: make(chan struct{}), regions: map[uint64]mapping{},
	}
	s.goroutines.Go(func() {
		defer close(c.done)
		defer detach()
		s.logDisconnection(peerPID, c.serve(ctx))
	})
	return c, nil
}

func (s *Server) logDisconnection(peerPID int32, cause error) {
	for _, normalCause := range []error{io.EOF, context.Canceled, unix.ECONNRESET, unix.EPIPE} {
		if errors.Is(cause, normalCause) {
			s.options.Logger.Debug("vhost-user connection closed", "pid", peerPID)
			return
		}
	}
	s.logWarning("disconnected a vhost-user front end", fmt.Errorf("process %d: %w", peerPID, cause))
}

// logWarning limits its rate, because a refused front end reconnects indefinitely.
func (s *Server) logWarning(text string, err error) {
	level := slog.LevelDebug
	s.warningLimit.Do(func() { level = slog.LevelWarn })
	s.options.Logger.Log(context.Background(), level, text, "error", err)
}
