// Package nbd serves volumes over the Network Block Device protocol on a Unix socket.
//
// A connection negotiates on its own goroutine, then moves to its export's event
// loop for transmission.
package nbd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/drain"
	"twindisk/internal/serve/fdstore"
)

const (
	// MaxConnections bounds the connections of a Server. A further one replaces a connection of the export that has the most.
	MaxConnections     = 4096
	negotiationTimeout = 10 * time.Second
	socketMode         = 0o660
)

// UnknownExportError says that an export does not exist. Any other error of Exports reaches the client as a refusal by policy.
type UnknownExportError string

func (e UnknownExportError) Error() string { return string(e) }

// Exports is the set of volumes that a Server offers. Any goroutine may call it.
type Exports interface {
	// ListNames returns the names of the exports that userID may see.
	ListNames(userID int) []string
	// LookUp fails if request names no export that the client may know of. It changes nothing, and does not wait.
	// It returns the keys of Export.Bitmaps.
	LookUp(request OpenRequest) (bitmapNames []string, err error)
	// Open returns the export that request names. The text of an error is sent to the client.
	Open(request OpenRequest) (Export, error)
}

// OpenRequest is a client's choice of an export.
type OpenRequest struct {
	Name string
	// PID identifies the client's process. It is 0 for a process outside this PID namespace.
	PID int
	// UserID is the effective user ID of that process.
	UserID int
	// IsQuery means that no transmission follows. Only Size and IsWritable of the Export are then used.
	IsQuery bool
	// IsRestored means that an earlier daemon has opened the export for this connection.
	IsRestored bool
	// HasAllocationContext means that the client has requested the metadata context base:allocation.
	HasAllocationContext bool
}

// Export is an open volume.
type Export struct {
	// Loop owns Device, and must run until Release.
	Loop   *eventloop.Loop
	Device block.Device
	// ClientDevice, if not nil, takes this connection's requests, and leads to Device. Limits apply to each Device.
	ClientDevice block.Device
	// Barrier is shared by all connections to Device. A read-only Device needs none.
	Barrier *drain.Barrier
	// Size is the capacity in bytes for the lifetime of the connection.
	Size int64
	// Bitmaps has the sets of changed extents that clients can select by name, in units of block.ExtentSize.
	// With Delta, base:allocation reports only the extents in that set as data or zeros. No set may change.
	Bitmaps map[string]*rangeset.Set
	Delta   *rangeset.Set
	// IsImmutable means that the content of Device never changes, so a list of its extents stays valid.
	IsImmutable bool
	// IsWritable decides the read-only flag, and is called on the loop before each write is submitted.
	IsWritable func() bool
	// OmitsReadOnlyFlag serves a client that may be reconnecting: QEMU 7.2 aborts if it then finds the flag. Its writes still fail.
	OmitsReadOnlyFlag bool
	// Store, if not nil, keeps the connection for the next daemon, under a name that begins with StorePrefix.
	Store       *fdstore.Store
	StorePrefix string
	// Context ends the connection when it is cancelled.
	Context context.Context
	// Release is called once, outside the loop, when the connection is gone and its
	// requests are finished. hasDetached means that the client has sent NBD_CMD_DISC.
	Release func(hasDetached bool)
}

// Server is a listening NBD server.
type Server struct {
	exports  Exports
	logger   *slog.Logger
	listener *Listener
	// warningLog keeps a connection flood from becoming a log flood.
	warningLog rate.Sometimes

	clients clientSet
	// isSuspended means that no reply may leave.
	isSuspended atomic.Bool
	// servedEntries has the names of the stored connections that this Server has taken.
	servedEntries sync.Map
}

// Listen serves exports on the Unix socket path, replacing a stale socket file.
func Listen(path string, exports Exports, logger *slog.Logger) (*Server, error) {
	server := &Server{exports: exports, logger: logger, warningLog: rate.Sometimes{First: 10, Interval: time.Second}}
	var err error
	if server.listener, err = server.ListenExport(path, ""); err != nil {
		return nil, err
	}
	return server, nil
}

// disconnectAll closes every current connection, and waits until its submitted requests
// are finished and its export is released. It must not be called on a loop, or with a
// lock that Exports or Release takes.
func (s *Server) disconnectAll() {
	clients := s.clients.list()
	for _, client := range clients {
		client.disconnect()
	}
	for _, client := range clients {
		<-client.finished
	}
}

