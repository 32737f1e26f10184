package metadata

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
)

// ErrorCounter is a FileSystem that counts the failed reads and changes of the files below one directory, also those that a mirror or a retry hides.
type ErrorCounter struct {
	store.FileSystem
	prefix string
	count  atomic.Int64
}

// NewErrorCounter returns an ErrorCounter for the files below directory.
func NewErrorCounter(files store.FileSystem, directory string) *ErrorCounter {
	return &ErrorCounter{FileSystem: files, prefix: filepath.Clean(directory) + string(filepath.Separator)}
}

// GetCount returns the number of errors. Any goroutine may call it.
func (c *ErrorCounter) GetCount() int64 { return c.count.Load() }

func (c *ErrorCounter) countError(path string, err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && strings.HasPrefix(path, c.prefix) {
		c.count.Add(1)
	}
	return err
}

// Open implements store.FileSystem.
func (c *ErrorCounter) Open(path string, create bool, executor eventloop.Executor) (store.File, error) {
	file, err := c.FileSystem.Open(path, create, executor)
	if err != nil || !strings.HasPrefix(path, c.prefix) {
		return file, c.countError(path, err)
	}
	return &countedFile{File: file, counter: c, path: path}, nil
}

// ReadFile implements store.FileSystem.
func (c *ErrorCounter) ReadFile(path string) ([]byte, error) {
	content, err := c.FileSystem.ReadFile(path)
	return content, c.countError(path, err)
}

// WriteFile implements store.FileSystem.
func (c *ErrorCounter) WriteFile(path string, content []byte) error {
	return c.countError(path, c.FileSystem.WriteFile(path, content))
}

// Remove implements store.FileSystem.
func (c *ErrorCounter) Remove(path string) error {
	return c.countError(path, c.FileSystem.Remove(path))
}

// Rename implements store.FileSystem.
func (c *ErrorCounter) Rename(oldPath, newPath string) error {
	return c.countError(oldPath, c.FileSystem.Rename(oldPath, newPath))
}

type countedFile struct {
	store.File
	counter *ErrorCounter
	path    string
	// idle holds the completions for reuse, so that a commit of a log allocates nothing.
	idle []*completion
}

// completion replaces the OnDone of op while that is in flight.
type completion struct {
	op                     *store.Op
	onDone, countAndFinish func()
}

func (f *countedFile) Submit(op *store.Op) {
	if len(f.idle) == 0 {
		f.idle = append(f.idle, f.newCompletion())
	}
	c := f.idle[len(f.idle)-1]
	f.idle = f.idle[:len(f.idle)-1]
	c.op, c.onDone, op.OnDone = op, op.OnDone, c.countAndFinish
	f.File.Submit(op)
}

func (f *countedFile) newCompletion() *completion {
	c := &completion{}
	c.countAndFinish = func() {
		op := c.op
		op.OnDone, c.op, c.onDone = c.onDone, nil, nil
		f.idle = append(f.idle, c)
		_ = f.counter.countError(f.path, op.Err) // The caller finds the error in op.
		op.OnDone()
	}
	return c
}
