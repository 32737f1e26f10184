package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"syscall"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

// The errors of a Client that come from the connection, not from the service.
var (
	ErrNotRunning   = errors.New("the node is not running")
	ErrUnresponsive = errors.New("the node does not answer: it is stopped or overloaded")
)

// Client is the admin.Service of the node that listens on a socket. Each call
// has its own connection, so a Client outlives restarts and needs no closing.
// Progress callbacks may be nil, and run on the caller's goroutine.
//
// The end of its context cancels a call. One that can change something then still returns the node's outcome,
// which is success if the command was past cancelling.
type Client struct {
	// OnCancel, unless it is nil, runs on another goroutine when such a call begins to wait for that outcome.
	OnCancel func()
	// OnLateCancel, unless it is nil, runs before such a call returns success.
	OnLateCancel func()

	socketPath  string
	idleTimeout time.Duration
	httpClient  http.Client
}

var _ admin.Service = (*Client)(nil)

// NewClient returns a client for socketPath. It does not connect.
func NewClient(socketPath string) *Client {
	c := &Client{socketPath: socketPath, idleTimeout: idleTimeout}
	c.httpClient.Transport = &http.Transport{DialContext: c.dial, DisableKeepAlives: true}
	return c
}

// GetStatus implements admin.Service.
func (c *Client) GetStatus(ctx context.Context) (status admin.Status, err error) {
	err = c.call(ctx, methodGetStatus, empty{}, nil, &status)
	return status, err
}

// CreateVolume implements admin.Service.
func (c *Client) CreateVolume(ctx context.Context, spec admin.VolumeSpec, progress func(admin.Progress)) error {
	return c.call(ctx, methodCreateVolume, spec, progress, &empty{})
}

// FinishImport implements admin.Service.
func (c *Client) FinishImport(ctx context.Context, id uint64) error {
	return c.call(ctx, methodFinishImport, importArguments{ID: id}, nil, &empty{})
}

// ResizeVolume implements admin.Service.
func (c *Client) ResizeVolume(ctx context.Context, name string, size int64, progress func(admin.Progress)) error {
	return c.call(ctx, methodResizeVolume, volumeArguments{Name: name, Size: size}, progress, &empty{})
}

// DeleteVolume implements admin.Service.
func (c *Client) DeleteVolume(ctx context.Context, name string) error {
	return c.call(ctx, methodDeleteVolume, volumeArguments{Name: name}, nil, &empty{})
}

// SetVolumeLimits implements admin.Service.
func (c *Client) SetVolumeLimits(ctx context.Context, change admin.LimitChange) error {
	return c.call(ctx, methodSetVolumeLimits, change, nil, &empty{})
}

// SetResyncMinRate implements admin.Service.
func (c *Client) SetResyncMinRate(ctx context.Context, rate int64) error {
	return c.call(ctx, methodSetResyncMinRate, rate, nil, &empty{})
}

// GetStatistics implements admin.Service.
func (c *Client) GetStatistics(ctx context.Context) (volumes []admin.VolumeStatistics, err error) {
	err = c.call(ctx, methodGetStatistics, empty{}, nil, &volumes)
	return volumes, err
}

// CreateSnapshots implements admin.Service.
func (c *Client) CreateSnapshots(ctx context.Context, spec admin.SnapshotSpec) (snapshots []admin.Snapshot, err error) {
	err = c.call(ctx, methodCreateSnapshots, spec, nil, &snapshots)
	return snapshots, err
}

// DeleteSnapshots implements admin.Service.
func (c *Client) DeleteSnapshots(ctx context.Context, spec admin.SnapshotSpec) (snapshots []admin.Snapshot, err error) {
	err = c.call(ctx, methodDeleteSnapshots, spec, nil, &snapshots)
	return snapshots, err
}

// RunVerify implements admin.Service.
func (c *Client) RunVerify(ctx context.Context, scope admin.Scope, progress func(admin.Progress)) (result admin.ScanResult, err error) {
	err = c.call(ctx, methodRunVerify, scope, progress, &result)
	return result, err
}

// ListDivergences implements admin.Service.
func (c *Client) ListDivergences(ctx context.Context) (reports []divergence.Report, err error) {
	err = c.call(ctx, methodListDivergences, empty{}, nil, &reports)
	return reports, err
}

// Repair implements admin.Service.
func (c *Client) Repair(ctx context.Context, spec admin.RepairSpec, progress func(admin.Progress)) (result admin.ScanResult, err error) {
	err = c.call(ctx, methodRepair, spec, progress, &result)
	return result, err
}

// Acknowledge implements admin.Service.
func (c *Client) Acknowledge(ctx context.Context) error {
	return c.call(ctx, methodAcknowledge, empty{}, nil, &empty{})
}

// AttachVolume implements admin.Service.
func (c *Client) AttachVolume(ctx context.Context, name string) (exportName string, err error) {
	err = c.call(ctx, methodAttachVolume, nameArguments{Name: name}, nil, &exportName)
	return exportName, err
}

// AllowRestore implements admin.Service.
func (c *Client) AllowRestore(ctx context.Context, name string) error {
	return c.call(ctx, methodAllowRestore, nameArguments{Name: name}, nil, &empty{})
}

// StartVM implements admin.Service.
func (c *Client) StartVM(ctx context.Context, name string) (output string, err error) {
	err = c.call(ctx, methodStartVM, nameArguments{Name: name}, nil, &output)
	return output, err
}

// RunVMCommand implements admin.Service.
func (c *Client) RunVMCommand(ctx context.Context, command admin.VMCommand) (output string, err error) {
	err = c.call(ctx, methodRunVMCommand, command, nil, &output)
	return output, err
}

