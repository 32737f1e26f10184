package client

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net"
)

// The virtio features.
const (
	featureSegmentSize  = 1 << 1
	featureSegmentCount = 1 << 2
	featureFlush        = 1 << 9
	featureMultiQueue   = 1 << 12
	featureDiscard      = 1 << 13
	featureWriteZeroes  = 1 << 14
	featureIndirect     = 1 << 28
	featureEventIndex   = 1 << 29
	featureProtocol     = 1 << 30
	featureVersion1     = 1 << 32

	requiredFeatures = featureProtocol | featureVersion1
	optionalFeatures = featureSegmentSize | featureSegmentCount | featureFlush | featureMultiQueue |
		featureDiscard | featureWriteZeroes | featureIndirect | featureEventIndex
)

// The vhost-user protocol features.
const (
	protocolMultiQueue = 1 << 0
	protocolReplyAck   = 1 << 3
	protocolConfig     = 1 << 9
	protocolInflight   = 1 << 12
)

const vhostMaxPayload = 32 << 20

func (c *vhostConn) Reconnect() error {
	return c.connect(func(socket *net.UnixConn) error {
		channel := &vhostChannel{socket: socket}
		queueCount, err := c.negotiateFeatures(channel)
		if err != nil {
			return err
		}
		if c.rings == nil {
			if err := c.createQueues(queueCount); err != nil {
				return err
			}
		}
		if c.inflightFD < 0 {
			c.requeueSent()
			for _, queue := range c.queues {
				queue.reset()
			}
		}
		return c.startDevice(channel)
	})
}

// negotiateFeatures sets the features, the limits and info, and returns the number of queues to use.
func (c *vhostConn) negotiateFeatures(channel *vhostChannel) (int, error) {
	features := channel.getUint64(vhostGetFeatures) & (requiredFeatures | optionalFeatures)
	if c.options.NoIndirect {
		features &^= featureIndirect
	}
	if c.options.NoEventIndex {
		features &^= featureEventIndex
	}
	if missing := (requiredFeatures | c.features) &^ features; missing != 0 {
		return 0, cmp.Or(channel.err, fmt.Errorf("the device lacks the virtio features %#x", missing))
	}
	c.features = cmp.Or(c.features, features)

	protocol := channel.getUint64(vhostGetProtocolFeatures) & (protocolMultiQueue | protocolReplyAck | protocolConfig | protocolInflight)
	required := uint64(protocolConfig)
	if c.inflightFD >= 0 {
		required |= protocolInflight
	}
	if missing := required &^ protocol; missing != 0 {
		return 0, cmp.Or(channel.err, fmt.Errorf("the device lacks the protocol features %#x", missing))
	}
	channel.set(vhostSetProtocolFeatures, protocol)
	queueCount := uint64(1)
	if protocol&protocolMultiQueue != 0 && c.features&featureMultiQueue != 0 {
		queueCount = max(1, min(channel.getUint64(vhostGetQueueCount), uint64(c.options.QueueCount)))
	}
	channel.set(vhostSetOwner, nil)
	channel.acknowledged = protocol&protocolReplyAck != 0

	message := configMessage{Size: uint32(binary.Size(blockConfig{}))}
	channel.get(vhostGetConfig, message, &message, nil)
	if channel.err == nil {
		c.applyConfig(&message.Config, protocol)
	}
	return int(queueCount), channel.err
}

func (c *vhostConn) applyConfig(config *blockConfig, protocol uint64) {
	c.segmentSizeLimit, c.segmentCountLimit = vhostMaxPayload, 1
	if c.features&featureSegmentSize != 0 && config.SegmentSize > 0 {
		c.segmentSizeLimit = int(config.SegmentSize)
	}
	if c.features&featureSegmentCount != 0 && c.features&featureIndirect != 0 {
		c.segmentCountLimit = max(1, min(int(config.SegmentCount), maxSegments, c.options.QueueSize-2))
	}
	c.info = Info{
		Size:             int64(config.SectorCount) * sectorSize,
		Alignment:        sectorSize,
		MaxDataLength:    int64(min(vhostMaxPayload, c.segmentSizeLimit*c.segmentCountLimit)),
		Flush:            c.features&featureFlush != 0,
		InflightTracking: protocol&protocolInflight != 0,
	}
	if c.features&featureDiscard != 0 {
		c.info.MaxDiscardLength = int64(config.DiscardSectors) * sectorSize
	}
	if c.features&featureWriteZeroes != 0 {
		c.info.MaxWriteZeroesLength = int64(config.WriteZeroesSectors) * sectorSize
	}
}

func (c *vhostConn) createQueues(count int) (err error) {
	size := getQueueMemorySize(c.options.QueueSize)
	if c.rings, err = newSharedRegion(count * size); err != nil {
		return err
	}
	for index := range count {
		queue := &virtqueue{
			size: c.options.QueueSize, indirect: c.features&featureIndirect != 0, eventIndex: c.features&featureEventIndex != 0,
			memory: c.rings.bytes[index*size:][:size], physicalBase: uint64(ringPhysicalBase + index*size),
		}
		if queue.kickFD, err = newEventFD(); err != nil {
			return err
		}
		c.queues = append(c.queues, queue)
	}
	c.callFD, err = newEventFD()
	return err
}

// startDevice hands memory and rings to the server. After a lost connection each ring's
// base is its used index, and the server must find the rest in the in-flight region.
func (c *vhostConn) startDevice(channel *vhostChannel) error {
	channel.set(vhostSetFeatures, c.features)
	if c.info.InflightTracking {
		if c.inflightFD < 0 {
			shape := inflightDescription{QueueCount: uint16(len(c.queues)), QueueSize: uint16(c.options.QueueSize)}
			channel.get(vhostGetInflightFD, shape, &c.inflight, &c.inflightFD)
			c.inflight.QueueCount, c.inflight.QueueSize = shape.QueueCount, shape.QueueSize
		}
		channel.set(vhostSetInflightFD, c.inflight, c.inflightFD)
	}
	channel.set(vhostSetMemoryTable, memoryTable{RegionCount: 2, Regions: [2]memoryRegion{
		{PhysicalAddress: ringPhysicalBase, Size: uint64(len(c.rings.bytes)), VirtualAddress: getAddress(c.rings.bytes)},
		{PhysicalAddress: bufferPhysicalBase, Size: uint64(len(c.region.bytes)), VirtualAddress: getAddress(c.region.bytes)},
	}}, c.rings.fd, c.region.fd)
	for index, queue := range c.queues {
		channel.set(vhostSetRingSize, ringState{uint32(index), uint32(queue.size)})
		channel.set(vhostSetRingBase, ringState{uint32(index), uint32(queue.loadUsedIndex())})
		channel.set(vhostSetRingAddress, ringAddresses{
			Index: uint32(index), Descriptors: getAddress(queue.descriptors), Used: getAddress(queue.used), Available: getAddress(queue.available),
		})
		channel.set(vhostSetRingKick, uint64(index), queue.kickFD)
		channel.set(vhostSetRingCall, uint64(index), c.callFD)
		channel.set(vhostSetRingEnable, ringState{uint32(index), 1})
	}
	// This reply proves that the server has processed everything above, even without REPLY_ACK.
	channel.getUint64(vhostGetFeatures)
	for _, queue := range c.queues {
		signalEventFD(queue.kickFD)
	}
	// The previous server may have died between publishing a completion and signaling it.
	signalEventFD(c.callFD)
	return channel.err
}
