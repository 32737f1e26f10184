package world

import (
	"fmt"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
)

// fileSystem implements store.FileSystem.
type fileSystem struct{ process *Process }

// run accounts for one blocking call, and runs action unless the process is dead.
func (f fileSystem) run(name, path string, action func(disk *Disk) error) error {
	w, disk := f.process.world, f.process.Host.Disk
	err := f.process.beginBlockingCall()
	if err == nil {
		w.blockedTime += disk.drawDelay()
		if disk.isHung {
			w.blockingDisk = disk
		}
		err = action(disk)
	}
	if w.IsTracing() {
		w.Tracef("%s: %s %s: error %v", disk.host.Node, name, path, err)
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: path, Err: err}
	}
	return nil
}

func (f fileSystem) Open(path string, create bool, executor eventloop.Executor) (store.File, error) {
	var opened store.File
	err := f.run("open", path, func(disk *Disk) error {
		switch {
		case disk.files[path] != nil:
		case !create:
			return fs.ErrNotExist
		case disk.isFull(path):
			return unix.ENOSPC
		}
		simulated, _ := executor.(*Executor) // A wrapper is identified by the first Submit.
		opened = &file{process: f.process, executor: simulated, disk: disk, path: path, inode: disk.getOrCreateFile(path)}
		return nil
	})
	return opened, err
}

func (f fileSystem) ReadFile(path string) ([]byte, error) {
	var content []byte
	err := f.run("read", path, func(disk *Disk) error {
		if disk.files[path] == nil {
			return fs.ErrNotExist
		}
		if disk.drawError(path, disk.Faults.ReadErrorRate) {
			return unix.EIO
		}
		content = make([]byte, disk.GetSize(path))
		for offset := 0; offset < len(content); offset += block.Size {
			copy(content[offset:], disk.GetCurrentBlock(path, int64(offset/block.Size)))
		}
		return nil
	})
	return content, err
}

// WriteFile leaves the old content after a write error, and the old or the new
// content after a sync error, which may have been that of the directory.
func (f fileSystem) WriteFile(path string, content []byte) error {
	return f.run("replace", path, func(disk *Disk) error {
		if disk.isFull(path) {
			return unix.ENOSPC
		}
		if disk.drawError(path, disk.Faults.WriteErrorRate) {
			return unix.EIO
		}
		var err error
		if disk.drawError(path, disk.Faults.SyncErrorRate) {
			if err = unix.EIO; disk.world.drawNoise(0.5) {
				return err
			}
		}
		disk.world.AddToHash(xxh3.Hash(content))
		disk.files[path] = newInode()
		for offset := 0; offset < len(content); offset += block.Size {
			disk.SetBlock(path, int64(offset/block.Size), content[offset:])
		}
		disk.files[path].size = int64(len(content))
		return err
	})
}

func (f fileSystem) ListFiles(directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := f.run("list", directory, func(disk *Disk) error {
		for path := range disk.files {
			if filepath.Dir(path) == directory {
				sizes[filepath.Base(path)] = disk.GetSize(path)
			}
		}
		return nil
	})
	return sizes, err
}

func (f fileSystem) Remove(path string) error {
	return f.run("remove", path, func(disk *Disk) error {
		if disk.drawError(path, disk.Faults.WriteErrorRate) {
			return unix.EIO
		}
		delete(disk.files, path)
		return nil
	})
}

func (f fileSystem) Rename(oldPath, newPath string) error {
	return f.run("rename", oldPath, func(disk *Disk) error {
		if disk.files[oldPath] == nil {
			return fs.ErrNotExist
		}
		if disk.drawError(oldPath, disk.Faults.WriteErrorRate) {
			return unix.EIO
		}
		disk.files[newPath] = disk.files[oldPath]
		delete(disk.files, oldPath)
		return nil
	})
}

// Stat gives an identity that follows the inode, not the path.
func (f fileSystem) Stat(path string) (info store.Info, err error) {
	err = f.run("stat", path, func(disk *Disk) (err error) {
		disk.world.blockedTime += disk.StatDelays[path]
		info, err = disk.Stat(path)
		return err
	})
	return info, err
}

// Stat describes the file at path.
func (d *Disk) Stat(path string) (store.Info, error) {
	node := d.files[path]
	if node == nil {
		return store.Info{}, fs.ErrNotExist
	}
	if node.number == 0 {
		d.inodeCount++
		node.number = d.inodeCount<<1 | uint64(d.host.Node) // A clone of the peer's disk repeats no number.
	}
	info := store.Info{Identity: fmt.Sprint("inode:", node.number), Size: node.size, AllocatedBytes: int64(len(node.blocks)) * block.Size}
	info.Instance, info.ChangeToken = info.Identity, fmt.Sprint(info.Identity, ",change:", node.changeNumber)
	if d.HasSeparateImages {
		info.Medium = "boot:" + d.host.BootID()
	}
	return info, nil
}

// EvalSymlinks returns path, because the simulated disk has no symbolic links.
func (f fileSystem) EvalSymlinks(path string) (string, error) { return path, nil }

func (f fileSystem) GetFreeBytes(directory string) (freeBytes int64, err error) {
	err = f.run("statfs", directory, func(disk *Disk) error {
		if !disk.isFull(directory) {
			freeBytes = math.MaxInt64
		}
		return nil
	})
	return freeBytes, err
}

// file implements store.File.
type file struct {
	process       *Process
	executor      *Executor
	disk          *Disk
	path          string
	inode         *inode
	inFlightCount int
	isClosed      bool
	// hasLostWrites means that the sync of a durable write has failed, which the next Sync reports.
	hasLostWrites bool
}

func (f *file) Submit(op *store.Op) {
	if f.executor == nil {
		f.executor = f.process.getCurrentExecutor("File.Submit")
	}
	f.executor.assertCurrent("File.Submit")
	if f.isClosed {
		panic("world: File.Submit was called after Close for " + f.path)
	}
	if op.Offset < 0 || op.Length < 0 || (op.Offset|op.Length|op.GetDataLength())%block.Size != 0 {
		panic(fmt.Sprintf("world: unaligned operation on %s: offset %d, length %d, %d data bytes", f.path, op.Offset, op.Length, len(op.Data)))
	}
	if !f.process.isDead {
		startOperation(f, op)
	}
}

func (f *file) Close() error {
	if f.inFlightCount > 0 {
		panic(fmt.Sprintf("world: File.Close was called for %s with %d operations in flight", f.path, f.inFlightCount))
	}
	f.isClosed = true
	return nil
}
