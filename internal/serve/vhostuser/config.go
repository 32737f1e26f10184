package vhostuser

import (
	"encoding/binary"

	"twindisk/internal/base/block"
)

// The virtio features. They must stay the same across versions, because a guest
// keeps what it negotiated while the daemon is upgraded. CONFIG_WCE is left out:
// QEMU does not resend the cache mode when it reconnects.
const (
	featureSegMax           = 1 << 2
	featureBlockSize        = 1 << 6
	featureFlush            = 1 << 9
	featureTopology         = 1 << 10
	featureMultiQueue       = 1 << 12
	featureDiscard          = 1 << 13
	featureWriteZeroes      = 1 << 14
	featureLogAll           = 1 << 26
	featureIndirect         = 1 << 28
	featureEventIndex       = 1 << 29
	featureProtocolFeatures = 1 << 30
	featureVersion1         = 1 << 32
	featureAccessPlatform   = 1 << 33
	featurePackedRing       = 1 << 34

	offeredFeatures = featureSegMax | featureBlockSize | featureFlush | featureTopology | featureMultiQueue |
		featureDiscard | featureWriteZeroes | featureLogAll | featureIndirect | featureEventIndex | featureProtocolFeatures | featureVersion1
)

// The vhost-user protocol features.
const (
	protocolMultiQueue     = 1 << 0
	protocolLogFD          = 1 << 1
	protocolReplyAck       = 1 << 3
	protocolBackendChannel = 1 << 5
	protocolConfig         = 1 << 9
	protocolInflight       = 1 << 12
	protocolMemorySlots    = 1 << 15

	offeredProtocolFeatures = protocolMultiQueue | protocolLogFD | protocolReplyAck | protocolBackendChannel |
		protocolConfig | protocolInflight | protocolMemorySlots
)

const (
	// maxQueueCount is the protocol's limit: SET_VRING_KICK has 8 bits for the index.
	maxQueueCount = 256
	// maxDataSegments leaves two descriptors of QEMU's default queue for the header and the status.
	maxDataSegments = 126
	maxZeroSectors  = block.MaxZeroSize / block.SectorSize
	serialLength    = 20
	configSpaceSize = 256
)

// blockConfig is struct virtio_blk_config, padded with zeros to configSpaceSize.
type blockConfig struct {
	CapacitySectors         uint64
	_                       uint32 // size_max
	MaxSegments             uint32
	_                       uint32 // geometry
	LogicalBlockSize        uint32
	PhysicalBlockExponent   uint8
	_                       uint8 // alignment_offset
	MinIOSectors            uint16
	_                       uint32 // opt_io_size
	Writeback               uint8
	_                       uint8
	QueueCount              uint16
	MaxDiscardSectors       uint32
	MaxDiscardSegments      uint32
	DiscardAlignmentSectors uint32
	MaxWriteZeroesSectors   uint32
	MaxWriteZeroesSegments  uint32
	WriteZeroesMayUnmap     uint8
}

// encodeConfigSpace returns the configuration space of a device of size bytes.
func encodeConfigSpace(size int64) ([]byte, error) {
	const sectorsPerBlock = block.Size / block.SectorSize
	space := make([]byte, configSpaceSize)
	_, err := binary.Encode(space, binary.LittleEndian, blockConfig{
		CapacitySectors:         uint64(size / block.SectorSize),
		MaxSegments:             maxDataSegments,
		LogicalBlockSize:        block.SectorSize,
		PhysicalBlockExponent:   3,
		MinIOSectors:            sectorsPerBlock,
		Writeback:               1,
		QueueCount:              maxQueueCount,
		MaxDiscardSectors:       maxZeroSectors,
		MaxDiscardSegments:      1,
		DiscardAlignmentSectors: sectorsPerBlock,
		MaxWriteZeroesSectors:   maxZeroSectors,
		MaxWriteZeroesSegments:  1,
		WriteZeroesMayUnmap:     1,
	})
	return space, err
}
