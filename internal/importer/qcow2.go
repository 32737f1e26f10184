package importer

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
)

const (
	qcow2Magic           = "QFI\xfb"
	qcow2ExternalDataBit = 1 << 2
	qcow2ExtendedL2Bit   = 1 << 4
	// These apply to the entries of the L1 and L2 tables.
	qcow2OffsetMask    = 1<<56 - 1<<9
	qcow2ZeroBit       = 1 << 0
	qcow2CompressedBit = 1 << 62

	qcow2SectorSize, qcow2EntrySize, qcow2SubclusterCount = 512, 8, 32
)

// qcow2Header is the start of a version 3 header. Version 2 ends before IncompatibleFeatures.
type qcow2Header struct {
	Magic                [4]byte
	Version              uint32
	BackingFileOffset    uint64
	_                    [4]byte
	ClusterBits          uint32
	Size                 uint64
	EncryptionMethod     uint32
	L1EntryCount         uint32
	L1Offset             uint64
	_                    [24]byte
	IncompatibleFeatures uint64
}

func (h *qcow2Header) hasFeature(bit uint64) bool {
	return h.Version == 3 && h.IncompatibleFeatures&bit != 0
}

// checkLength fails if file ends before a table or a byte of the disk's data. QEMU reads such bytes as zeros, and
// qemu-img check tolerates them within the last cluster. That check must have passed, which bounds the tables.
func (h *qcow2Header) checkLength(file io.ReaderAt) error {
	l1Table, err := readTable(file, h.L1Offset, uint64(h.L1EntryCount))
	if err != nil {
		return err
	}
	clusterSize, wordsPerEntry := uint64(1)<<h.ClusterBits, 1
	if h.hasFeature(qcow2ExtendedL2Bit) {
		wordsPerEntry = 2
	}
	bytesPerTable := clusterSize / qcow2EntrySize / uint64(wordsPerEntry) * clusterSize
	dataEnd := uint64(1)
	for l1Index, l1Entry := range l1Table {
		diskOffset := uint64(l1Index) * bytesPerTable
		if l1Entry&qcow2OffsetMask == 0 || diskOffset >= h.Size {
			continue
		}
		l2Table, err := readTable(file, l1Entry&qcow2OffsetMask, clusterSize/qcow2EntrySize)
		if err != nil {
			return err
		}
		for ; len(l2Table) > 0 && diskOffset < h.Size; l2Table, diskOffset = l2Table[wordsPerEntry:], diskOffset+clusterSize {
			dataEnd = max(dataEnd, h.findClusterEnd(l2Table[:wordsPerEntry], h.Size-diskOffset))
		}
	}
	if _, err := file.ReadAt(make([]byte, 1), int64(dataEnd-1)); err != nil {
		return fmt.Errorf("read the last of the %d bytes that its tables refer to: %w", dataEnd, err)
	}
	return nil
}

// findClusterEnd returns the end, in the file, of the data of an L2 entry, or 0 if it has none. remainingSize bytes of the disk start with that cluster.
func (h *qcow2Header) findClusterEnd(entry []uint64, remainingSize uint64) uint64 {
	descriptor, length := entry[0], uint64(1)<<h.ClusterBits
	if descriptor&qcow2CompressedBit != 0 {
		offsetBits := 62 - (h.ClusterBits - 8)
		offset, additionalSectorCount := descriptor&(1<<offsetBits-1), descriptor&(qcow2CompressedBit-1)>>offsetBits
		return (offset/qcow2SectorSize + 1 + additionalSectorCount) * qcow2SectorSize
	}
	if len(entry) == 2 { // The lower half of the second word lists the allocated subclusters.
		length = uint64(bits.Len32(uint32(entry[1]))) * length / qcow2SubclusterCount
	}
	if descriptor&qcow2OffsetMask == 0 || descriptor&qcow2ZeroBit != 0 || length == 0 {
		return 0
	}
	return descriptor&qcow2OffsetMask + min(length, remainingSize)
}

func readTable(file io.ReaderAt, offset, wordCount uint64) ([]uint64, error) {
	table := make([]uint64, wordCount)
	if err := binary.Read(io.NewSectionReader(file, int64(offset), int64(wordCount*qcow2EntrySize)), binary.BigEndian, table); err != nil {
		return nil, fmt.Errorf("read the table at offset %d: %w", offset, err)
	}
	return table, nil
}
