package importer

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"

	"twindisk/internal/base/imageformat"
)

// This file checks that an image that is not raw holds its whole disk, and makes qemu-img read no other file.

const (
	// These results of qemu-img check mean that an image only wastes space, and that its format has no check.
	leakedClustersExitCode, uncheckableExitCode = 3, 63

	vmdkCapacityOffset = 12
	vhdTypeOffset      = 60
	vhdFixed           = 2
	vhdDynamic         = 3
)

var (
	errExternalData = errors.New("the image has a backing file or an external data file, which could be any file " +
		"of this host; if you trust it, flatten it with qemu-img convert first")
	errEncrypted = errors.New("the image is encrypted: decrypt it with qemu-img convert first")
)

// checkHeader refuses what qemu-img must not open, or would read wrongly without an error.
func (s *source) checkHeader(head, tail []byte) error {
	container, isRecognized := imageformat.Detect(head, tail)
	switch {
	case !isRecognized:
		return fmt.Errorf("not a %s image", s.format)
	case container.Format != s.format && slices.Contains(Formats, container.Format):
		return fmt.Errorf("not a %s image: it has the header of --format %s", s.format, container.Format)
	case container.Format != s.format:
		return fmt.Errorf("not a %s image: it has a %s header, so %s", s.format, container.Format, container.Unpacking)
	case len(head) < imageformat.SampleSize:
		return errors.New("the image is truncated within its header")
	}
	switch s.format {
	case imageformat.QCOW2:
		return s.qcow2Header.read(head)
	case imageformat.VMDK:
		// Without a capacity, QEMU opens the files that the embedded descriptor names.
		if binary.LittleEndian.Uint64(head[vmdkCapacityOffset:]) == 0 {
			return errExternalData
		}
	case imageformat.VHD:
		// QEMU reads a differencing image as if its parent held only zeros.
		footer := tail
		if bytes.HasPrefix(head, []byte("conectix")) {
			footer = head
		}
		if kind := binary.BigEndian.Uint32(footer[vhdTypeOffset:]); kind != vhdFixed && kind != vhdDynamic {
			return errors.New("the image holds only its differences from a parent: merge them in the hypervisor first")
		}
	}
	return nil
}

// readInfo sets the size of the disk. qemu-img info opens no backing file.
func (s *source) readInfo(ctx context.Context) error {
	var info struct {
		Size        int64  `json:"virtual-size"`
		BackingFile string `json:"backing-filename"`
		IsEncrypted bool   `json:"encrypted"`
	}
	var output bytes.Buffer
	if err := runTool(ctx, s, &output, "qemu-img", "info", "--output=json", s.name); err != nil {
		return err
	}
	switch err := json.Unmarshal(output.Bytes(), &info); {
	case err != nil:
		return fmt.Errorf("decode the output of qemu-img info: %w", err)
	case info.BackingFile != "":
		return errExternalData
	case info.IsEncrypted:
		return errEncrypted
	case info.Size > maxImageSize:
		return fmt.Errorf("the image claims %d bytes, more than any volume holds", info.Size)
	}
	s.size = info.Size
	return nil
}

// checkIntegrity checks the tables of an image. qemu-img convert reads whatever lies beyond the end of the file as zeros.
func (s *source) checkIntegrity(ctx context.Context) error {
	if s.format == imageformat.Raw {
		return nil
	}
	err := runTool(ctx, s, nil, "qemu-img", "check", s.name)
	exit, isExit := errors.AsType[*exec.ExitError](err)
	if err != nil && (!isExit || exit.ExitCode() != leakedClustersExitCode && exit.ExitCode() != uncheckableExitCode) {
		return err
	}
	switch s.format {
	case imageformat.QCOW2:
		return s.qcow2Header.checkLength(s.file, s.fileSize)
	case imageformat.QCOW:
		if err := s.checkQCOWTables(); err != nil {
			return err
		}
	case imageformat.VHDX: // QEMU checks its blocks against the file's length in whole sectors.
		if s.fileSize%qcow2SectorSize != 0 {
			return fmt.Errorf("the file's %d bytes end within a sector", s.fileSize)
		}
	}
	return s.checkExtents(ctx)
}

// checkQCOWTables fails if a table lies beyond the end of the file. QEMU has checked the header's fields.
func (s *source) checkQCOWTables() error {
	var header struct {
		_                   [24]byte
		Size                uint64
		ClusterBits, L2Bits uint8
		_                   [6]byte
		L1Offset            uint64
	}
	if err := binary.Read(io.NewSectionReader(s.file, 0, s.fileSize), binary.BigEndian, &header); err != nil {
		return err
	}
	bytesPerTable := uint64(1) << (header.ClusterBits + header.L2Bits)
	tableCount := (header.Size + bytesPerTable - 1) / bytesPerTable
	if tableCount*qcow2EntrySize > uint64(s.fileSize) {
		return newTruncationError(0, s.fileSize)
	}
	l1Table, err := readTable(s.file, header.L1Offset, tableCount)
	for index, offset := range l1Table {
		if offset != 0 && offset+qcow2EntrySize<<header.L2Bits > uint64(s.fileSize) {
			return newTruncationError(int64(index)*int64(bytesPerTable), s.fileSize)
		}
	}
	return err
}

// checkExtents fails if the tables put data beyond the end of the file.
// Compressed data has no offset in the map, but fails to decompress if it is cut.
func (s *source) checkExtents(ctx context.Context) error {
	var output bytes.Buffer
	if err := runTool(ctx, s, &output, "qemu-img", "map", "--output=json", s.name); err != nil {
		return err
	}
	var extents []struct {
		Start, Length int64
		Offset        *int64
	}
	if err := json.Unmarshal(output.Bytes(), &extents); err != nil {
		return fmt.Errorf("decode the output of qemu-img map: %w", err)
	}
	for _, extent := range extents {
		if extent.Offset != nil && *extent.Offset+extent.Length > s.fileSize {
			return newTruncationError(extent.Start, s.fileSize)
		}
	}
	return nil
}

func newTruncationError(diskOffset, fileSize int64) error {
	return fmt.Errorf("the data at offset %d of the disk lies beyond the file's %d bytes", diskOffset, fileSize)
}
