package volumestate

import (
	"cmp"
	"errors"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// ListPaths returns the two state files and the two table files of the volume whose Options.Path is path.
func ListPaths(path string) []string {
	return []string{path + ".checkpoint", path + ".checkpoint.mirror", path + ".checksums", path + ".checksums.mirror"}
}

// filePair is a file and its mirror.
type filePair [2]store.File

// openFiles opens the state files and the table files, and creates those that are missing.
func openFiles(t *task.Task, options Options) (stateFiles, tableFiles filePair, err error) {
	var files []store.File
	err = t.Offload(func() error {
		for _, path := range ListPaths(options.Path) {
			file, err := options.FileSystem.Open(path, true, options.Scheduler.Executor)
			if err != nil {
				return errors.Join(err, closeFiles(files))
			}
			files = append(files, file)
		}
		return nil
	})
	if err != nil {
		return stateFiles, tableFiles, err
	}
	return filePair(files[:2]), filePair(files[2:]), nil
}

func closeFiles(files []store.File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// run runs op on both files at once.
func (p filePair) run(t *task.Task, op store.Op) error {
	ops, pendingCount := [...]store.Op{op, op}, len(p)
	t.Await(func(resume func()) {
		onDone := func() {
			if pendingCount--; pendingCount == 0 {
				resume()
			}
		}
		for index, file := range p {
			ops[index].OnDone = onDone
			file.Submit(&ops[index])
		}
	})
	return cmp.Or(ops[0].Err, ops[1].Err)
}

// allocate reserves length bytes at offset in both files, and extends them to that range's end.
func (p filePair) allocate(t *task.Task, offset, length int64) error {
	if err := p.run(t, store.Op{Kind: store.Allocate, Offset: offset, Length: length}); err != nil {
		return err
	}
	return p.run(t, store.Op{Kind: store.Extend, Length: offset + length})
}
