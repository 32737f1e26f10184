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
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/drain"
	"twindisk/internal/serve/fdstore"
)

const (
	// handshakeTimeout is how long a front end without a grant keeps others out.
	// A stale VM whose guest has stopped the device would otherwise do so forever.
	handshakeTimeout = time.Second
	// silenceTimeout is how long a hypervisor may take to begin its handshake. QEMU begins at once.
	silenceTimeout = 5 * time.Second
	// drainTimeout bounds the wait for the requests of a front end that has closed its socket.
	drainTimeout       = 5 * time.Second
	socketMode         = 0o660
	minWarningInterval = 10 * time.Second
)

var (
	errAlreadyAttached = errors.New("another front end is attached")
	errReplaced        = errors.New("the front end did not attach before another one connected")
)

// Options configures a Server.
type Options struct {
	// Path and the optional QualifiedPath name the sockets of the volume's plain and qualified name. Their directory must exist.
	Path, QualifiedPath string
	// Loop is the loop of Device. It must stay open until Close returns.
	Loop   *eventloop.Loop
	Device block.Device
	// Barrier is shared by all connections to Device. It may be nil if no other server has Device.
	Barrier *drain.Barrier
	// Serial is the disk's serial number. Guests see its first 20 bytes.
	Serial string
	// Name is the volume's qualified name.
	Name string
	// AcquireGrant decides whether a front end may attach. Only one that isBoot may get a new token.
	AcquireGrant func(ctx context.Context, client attachment.Client, isBoot bool) (Grant, error)
	// CheckUser, if not nil, is called first for each new connection, and its error refuses it.
	CheckUser func(userID, pid int) error
	// CheckReady, if not nil, is called off the loop for each new connection, and its error refuses it.
	CheckReady func(client attachment.Client) error
	// Store, if not nil, keeps the connection of a hypervisor for the next Server of the volume.
	Store *fdstore.Store
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Server serves one front end at a time on Unix sockets.
type Server struct {
	options     Options
	serial      [serialLength]byte
	listeners   []*net.UnixListener
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	isSuspended atomic.Bool

	warningLimit rate.Sometimes

	// acceptMutex guards latest, the connection that was accepted last on either socket.
	acceptMutex sync.Mutex
	latest      *connection
	// current is latest until that has ended.
	current atomic.Pointer[connection]

	device *device // Belongs to the loop. Nil without a connection.
}

// Listen creates the sockets with mode 0660, replacing stale ones, and starts to
// serve. It must be called off the loop.
func Listen(options Options) (*Server, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	options.Logger = options.Logger.With("socket", options.Path)
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{options: options, cancel: cancel, warningLimit: rate.Sometimes{Interval: minWarningInterval}}
	copy(s.serial[:], options.Serial)
	for _, path := range []string{options.Path, options.QualifiedPath} {
		if path == "" {
			continue
		}
		listener, err := socket.ListenUnix(path, socketMode)
		if err != nil {
			s.Close()
			return nil, fmt.Errorf("create vhost-user socket %s: %w", path, err)
		}
		s.listeners = append(s.listeners, listener)
	}
	if options.Store != nil {
		if err := s.restoreConnection(ctx); err != nil {
			options.Store.Disconnect(s.options.Name)
			s.logWarning("cannot restore a vhost-user connection", err)
		}
	}
	for _, listener := range s.listeners {
		s.goroutines.Go(func() { s.acceptConnections(ctx, listener, listener.Addr().String() == options.QualifiedPath) })
	}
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

// HasDeadDisk reports that the VM which owns the volume has reconnected its socket, but not its device, as
// QEMU 7.2 does after a close while the device was stopped. Any goroutine may call it.
func (s *Server) HasDeadDisk() bool {
	c := s.current.Load()
	return c != nil && c.client.IsHypervisor && c.isGranted.Load() &&
		!c.hasHandshake.Load() && time.Since(c.acceptTime) > silenceTimeout
}

// WaitForEndingConnection lets another client follow a VM that has just closed its socket.
func (s *Server) WaitForEndingConnection() {
	if c := s.current.Load(); c != nil && socket.IsClosed(c.socket) {
		select {
		case <-c.done:
		case <-time.After(drainTimeout):
		}
	}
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

// Close removes the sockets, closes the connection unless it is in Options.Store, and waits for
// the submitted requests, whose results the guest no longer receives. It must be called off the loop.
func (s *Server) Close() {
	s.cancel()
	for _, listener := range s.listeners {
		_ = listener.Close() // Fails only if it is already closed.
	}
	s.goroutines.Wait()
}

func (s *Server) acceptConnections(ctx context.Context, listener *net.UnixListener, isQualified bool) {
	socket.Serve(listener.AcceptUnix, s.options.Logger, func(accepted *net.UnixConn) {
		if err := s.admitConnection(ctx, incoming{socket: accepted, isQualified: isQualified}); err != nil {
			s.logWarning("refused a vhost-user front end", err)
			_ = accepted.Close()
		}
	})
}

// admitConnection checks the user first, so that a refused one can neither delay nor replace the volume's VM.
func (s *Server) admitConnection(ctx context.Context, source incoming) error {
	pid, userID, err := socket.GetPeerIDs(source.socket)
	if err == nil && s.options.CheckUser != nil {
		err = s.options.CheckUser(userID, pid)
	}
	if err != nil {
		return err
	}
	s.acceptMutex.Lock()
	defer s.acceptMutex.Unlock()
	if err = awaitPreviousConnection(s.latest); err == nil {
		s.latest, err = s.startConnection(ctx, source)
	}
	return err
}

// awaitPreviousConnection fails if previous is in use. If previous is ending, it
// waits for its requests, so that none can overwrite a write of its successor.
//
// It also waits for the outcome of a handshake. The successor may be the volume's VM, which a refusal could cost its disk.
func awaitPreviousConnection(previous *connection) error {
	if previous == nil {
		return nil
	}
	if !previous.isGranted.Load() {
		select {
		case <-previous.done:
		case <-time.After(handshakeTimeout - time.Since(previous.acceptTime)):
		}
	}
	if !socket.IsClosed(previous.socket) {
		if previous.isGranted.Load() {
			return errAlreadyAttached
		}
		previous.disconnect(errReplaced)
	}
	<-previous.done
	return nil
}

// incoming is a connection that has been accepted, or restored with items from Options.Store.
type incoming struct {
	socket                  *net.UnixConn
	isQualified, isRestored bool
	items                   []fdstore.Item
}

func (s *Server) startConnection(ctx context.Context, source incoming) (*connection, error) {
	accepted := source.socket
	peerPID, pidErr := socket.GetPeerPID(accepted)
	fd, err := socket.GetFD(accepted)
	if err = errors.Join(pidErr, err); err != nil {
		return nil, err
	}
	isClosed := func() bool { return socket.IsClosed(accepted) }
	client := attachment.IdentifyClient(peerPID)
	client.AssumeHypervisor()
	client.UsesQualifiedName = source.isQualified
	isStored := source.isRestored || s.options.Store != nil && client.IsHypervisor
	// The next daemon serves a VM that reconnects while this one stops.
	if s.isSuspended.Load() && !isStored {
		return nil, errors.New("the volume is no longer served")
	}
	if s.options.CheckReady != nil && !source.isRestored {
		if err := s.options.CheckReady(client); err != nil {
			return nil, err
		}
	}
	ctx, disconnect := context.WithCancelCause(ctx)
	granted := &grantedDevice{Device: s.options.Device, volume: s.options.Device}
	backend := s.options.Barrier.NewConnection(granted, drain.Client{FD: fd, IsGranted: granted.isWritable, IsClosed: isClosed})
	c := &connection{
		socket: accepted, device: newDevice(s, backend, disconnect), acceptTime: time.Now(), startedQueues: map[uint32]bool{},
		disconnect: disconnect, done: make(chan struct{}), regions: map[uint64]guestRegion{}, isStored: isStored,
		client: client, backend: granted, ctx: ctx,
	}
	if isStored && !source.isRestored {
		if err := s.options.Store.Add(s.options.Name, fd, strconv.AppendBool(nil, source.isQualified)); err != nil {
			disconnect(err)
		}
	}
	if source.isRestored && isClosed() {
		// The VM has unplugged the disk while the volume had no Server. No queue may start, and the session ends as detached.
		fdstore.CloseItems(source.items)
		source.items = nil
		disconnect(io.EOF)
	}
	s.current.Store(c)
	s.goroutines.Go(func() {
		defer close(c.done)
		defer s.current.Store(nil)
		cause := c.serve(ctx, source.items)
		isClosedByPeer := errors.Is(cause, io.EOF) || errors.Is(cause, unix.ECONNRESET) || errors.Is(cause, unix.EPIPE)
		hasDetached := isClosedByPeer && !s.isSuspended.Load()
		if c.grant != nil {
			c.grant.Close(hasDetached)
		}
		if isClosedByPeer || errors.Is(cause, context.Canceled) {
			s.options.Logger.Debug("vhost-user connection closed", "pid", peerPID)
		} else if errors.Is(cause, errStaleMemory) {
			s.options.Logger.Info("closed a vhost-user connection", "pid", peerPID, "reason", errStaleMemory)
		} else {
			s.logWarning("disconnected a vhost-user front end", fmt.Errorf("process %d: %w", peerPID, cause))
		}
	})
	return c, nil
}

// logWarning limits its rate, because a refused front end reconnects indefinitely.
func (s *Server) logWarning(text string, err error) {
	level := slog.LevelDebug
	s.warningLimit.Do(func() { level = slog.LevelWarn })
	s.options.Logger.Log(context.Background(), level, text, "error", err)
}
