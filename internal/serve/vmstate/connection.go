package vmstate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/godbus/dbus/v5"
	"golang.org/x/time/rate"

	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/fdstore"
)

const (
	authenticationTimeout = 10 * time.Second
	// callTimeout is below the 25 s after which QEMU gives up.
	callTimeout        = 20 * time.Second
	hangUpPollInterval = 100 * time.Millisecond

	// These are the unique bus names of the helper and of QEMU.
	helperName, clientName = ":1.1", ":1.2"
)

// connection is one QEMU process.
type connection struct {
	server      *Server
	socket      *net.UnixConn
	pid, userID int
	// storeName is empty until the connection is in the store.
	storeName  string
	isAdmitted bool
	limiter    *rate.Limiter
	disconnect context.CancelCauseFunc
	done       chan struct{}
}

// serve returns context.Canceled if the Server has closed.
func (c *connection) serve(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	err := c.admit(ctx)
	for err == nil {
		err = c.answerNextCall(ctx)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// close leaves the connection to the next Server if cause is context.Canceled.
func (c *connection) close(cause error) {
	c.disconnect(cause)
	_ = c.socket.Close()           // serve may have closed it.
	if cause == context.Canceled { //nolint:errorlint // A Handler's error that wraps it does not mean that the Server has closed.
		return
	}
	c.server.logWarning(c.pid, cause)
	if c.storeName != "" {
		c.server.store.Disconnect(c.storeName)
	}
	if c.isAdmitted {
		c.server.handler.Disconnect(c.pid)
	}
}

func (c *connection) admit(ctx context.Context) error {
	if err := c.limiter.Wait(ctx); err != nil {
		return err
	}
	isNew := c.storeName == ""
	if isNew {
		err := c.socket.SetDeadline(time.Now().Add(authenticationTimeout))
		if err = cmp.Or(err, authenticate(c.socket), c.socket.SetDeadline(time.Time{})); err != nil {
			return fmt.Errorf("authentication: %w", err)
		}
	}
	callContext, cancel := c.newCallContext(ctx)
	defer cancel()
	if err := c.server.handler.Connect(callContext, c.pid); err != nil {
		return fmt.Errorf("admit the connection: %w", err)
	}
	c.isAdmitted = true
	if !isNew {
		return nil
	}
	c.storeName = StorePrefix + rand.Text()
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = c.server.store.Add(c.storeName, int(fd), nil) })
	return errors.Join(controlErr, err)
}

// newCallContext returns a context that also ends after callTimeout, and when the client closes its socket.
func (c *connection) newCallContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	go func() {
		for ticks := time.Tick(hangUpPollInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				if socket.IsClosed(c.socket) {
					cancel()
				}
			}
		}
	}()
	return ctx, cancel
}

// peekReader reads from a socket without consuming its input, and discards file descriptors.
type peekReader struct{ *socket.Peeker }

func (r peekReader) Read(buffer []byte) (int, error) {
	length, _, _, _, err := r.ReadMsgUnix(buffer, nil)
	if length == 0 && err == nil {
		err = io.EOF
	}
	return length, err
}

func (c *connection) answerNextCall(ctx context.Context) error {
	peeker, err := socket.NewPeeker(c.socket)
	if err != nil {
		return err
	}
	request, err := readCall(peekReader{peeker})
	if err == nil {
		err = c.limiter.Wait(ctx)
	}
	if err != nil {
		return err
	}
	results, callErr := c.executeCall(ctx, request)
	if ctx.Err() != nil { // The Handler may have been interrupted, so the next Server repeats the call.
		return ctx.Err()
	}
	if callErr != nil { // libvirt does not always show QEMU's error.
		c.server.logWarning(c.pid, fmt.Errorf("%.40s: %w", request.member, callErr))
	}
	response := fdstore.Response{MessageLength: peeker.GetLength()}
	if response.Reply, err = request.encodeReply(results, callErr); err != nil {
		return err
	}
	return c.server.store.Commit(c.storeName, nil, response)
}

// executeCall serves the methods of the bus and of the helper that QEMU calls. Their names differ, so it ignores the destination.
func (c *connection) executeCall(ctx context.Context, request call) (results []any, err error) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	handler := c.server.handler
	switch request.member {
	case "Hello":
		return []any{clientName}, nil
	case "AddMatch", "RemoveMatch":
		return nil, nil
	case "StartServiceByName": // QEMU calls this and the next only for the bus itself.
		const alreadyRunning = uint32(2)
		return []any{alreadyRunning}, nil
	case "GetNameOwner":
		return []any{"org.freedesktop.DBus"}, nil
	case "ListQueuedOwners":
		return []any{[]string{helperName}}, handler.PrepareTransfer(ctx, c.pid)
	case "GetAll":
		return []any{map[string]dbus.Variant{"Id": dbus.MakeVariant(helperID)}}, nil
	case "Save":
		payload, err := handler.Save(ctx, c.pid)
		if err == nil && (len(payload) == 0 || len(payload) > MaxPayloadSize) {
			err = fmt.Errorf("the payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadSize)
		}
		return []any{payload}, err
	case "Load":
		payload, err := request.decodePayload()
		if err != nil {
			return nil, err
		}
		return nil, handler.Load(ctx, c.pid, payload)
	}
	return nil, errors.New("the method is not supported")
}
