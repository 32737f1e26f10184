package server

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/platform/store"
)

// This file lets a witness with one member keep its incarnation ID when only its process restarts. The run directory,
// which no reboot keeps, holds the ID and the highest revision that a client has seen. A database with both has lost nothing.

const (
	// maxResumptionDelay bounds the outage, in which the operator may have moved the pairs to another witness.
	maxResumptionDelay = 10 * time.Minute
	// maxChangeTimeDelay is how long after the stored time a store to the region may set the file's change time.
	maxChangeTimeDelay = 100 * time.Millisecond
	regionName         = "incarnation"
)

// The layout of the region. The times of the latest store and of the latest start are in Unix nanoseconds, and the ID is padded with zeros.
const (
	revisionOffset, storedAtOffset, idOffset, mappedAtOffset = 0, 8, 16, idOffset + idSize
	idSize, regionSize                                       = 56, mappedAtOffset + 8
)

// resumptionRegion is what the next process of this boot knows of the incarnation. Any goroutine may use it.
type resumptionRegion struct {
	mutex  sync.Mutex
	memory []byte
}

// mapResumptionRegion empties a region that is too old, or that something else has written since, such as the restore of a backup.
func mapResumptionRegion(runDirectory string) (region *resumptionRegion, unmap func(), err error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, nil, err
	}
	directory := store.RunDirectory{Path: filepath.Join(runDirectory, "volatile"), BootID: string(bootID)}
	var status unix.Stat_t
	statErr := unix.Stat(filepath.Join(directory.Path, regionName), &status)
	memory, err := directory.Map(regionName, regionSize)
	if err != nil {
		return nil, nil, err
	}
	storedAt, mappedAt := int64(binary.NativeEndian.Uint64(memory[storedAtOffset:])), int64(binary.NativeEndian.Uint64(memory[mappedAtOffset:]))
	isOverwritten := statErr != nil || time.Duration(status.Ctim.Nano()-max(storedAt, mappedAt)) > maxChangeTimeDelay
	if isOverwritten || time.Since(time.Unix(0, storedAt)).Abs() > maxResumptionDelay {
		clear(memory)
	}
	// Map has set the change time, even if this start fails.
	binary.NativeEndian.PutUint64(memory[mappedAtOffset:], uint64(time.Now().UnixNano()))
	region = &resumptionRegion{memory: memory}
	return region, func() {
		region.mutex.Lock()
		defer region.mutex.Unlock()
		region.memory = make([]byte, len(memory)) // For a request that outlives the server.
		_ = directory.Unmap(memory)               // It fails only for memory that Map has not returned.
	}, nil
}

func padID(id string) (padded [idSize]byte) {
	copy(padded[:], id)
	return padded
}

// update runs change with the stored revision, and dates the region.
func (r *resumptionRegion) update(change func(revision int64) int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	revision := change(int64(binary.NativeEndian.Uint64(r.memory[revisionOffset:])))
	binary.NativeEndian.PutUint64(r.memory[revisionOffset:], uint64(revision))
	binary.NativeEndian.PutUint64(r.memory[storedAtOffset:], uint64(time.Now().UnixNano()))
}

// claimID reports whether the previous process held id, and has shown no client a later revision. It removes the stored ID,
// since new writes could raise a restored database to the stored revision.
func (r *resumptionRegion) claimID(id string, revision int64) (isIntact bool) {
	r.update(func(stored int64) int64 {
		isIntact = id != "" && [idSize]byte(r.memory[idOffset:]) == padID(id) && revision >= stored
		clear(r.memory[idOffset:mappedAtOffset])
		return revision
	})
	return isIntact
}

// storeID notes that id is valid.
func (r *resumptionRegion) storeID(id string) {
	r.update(func(stored int64) int64 {
		*(*[idSize]byte)(r.memory[idOffset:]) = padID(id)
		return stored
	})
}

// raiseRevision precedes each response that has revision in its header.
func (r *resumptionRegion) raiseRevision(revision int64) {
	r.update(func(stored int64) int64 { return max(stored, revision) })
}