// ExpectVMStop implements admin.Service.
func (c *Client) ExpectVMStop(ctx context.Context) error {
	return c.call(ctx, methodExpectVMStop, empty{}, nil, &empty{})
}

// Switchover implements admin.Service.
func (c *Client) Switchover(ctx context.Context, mode admin.SwitchoverMode) error {
	return c.call(ctx, methodSwitchover, switchoverArguments{mode}, nil, &empty{})
}

// ForcePromote implements admin.Service.
func (c *Client) ForcePromote(ctx context.Context) error {
	return c.call(ctx, methodForcePromote, empty{}, nil, &empty{})
}

// DiscardLocalWrites implements admin.Service.
func (c *Client) DiscardLocalWrites(ctx context.Context) error {
	return c.call(ctx, methodDiscardLocalWrites, empty{}, nil, &empty{})
}

// ConfirmPair implements admin.Service.
func (c *Client) ConfirmPair(ctx context.Context) error {
	return c.call(ctx, methodConfirmPair, empty{}, nil, &empty{})
}

func (c *Client) call(ctx context.Context, method string, argument any, progress progressFunc, result any) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	requestContext, stop, isCommand := ctx, func() {}, !readOnlyMethods[method]
	if isCommand {
		requestContext, stop = c.forwardCancellation(ctx)
	}
	last, err := c.exchangeMessages(requestContext, method, argument, progress)
	stop()
	switch {
	case err != nil && requestContext.Err() != nil, ctx.Err() != nil && errors.Is(err, syscall.EPIPE): // The latter request was not sent in full.
		return context.Cause(ctx)
	case isCommand && errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("%w; the command is cancelled unless it is past cancelling, and the node's audit log will have the outcome (control socket %s)", ErrUnresponsive, c.socketPath)
	case err != nil:
		return fmt.Errorf("%w (control socket %s)", explainError(err), c.socketPath)
	case last.Error != nil && ctx.Err() != nil:
		return cancelledCallError{message: *last.Error, cause: context.Cause(ctx)}
	case last.Error != nil:
		return errors.New(*last.Error)
	case isCommand && ctx.Err() != nil && c.OnLateCancel != nil:
		c.OnLateCancel()
	}
	return json.Unmarshal(last.Result, result)
}

// cancelledCallError is the node's error for a call whose context has ended with cause.
type cancelledCallError struct {
	message string
	cause   error
}

func (e cancelledCallError) Error() string { return e.message }
func (e cancelledCallError) Unwrap() error { return e.cause }

// forwardCancellation returns the context of a request that the end of ctx does not abort. Instead, that shuts down
// the writing side of the request's connection. stop must follow the response.
func (c *Client) forwardCancellation(ctx context.Context) (requestContext context.Context, stop func()) {
	var connection *idleTimeoutConn
	written, answered := make(chan struct{}), make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for _, event := range []<-chan struct{}{written, ctx.Done()} {
			select {
			case <-event:
			case <-answered:
				return
			}
		}
		_ = connection.Conn.(*net.UnixConn).CloseWrite() // It fails only if the call has ended. The node rejects a truncated request.
		if c.OnCancel != nil {
			c.OnCancel()
		}
	})
	// Without keep-alives, a request has one connection.
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		connection = info.Conn.(*idleTimeoutConn)
		// The node closes a connection that ends before its first byte without an answer, which would look like its exit.
		connection.onWrite = sync.OnceFunc(func() { close(written) })
	}}
	return httptrace.WithClientTrace(context.WithoutCancel(ctx), trace), func() { close(answered); watcher.Wait() }
}

// exchangeMessages sends the request, and returns the last message of the response.
func (c *Client) exchangeMessages(ctx context.Context, method string, argument any, progress progressFunc) (message, error) {
	body, err := json.Marshal(argument)
	if err != nil {
		return message{}, err
	}
	if len(body) > maxRequestBytes {
		return message{}, fmt.Errorf("the request has %d bytes, and the limit is %d", len(body), maxRequestBytes)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://twindisk"+pathPrefix+method, bytes.NewReader(body))
	if err != nil {
		return message{}, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return message{}, errors.Unwrap(err) // The *url.Error adds only the placeholder URL.
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
		return message{}, fmt.Errorf("the node rejected %s: %s; if `twindisk status` shows another version than this program has, restart the node first", method, bytes.TrimSpace(text))
	}
	for decoder := json.NewDecoder(response.Body); ; {
		var next message
		if err := decoder.Decode(&next); err != nil {
			return message{}, err
		}
		if next.Progress != nil && progress != nil {
			progress(*next.Progress)
		}
		if next.Done {
			return next, nil
		}
	}
}

func explainError(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ECONNREFUSED):
		return ErrNotRunning
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, syscall.EAGAIN):
		return ErrUnresponsive
	case errors.Is(err, fs.ErrPermission):
		return errors.New("permission denied: run this command as root or as the node's user")
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, syscall.ECONNRESET):
		return errors.New("the node exited before it answered, so the operation may or may not have taken effect")
	}
	return err
}

func (c *Client) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", c.socketPath)
	if err != nil {
		return nil, err
	}
	return &idleTimeoutConn{conn, c.idleTimeout, func() {}}, nil
}

// idleTimeoutConn fails a Read that receives nothing within timeout.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration
	// onWrite runs after each Write.
	onWrite func()
}

func (c *idleTimeoutConn) Write(buffer []byte) (int, error) {
	defer c.onWrite()
	return c.Conn.Write(buffer)
}

func (c *idleTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}
