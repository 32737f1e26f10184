package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/storage/wal"
)

// prepareLogFiles moves the log's files to log_directory, if that is set, and leaves links in the metadata directory.
// Those outlast the setting, so no change of it loses the log. Nor does a device that is not mounted.
func prepareLogFiles(settings *config.Node) error {
	for _, suffix := range []string{"", wal.MirrorSuffix} {
		link := filepath.Join(settings.MetadataDirectory(), pair.LogName+suffix)
		current, err := os.Readlink(link)
		if err != nil {
			current = link
		} else if _, err := os.Stat(link); err != nil {
			return fmt.Errorf("the log is missing: mount its device, or if that is lost remove %s: %w", link, err)
		}
		target := filepath.Join(settings.LogDirectory, fmt.Sprintf("%s-%s.log%s", settings.Pair, settings.Node, suffix))
		if settings.LogDirectory == "" || current == target {
			continue
		}
		if err := moveBehindLink(current, target, link); err != nil {
			return fmt.Errorf("move the log to log_directory: %w", err)
		}
	}
	return nil
}

// moveBehindLink durably copies source, which may be missing, to target, and makes link lead to that.
func moveBehindLink(source, target, link string) error {
	sourceInfo, _ := os.Stat(source)
	if targetInfo, _ := os.Stat(target); os.SameFile(sourceInfo, targetInfo) {
		return nil // Both paths lead to one file.
	}
	err := copyDurably(source, target)
	if err == nil {
		err = syncDirectory(filepath.Dir(target))
	}
	if err == nil {
		err = renameio.Symlink(target, link)
	}
	if err == nil {
		err = syncDirectory(filepath.Dir(link))
	}
	if err == nil && source != link {
		err = os.Remove(source)
	}
	return err
}

// copyDurably creates target, and leaves its content alone if source is missing.
func copyDurably(source, target string) error {
	output, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	input, err := os.Open(source)
	if err == nil {
		// The wrappers rule out a reflink, after which each batch would allocate space.
		size, copyErr := io.Copy(struct{ io.Writer }{output}, struct{ io.Reader }{input})
		err = errors.Join(copyErr, output.Truncate(size), input.Close())
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, output.Sync(), output.Close())
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
