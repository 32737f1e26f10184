package vhostuser

import (
	"errors"
	"fmt"
)

// The payload of SET_VRING_KICK and SET_VRING_CALL.
const (
	vringIndexMask = 0xff
	vringFlagNoFD  = 0x100
)

func (q *queue) requireStopped() error {
	if q.ring != nil {
		return fmt.Errorf("queue %d is running", q.index)
	}
	return nil
}

func (c *connection) setVringState(m *message) error {
	var state vringState
	if err := m.decode(&state); err != nil {
		return err
	}
	return c.callOnQueue(state.Index, func(q *queue) error {
		if m.kind == messageSetVringEnable {
			q.setEnabled(state.Value != 0)
			return nil
		}
		if err := q.requireStopped(); err != nil {
			return err
		}
		if m.kind == messageSetVringNum {
			q.config.Size = state.Value
		} else {
			q.config.BaseIndex = uint16(state.Value)
		}
		return nil
	})
}

func (q *queue) setEnabled(isEnabled bool) {
	q.isEnabled = isEnabled
	if !isEnabled {
		q.cancelUnconsumed()
		return
	}
	q.process()
	if q.index == 0 {
		q.device.announceCapacity()
	}
}

func (c *connection) setVringAddresses(m *message) error {
	var addresses vringAddresses
	if err := m.decode(&addresses); err != nil {
		return err
	}
	return c.callOnQueue(addresses.Index, func(q *queue) error {
		config := q.config
		config.DescriptorAddress, config.AvailableAddress, config.UsedAddress = addresses.Descriptors, addresses.Available, addresses.Used
		if q.ring != nil && config != q.config { // Only the logging of a running queue may change.
			return q.requireStopped()
		}
		config.LogsUsedRing, config.UsedLogAddress = addresses.Flags&vringFlagLog != 0, addresses.Log
		if q.config = config; q.ring != nil {
			q.ring.SetUsedLogging(config.LogsUsedRing, config.UsedLogAddress)
		}
		return nil
	})
}

// decodeVringFD returns the queue index of m, and takes its file descriptor, which may be noFD.
func decodeVringFD(m *message) (index uint32, fd int, err error) {
	var payload uint64
	fd = noFD
	if err = m.decode(&payload); err == nil && payload&vringFlagNoFD == 0 {
		fd, err = m.takeFD()
	}
	return uint32(payload & vringIndexMask), fd, err
}

func (c *connection) setVringKick(m *message) error {
	index, fd, err := decodeVringFD(m)
	if err != nil {
		return err
	}
	defer func() { closeFD(fd) }() // The previous one, if the swap below takes place.
	if fd == noFD {
		return errors.New("polled queues are not supported")
	}
	if err := c.resumeGrant(); err != nil {
		return err
	}
	if err := c.claimVolume(index); err != nil {
		return err
	}
	return c.callOnQueue(index, func(q *queue) (err error) {
		q.closeKickWatcher()
		fd, q.kickFD = q.kickFD, fd
		if q.kickWatcher, err = q.device.loop.Watch(q.kickFD, q.processCallback); err != nil {
			return err
		}
		q.kickWatcher.MarkRequestSource()
		if q.ring != nil {
			q.process()
			return nil
		}
		return q.start()
	})
}

func (c *connection) setVringCall(m *message) error {
	index, fd, err := decodeVringFD(m)
	if err != nil {
		return err
	}
	call := notifier{fd: noFD}
	if fd != noFD {
		if call, err = newNotifier(fd); err != nil {
			closeFD(fd)
			return err
		}
	}
	err = c.callOnQueue(index, func(q *queue) error {
		call, q.call = q.call, call
		if q.ring != nil { // The last signal may have gone to the previous notifier.
			q.device.signaler.signal(q.call)
		}
		return nil
	})
	c.device.signaler.closeNotifier(call)
	return err
}

func (c *connection) getVringBase(m *message) error {
	var state vringState
	if err := m.decode(&state); err != nil {
		return err
	}
	nextAvailable, err := c.stopQueue(state.Index)
	if err != nil {
		return err
	}
	m.setReply(vringState{Index: state.Index, Value: uint32(nextAvailable)})
	return c.recordQueuesStopped()
}

// stopQueue waits until the queue's consumed requests are published, and stops it.
func (c *connection) stopQueue(index uint32) (nextAvailable uint16, err error) {
	var stopping *queue
	if err := c.callOnQueue(index, func(q *queue) error {
		stopping, q.isStopping = q, true
		q.cancelUnconsumed()
		q.process()
		return nil
	}); err != nil {
		return 0, err
	}
	c.waitUntil(func() bool {
		return stopping.isIdle() && (!stopping.canFetch() || !stopping.isMapped || c.device.isAborted)
	})
	err = c.callOnLoop(func() error {
		if c.device.isAborted || c.device.server.isSuspended.Load() || stopping.hasRecovered() {
			return errors.New("the device failed or was suspended before its requests completed")
		}
		stopping.stop()
		nextAvailable = stopping.config.BaseIndex
		return nil
	})
	return nextAvailable, err
}

func (c *connection) stopAllQueues() error {
	var queueCount uint32
	c.device.loop.Call(func() { queueCount = uint32(len(c.device.queues)) })
	for index := range queueCount {
		if _, err := c.stopQueue(index); err != nil {
			return err
		}
	}
	return nil
}
