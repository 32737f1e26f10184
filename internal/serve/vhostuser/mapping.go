package vhostuser

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapping is a shared mapping of a part of a front end's file.
type mapping struct {
	pages []byte
	data  []byte // The requested part of pages.
	file  fileID
}

type fileID struct{ device, inode uint64 }

// mapFile maps size bytes at offset of fd, which stays open.
func mapFile(fd int, offset, size uint64) (mapping, error) {
	var file unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Fstat(fd, &file), unix.Fstatfs(fd, &fileSystem)); err != nil {
		return mapping{}, fmt.Errorf("inspect shared memory file: %w", err)
	}
	// The server of a FUSE file could block the loop in a page fault.
	if file.Mode&unix.S_IFMT != unix.S_IFREG || fileSystem.Type == unix.FUSE_SUPER_MAGIC {
		return mapping{}, errors.New("shared memory must be a regular file, and not on FUSE")
	}
	if fileSize := uint64(file.Size); size == 0 || offset > fileSize || size > fileSize-offset {
		return mapping{}, fmt.Errorf("region of %d bytes at offset %d is empty or outside its file of %d bytes", size, offset, fileSize)
	}
	pageSize := uint64(os.Getpagesize())
	if fileSystem.Type == unix.HUGETLBFS_MAGIC {
		pageSize = uint64(fileSystem.Bsize)
	}
	padding := offset % pageSize
	length := (padding + size + pageSize - 1) / pageSize * pageSize
	// Unlike Mmap and Munmap, MmapPtr and MunmapPtr do not exclude all other mappings of the process while they run.
	const protection, flags = unix.PROT_READ | unix.PROT_WRITE, unix.MAP_SHARED | unix.MAP_NORESERVE
	address, err := unix.MmapPtr(fd, int64(offset-padding), nil, uintptr(length), protection, flags)
	if err != nil {
		return mapping{}, fmt.Errorf("map %d bytes of shared memory: %w", size, err)
	}
	pages := unsafe.Slice((*byte)(address), length)
	_ = unix.Madvise(pages, unix.MADV_DONTDUMP)  // Keeps guest memory out of core dumps.
	if fileSystem.Type != unix.HUGETLBFS_MAGIC { // Huge pages are few, and so unmap quickly.
		guestPages.addMapping(pages)
	}
	return mapping{pages: pages, data: pages[padding : padding+size], file: fileID{device: file.Dev, inode: file.Ino}}, nil
}

func (m mapping) unmap() {
	if m.pages == nil {
		return
	}
	guestPages.removeMapping(m.pages)
	_ = unix.MunmapPtr(unsafe.Pointer(&m.pages[0]), uintptr(len(m.pages))) // Fails only for an invalid range.
}
