package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/socket"
)

var errAbandoned = errors.New("the node is shutting down, so the operation may or may not have taken effect")

// Server serves an admin.Service on a Unix socket.
type Server struct {
	server      *http.Server
	cancelCalls context.CancelFunc
	stopped     chan struct{}
}

// Listen serves service at socketPath until Close. It replaces a stale socket,
// and refuses one on which another process listens. Audit records go to slog.Default.
func Listen(socketPath string, service admin.Service) (*Server, error) {
	return listen(socketPath, func(ctx context.Context) http.Handler { return newHandler(ctx, service) })
}

// ListenForStatus is Listen for a node that has only status, and fails every other method with refusal.
func ListenForStatus(socketPath string, refusal error, status admin.Status) (*Server, error) {
	return listen(socketPath, func(ctx context.Context) http.Handler {
		r := router{http.NewServeMux(), ctx}
		addMethod(r, methodGetStatus, func(context.Context, empty, progressFunc) (admin.Status, error) { return status, nil })
		r.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, refusal.Error(), http.StatusServiceUnavailable)
		})
		return r
	})
}

func listen(socketPath string, newHandler func(context.Context) http.Handler) (*Server, error) {
	listener, err := socket.ListenUnix(socketPath, 0o600)
	if err != nil {
		return nil, fmt.Errorf("control socket %s: %w", socketPath, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{
		server: &http.Server{
			Handler:           newHandler(ctx),
			ConnContext:       addCaller,
			ReadHeaderTimeout: idleTimeout,
			IdleTimeout:       idleTimeout,
			MaxHeaderBytes:    maxRequestBytes,
		},
		cancelCalls: cancel,
		stopped:     make(chan struct{}),
	}
	go func() {
		defer close(s.stopped)
		if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("the control socket failed", "path", socketPath, "error", err)
		}
	}()
	return s, nil
}

// Close removes the socket, cancels the running calls, and waits a bounded time for them to return.
func (s *Server) Close() error {
	s.cancelCalls()
	ctx, cancel := context.WithTimeout(context.Background(), idleTimeout)
	defer cancel()
	err := s.server.Shutdown(ctx)
	if err != nil {
		err = s.server.Close()
	}
	<-s.stopped
	return err
}

type router struct {
	*http.ServeMux
	// serverContext ends when the server closes.
	serverContext context.Context
}

func newHandler(ctx context.Context, service admin.Service) http.Handler {
	r := router{http.NewServeMux(), ctx}
	addMethod(r, methodGetStatus, func(ctx context.Context, _ empty, _ progressFunc) (admin.Status, error) {
		return service.GetStatus(ctx)
	})
	addMethod(r, methodCreateVolume, func(ctx context.Context, spec admin.VolumeSpec, progress progressFunc) (empty, error) {
		return empty{}, service.CreateVolume(ctx, spec, progress)
	})
	addMethod(r, methodFinishImport, func(ctx context.Context, volume importArguments, _ progressFunc) (empty, error) {
		return empty{}, service.FinishImport(ctx, volume.ID)
	})
	addMethod(r, methodResizeVolume, func(ctx context.Context, volume volumeArguments, progress progressFunc) (empty, error) {
		return empty{}, service.ResizeVolume(ctx, volume.Name, volume.Size, progress)
	})
	addMethod(r, methodDeleteVolume, func(ctx context.Context, volume volumeArguments, _ progressFunc) (empty, error) {
		return empty{}, service.DeleteVolume(ctx, volume.Name)
	})
	addMethod(r, methodSetVolumeLimits, func(ctx context.Context, change admin.LimitChange, _ progressFunc) (empty, error) {
		return empty{}, service.SetVolumeLimits(ctx, change)
	})
	addMethod(r, methodSetResyncMinRate, func(ctx context.Context, rate int64, _ progressFunc) (empty, error) {
		return empty{}, service.SetResyncMinRate(ctx, rate)
	})
	addMethod(r, methodGetStatistics, func(ctx context.Context, _ empty, _ progressFunc) ([]admin.VolumeStatistics, error) {
		return service.GetStatistics(ctx)
	})
	addMethod(r, methodCreateSnapshots, func(ctx context.Context, spec admin.SnapshotSpec, _ progressFunc) ([]admin.Snapshot, error) {
		return service.CreateSnapshots(ctx, spec)
	})
	addMethod(r, methodDeleteSnapshots, func(ctx context.Context, spec admin.SnapshotSpec, _ progressFunc) ([]admin.Snapshot, error) {
		return service.DeleteSnapshots(ctx, spec)
	})
	addMethod(r, methodRunVerify, service.RunVerify)
	addMethod(r, methodListDivergences, func(ctx context.Context, _ empty, _ progressFunc) ([]divergence.Report, error) {
		return service.ListDivergences(ctx)
	})
	addMethod(r, methodRepair, service.Repair)
	addMethod(r, methodAttachVolume, func(ctx context.Context, volume nameArguments, _ progressFunc) (string, error) {
		return service.AttachVolume(ctx, volume.Name)
	})
	addMethod(r, methodAllowRestore, func(ctx context.Context, volume nameArguments, _ progressFunc) (empty, error) {
		return empty{}, service.AllowRestore(ctx, volume.Name)
	})
	addMethod(r, methodRunVMCommand, func(ctx context.Context, command admin.VMCommand, _ progressFunc) (string, error) {
		return service.RunVMCommand(ctx, command)
	})
	addMethod(r, methodStartVM, func(ctx context.Context, vm nameArguments, _ progressFunc) (string, error) {
		return service.StartVM(ctx, vm.Name)
	})
	addMethod(r, methodSwitchover, func(ctx context.Context, given switchoverArguments, _ progressFunc) (empty, error) {
		return empty{}, service.Switchover(ctx, given.Mode)
	})
	for method, action := range map[string]func(context.Context) error{
		methodAcknowledge:        service.Acknowledge,
		methodExpectVMStop:       service.ExpectVMStop,
		methodForcePromote:       service.ForcePromote,
		methodDiscardLocalWrites: service.DiscardLocalWrites,
		methodConfirmPair:        service.ConfirmPair,
	} {
		addMethod(r, method, func(ctx context.Context, _ empty, _ progressFunc) (empty, error) {
			return empty{}, action(ctx)
		})
	}
	return r
}

func addMethod[Argument, Result any](r router, method string, call func(context.Context, Argument, progressFunc) (Result, error)) {
	r.HandleFunc(http.MethodPost+" "+pathPrefix+method, func(writer http.ResponseWriter, request *http.Request) {
		var argument Argument
		if err := decodeArgument(writer, request, &argument); err != nil {
			http.Error(writer, fmt.Sprintf("invalid argument of %s: %v", method, err), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(r.serverContext, cancel)()
		ctx = callContext{ctx, cancel}

		var latest atomic.Pointer[admin.Progress]
		last := make(chan message, 1)
		go func() {
			finishAudit := BeginAudit(ctx, slog.Default(), method, argument)
			result, err := awaitOutcome(r.serverContext, func() (result Result, err error) {
				if ctx.Err() != nil {
					return result, admin.ErrCancelled
				}
				return call(ctx, argument, func(progress admin.Progress) { latest.Store(&progress) })
			})
			finishAudit(err)
			last <- newLastMessage(result, err)
		}()
		streamMessages(writer, &latest, last, cancel)
	})
}

// awaitOutcome returns the result of call, or errAbandoned if call outlasts the end of serverContext by closeTimeout.
func awaitOutcome[Result any](serverContext context.Context, call func() (Result, error)) (Result, error) {
	var result, zero Result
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
			return zero, errAbandoned
		}
	}
	if serverContext.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, admin.ErrCancelled)) {
		err = errors.New("the node is shutting down")
	}
	return result, err
}

// decodeArgument rejects unknown fields, so that an older node never ignores an option such as dry_run.
func decodeArgument(writer http.ResponseWriter, request *http.Request, argument any) error {
	controller := http.NewResponseController(writer)
	if err := controller.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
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
	return controller.SetReadDeadline(time.Time{})
}

func newLastMessage(result any, err error) message {
	last := message{Done: true}
	if err == nil {
		last.Result, err = json.Marshal(result)
	}
	if err != nil {
		last.Error = new(err.Error())
	}
	return last
}

// streamMessages returns once the call has returned. A failed write cancels the call.
func streamMessages(writer http.ResponseWriter, latest *atomic.Pointer[admin.Progress], last <-chan message, cancelCall func()) {
	writer.Header().Set("Content-Type", "application/x-ndjson")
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
