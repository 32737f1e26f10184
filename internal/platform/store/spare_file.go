package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

var errNoInode = errors.New("cannot create a file")

// spareFile is an empty file whose inode replaces that of another file when the file system has no free one.
type spareFile struct {
	mutex sync.Mutex
	path  string
	// unsyncedDirectory is that of an exchange which may not be durable. Until it is, the spare may still be the other file after a power loss.
	unsyncedDirectory string
}

func (s *spareFile) create(directory string) error {
	s.path = filepath.Join(directory, "spare")
	if err := createFile(s.path); err != nil && !IsNoSpace(err) { // A node must start on a full file system.
		return err
	}
	return nil
}

// replaceContent atomically and durably replaces the existing file at path. It frees no inode, which another process could take.
func (s *spareFile) replaceContent(path string, content []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.syncExchange(); err != nil {
		return err
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = unix.Renameat2(unix.AT_FDCWD, s.path, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
	}
	if err == nil {
		s.unsyncedDirectory = filepath.Dir(path)
		if err := s.syncExchange(); err != nil {
			return err
		}
	}
	return errors.Join(err, os.Truncate(s.path, 0))
}

func (s *spareFile) syncExchange() error {
	if s.unsyncedDirectory == "" {
		return nil
	}
	err := errors.Join(syncPath(s.unsyncedDirectory), syncPath(filepath.Dir(s.path)))
	if err == nil {
		s.unsyncedDirectory = ""
	}
	return err
}
