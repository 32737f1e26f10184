package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const reconnectInterval = 10 * time.Millisecond

// Disk is a Conn that is safe for concurrent use. One goroutine drives the Conn and
// runs the OnDone callbacks, in the order of the replies.
//
// If ctx ends first, a blocking method returns ctx.Err(), and its request may still be
// applied. It no longer accesses the caller's data.
type Disk struct {
	conn             Conn
	info             Info
	reconnectTimeout time.Duration
	stopped          chan struct{}

	mutex sync.Mutex
	// wakeFD is signaled when submitted becomes non-empty, or err is set.
	wakeFD    int
	submitted []*Request
	err       error
}

// Open connects to target.
func Open(target Target, options Options) (*Disk, error) {
	conn, err := Dial(target, options)
	if err != nil {
		return nil, err
	}
	disk := &Disk{conn: conn, info: conn.Info(), reconnectTimeout: options.ReconnectTimeout, stopped: make(chan struct{})}
	if disk.wakeFD, err = newEventFD(); err != nil {
		conn.Close()
		return nil, err
	}
	go disk.run()
	return disk, nil
}

// Info describes the disk as it was when opened.
func (d *Disk) Info() Info { return d.info }

// Alloc returns a buffer of guest memory, valid until Free or Close. See Request.Data.
func (d *Disk) Alloc(length int) ([]byte, error) { return d.conn.Alloc(length) }

// Free releases a buffer that Alloc returned.
func (d *Disk) Free(buffer []byte) { d.conn.Free(buffer) }

// Submit starts request and returns at once. Any number may be outstanding. On a failed
// or closed Disk, OnDone is called before Submit returns.
func (d *Disk) Submit(request *Request) {
	d.mutex.Lock()
	err := d.err
	if err == nil {
		if d.submitted = append(d.submitted, request); len(d.submitted) == 1 {
			signalEventFD(d.wakeFD)
		}
	}
	d.mutex.Unlock()
	if err != nil {
		request.complete(err)
	}
}

// Do runs a copy of request, with a private copy of its Data, and waits for the result.
// It ignores request.OnDone.
func (d *Disk) Do(ctx context.Context, request Request) error {
	done, data := make(chan struct{}), request.Data
	request.Data, request.OnDone = bytes.Clone(data), func(*Request) { close(done) }
	d.Submit(&request)
	select {
	case <-done:
		if request.Op == OpRead && request.Err == nil {
			copy(data, request.Data)
		}
		return request.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Read fills data from offset.
func (d *Disk) Read(ctx context.Context, offset int64, data []byte) error {
	return d.Do(ctx, Request{Op: OpRead, Offset: offset, Data: data})
}

// Write stores data at offset.
func (d *Disk) Write(ctx context.Context, offset int64, data []byte) error {
	return d.Do(ctx, Request{Op: OpWrite, Offset: offset, Data: data})
}

// Flush makes every completed write durable.
func (d *Disk) Flush(ctx context.Context) error { return d.Do(ctx, Request{Op: OpFlush}) }

// Discard deallocates length bytes at offset.
func (d *Disk) Discard(ctx context.Context, offset, length int64) error {
	return d.Do(ctx, Request{Op: OpDiscard, Offset: offset, Length: length})
}

// WriteZeroes makes length bytes at offset read as zeros.
func (d *Disk) WriteZeroes(ctx context.Context, offset, length int64) error {
	return d.Do(ctx, Request{Op: OpWriteZeroes, Offset: offset, Length: length})
}

// Err returns why the Disk no longer accepts requests, or nil while it does.
func (d *Disk) Err() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.err
}

// Abort disconnects as a killed VM does, and returns once the outstanding requests have
// failed with ErrDisconnected. Buffers stay valid. OnDone must not call it.
func (d *Disk) Abort() {
	d.setError(errClosed)
	<-d.stopped
}

// Close calls Abort, and unmaps all buffers from Alloc.
func (d *Disk) Close() {
	d.Abort()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.conn.Close()
	closeFD(&d.wakeFD)
}

func (d *Disk) setError(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err == nil {
		d.err = err
		signalEventFD(d.wakeFD)
	}
}

func (d *Disk) run() {
	defer close(d.stopped)
	for d.Err() == nil {
		if err := d.serveConnection(); err != nil {
			d.reconnect(err)
		}
	}
	d.conn.Abort(d.Err())
	d.forwardSubmitted()
}

// serveConnection returns when the connection fails, or with nil when the Disk is aborted.
func (d *Disk) serveConnection() error {
	var fds []unix.PollFd
	for {
		clearEventFD(d.wakeFD)
		if d.Err() != nil {
			return nil
		}
		d.forwardSubmitted()
		if err := d.conn.Receive(); err != nil {
			return err
		}
		fds = d.conn.AppendPollFDs(append(fds[:0], unix.PollFd{Fd: int32(d.wakeFD), Events: unix.POLLIN}))
		if _, err := unix.Poll(fds, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return newDisconnectError(err)
		}
	}
}

func (d *Disk) forwardSubmitted() {
	d.mutex.Lock()
	requests := d.submitted
	d.submitted = nil
	d.mutex.Unlock()
	for _, request := range requests {
		d.conn.Submit(request)
	}
}

// reconnect restores the connection that failed with cause, or else sets the Disk's error.
func (d *Disk) reconnect(cause error) {
	result := cause
	deadline := time.Now().Add(d.reconnectTimeout)
	for !errors.Is(cause, ErrProtocol) && time.Now().Before(deadline) && d.Err() == nil {
		time.Sleep(reconnectInterval)
		err := d.conn.Reconnect()
		if err == nil {
			return
		}
		result = fmt.Errorf("%w; reconnect: %w", cause, err)
	}
	d.setError(result)
}
