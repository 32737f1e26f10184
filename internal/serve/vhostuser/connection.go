package vhostuser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/fdstore"
)

// connection handles the control messages of one front end on its own goroutine.
// Whatever can block, such as socket I/O, mmap and close, happens there. It
// reaches its device only through the loop.
type connection struct {
	client attachment.Client
	// grant is nil until isGranted.
	grant     Grant
	isGranted atomic.Bool
	// startedQueues lists those that have started since all were stopped. isReplaying lasts while stored messages do that.
	startedQueues map[uint32]bool
	isReplaying   bool
	backend       *grantedDevice
	// ctx ends with the connection.
	ctx        context.Context
	socket     *net.UnixConn
	device     *device
	acceptTime time.Time
	// disconnect ends the connection. Any goroutine may call it, and the first cause counts.
	disconnect context.CancelCauseFunc
	done       chan struct{}
	// isStored means that the connection is in Options.Store.
	isStored bool
	// hasHandshake means that the front end has negotiated the protocol features on this connection.
	hasHandshake atomic.Bool

	protocolFeatures uint64
	regions          map[uint64]guestRegion // By guest address.
	dirtyLogMapping  mapping
}

// serve handles messages until the connection ends, releases its resources, and
// returns the cause. ctx is the context that disconnect cancels. stored is the state of a restored connection.
func (c *connection) serve(ctx context.Context, stored []fdstore.Item) error {
	d := c.device
	blockedSignals.addSignaler(d.signaler, c.disconnect)
	defer blockedSignals.removeSignaler(d.signaler)

	isAborted := make(chan struct{})
	context.AfterFunc(ctx, func() {
		// The guest may reuse its memory as soon as the front end sees the socket close.
		d.loop.Call(func() { d.abort(nil) })
		c.closeSocket(context.Cause(ctx))
		close(isAborted)
	})
	d.loop.Call(func() { d.server.device = d })
	_ = c.resumeGrant() // A new VM has none yet.
	if err := c.replayMessages(stored); err != nil {
		c.disconnect(fmt.Errorf("restore the connection: %w", err))
	}
	for ctx.Err() == nil {
		if err := c.handleNextMessage(ctx); err != nil {
			c.disconnect(err)
		}
	}
	<-isAborted
	c.releaseResources()
	return context.Cause(ctx)
}

func (c *connection) releaseResources() {
	d := c.device
	c.waitUntil(d.isIdle)
	d.loop.Call(func() {
		d.server.device = nil
		for _, q := range d.queues {
			q.stop()
		}
	})
	for _, q := range d.queues {
		closeFD(q.kickFD)
		d.signaler.closeNotifier(q.call)
	}
	closeFD(d.backendChannelFD)
	for _, region := range c.regions {
		region.unmap()
	}
	c.dirtyLogMapping.unmap()
	if d.inflight != nil {
		d.inflight.unmap()
	}
}

// callOnLoop runs action on the loop, and waits for it.
func (c *connection) callOnLoop(action func() error) (err error) {
	c.device.loop.Call(func() { err = action() })
	return err
}

// callOnQueue runs action on the loop for the queue with the given index, and waits for it.
func (c *connection) callOnQueue(index uint32, action func(*queue) error) error {
	return c.callOnLoop(func() error {
		q, err := c.device.getQueue(index)
		if err != nil {
			return err
		}
		return action(q)
	})
}

// waitUntil returns once condition, which runs on the loop, holds at the end of a turn.
func (c *connection) waitUntil(condition func() bool) {
	d, done := c.device, make(chan struct{})
	d.loop.Post(func() {
		d.onTurnEnd = func() {
			if condition() {
				d.onTurnEnd = nil
				close(done)
			}
		}
		d.scheduleTurnEnd()
	})
	<-done
}

func (c *connection) handleNextMessage(ctx context.Context) error {
	if c.isStored {
		return c.handleStoredMessage(ctx)
	}
	var m message
	defer m.closeFDs()
	if err := m.receive(c.socket); err != nil {
		return err
	}
	result := c.handleMessage(&m)
	return cmp.Or(result, m.sendReply(c.socket))
}

// handleMessage applies m, and prepares its reply.
func (c *connection) handleMessage(m *message) error {
	if err := c.dispatchMessage(m); err != nil {
		return fmt.Errorf("vhost-user message %d: %w", m.kind, err)
	}
	return nil
}

func (c *connection) dispatchMessage(m *message) error {
	switch m.kind {
	case messageGetFeatures:
		m.setReply(uint64(offeredFeatures))
	case messageGetProtocolFeatures:
		m.setReply(c.getOfferedProtocolFeatures())
		if faultpoint.IsActive("no-inflight-tracking") {
			m.setReply(c.getOfferedProtocolFeatures() &^ protocolInflight)
		}
	case messageGetQueueNum:
		m.setReply(uint64(maxQueueCount))
	case messageGetMaxMemSlots:
		m.setReply(uint64(maxRegionCount))
	case messageGetConfig:
		return c.getConfig(m)
	case messageGetVringBase:
		return c.getVringBase(m)
	case messageSetLogBase:
		return c.setLogBase(m)
	case messageGetInflightFD:
		return c.getInflightFD(m)
	default:
		return c.acknowledge(m, c.applyMessage(m))
	}
	return nil
}

// applyMessage handles the messages that have no reply of their own.
func (c *connection) applyMessage(m *message) error {
	switch m.kind {
	case messageSetOwner, messageSetVringErr: // A failed device disconnects instead of signaling.
		return nil
	case messageSetLogFD: // The front end reads the dirty log without a signal.
		return nil
	case messageSetConfig: // No field is writable, but QEMU passes on a guest's write to the writeback byte.
		return nil
	case messageResetOwner:
		return c.stopAllQueues()
	case messageSetFeatures:
		return c.setFeatures(m)
	case messageSetProtocolFeatures:
		c.hasHandshake.Store(true)
		return m.decode(&c.protocolFeatures)
	case messageSetBackendReqFD:
		return c.setBackendChannel(m)
	case messageSetInflightFD:
		return c.setInflightFD(m)
	case messageSetMemTable:
		return c.setMemoryTable(m)
	case messageAddMemReg:
		return c.addMemoryRegion(m)
	case messageRemMemReg:
		return c.removeMemoryRegion(m)
	case messageSetVringNum, messageSetVringBase, messageSetVringEnable:
		return c.setVringState(m)
	case messageSetVringAddr:
		return c.setVringAddresses(m)
	case messageSetVringKick:
		return c.setVringKick(m)
	case messageSetVringCall:
		return c.setVringCall(m)
	default:
		return errors.New("the message type is not supported")
	}
}

// acknowledge reports result to a front end that asked for it, and returns result.
func (c *connection) acknowledge(m *message, result error) error {
	if m.flags&flagNeedReply == 0 || c.protocolFeatures&protocolReplyAck == 0 {
		return result
	}
	if m.setReply(uint64(0)); result != nil {
		m.setReply(uint64(1))
	}
	return result
}
