package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"twindisk/internal/base/logging"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/socket"
)

var errAbandoned = admin.Errorf(admin.Unavailable, "the node is shutting down, so the operation may or may not have taken effect")

// Server serves an admin.Service on a Unix socket, and optionally over TLS.
type Server struct {
	router http.Handler
	// servers has that of the socket, and after ListenTLS a second one.
	servers     []*http.Server
	cancelCalls context.CancelFunc
	serving     sync.WaitGroup
}

// Listen serves service at socketPath until Close. It replaces a stale socket,
// and refuses one on which another process listens. Audit records go to slog.Default.
func Listen(socketPath string, service admin.Service) (*Server, error) {
	return listen(socketPath, service, admin.Errorf(admin.UnknownMethod, "this node has no such method"))
}

// ListenForStatus is Listen for a node that has only status, and fails every other method with refusal.
func ListenForStatus(socketPath string, refusal error, status admin.Status) (*Server, error) {
	service := admin.Service{GetStatus: func(context.Context) (admin.Status, error) { return status, nil }}
	return listen(socketPath, service, admin.Errorf(admin.Unavailable, "%w", refusal))
}

func listen(socketPath string, service admin.Service, refusal error) (*Server, error) {
	listener, err := socket.ListenUnix(socketPath, 0o600)
	if err != nil {
		return nil, fmt.Errorf("control socket %s: %w", socketPath, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	router := http.NewServeMux()
	router.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { writeRefusal(writer, refusal) })
	for _, m := range listMethods(&service) {
		if !m.function.IsNil() {
			router.Handle("POST "+pathPrefix+m.name, newHandler(ctx, m))
		}
	}
	s := &Server{router: router, cancelCalls: cancel}
	s.serve(newHTTPServer(router), listener)
	return s, nil
}

func newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, ConnContext: addCaller, ReadTimeout: idleTimeout, MaxHeaderBytes: maxRequestBytes}
}

func (s *Server) serve(server *http.Server, listener net.Listener) {
	server.Addr, s.servers = listener.Addr().String(), append(s.servers, server)
	s.serving.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("the control API has failed", "address", server.Addr, "error", err)
		}
	})
}

// Close removes the socket, cancels the running calls, and waits a bounded time for them to return.
func (s *Server) Close() (err error) {
	s.cancelCalls()
	for index, server := range s.servers {
		// Anybody can keep a TCP connection open, and the guests of a restarting primary are waiting.
		ctx, cancel := context.WithTimeout(context.Background(), []time.Duration{idleTimeout, closeTimeout}[index])
		if server.Shutdown(ctx) != nil {
			err = errors.Join(err, server.Close())
		}
		cancel()
	}
	s.serving.Wait()
	return err
}

// newHandler returns the handler of m. serverContext ends when the server closes.
func newHandler(serverContext context.Context, m method) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		argument := reflect.New(m.argumentType)
		if err := admitRequest(writer, request, m, argument.Interface()); err != nil {
			writeRefusal(writer, err)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(serverContext, cancel)()
		ctx = callContext{ctx, cancel}

		var latest atomic.Pointer[admin.Progress]
		last := make(chan message, 1)
		go func() {
			finishAudit := func(error) {}
			if !m.isReadOnly {
				finishAudit = BeginAudit(ctx, slog.Default(), m.name, argument.Interface())
			}
			result, err := awaitOutcome(serverContext, func() (any, error) {
				if ctx.Err() != nil {
					return nil, admin.ErrCancelled
				}
				return m.invoke(ctx, argument.Elem(), func(progress admin.Progress) { latest.Store(&progress) })
			})
			finishAudit(err)
			last <- newLastMessage(result, err)
		}()
		if request.TLS == nil || request.Header.Get("Accept") == streamType {
			streamMessages(writer, &latest, last, cancel)
		} else {
			writeSoleMessage(writer, <-last)
		}
	}
}

// admitRequest decodes the argument of a request that the caller may make. It audits the others.
func admitRequest(writer http.ResponseWriter, request *http.Request, m method, argument any) error {
	ctx := request.Context()
	err := checkRole(ctx, m, nil)
	if err == nil {
		if err := decodeArgument(writer, request, argument); err != nil {
			return admin.Errorf(admin.InvalidRequest, "invalid argument of %s: %w", m.name, err)
		}
		err = checkRole(ctx, m, argument)
	}
	if err != nil {
		nameCaller(ctx, slog.Default()).Log(ctx, logging.LevelAudit, "command refused", "command", m.name, "error", err)
	}
	return err
}

// callContext is the context of a call. net/http notices a closed connection only some time after the fact, and after
// a pause of this process a call could overtake that. So Err also asks the kernel.
type callContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c callContext) Err() error {
	if c.Context.Err() == nil && socket.IsClosed(getConnection(c).(syscall.Conn)) {
		c.cancel()
	}
	return c.Context.Err()
}

// awaitOutcome returns the result of call, or errAbandoned if call outlasts the end of serverContext by closeTimeout.
func awaitOutcome(serverContext context.Context, call func() (any, error)) (any, error) {
	var result any
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	var err error
	select {
	case err = <-done:
	case <-serverContext.Done():
		select {
		case err = <-done:
		case <-time.After(closeTimeout):
			return nil, errAbandoned
		}
	}
	if serverContext.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, admin.ErrCancelled)) {
		err = admin.Errorf(admin.Unavailable, "the node is shutting down")
	}
	return result, err
}

// decodeArgument rejects unknown fields, so that an older node never ignores an option such as dry_run.
func decodeArgument(writer http.ResponseWriter, request *http.Request, argument any) error {
	body := http.MaxBytesReader(writer, request.Body, maxRequestBytes)
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(argument); err != nil {
		return err
	}
	// net/http detects a closed connection only after the body was read to its end.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return http.NewResponseController(writer).SetReadDeadline(time.Time{})
}

func newLastMessage(result any, err error) message {
	last := message{Done: true}
	if err == nil {
		last.Result, err = json.Marshal(result)
	}
	if err != nil {
		last.Error = new(err.Error())
		last.Code, _ = admin.GetErrorCode(err)
	}
	return last
}

func writeRefusal(writer http.ResponseWriter, err error) {
	writeSoleMessage(writer, newLastMessage(nil, err))
}

func writeSoleMessage(writer http.ResponseWriter, last message) {
	writer.Header().Set("Content-Type", "application/json")
	// Both fail only if the caller is gone.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(idleTimeout))
	writer.WriteHeader(httpStatuses[last.Code])
	_ = json.NewEncoder(writer).Encode(last)
}

// streamMessages returns once the call has returned. A failed write cancels the call.
func streamMessages(writer http.ResponseWriter, latest *atomic.Pointer[admin.Progress], last <-chan message, cancelCall func()) {
	writer.Header().Set("Content-Type", streamType)
	controller, encoder := http.NewResponseController(writer), json.NewEncoder(writer)
	ticker := time.NewTicker(messageInterval)
	defer ticker.Stop()
	for {
		var next message
		select {
		case next = <-last:
		case <-ticker.C:
		}
		next.Progress = latest.Swap(nil)
		if errors.Join(controller.SetWriteDeadline(time.Now().Add(idleTimeout)), encoder.Encode(next), controller.Flush()) != nil {
			cancelCall()
		}
		if next.Done {
			return
		}
	}
}
