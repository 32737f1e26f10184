// Package store performs disk I/O: asynchronous direct I/O on images and tables,
// and atomic replacement of small files.
package store

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

// Kind is the kind of an Op.
type Kind uint8

// The kinds of Op.
const (
	// Read fills Data from Offset. Bytes past the end of a regular file read as zeros.
	Read Kind = iota
	// Write writes all of Data at Offset. It is durable only after a later Sync, unless the Op has IsDurable.
	Write
	// Sync makes every operation that completed before its submission durable.
	Sync
	// Discard makes Length bytes at Offset read as zeros, and deallocates them if possible, unless the Op has
	// KeepAllocated. It needs no free space.
	Discard
	// WriteZeros makes Length bytes at Offset read as zeros, and leaves them
	// allocated and initialized, so that later writes are plain overwrites.
	WriteZeros
	// ListExtents appends to Extents[:0] the block-aligned ranges within Length
	// bytes at Offset that may hold data. Ranges may be adjacent. It stops at MaxExtents ranges.
	ListExtents
	// Extend grows the file to at least Length bytes, durably after the next Sync, and sets Offset to
	// its previous size. It fails on a block device smaller than Length.
	Extend
	// GetSize sets Offset to the size of the file.
	GetSize
	// Allocate reserves space for the holes within Length bytes at Offset of a regular file. It changes no content.
	Allocate
)

// Allocation says how a Write is expected to get its space.
type Allocation uint8

// The values of Allocation.
const (
	// AllocationUnlikely tries the AIO queue first.
	AllocationUnlikely Allocation = iota
	// AllocationLikely starts on a thread, since the AIO queue refuses a write to a hole.
	AllocationLikely
	// AllocationExact also allocates the range in a call of its own, if the file is idle. For a plain write, ext4 searches for
	// up to 8 MiB around it, and after scattered writes those reservations make each search visit most block groups.
	AllocationExact
)

// MaxExtents bounds the result of ListExtents.
const MaxExtents = 512

// Op is one asynchronous operation. Offset, Length, and the address and length
// of Data are multiples of block.Size. The caller reuses it after OnDone.
type Op struct {
	Kind           Kind
	Offset, Length int64
	Data           []byte
	// Gathered holds up to 1,023 further buffers of a Write, which follow Data in the file. Each is aligned like Data.
	Gathered [][]byte
	Extents  []block.Extent
	// Process, unless it is nil, follows a successful Read and precedes OnDone. Both the read and Process then
	// run on another goroutine, without a limit on their number, and take no time from the executor.
	Process func()
	// IsDurable makes a Write durable before it completes (RWF_DSYNC), with the metadata that is needed to read it.
	// It promises nothing about other writes. If its sync fails, unsynced writes may be lost, and the next Sync
	// reports that, even if a retry has completed this write.
	IsDurable bool
	// Allocation is a hint for a Write, which changes only its speed and the layout of the file.
	Allocation Allocation
	// Err is the result. It matches unix.ENOSPC only if space remained
	// unavailable through the store's retries.
	Err error
	// OnDone runs on the file's executor, never inside Submit.
	OnDone func()
	// KeepAllocated makes a Discard keep the space of its range reserved.
	KeepAllocated bool
	// OnProgress, unless it is nil, runs on any goroutine after each step of a Discard or WriteZeros.
	OnProgress func()
}

// GetDataLength returns the total length of Data and Gathered.
func (op *Op) GetDataLength() int64 {
	length := len(op.Data)
	for _, buffer := range op.Gathered {
		length += len(buffer)
	}
	return int64(length)
}

// isSyncingWrite reports whether op is submitted to the AIO queue with RWF_DSYNC.
func (op *Op) isSyncingWrite() bool { return op.Kind == Write && op.IsDurable }

// File is an open regular file or block device. A range beyond the end of a block device fails with EIO.
type File interface {
	// Submit starts op. Only the file's executor may call it. Operations in flight
	// are unordered, and their number is not limited.
	Submit(op *Op)
	// Close blocks. No operation may be in flight.
	Close() error
}

// FileSystem is the disk as a node sees it. Its methods block, and any goroutine
// may call them. A missing file gives an error that matches fs.ErrNotExist.
type FileSystem interface {
	// Open opens path for direct I/O. With create, a missing file and its parent
	// directories are durably created, accessible only to the owner.
	Open(path string, create bool, executor eventloop.Executor) (File, error)
	// ReadFile returns the content of a small file.
	ReadFile(path string) ([]byte, error)
	// WriteFile atomically and durably replaces path, creating parent directories.
	// On a full file system it can still replace an existing file, from a reserve.
	WriteFile(path string, content []byte) error
	// Remove durably removes path. A missing file is no error.
	Remove(path string) error
	// Rename durably moves a file within its directory, and replaces any file at newPath.
	Rename(oldPath, newPath string) error
	// ListFiles returns the size of each regular file in directory, by name.
	ListFiles(directory string) (map[string]int64, error)
	// Stat describes the file or block device at path, through symbolic links.
	Stat(path string) (Info, error)
	// EvalSymlinks returns path without symbolic links.
	EvalSymlinks(path string) (string, error)
	// GetFreeBytes returns the space that an unprivileged user may allocate in directory.
	GetFreeBytes(directory string) (int64, error)
}

// Info describes a regular file or block device.
type Info struct {
	// Identity stays the same across renames and reboots, and differs in a copy. It is
	// empty for a block device without a WWID, UUID or serial number.
	Identity string
	// Device separates the images that have one Identity: see GetImageIdentity.
	Device   string
	IsDevice bool
	// Instance is the same for two paths only if they lead to one file or device. It is valid for one boot.
	Instance string
	// IsLink means that the last element of the path is a symbolic link.
	IsLink bool
	// Regions locates the bytes, which another file or device may share. The first has exactly
	// the image's bytes, and each other one is a device below it.
	Regions []Region
	// Medium names the device, or the one that holds the file, until it is detached or the host reboots. Unlike
	// an identity, it is assigned by the kernel, so no clone and no disk with the same WWID has it.
	Medium string
	// ChangeToken differs after each write that the kernel has seen. It is empty if the kernel cannot confirm that.
	ChangeToken string
	// Size and AllocatedBytes are those of a regular file.
	Size, AllocatedBytes int64
}
