package importer

import (
	"compress/flate"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	"github.com/klauspost/compress/zstd"
)

const (
	qcow2ExternalDataBit = 1 << 2
	// qcow2ZstdBit marks a compression other than deflate. The only one is zstd.
	qcow2ZstdBit       = 1 << 3
	qcow2ExtendedL2Bit = 1 << 4
	// These apply to the entries of the L1 and L2 tables.
	qcow2OffsetMask    = 1<<56 - 1<<9
	qcow2ZeroBit       = 1 << 0
	qcow2CompressedBit = 1 << 62

	qcow2SectorSize, qcow2EntrySize, qcow2SubclusterCount = 512, 8, 32
	// maxZstdWindowSize bounds the memory that an image can demand. A cluster has at most 2 MiB.
	maxZstdWindowSize = 8 << 20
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

// read decodes head, and refuses an image whose opening would open another file or ask for a key.
func (h *qcow2Header) read(head []byte) error {
	switch _, err := binary.Decode(head, binary.BigEndian, h); {
	case err != nil:
		return err
	case h.Version != 2 && h.Version != 3:
		return fmt.Errorf("not a qcow2 image of version 2 or 3: its version is %d", h.Version)
	case h.BackingFileOffset != 0 || h.hasFeature(qcow2ExternalDataBit):
		return errExternalData
	case h.EncryptionMethod != 0:
		return errEncrypted
	}
	return nil
}

func (h *qcow2Header) hasFeature(bit uint64) bool {
	return h.Version == 3 && h.IncompatibleFeatures&bit != 0
}

// checkLength fails if file ends before a table or a byte of the disk's data. QEMU reads such bytes as zeros, and
// qemu-img check tolerates them within the last cluster. That check must have passed, which bounds the tables.
func (h *qcow2Header) checkLength(file io.ReaderAt, fileSize int64) error {
	l1Table, err := readTable(file, h.L1Offset, uint64(h.L1EntryCount))
	if err != nil {
		return err
	}
	clusterSize, wordsPerEntry := uint64(1)<<h.ClusterBits, 1
	if h.hasFeature(qcow2ExtendedL2Bit) {
		wordsPerEntry = 2
	}
	bytesPerTable := clusterSize / qcow2EntrySize / uint64(wordsPerEntry) * clusterSize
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
			start, end := h.findCluster(l2Table[:wordsPerEntry], h.Size-diskOffset)
			// Compressed data may end anywhere in its last sector.
			if end > fileSize && (l2Table[0]&qcow2CompressedBit == 0 || !h.canDecompress(io.NewSectionReader(file, start, end-start))) {
				return newTruncationError(int64(diskOffset), fileSize)
			}
		}
	}
	return nil
}

// findCluster returns the bounds, in the file, of the data of an L2 entry, or zeros if it has none. remainingSize bytes of the disk start with that cluster.
func (h *qcow2Header) findCluster(entry []uint64, remainingSize uint64) (start, end int64) {
	descriptor, length := entry[0], uint64(1)<<h.ClusterBits
	if descriptor&qcow2CompressedBit != 0 {
		offsetBits := 62 - (h.ClusterBits - 8)
		offset, additionalSectorCount := descriptor&(1<<offsetBits-1), descriptor&(qcow2CompressedBit-1)>>offsetBits
		return int64(offset), int64(offset/qcow2SectorSize+1+additionalSectorCount) * qcow2SectorSize
	}
	if len(entry) == 2 { // The lower half of the second word lists the allocated subclusters.
		length = uint64(bits.Len32(uint32(entry[1]))) * length / qcow2SubclusterCount
	}
	if descriptor&qcow2OffsetMask == 0 || descriptor&qcow2ZeroBit != 0 || length == 0 {
		return 0, 0
	}
	start = int64(descriptor & qcow2OffsetMask)
	return start, start + int64(min(length, remainingSize))
}

// canDecompress reports that compressed yields a whole cluster.
func (h *qcow2Header) canDecompress(compressed io.Reader) bool {
	content := flate.NewReader(compressed)
	if h.hasFeature(qcow2ZstdBit) {
		decoder, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
		if err != nil {
			return false
		}
		content = decoder.IOReadCloser()
	}
	defer content.Close()
	_, err := io.CopyN(io.Discard, content, 1<<h.ClusterBits)
	return err == nil
}

func readTable(file io.ReaderAt, offset, wordCount uint64) ([]uint64, error) {
	table := make([]uint64, wordCount)
	if err := binary.Read(io.NewSectionReader(file, int64(offset), int64(wordCount*qcow2EntrySize)), binary.BigEndian, table); err != nil {
		return nil, fmt.Errorf("read the table at offset %d: %w", offset, err)
	}
	return table, nil
}
