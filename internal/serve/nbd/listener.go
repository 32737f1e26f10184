package nbd

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"twindisk/internal/platform/socket"
)

// Listener is one socket of a Server.
type Listener struct {
	socket        *net.UnixListener
	acceptStopped chan struct{}
}

// ListenExport adds a socket at path that offers only the export called name, also as the default export.
// With an empty name it offers all. The caller must close the Listener.
func (s *Server) ListenExport(path, name string) (*Listener, error) {
	unixListener, err := socket.ListenUnix(path, socketMode)
	if err != nil {
		return nil, fmt.Errorf("listen for NBD clients: %w", err)
	}
	listener, exports := &Listener{unixListener, make(chan struct{})}, exportScope{s.exports, name}
	go func() {
		defer close(listener.acceptStopped)
		socket.Serve(unixListener.AcceptUnix, s.logger, func(conn *net.UnixConn) {
			s.startClient(conn, func(ctx context.Context, handle *client) error { return s.serve(ctx, handle, conn, exports) })
		})
	}()
	return listener, nil
}

// Close removes the socket, and leaves its connections open. It may be repeated.
func (l *Listener) Close() {
	_ = l.socket.Close() // Fails only if already closed.
	<-l.acceptStopped
}

// exportScope is the part of all that one socket offers.
type exportScope struct {
	all Exports
	// onlyName is empty if the socket offers every export.
	onlyName string
}

func (s exportScope) resolveName(name string) string { return cmp.Or(name, s.onlyName) }

func (s exportScope) listNames(userID int) []string {
	if s.onlyName != "" {
		return []string{s.onlyName}
	}
	return s.all.ListNames(userID)
}

func (s exportScope) resolveRequest(request *OpenRequest) error {
	request.Name = s.resolveName(request.Name)
	if s.onlyName != "" && request.Name != s.onlyName {
		return UnknownExportError("this socket offers only the export " + s.onlyName)
	}
	return nil
}

func (s exportScope) lookUp(request OpenRequest) (bitmapNames []string, err error) {
	if err := s.resolveRequest(&request); err != nil {
		return nil, err
	}
	return s.all.LookUp(request)
}

func (s exportScope) open(request OpenRequest) (Export, error) {
	if err := s.resolveRequest(&request); err != nil {
		return Export{}, err
	}
	return s.all.Open(request)
}
