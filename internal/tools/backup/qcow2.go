package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A backup's file is a qcow2 image of version 3 with a fixed layout, so that one sequential pass decodes it and
// computes its digest: the header, the refcount table, the L1 table, each L2 table followed by its data, and the
// refcount blocks.
const (
	clusterBits = 16
	clusterSize = 1 << clusterBits

	refcountTableOffset, l1TableOffset = clusterSize, 2 * clusterSize
	entrySize, refcountSize            = 8, 2
	entriesPerTable                    = clusterSize / entrySize
	// zeroEntry is the L2 entry of a cluster that reads as zeros. copiedBit marks the offset of an unshared cluster.
	zeroEntry, copiedBit = 1, 1 << 63
)

var zeroCluster = make([]byte, clusterSize)

func isZero(data []byte) bool { return bytes.Equal(data, zeroCluster[:len(data)]) }

func divideUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// imageHeader is all that varies in the first cluster of an image.
type imageHeader struct {
	diskSize int64
	// backingName is empty for a full backup.
	backingName string
}

func (h imageHeader) countL2Tables() int64 { return divideUp(h.diskSize, entriesPerTable*clusterSize) }

func (h imageHeader) allocateL1Table() []byte {
	return make([]byte, divideUp(h.countL2Tables(), entriesPerTable)*clusterSize)
}

func (h imageHeader) encode() []byte {
	const headerSize, backingNameOffset = 104, 128
	const backingFormatExtension = "\xe2\x79\x2a\xca\x00\x00\x00\x05qcow2"
	cluster := make([]byte, clusterSize)
	copy(cluster, "QFI\xfb\x00\x00\x00\x03")
	binary.BigEndian.PutUint32(cluster[20:], clusterBits)
	binary.BigEndian.PutUint64(cluster[24:], uint64(h.diskSize))
	binary.BigEndian.PutUint32(cluster[36:], uint32(h.countL2Tables()))
	binary.BigEndian.PutUint64(cluster[40:], l1TableOffset)
	binary.BigEndian.PutUint64(cluster[48:], refcountTableOffset)
	binary.BigEndian.PutUint32(cluster[56:], 1) // One cluster of the refcount table covers 16 TiB.
	binary.BigEndian.PutUint32(cluster[96:], 4) // A refcount has 2^4 bits.
	binary.BigEndian.PutUint32(cluster[100:], headerSize)
	if h.backingName != "" {
		binary.BigEndian.PutUint64(cluster[8:], backingNameOffset)
		binary.BigEndian.PutUint32(cluster[16:], uint32(len(h.backingName)))
		copy(cluster[headerSize:], backingFormatExtension)
		copy(cluster[backingNameOffset:], h.backingName)
	}
	return cluster
}

// clusterVisitor receives clusters in ascending order of index. data is nil for zeros, and is reused after the call.
type clusterVisitor func(index int64, data []byte)

// clusterWriter is a clusterVisitor that can fail.
type clusterWriter func(index int64, data []byte) error

// writeImage writes an image with the clusters that produce passes to its argument.
func writeImage(file io.WriterAt, header imageHeader, produce func(clusterWriter) error) error {
	l1Table, l2Table := header.allocateL1Table(), make([]byte, clusterSize)
	end, l2Offset := l1TableOffset+int64(len(l1Table)), int64(0)
	allocateCluster := func(entry []byte, flags uint64) int64 {
		binary.BigEndian.PutUint64(entry, uint64(end)|flags)
		end += clusterSize
		return end - clusterSize
	}
	var err error
	write := func(data []byte, offset int64) {
		if err == nil {
			_, err = file.WriteAt(data, offset)
		}
	}
	finishL2Table := func() {
		if l2Offset != 0 {
			write(l2Table, l2Offset)
			clear(l2Table)
		}
	}
	if err := produce(func(index int64, data []byte) error {
		if l1Entry := l1Table[index/entriesPerTable*entrySize:][:entrySize]; isZero(l1Entry) {
			finishL2Table()
			l2Offset = allocateCluster(l1Entry, copiedBit)
		}
		if l2Entry := l2Table[index%entriesPerTable*entrySize:]; data == nil {
			binary.BigEndian.PutUint64(l2Entry, zeroEntry)
		} else {
			write(data, allocateCluster(l2Entry, copiedBit))
		}
		return err
	}); err != nil {
		return err
	}
	finishL2Table()
	// Each cluster has one reference, the refcount blocks too.
	const refcountsPerBlock = clusterSize / refcountSize
	refcountTable := make([]byte, clusterSize)
	blockCount := divideUp(end/clusterSize, refcountsPerBlock-1)
	clusterCount := end/clusterSize + blockCount
	for index := range blockCount {
		refcounts := make([]byte, clusterSize)
		copy(refcounts, bytes.Repeat([]byte{0, 1}, int(min(refcountsPerBlock, clusterCount-index*refcountsPerBlock))))
		write(refcounts, allocateCluster(refcountTable[index*entrySize:], 0))
	}
	write(l1Table, l1TableOffset)
	write(refcountTable, refcountTableOffset)
	write(header.encode(), 0)
	return err
}

// readImage visits the clusters of an image that writeImage has written with header. It follows no offset and no name
// that the image holds, and stops before the refcount blocks.
func readImage(file io.Reader, header imageHeader, visit clusterVisitor) error {
	var position int64
	read := func(data []byte) error {
		count, err := io.ReadFull(file, data)
		position += int64(count)
		return err
	}
	readReferenced := func(entry uint64, data []byte) error {
		if entry != uint64(position)|copiedBit {
			return fmt.Errorf("the table entry %#x does not refer to the next cluster, at offset %d", entry, position)
		}
		return read(data)
	}
	l1Table, l2Table, data := header.allocateL1Table(), make([]byte, clusterSize), make([]byte, clusterSize)
	if err := errors.Join(read(data), read(l2Table), read(l1Table)); err != nil {
		return err
	}
	if !bytes.Equal(data, header.encode()) {
		return fmt.Errorf("expected the header of a disk of %d bytes with the backing file %q",
			header.diskSize, header.backingName)
	}
	var err error
	for l1Index := int64(0); l1Index < header.countL2Tables() && err == nil; l1Index++ {
		l1Entry := binary.BigEndian.Uint64(l1Table[l1Index*entrySize:])
		if l1Entry == 0 {
			continue
		}
		err = readReferenced(l1Entry, l2Table)
		end := min((l1Index+1)*entriesPerTable, divideUp(header.diskSize, clusterSize))
		for index := l1Index * entriesPerTable; index < end && err == nil; index++ {
			switch entry := binary.BigEndian.Uint64(l2Table[index%entriesPerTable*entrySize:]); entry {
			case 0:
			case zeroEntry:
				visit(index, nil)
			default:
				if err = readReferenced(entry, data); err == nil {
					visit(index, data)
				}
			}
		}
	}
	return err
}
