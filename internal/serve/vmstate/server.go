// Package vmstate serves QEMU's dbus-vmstate object, which carries a payload of the node in a migration or a save.
//
// The Server plays both the message bus and the only helper on it, so no dbus-daemon is needed. Its clients are untrusted.
// QEMU never reconnects, so each connection is kept in an fdstore.Store, and a call stays in its socket until it is answered.
package vmstate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/fdstore"
)

const (
	// MaxPayloadSize bounds the data of Save and Load. A reply must fit in one packet of the fdstore.
	MaxPayloadSize = 8 << 10
	// StorePrefix begins the name of each connection in the fdstore.Store.
	StorePrefix = "vmstate/"

	// helperID names the payload in the migration stream, and must stay the same across versions.
	helperID   = "twindisk"
	socketMode = 0o660
)

// Handler decides on the calls of the QEMU process pid, which is never 0. Its methods may block, and run one at a time for each pid.
// ctx ends when the client closes its socket, when the Server closes, and before QEMU stops waiting.
//
// A client may call in any order. After a daemon restart a call may be repeated, and Save may lack its PrepareTransfer.
type Handler interface {
	// Connect admits a new connection, or one that an earlier Server has admitted. An error closes it.
	Connect(ctx context.Context, pid int) error
	// Disconnect follows the end of an admitted connection, unless Close has left that to the next Server.
	Disconnect(pid int)
	// PrepareTransfer precedes both Save and Load. Its error fails the migration or the save.
	PrepareTransfer(ctx context.Context, pid int) error
	// Save returns 1 to MaxPayloadSize bytes. QEMU ignores its error, and writes a stream that cannot be loaded.
	Save(ctx context.Context, pid int) ([]byte, error)
	// Load receives at most MaxPayloadSize untrusted bytes. Its error ends the destination's QEMU.
	Load(ctx context.Context, pid int, payload []byte) error
}

// FormatObject returns the argument of QEMU's -object option for the Server at path.
// Without id-list, QEMU would save a VM without the payload if the helper is missing.
func FormatObject(path string) string {
	return fmt.Sprintf("dbus-vmstate,id=%s,id-list=%[1]s,addr=unix:path=%s", helperID, dbus.EscapeBusAddressValue(path))
}

// Server is a listening dbus-vmstate server.
type Server struct {
	handler    Handler
	store      *fdstore.Store
	logger     *slog.Logger
	listener   *net.UnixListener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	clients    clientSet
	// warningLimit keeps a flood of refusals from becoming a log flood.
	warningLimit rate.Sometimes
}

// Listen serves the connections that an earlier Server has left in store, and new ones on the Unix socket path.
func Listen(path string, handler Handler, store *fdstore.Store, logger *slog.Logger) (*Server, error) {
	listener, err := socket.ListenUnix(path, socketMode)
	if err != nil {
		return nil, fmt.Errorf("listen for dbus-vmstate clients: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{
		handler: handler, store: store, logger: logger, listener: listener, cancel: cancel,
		warningLimit: rate.Sometimes{First: 10, Interval: time.Second},
	}
	for _, name := range store.ListNames() {
		if strings.HasPrefix(name, StorePrefix) {
			s.restoreConnection(ctx, name)
		}
	}
	s.goroutines.Go(func() {
		socket.Serve(listener.AcceptUnix, logger, func(conn *net.UnixConn) { s.startConnection(ctx, conn, "") })
	})
	return s, nil
}

// Close removes the socket, waits for the Handler, and leaves the connections and their unanswered calls to the next Server.
func (s *Server) Close() {
	s.cancel()
	_ = s.listener.Close() // Fails only if it is already closed.
	s.goroutines.Wait()
}

func (s *Server) restoreConnection(ctx context.Context, name string) {
	stored, err := s.store.Get(name)
	if err != nil {
		s.store.Disconnect(name)
		s.logWarning(0, err)
	} else if stored.Socket != nil {
		s.startConnection(ctx, stored.Socket, name)
	}
}

// startConnection serves conn, which is in the store under storeName unless that is empty.
func (s *Server) startConnection(serverContext context.Context, conn *net.UnixConn, storeName string) {
	ctx, disconnect := context.WithCancelCause(serverContext)
	c := &connection{server: s, socket: conn, storeName: storeName, disconnect: disconnect, done: make(chan struct{})}
	var previous *connection
	var err error
	if c.pid, c.userID, err = socket.GetPeerIDs(conn); err == nil {
		previous, err = s.clients.addConnection(c)
	}
	if err != nil {
		c.close(err)
		return
	}
	s.goroutines.Go(func() {
		defer close(c.done)
		defer s.clients.removeConnection(c)
		// QEMU has at most one such object, so it has deleted the previous one.
		if previous != nil {
			previous.disconnect(io.EOF)
			<-previous.done
		}
		c.close(c.serve(ctx))
	})
}

func (s *Server) logWarning(pid int, err error) {
	if !errors.Is(err, io.EOF) && !errors.Is(err, unix.ECONNRESET) && !errors.Is(err, context.Canceled) {
		s.warningLimit.Do(func() { s.logger.Warn("refused a dbus-vmstate client", "pid", pid, "error", err) })
	}
}
