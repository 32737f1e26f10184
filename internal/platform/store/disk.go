package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700
)

// ErrInUse is the result of opening a file that is open elsewhere, or a mounted block device.
var ErrInUse = errors.New("in use by another volume, process or mount")

// Disk is the FileSystem of the operating system.
type Disk struct {
	// zeros is a read-only mapping of the kernel's zero page.
	zeros []byte

	// The context is created with the first file that needs it, because its capacity counts
	// against the machine-wide fs.aio-max-nr. It is nil if the kernel has refused it.
	mutex   sync.Mutex
	context *aioContext
	queues  map[*eventloop.Loop]*aioQueue

	reserve  reserve
	spare    spareFile
	shortage atomic.Pointer[shortage]

	// ControlLoop is an executor that must never block. Its files use threads, because io_submit waits on a frozen file system.
	ControlLoop eventloop.Executor
}

// NewDisk returns a Disk, whose files' executors must be of type *eventloop.Loop.
func NewDisk() (*Disk, error) {
	zeros, err := unix.Mmap(-1, 0, zeroChunkSize, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map the zero buffer: %w", err)
	}
	return &Disk{zeros: zeros, queues: map[*eventloop.Loop]*aioQueue{}}, nil
}

// Close releases the disk. Close its files and their loops before it.
func (d *Disk) Close() error {
	err := errors.Join(unix.Munmap(d.zeros), d.reserve.close())
	if d.context != nil {
		err = errors.Join(err, d.context.close())
	}
	return err
}

// getQueue returns nil if the kernel refuses an AIO context.
func (d *Disk) getQueue(loop *eventloop.Loop) *aioQueue {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.queues) == 0 {
		var err error
		d.context, err = newAIOContext(loop.NewSibling())
		if err != nil {
			slog.Warn("disk I/O uses threads, which is slower; check the sysctl fs.aio-max-nr", "error", err)
		}
	}
	queue := d.queues[loop]
	if queue == nil && d.context != nil {
		queue = newAIOQueue(d.context, loop)
	}
	d.queues[loop] = queue
	return queue
}

// Open implements FileSystem. It holds an exclusive lock until the file is
// closed, and fails with ErrInUse if it cannot take that lock.
func (d *Disk) Open(path string, create bool, executor eventloop.Executor) (File, error) {
	if create {
		if err := createFile(path); err != nil {
			return nil, err
		}
	}
	fd, err := openExclusively(path)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	medium, err := prepareDescriptor(fd)
	if err != nil {
		return nil, errors.Join(&fs.PathError{Op: "open", Path: path, Err: err}, unlockAndClose(fd))
	}
	var queue *aioQueue
	if medium != memoryFile && executor != d.ControlLoop {
		queue = d.getQueue(executor.(*eventloop.Loop))
	}
	opened := &descriptor{fd: fd, medium: medium, zeros: d.zeros, shortage: &d.shortage, overwrites: newOverwriteDetector(fd, medium)}
	if opened.overwrites != nil && d.reserve.sharesFileSystem(fd) {
		opened.punchReserve = &d.reserve
	}
	return newFile(path, opened, queue, executor), nil
}

// prepareDescriptor locks fd, enables direct I/O and returns the kind of storage behind it.
func prepareDescriptor(fd int) (medium, error) {
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Fstat(fd, &status), unix.Fstatfs(fd, &fileSystem)); err != nil {
		return 0, err
	}
	result := diskFile
	switch fileType := status.Mode & unix.S_IFMT; {
	case fileType == unix.S_IFBLK:
		result = blockDevice
	case fileType != unix.S_IFREG:
		return 0, errors.New("not a regular file or block device")
	case fileSystem.Type == unix.TMPFS_MAGIC:
		result = memoryFile
	}
	if err := checkAlignment(fd); err != nil {
		return 0, err
	}
	// udev takes a brief shared flock on a block device whenever a writer closes it.
	if result != blockDevice {
		if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
			return 0, ErrInUse
		} else if err != nil {
			return 0, fmt.Errorf("lock: %w", err)
		}
	}
	if err := lockAgainstQEMU(fd); err != nil {
		return 0, err
	}
	// tmpfs has no cache to bypass, and rejects O_DIRECT before Linux 6.6.
	if result != memoryFile {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT); err != nil {
			return 0, fmt.Errorf("the file system does not support O_DIRECT: %w", err)
		}
	}
	return result, nil
}

// checkAlignment fails if direct I/O cannot transfer single blocks. Linux reports the alignment from 6.1, before any exceeded a page.
func checkAlignment(fd int) error {
	var status unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status); err != nil {
		return err
	}
	if status.Dio_offset_align > block.Size {
		return fmt.Errorf("its sectors have %d bytes, and at most %d are supported", status.Dio_offset_align, block.Size)
	}
	return nil
}

// ReadFile implements FileSystem.
func (d *Disk) ReadFile(path string) ([]byte, error) { return os.ReadFile(path) }

// WriteFile implements FileSystem.
func (d *Disk) WriteFile(path string, content []byte) error {
	replace := func() error {
		err := replaceFile(path, content)
		if errors.Is(err, errNoInode) && d.spare.replaceContent(path, content) == nil {
			return nil
		}
		return err
	}
	err := replace()
	if err == nil {
		d.reserve.refill(int64(len(content)))
	} else if _, statErr := os.Stat(path); statErr == nil { // A new file would never return the space.
		err = d.reserve.retryWithSpace(int64(len(content)), false, replace, err)
	}
	return err
}

func replaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := createDirectory(directory); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if IsNoSpace(err) {
		return fmt.Errorf("%w: %w", errNoInode, err)
	} else if err != nil {
		return err
	}
	_, err = temporary.Write(content)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return syncPath(directory)
}

// Remove implements FileSystem.
func (d *Disk) Remove(path string) error {
	err := os.Remove(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		// An earlier removal may have been interrupted before its sync.
		err = syncPath(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ListFiles implements FileSystem.
func (d *Disk) ListFiles(directory string) (map[string]int64, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() {
			sizes[entry.Name()] = info.Size()
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}

// Rename implements FileSystem.
func (d *Disk) Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncPath(filepath.Dir(newPath))
}

// createFile makes path exist durably. It leaves an existing file unchanged.
func createFile(path string) error {
	directory := filepath.Dir(path)
	if err := createDirectory(directory); err != nil {
		return err
	}
	created, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err == nil {
		err = errors.Join(disableCopyOnWrite(int(created.Fd())), created.Sync(), created.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncPath(directory)
}

// directoryMutex keeps a caller from relying on a directory that another has created but not yet synced.
var directoryMutex sync.Mutex

// createDirectory durably creates path and its missing ancestors.
func createDirectory(path string) error {
	directoryMutex.Lock()
	defer directoryMutex.Unlock()
	var parents []string
	for missing := path; missing != filepath.Dir(missing); missing = filepath.Dir(missing) {
		if _, err := os.Stat(missing); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(missing))
	}
	err := os.MkdirAll(path, directoryMode)
	for index := 0; err == nil && index < len(parents); index++ {
		err = syncPath(parents[index])
	}
	return err
}

func syncPath(path string) error {
	opened, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}
