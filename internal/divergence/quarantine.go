package divergence

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/store"
)

const (
	// DefaultQuarantineLimit is the default limit of a Quarantine, in bytes.
	DefaultQuarantineLimit = 256 << 20

	quarantineMagic = "TWDKQUAR"
	indexName       = "index"
	// maxQuarantineFiles bounds the index, which each Keep rewrites.
	maxQuarantineFiles = 4096
	// recountInterval is the minimum time between two searches for deleted files.
	recountInterval = time.Minute
)

type quarantineEntry struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Quarantine saves bytes that are about to be overwritten, as plain files named
// VOLUME.offset-OFFSET.TIME.NUMBER.bin. It never deletes one: an operator does,
// which frees the space. It is safe for concurrent use.
type Quarantine struct {
	files      store.FileSystem
	directory  string
	limitBytes int64

	mutex       sync.Mutex
	isLoaded    bool
	lastRecount time.Time
	index       quarantineIndex
}

type quarantineIndex struct {
	LastNumber uint64            `json:"last_number"`
	Entries    []quarantineEntry `json:"entries"`
}

// NewQuarantine returns the quarantine in directory, without I/O. It holds at most
// limitBytes, or DefaultQuarantineLimit if that is 0, in at most 4,096 files.
func NewQuarantine(files store.FileSystem, directory string, limitBytes int64) (*Quarantine, error) {
	if limitBytes < 0 {
		return nil, fmt.Errorf("quarantine limit must not be negative, got %d bytes", limitBytes)
	}
	if limitBytes == 0 {
		limitBytes = DefaultQuarantineLimit
	}
	return &Quarantine{files: files, directory: directory, limitBytes: limitBytes}, nil
}

// Keep durably saves data, the bytes at offset in volume. It blocks. It returns
// false and no error if data does not fit within the limit.
func (q *Quarantine) Keep(volume string, offset int64, data []byte, now time.Time) (kept bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	indexPath := filepath.Join(q.directory, indexName)
	if !q.isLoaded {
		err := readRecord(q.files, indexPath, quarantineMagic, &q.index)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
			return false, fmt.Errorf("read quarantine index: %w", err)
		}
		q.isLoaded = true
	}
	size := (int64(len(data)) + block.Size - 1) / block.Size * block.Size
	if !q.hasRoom(size) {
		if q.dropDeletedEntries(now); !q.hasRoom(size) {
			return false, nil
		}
	}
	q.index.LastNumber++
	name := fmt.Sprintf("%s.offset-%d.%s.%d.bin", url.PathEscape(volume), offset, now.UTC().Format("20060102T150405Z"), q.index.LastNumber)
	q.index.Entries = append(q.index.Entries, quarantineEntry{name, size})
	// The index goes first, so that a crash cannot leave a file that is not counted.
	if err = writeRecord(q.files, indexPath, quarantineMagic, q.index); err == nil {
		err = q.files.WriteFile(filepath.Join(q.directory, name), data)
	}
	if err != nil {
		return false, fmt.Errorf("quarantine %d bytes at offset %d of volume %q: %w", len(data), offset, volume, err)
	}
	return true, nil
}

func (q *Quarantine) hasRoom(size int64) bool {
	for _, entry := range q.index.Entries {
		size += entry.Size
	}
	return size <= q.limitBytes && len(q.index.Entries) < maxQuarantineFiles
}

func (q *Quarantine) dropDeletedEntries(now time.Time) {
	if now.Sub(q.lastRecount).Abs() < recountInterval {
		return
	}
	q.lastRecount = now
	q.index.Entries = slices.DeleteFunc(q.index.Entries, func(entry quarantineEntry) bool {
		_, err := q.files.ReadFile(filepath.Join(q.directory, entry.Name))
		return errors.Is(err, fs.ErrNotExist)
	})
}
