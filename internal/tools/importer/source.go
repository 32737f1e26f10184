package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"twindisk/internal/base/imageformat"

	"golang.org/x/sys/unix"
)

// Formats lists the formats of a source image. The caller names one, because a guest can
// write a header that refers to a host file into its own raw disk.
var Formats = []imageformat.Format{
	imageformat.Raw, imageformat.QCOW2, imageformat.VMDK, imageformat.VHDX, imageformat.VHD, imageformat.VDI,
	imageformat.QCOW, imageformat.QED, imageformat.Parallels,
}

var formatsWithBackingFile = []imageformat.Format{imageformat.QCOW2, imageformat.VMDK, imageformat.QCOW, imageformat.QED}

// maxImageSize only keeps arithmetic on sizes from overflowing. The node has the real limit.
const maxImageSize = 1 << 60

// source is an open, checked image.
type source struct {
	// file is nil for an NBD export.
	file *os.File
	// name selects the image for qemu-img.
	name        string
	format      imageformat.Format
	qcow2Header qcow2Header
	// size is the size of the disk that the image holds.
	size int64
	// fileSize is the length that file had when it was opened.
	fileSize int64
	// unexpectedContainer is set if a raw image has the header of another format.
	unexpectedContainer *imageformat.Container
}

func openSource(ctx context.Context, path string, format imageformat.Format) (*source, error) {
	if IsNBDURI(path) {
		return openNBDSource(ctx, path, format)
	}
	if format == "vhd" {
		format = imageformat.VHD // qemu-img calls it vpc, but its files end in .vhd.
	}
	if !slices.Contains(Formats, format) {
		return nil, fmt.Errorf("the format must be one of %v, got %q", Formats, format)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // A FIFO must not block the open.
	if err != nil {
		return nil, err
	}
	s := &source{file: file, format: format}
	if err := s.inspect(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return s, nil
}

func (s *source) close() {
	if s.file != nil {
		_ = s.file.Close() // It was only read.
	}
}

func (s *source) inspect(ctx context.Context) error {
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
	head := make([]byte, min(s.fileSize, imageformat.SampleSize))
	tail := make([]byte, len(head))
	_, headErr := s.file.ReadAt(head, 0)
	_, tailErr := s.file.ReadAt(tail, s.fileSize-int64(len(tail)))
	if err := cmp.Or(headErr, tailErr); err != nil {
		return err
	}
	driver := "file"
	if !info.Mode().IsRegular() {
		driver = "host_device"
	}
	// Each tool gets the file as descriptor 3.
	options := map[string]any{"driver": s.format, "file": map[string]string{"driver": driver, "filename": "/proc/self/fd/3"}}
	s.name = formatImageName(options)
	if s.format == imageformat.Raw {
		s.size = s.fileSize
		s.detectContainer(head, tail)
		return nil
	}
	if err := s.checkHeader(head, tail); err != nil {
		return err
	}
	if err := s.readInfo(ctx); err != nil {
		return err
	}
	if slices.Contains(formatsWithBackingFile, s.format) {
		options["backing"] = nil // Another host may change the header meanwhile.
		s.name = formatImageName(options)
	}
	return nil
}

func (s *source) detectContainer(head, tail []byte) {
	if container, isRecognized := imageformat.Detect(head, tail); isRecognized {
		s.unexpectedContainer = &container
	}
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
