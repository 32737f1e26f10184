package clienthistory

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"twindisk/internal/envelope"
)

const (
	fileMagic = "TWDCLNTS"
	// paddedPayloadSize exceeds the JSON of any history. A replacement on a full file system thus returns all the space that it borrows.
	paddedPayloadSize = 12000
	// retryInterval separates the attempts to write a file.
	retryInterval = 5 * time.Second
)

// ListStoredIDs returns the IDs of the volumes that have a file.
func (s *Store) ListStoredIDs() (ids []uint64) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot list the histories of clients", "error", err)
	}
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil { // An interrupted write has left any other file.
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *Store) getPath(id uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016x", id))
}

// LoadVolume reads the history of the volume with id, unless its file is unreadable. It precedes every change of that history.
func (s *Store) LoadVolume(id uint64) {
	volume, err := s.readFile(s.getPath(id))
	if err != nil {
		s.logger.Warn("cannot load the history of a volume's clients, so the peer's copy replaces it", "path", s.getPath(id), "error", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.volumes[id] = volume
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

// writeFile durably replaces the file of the volume with id, or removes it for an empty history.
func (s *Store) writeFile(id uint64, volume Volume) error {
	path := s.getPath(id)
	if volume.isEqual(Volume{}) {
		return s.files.Remove(path)
	}
	payload, err := json.Marshal(volume)
	if err != nil {
		return err
	}
	payload = append(payload, bytes.Repeat([]byte{' '}, max(0, paddedPayloadSize-len(payload)))...)
	return s.files.WriteFile(path, envelope.Encode(fileMagic, payload))
}

func (s *Store) startWriterLocked() {
	if s.writerDone == nil && !s.isClosed && len(s.unstoredIDs) > 0 {
		s.writerDone = make(chan struct{})
		go s.writeFiles()
	}
}

// writeFiles ends once every change is stored or has failed, or at Close.
func (s *Store) writeFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failedIDs := map[uint64]struct{}{}
	for len(s.unstoredIDs) > 0 && !s.isClosed {
		for _, id := range slices.Collect(maps.Keys(s.unstoredIDs)) {
			if s.isClosed {
				break
			}
			volume := s.volumes[id]
			delete(s.unstoredIDs, id)
			s.mutex.Unlock()
			err := s.writeFile(id, volume)
			if err != nil {
				s.warningLimit.Do(func() { s.logger.Warn("cannot store the history of a volume's clients, and will retry", "error", err) })
				failedIDs[id] = struct{}{}
			}
			s.mutex.Lock()
		}
	}
	close(s.writerDone)
	if s.writerDone, s.unstoredIDs = nil, failedIDs; len(failedIDs) > 0 && s.retryTimer == nil {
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
