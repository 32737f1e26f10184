package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Format is the format of a source image. It is never probed: a guest can
// write a qcow2 header that names a host file into its own raw disk.
type Format string

// The supported formats.
const (
	Raw   Format = "raw"
	QCOW2 Format = "qcow2"
)

// maxImageSize only keeps arithmetic on sizes from overflowing. The node has the real limit.
const maxImageSize = 1 << 60

// source is an open, checked image.
type source struct {
	// file is nil for an NBD export.
	file *os.File
	// name selects the image for qemu-img.
	name   string
	format Format
	// header is that of a qcow2 image.
	header qcow2Header
	// size is the size of the disk that the image holds.
	size int64
	// fileSize is the length that file had when it was opened.
	fileSize int64
	// hasUnexpectedHeader reports a raw image that starts as a qcow2 image does.
	hasUnexpectedHeader bool
}

func openSource(ctx context.Context, path string, format Format) (*source, error) {
	if IsNBDURI(path) {
		return openNBDSource(ctx, path, format)
	}
	if format != Raw && format != QCOW2 {
		return nil, fmt.Errorf("the format must be raw or qcow2, got %q", format)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // A FIFO must not block the open.
	if err != nil {
		return nil, err
	}
	s := &source{file: file, format: format}
	if err := s.inspect(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	s.name = s.formatFileName()
	return s, nil
}

func (s *source) close() {
	if s.file != nil {
		_ = s.file.Close() // It was only read.
	}
}

func (s *source) inspect() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	if kind := info.Mode().Type(); kind != 0 && kind != fs.ModeDevice {
		return errors.New("not a regular file or a block device")
	}
	// A read lease holds off writers while qemu-img reads the checked header again.
	// Block devices, some file systems and other users' files allow none.
	if _, err := unix.FcntlInt(s.file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); errors.Is(err, unix.EAGAIN) {
		return errors.New("another process has it open for writing: stop the VM or wait for the copy to finish")
	}
	if s.fileSize, err = s.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	if s.format == Raw {
		var magic [len(qcow2Magic)]byte
		_, _ = s.file.ReadAt(magic[:], 0) // A shorter image has no header, and the copy reports a read error.
		s.hasUnexpectedHeader = string(magic[:]) == qcow2Magic
		s.size = s.fileSize
		return nil
	}
	header := &s.header
	switch err := binary.Read(io.NewSectionReader(s.file, 0, s.fileSize), binary.BigEndian, header); {
	case err != nil:
		return fmt.Errorf("read the qcow2 header: %w", err)
	case string(header.Magic[:]) != qcow2Magic || header.Version != 2 && header.Version != 3:
		return errors.New("not a qcow2 image of version 2 or 3")
	case header.BackingFileOffset != 0, header.hasFeature(qcow2ExternalDataBit):
		return errors.New("the image has a backing file or an external data file, which could be any file of this host; if you trust it, flatten it with qemu-img convert first")
	case header.EncryptionMethod != 0:
		return errors.New("the image is encrypted: decrypt it with qemu-img convert first")
	case header.Size > maxImageSize:
		return fmt.Errorf("the image claims %d bytes, more than any volume holds", header.Size)
	}
	s.size = int64(header.Size)
	return nil
}

// dropCache makes the next reading see what another host has written.
func (s *source) dropCache() error {
	if s.file == nil {
		return nil
	}
	return unix.Fadvise(int(s.file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// checkFileSize fails if the file's length has changed. QEMU reads a missing end as zeros, so no comparison shows that.
func (s *source) checkFileSize() error {
	if s.file == nil {
		return nil
	}
	fileSize, err := s.file.Seek(0, io.SeekEnd)
	if err == nil && fileSize != s.fileSize {
		return fmt.Errorf("its length was %d bytes, and is now %d", s.fileSize, fileSize)
	}
	return err
}

// formatFileName returns the image's name for a qemu-img that has the file as descriptor 3.
func (s *source) formatFileName() string {
	driver := "file"
	if info, err := s.file.Stat(); err == nil && !info.Mode().IsRegular() {
		driver = "host_device"
	}
	options := map[string]any{"driver": s.format, "file": map[string]string{"driver": driver, "filename": "/proc/self/fd/3"}}
	if s.format == QCOW2 {
		options["backing"] = nil
	}
	return formatImageName(options)
}
