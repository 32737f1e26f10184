package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/metadata"
)

// stateBytesPerBlock covers both state files and a replacement. Each holds up to one byte of the table's runs for each block, and the block sets.
const stateBytesPerBlock = 3

// GetMaxMetadataBytes returns the sum of the sizes that GetSpace returns.
func GetMaxMetadataBytes(sizeBytes int64) int64 {
	space := Paths{}.GetSpace(0, sizeBytes)
	return int64(len(space.TablePaths))*space.TableBytes + space.StateBytes
}

// GetSpace returns the space into which the metadata of a volume of sizeBytes can grow.
func (p Paths) GetSpace(volumeID uint64, sizeBytes int64) store.VolumeSpace {
	blockCount, tablePath := sizeBytes/block.Size, p.MetadataPrefix+checksumsSuffix
	return store.VolumeSpace{
		VolumeID: volumeID, TablePaths: []string{tablePath, tablePath + metadata.MirrorSuffix},
		TableBytes: checksum.GetMaxFileSize(blockCount), StateBytes: blockCount * stateBytesPerBlock,
	}
}
