package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/task"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/wal"
)

// This file puts the log's files into log_directory, and leaves links in the metadata directory. Those outlast the setting,
// so no change of it loses the log. Nor does a device that is not mounted. Only a link makes a file there this node's:
// any other may be the log of a data directory that is not mounted, so it is never used or overwritten.

// logFile is one of the log's two files.
type logFile struct {
	// linkPath is in the metadata directory, and path is where the content is.
	linkPath, path string
	suffix         string
	exists         bool
	size           int64
}

// listMisplacedLogFiles returns the files that log_directory, if that is set, is yet to get. It fails on a dangling link.
func listMisplacedLogFiles(settings *config.Node) (files []logFile, err error) {
	for _, suffix := range []string{"", wal.MirrorSuffix} {
		file := logFile{linkPath: filepath.Join(settings.MetadataDirectory(), pair.LogName+suffix), suffix: suffix}
		var linkErr error
		if file.path, linkErr = filepath.EvalSymlinks(file.linkPath); linkErr == nil {
			info, err := os.Stat(file.path)
			if err != nil {
				return nil, err
			}
			file.exists, file.size = true, info.Size()
		} else if _, err := os.Lstat(file.linkPath); err == nil {
			return nil, fmt.Errorf("the log is missing: mount its device, or if that is lost remove %s: %w", file.linkPath, linkErr)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if settings.LogDirectory != "" && (!file.exists || !isSameFile(filepath.Dir(file.path), settings.LogDirectory)) {
			files = append(files, file)
		}
	}
	return files, nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, _ := os.Stat(firstPath)
	second, _ := os.Stat(secondPath)
	return os.SameFile(first, second)
}

// checkLogFiles checks that a start would find the log, and could move it to log_directory.
func checkLogFiles(settings *config.Node) error {
	files, err := listMisplacedLogFiles(settings)
	if err != nil || len(files) == 0 {
		return err
	}
	var fileSystem unix.Statfs_t
	if err = unix.Access(settings.LogDirectory+"/.", unix.W_OK|unix.X_OK); err == nil {
		err = unix.Statfs(settings.LogDirectory, &fileSystem)
	}
	if err != nil {
		return fmt.Errorf("log_directory: %s is missing, or this user cannot write it: %w", settings.LogDirectory, err)
	}
	var requiredBytes uint64
	for _, file := range files {
		if !file.exists {
			file.size = chooseLogSize(settings)
		}
		requiredBytes += uint64(file.size)
	}
	if freeBytes := fileSystem.Bavail * uint64(fileSystem.Bsize); fileSystem.Blocks > 0 && freeBytes < requiredBytes { // ramfs has no size.
		return fmt.Errorf("log_directory: %s has %s free, and the log needs %s", settings.LogDirectory, humanize.IBytes(freeBytes), humanize.IBytes(requiredBytes))
	}
	return nil
}

// prepareLogFiles creates the missing files in log_directory. It fails on a dangling link.
func prepareLogFiles(settings *config.Node) error {
	files, err := listMisplacedLogFiles(settings)
	for _, file := range files {
		if err == nil && !file.exists {
			if err = file.createLinkedFile(settings); err != nil {
				err = fmt.Errorf("create the log in log_directory: %w", err)
			}
		}
	}
	return err
}

func (f logFile) createLinkedFile(settings *config.Node) error {
	target, err := f.reserveTarget(settings)
	if err != nil {
		return err
	}
	return f.replaceLink(target)
}

// moveLogFiles follows prepareLogFiles, and precedes the opening of the log. A file that cannot be copied stays in use.
func moveLogFiles(t *task.Task, settings *config.Node, logger *slog.Logger) error {
	var files []logFile
	if err := t.Offload(func() (err error) { files, err = listMisplacedLogFiles(settings); return err }); err != nil {
		return err
	}
	for _, file := range files {
		logger.Info("moving the log to log_directory", "path", file.path)
		target, err := file.copyToLogDirectory(t, settings)
		if err != nil {
			logger.Error("cannot move the log to log_directory, so it stays where it is", "path", file.path, "error", err)
			return nil
		}
		if err = t.Offload(func() error { return file.replaceLink(target) }); err != nil {
			return fmt.Errorf("move the log to log_directory: %w", err)
		}
	}
	return nil
}

func (f logFile) getTargetPath(settings *config.Node, infix string) string {
	return filepath.Join(settings.LogDirectory, fmt.Sprintf("%s-%s%s.log%s", settings.Pair, settings.Node, infix, f.suffix))
}

// reserveTarget creates an empty file in log_directory under a name that no other has.
func (f logFile) reserveTarget(settings *config.Node) (path string, err error) {
	for number, infix := 2, ""; ; number, infix = number+1, fmt.Sprint(".", number) {
		path = f.getTargetPath(settings, infix)
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			return path, errors.Join(file.Sync(), file.Close())
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
}

// copyToLogDirectory returns the path of a new copy. No link ever leads to the partial one, so the next attempt may replace that.
func (f logFile) copyToLogDirectory(t *task.Task, settings *config.Node) (target string, err error) {
	partialPath := f.getTargetPath(settings, ".partial")
	if err = store.CopyDurably(t, f.path, partialPath); err == nil {
		err = t.Offload(func() (err error) {
			if target, err = f.reserveTarget(settings); err != nil {
				return err
			}
			return os.Rename(partialPath, target)
		})
	}
	if err != nil {
		_ = t.Offload(func() error { return os.Remove(partialPath) }) // It may not exist.
	}
	return target, err
}

// replaceLink durably makes the link lead to target, and removes the previous file.
func (f logFile) replaceLink(target string) error {
	isLinked := !isSameFile(filepath.Dir(f.path), filepath.Dir(f.linkPath))
	err := syncDirectory(filepath.Dir(target))
	if err == nil {
		err = renameio.Symlink(target, f.linkPath)
	}
	if err == nil {
		err = syncDirectory(filepath.Dir(f.linkPath))
	}
	if err == nil && f.exists && isLinked {
		err = os.Remove(f.path)
	}
	return err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
