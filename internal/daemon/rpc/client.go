package rpc

import (
	"bytes"
	"cmp"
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
)

// The errors of a Client that come from the connection, not from the service.
var (
	ErrNotRunning   = errors.New("the node is not running")
	ErrUnresponsive = errors.New("the node does not answer: it is stopped or overloaded")
)

// Client is the admin.Service of one node. Each call
// has its own connection, so a Client outlives restarts and needs no closing.
// Progress callbacks may be nil, and run on the caller's goroutine.
//
// The end of its context cancels a call. One that can change something then still returns the node's outcome,
// which is success if the command was past cancelling.
type Client struct {
	admin.Service
	// OnCancel, unless it is nil, runs on another goroutine when such a call begins to wait for that outcome.
	OnCancel func()
	// OnLateCancel, unless it is nil, runs before such a call returns success.
	OnLateCancel func()

	// target names the node in errors.
	target      string
	idleTimeout time.Duration
	httpClient  http.Client
}

// NewClient returns a client for socketPath. It does not connect.
func NewClient(socketPath string) *Client {
	return newClient("control socket "+socketPath, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	})
}

func newClient(target string, dial func(context.Context) (net.Conn, error)) *Client {
	c := &Client{target: target, idleTimeout: idleTimeout}
	c.httpClient.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := dial(ctx)
		if err != nil {
			return nil, err
		}
		return &idleTimeoutConn{conn, c.idleTimeout, func() {}}, nil
	}}
	for _, m := range listMethods(&c.Service) {
		m.implement(c.call)
	}
	return c
}

func (c *Client) call(ctx context.Context, m method, argument any, progress progressFunc, result any) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	requestContext, stop, isCommand := ctx, func() {}, !m.isReadOnly
	if isCommand {
		requestContext, stop = c.forwardCancellation(ctx)
	}
	last, err := c.exchangeMessages(requestContext, m.name, argument, progress)
	stop()
	switch {
	case err != nil && requestContext.Err() != nil, ctx.Err() != nil && errors.Is(err, syscall.EPIPE): // The latter request was not sent in full.
		return context.Cause(ctx)
	case isCommand && errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("%w; the command is cancelled unless it is past cancelling, and the node's audit log will have the outcome (%s)", ErrUnresponsive, c.target)
	case err != nil:
		return fmt.Errorf("%w (%s)", explainError(err), c.target)
	case last.Error != nil && ctx.Err() != nil:
		return cancelledCallError{message: *last.Error, cause: context.Cause(ctx)}
	case last.Error != nil:
		return admin.Errorf(cmp.Or(last.Code, admin.Failed), "%s", *last.Error)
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
		_ = connection.Conn.(interface{ CloseWrite() error }).CloseWrite() // It fails only if the call has ended. The node rejects a truncated request.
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
	request.Header.Set("Accept", streamType)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return message{}, errors.Unwrap(err) // The *url.Error adds only the placeholder URL.
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
		refusal := message{Error: new(string(bytes.TrimSpace(text))), Code: admin.InvalidRequest}
		_ = json.Unmarshal(text, &refusal) // A node of 0.4.0 sends plain text.
		if refusal.Error != nil && (refusal.Code == admin.InvalidRequest || refusal.Code == admin.UnknownMethod) {
			*refusal.Error = fmt.Sprintf("the node rejected %s: %s; if `twindisk status` shows another version than this program has, restart the node first", method, *refusal.Error)
		}
		return refusal, nil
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