// Suspend precedes a shutdown. It removes the socket and ends every connection, without a reply to any unfinished
// request. A client that reconnects then repeats those, whereas it would pass an error to its guest. Only Close may follow.
func (s *Server) Suspend() {
	s.isSuspended.Store(true)
	s.listener.Close()
	for _, client := range s.clients.list() {
		client.disconnect()
	}
}

// Close removes the socket, closes every connection, and waits for their requests.
func (s *Server) Close() {
	s.listener.Close()
	s.disconnectAll()
}

func (s *Server) startClient(conn *net.UnixConn, serve func(context.Context, *client) error) {
	ctx, cancel := context.WithCancel(context.Background())
	handle := &client{disconnect: cancel, finished: make(chan struct{})}
	if hasEvicted := s.clients.add(handle); hasEvicted {
		s.logFailure(fmt.Errorf("the limit of %d connections is reached, and its export has the most", MaxConnections))
	}
	go func() {
		// Cancellation interrupts the negotiation, and closes conn after a failed one.
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		if err := serve(ctx, handle); err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
			s.logFailure(err)
		}
		cancel()
		s.clients.remove(handle)
		close(handle.finished)
	}()
}

func (s *Server) logFailure(err error) {
	s.warningLog.Do(func() { s.logger.Warn("closed an NBD connection", "error", err) })
}

// serve returns when the connection has ended, or ctx is cancelled and its requests are finished.
func (s *Server) serve(ctx context.Context, handle *client, conn *net.UnixConn, exports exportScope) error {
	if err := errors.Join(conn.SetDeadline(time.Now().Add(negotiationTimeout)), conn.SetWriteBuffer(initialSendBufferSize)); err != nil {
		return err
	}
	pid, userID, err := socket.GetPeerIDs(conn)
	if err != nil {
		return err
	}
	var refusal error
	stopWatching := func() bool { return false }
	defer func() { stopWatching() }()
	listNames := func() []string { return exports.listNames(userID) }
	lookUp := func(request OpenRequest) ([]string, error) {
		request.PID, request.UserID = pid, userID
		return exports.lookUp(request)
	}
	open := func(request OpenRequest) (Export, error) {
		request.PID, request.UserID = pid, userID
		export, err := exports.open(request)
		if err != nil {
			refusal = fmt.Errorf("export %.70q: %w", request.Name, err)
		} else if !request.IsQuery {
			stopWatching = context.AfterFunc(export.Context, handle.disconnect)
			// Release ends export.Context too. That is no disconnection, and must not hide the connection's error.
			release := export.Release
			export.Release = func(hasDetached bool) {
				stopWatching()
				release(hasDetached)
			}
		}
		return export, err
	}
	session, err := negotiate(conn, clientExports{listNames, lookUp, open})
	if err != nil {
		return fmt.Errorf("negotiation: %w", cmp.Or(refusal, err))
	}
	session.name = exports.resolveName(session.name)
	return s.transmit(ctx, handle, conn, session, &storeEntry{})
}

// transmit runs the transmission phase, and then closes entry and releases the export. entry is empty unless conn is restored.
func (s *Server) transmit(ctx context.Context, handle *client, conn *net.UnixConn, session session, entry *storeEntry) error {
	transmission := newConnection(session, s.clients.joinExport(handle, session.export), &s.isSuspended)
	defer func() { session.export.Release(transmission.hasDetached) }()
	defer s.closeEntry(entry)
	if entry.store == nil && session.export.Store != nil {
		if err := s.storeConnection(conn, session, entry); err != nil {
			return fmt.Errorf("store the connection: %w", err)
		}
	}
	if entry.store != nil {
		transmission.idleFlag = entry.getIdleFlag()
	}
	fd, err := socket.Detach(conn)
	if err != nil {
		return err
	}
	session.export.Loop.Post(func() { transmission.start(fd) })
	select {
	case <-transmission.finished:
	case <-ctx.Done():
		session.export.Loop.Post(func() {
			transmission.abort(nil)
			transmission.run()
		})
		<-transmission.finished
	}
	if transmission.err != nil {
		return fmt.Errorf("export %q: %w", session.name, transmission.err)
	}
	return nil
}
