package guest

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/content"
)

const (
	retryInterval = 20 * time.Millisecond
	// silenceTimeout is the stall after which a guest that is still connected tries the other node.
	silenceTimeout = time.Second
)

var errAbandoned = errors.New("the guest stopped or restarted before the reply")

// recovery is the state with which a virtual machine survives the loss of its node. Each
// attempt runs on its own goroutine, and has a channel that is nil while there is none.
type recovery struct {
	targets        []client.Target
	targetIndex    int
	isDisconnected bool
	// reconnectResult's goroutine owns the connection.
	reconnectResult chan error
	reconnectErr    error
	// probeResult yields a working connection to the other node, or nil.
	probeResult chan client.Conn
	// retired keeps aborted connections mapped, because the mutator may hold their buffers.
	retired []client.Conn

	// waitingSince is the start of the current wait for a successful reply. The wait
	// goes on while requests are outstanding, or isStalled is set by a failure.
	waitingSince, longestStall time.Duration
	isStalled                  bool
	// writesWaitingSince starts the same wait for the outstandingWriteCount writes, which no read ends.
	writesWaitingSince    time.Duration
	outstandingWriteCount int
	pendingErrorCount     int64
	pendingError          error
}

func (vm *virtualMachine) handleConnError(err error) {
	switch {
	case err == nil:
	case !vm.config.Reconnect || errors.Is(err, client.ErrProtocol):
		vm.fail(err)
	default:
		if vm.outstandingCount == 0 && !vm.isStalled {
			vm.waitingSince = readClock()
		}
		vm.isDisconnected, vm.isStalled = true, true
	}
}

// superviseConnection starts and collects the attempts to get a working node back.
func (vm *virtualMachine) superviseConnection(now time.Duration) {
	if vm.hasFailed {
		return
	}
	var stall time.Duration
	if vm.outstandingCount > 0 || vm.isStalled {
		stall = now - vm.waitingSince
	}
	if stall > vm.config.StallTimeout {
		vm.updateLongestStall(now)
		vm.fail(errors.Join(fmt.Errorf("no request succeeded for %s", vm.config.StallTimeout), vm.reconnectErr))
		return
	}
	if len(vm.reconnectResult) > 0 {
		vm.reconnectErr, vm.reconnectResult = <-vm.reconnectResult, nil
		if vm.reconnectErr == nil {
			vm.updateLongestStall(now) // The arrivals have waited, even if none was outstanding.
			vm.isDisconnected, vm.isStalled = false, vm.outstandingCount > 0
			vm.loop.live[countReconnects].Add(1)
		}
	}
	if len(vm.probeResult) > 0 && vm.reconnectResult == nil {
		if conn := <-vm.probeResult; conn != nil {
			vm.restartOnOtherNode(conn)
			stall = 0
		}
		vm.probeResult = nil
	}
	if vm.isDisconnected && vm.reconnectResult == nil {
		vm.reconnectResult = startAttempt(vm.conn.Reconnect)
	}
	if (vm.isDisconnected || stall > silenceTimeout) && len(vm.targets) > 1 && vm.probeResult == nil {
		target, options, timeout := vm.targets[1-vm.targetIndex], vm.clientOptions, vm.config.StallTimeout
		vm.probeResult = startAttempt(func() client.Conn { return probeNode(target, options, timeout) })
	}
}

func startAttempt[T any](attempt func() T) chan T {
	result := make(chan T, 1)
	go func() {
		time.Sleep(retryInterval)
		result <- attempt()
	}()
	return result
}

// probeNode returns a connection to target if that serves a read, or else nil. timeout bounds the handshake and
// the read, and must outlast the node's queue of attachments: each repeated attempt would enter that at its end.
func probeNode(target client.Target, options client.Options, timeout time.Duration) client.Conn {
	options.DialTimeout = timeout
	conn, err := client.Dial(target, options)
	if err != nil {
		return nil
	}
	isDone := false
	request := &client.Request{Op: client.OpRead, Data: make([]byte, content.SectorSize), OnDone: func(*client.Request) { isDone = true }}
	conn.Submit(request)
	err = conn.Send()
	for deadline := readClock() + timeout; err == nil && !isDone && readClock() < deadline; err = conn.Receive() {
		_, _ = unix.Poll(conn.AppendPollFDs(nil), int(retryInterval.Milliseconds())) // Receive reports failures.
	}
	if !isDone || cmp.Or(err, request.Err) != nil {
		conn.Close()
		return nil
	}
	return conn
}

// restartOnOtherNode abandons the outstanding requests, and reads back everything that
// was written before the load goes on and overwrites the evidence.
func (vm *virtualMachine) restartOnOtherNode(conn client.Conn) {
	vm.conn.Abort(errAbandoned)
	vm.discardNext()
	vm.retired = append(vm.retired, vm.conn)
	vm.conn, vm.targetIndex, vm.isDisconnected, vm.reconnectErr = conn, 1-vm.targetIndex, false, nil
	vm.loop.live[countInterrupted].Add(vm.pendingErrorCount)
	vm.pendingErrorCount = 0
	vm.loop.live[countRestarts].Add(1)
	vm.noteProgress(readClock(), true)
	vm.isSweeping, vm.sweepIndex = true, 0
}

func (vm *virtualMachine) closeConnections() {
	if vm.reconnectResult != nil {
		vm.reconnectErr = <-vm.reconnectResult
	}
	if vm.probeResult != nil {
		go func(result <-chan client.Conn) { // A silent node holds the probe until its timeout.
			if conn := <-result; conn != nil {
				conn.Close()
			}
		}(vm.probeResult)
	}
	vm.conn.Abort(errAbandoned)
	for _, conn := range append(vm.retired, vm.conn) {
		conn.Close()
	}
}
