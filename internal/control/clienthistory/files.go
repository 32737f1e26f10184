package clienthistory

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/metadata"
)

const (
	fileMagic = "TWDCLNTS"
	// paddedPayloadSize exceeds the JSON of any history. A file can thus be overwritten in place on a full file system.
	paddedPayloadSize = 12000
	// retryInterval separates the attempts to write a file.
	retryInterval = 5 * time.Second
)

// FileSystem is the subset of store.Disk that a Store uses.
type FileSystem interface {
	ReadFile(path string) ([]byte, error)
	WriteMirroredFile(path string, content []byte) error
	Remove(path string) error
}

// fileID identifies one of the two files of a volume.
type fileID struct {
	volumeID uint64
	isMirror bool
}

func listFileIDs(volumeID uint64) []fileID { return []fileID{{volumeID, false}, {volumeID, true}} }

// ListStoredIDs returns the IDs of the volumes that have a file.
func (s *Store) ListStoredIDs() (ids []uint64) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot list the histories of clients", "error", err)
	}
	for _, entry := range entries {
		if id, err := strconv.ParseUint(strings.TrimSuffix(entry.Name(), metadata.MirrorSuffix), 16, 64); err == nil { // An interrupted write has left any other file.
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids)
}

func (s *Store) getPath(file fileID) string {
	path := filepath.Join(s.directory, fmt.Sprintf("%016x", file.volumeID))
	if file.isMirror {
		return path + metadata.MirrorSuffix
	}
	return path
}

// LoadVolume merges the readable files of the volume with id. It precedes every change of that history.
// The next change or Flush rewrites a file that differs from the result.
func (s *Store) LoadVolume(id uint64) {
	var merged Volume
	copies := map[fileID]Volume{}
	for _, file := range listFileIDs(id) {
		if volume, err := s.readFile(s.getPath(file)); err == nil {
			copies[file], merged = volume, mergeVolumes(merged, volume)
		} else {
			s.logger.Warn("cannot load the history of a volume's clients, so the other file or the peer's copy replaces it", "path", s.getPath(file), "error", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range listFileIDs(id) {
		if !copies[file].isEqual(merged) {
			s.unstoredFiles[file] = struct{}{}
		}
	}
	if len(copies) > 0 {
		s.volumes[id] = merged
	}
}

func (s *Store) readFile(path string) (volume Volume, err error) {
	content, err := s.files.ReadFile(path)
	if err != nil {
		return volume, err
	}
	payload, _, err := envelope.Decode(fileMagic, content)
	if err != nil {
		return volume, err
	}
	err = json.Unmarshal(payload, &volume)
	return volume, err
}

// writeFile durably replaces file with volume, or removes it for an empty history.
func (s *Store) writeFile(file fileID, volume Volume) error {
	path := s.getPath(file)
	if volume.isEqual(Volume{}) {
		return s.files.Remove(path)
	}
	payload, err := json.Marshal(volume)
	if err != nil {
		return err
	}
	payload = append(payload, bytes.Repeat([]byte{' '}, max(0, paddedPayloadSize-len(payload)))...)
	return s.files.WriteMirroredFile(path, envelope.Encode(fileMagic, payload))
}

func (s *Store) startWriterLocked() {
	if s.writerDone == nil && !s.isClosed && len(s.unstoredFiles) > 0 {
		s.writerDone = make(chan struct{})
		go s.writeFiles()
	}
}

// takeUnstoredFileLocked returns a mirror only if no other file is unstored, so that mirrors delay no volume's first copy by more than one write.
func (s *Store) takeUnstoredFileLocked() (file fileID) {
	for file = range s.unstoredFiles {
		if !file.isMirror {
			break
		}
	}
	delete(s.unstoredFiles, file)
	return file
}

// writeFiles ends once every change is stored or has failed, or at Close.
func (s *Store) writeFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failedFiles := map[fileID]struct{}{}
	for len(s.unstoredFiles) > 0 && !s.isClosed {
		file := s.takeUnstoredFileLocked()
		volume := s.volumes[file.volumeID]
		s.mutex.Unlock()
		if err := s.writeFile(file, volume); err != nil {
			s.warningLimit.Do(func() { s.logger.Warn("cannot store the history of a volume's clients, and will retry", "error", err) })
			failedFiles[file] = struct{}{}
		}
		s.mutex.Lock()
	}
	close(s.writerDone)
	if s.writerDone, s.unstoredFiles = nil, failedFiles; len(failedFiles) > 0 && s.retryTimer == nil {
		s.retryTimer = time.AfterFunc(retryInterval, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.retryTimer = nil
			s.startWriterLocked()
		})
	}
}

// Flush waits for up to timeout until each earlier change is stored, or has failed once more.
func (s *Store) Flush(timeout time.Duration) { s.waitForWriter(nil, timeout) }

// Close calls Flush, and abandons the remaining changes. It then waits for up to timeout for the write in progress, which would delay the process's exit.
func (s *Store) Close(timeout time.Duration) {
	s.Flush(timeout)
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.Flush(timeout)
}

func (s *Store) waitForWriter(cancelled <-chan struct{}, timeout time.Duration) {
	s.mutex.Lock()
	s.startWriterLocked()
	done := s.writerDone
	s.mutex.Unlock()
	if done != nil {
		waitForClose(done, cancelled, timeout)
	}
}
