package divergence

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

var (
	rangeNamePattern   = regexp.MustCompile(`^(.+)\.offset-\d+\.[^.]+\.\d+\.bin$`)
	archiveNamePattern = regexp.MustCompile(`^\d{8}T\d{6}Z\.\d+\.tar$`)
)

func isRangeOfVolume(name, volume string) bool {
	match := rangeNamePattern.FindStringSubmatch(name)
	return match != nil && match[1] == url.PathEscape(volume)
}

// RemoveVolume durably removes the ranges of volume, also from the archives that it shares with other volumes. It blocks.
func (q *Quarantine) RemoveVolume(volume string, now time.Time) error {
	q.writeMutex.Lock()
	defer q.writeMutex.Unlock()
	delete(q.refusedBlocks, volume)
	sizes, err := q.files.ListFiles(q.directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if path := filepath.Join(q.directory, name); isRangeOfVolume(name, volume) {
			err = errors.Join(err, q.files.Remove(path))
		} else if archiveNamePattern.MatchString(name) {
			err = errors.Join(err, q.removeMembers(path, volume))
		}
	}
	return errors.Join(err, q.countFiles(now))
}

// removeMembers rewrites the archive at path without the ranges of volume, or removes it if it has no others.
func (q *Quarantine) removeMembers(path, volume string) error {
	content, err := q.files.ReadFile(path)
	if err != nil {
		return err
	}
	var remainder bytes.Buffer
	var hasMatch bool
	reader, writer := tar.NewReader(bytes.NewReader(content)), tar.NewWriter(&remainder)
	for err == nil {
		var header *tar.Header
		if header, err = reader.Next(); err != nil {
			break
		}
		if isRangeOfVolume(header.Name, volume) {
			hasMatch = true
		} else if err = writer.WriteHeader(header); err == nil {
			_, err = io.CopyN(writer, reader, header.Size)
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return fmt.Errorf("read %s: %w; move it out of the quarantine", path, err)
	case !hasMatch:
		return nil
	case remainder.Len() == 0:
		return q.files.Remove(path)
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return q.files.WriteFile(path, remainder.Bytes())
}
