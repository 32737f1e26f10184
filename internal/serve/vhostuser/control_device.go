package vhostuser

import "fmt"

func (c *connection) setFeatures(m *message) error {
	var features uint64
	if err := m.decode(&features); err != nil {
		return err
	}
	// QEMU also passes on transport features that do not concern a back end.
	if features&(featurePackedRing|featureAccessPlatform) != 0 {
		return fmt.Errorf("features %#x include packed rings or an IOMMU, which are not supported", features)
	}
	c.device.loop.Call(func() {
		c.device.features = features
		c.device.updateLogging()
	})
	return nil
}

func (c *connection) getConfig(m *message) error {
	m.setReply() // An empty payload reports an error.
	var header configHeader
	if err := m.decode(&header); err != nil {
		return err
	}
	if header.Offset > configSpaceSize || header.Size > configSpaceSize-header.Offset {
		return fmt.Errorf("%d bytes at offset %d are outside the configuration space", header.Size, header.Offset)
	}
	var size int64
	c.device.loop.Call(func() {
		if size = c.device.backend.Size(); header.Offset == 0 { // The capacity is the first field.
			size = c.device.reportCapacity()
		}
	})
	space, err := encodeConfigSpace(size)
	if err != nil {
		return err
	}
	if err := c.acquireGrant(true); err != nil {
		return err
	}
	if header.Offset == 0 {
		c.grant.RecordGuestSize(size)
	}
	m.setReply(header, space[header.Offset:][:header.Size])
	return nil
}

func (c *connection) setBackendChannel(m *message) error {
	fd, err := m.takeFD()
	if err != nil {
		return err
	}
	c.device.loop.Call(func() { fd, c.device.backendChannelFD = c.device.backendChannelFD, fd })
	closeFD(fd)
	return nil
}

func (c *connection) getInflightFD(m *message) error {
	var description inflightDescription
	if err := m.decode(&description); err != nil {
		return err
	}
	if err := c.resumeGrant(); err != nil {
		return err
	}
	if err := c.checkMemoryAfterReset(); err != nil {
		return err
	}
	size, err := computeInflightSize(description)
	if err != nil {
		return err
	}
	fd, err := createInflightFile(size, c.grant.GetStamp())
	if err != nil {
		return err
	}
	m.replyFDs = []int{fd}
	description.Size, description.FileOffset = size, 0
	if err := c.adoptInflightRegion(fd, description); err != nil {
		return err
	}
	m.setReply(description, uint32(0))
	return nil
}

func (c *connection) setInflightFD(m *message) error {
	var description inflightDescription
	if err := m.decode(&description); err != nil {
		return err
	}
	fd, err := m.takeFD()
	if err != nil {
		return err
	}
	defer closeFD(fd)
	return c.adoptInflightRegion(fd, description)
}

func (c *connection) adoptInflightRegion(fd int, description inflightDescription) error {
	region, err := mapInflightRegion(fd, description)
	if err != nil {
		return err
	}
	if err = c.acquireGrant(false); err == nil {
		err = c.grant.CheckStamp(region.stamp)
	}
	if err != nil {
		region.unmap()
		return err
	}
	err = c.callOnLoop(func() error {
		for _, q := range c.device.queues {
			if err := q.requireStopped(); err != nil {
				return err
			}
		}
		region, c.device.inflight = c.device.inflight, region
		return nil
	})
	if region != nil {
		region.unmap()
	}
	return err
}
