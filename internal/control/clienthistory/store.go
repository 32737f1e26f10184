package clienthistory

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"twindisk/internal/base/block"
)

// Store holds a node's histories by volume ID. Any goroutine may call its methods. Only ListStoredIDs, LoadVolume, Flush, Close and WaitUntilShared wait for the disk.
type Store struct {
	// OnLocalChange, unless it is nil, runs when TakeUnsentIDs has a new result. It must not block, and is set before the first change.
	OnLocalChange func()
	// SendVolume, unless it is nil, starts to send the history of the volume with id to a connected peer. It closes its result at the end, and must not block.
	SendVolume func(id uint64) <-chan struct{}

	files     FileSystem
	directory string
	self      block.NodeID
	logger    *slog.Logger
	// clientContext ends at CancelClientWaits.
	clientContext     context.Context
	cancelClientWaits context.CancelFunc

	mutex         sync.Mutex
	volumes       map[uint64]Volume
	unsentIDs     map[uint64]struct{}
	unstoredFiles map[fileID]struct{}
	// writerDone is nil unless writeFiles runs, which closes it.
	writerDone chan struct{}
	// retryTimer is nil unless a failed write awaits its next attempt.
	retryTimer   *time.Timer
	warningLimit rate.Sometimes
	isClosed     bool
}

// NewStore returns an empty store for directory, which may be missing. LoadVolume fills it.
func NewStore(files FileSystem, directory string, self block.NodeID, logger *slog.Logger) *Store {
	s := &Store{files: files, directory: directory, self: self, logger: logger, unsentIDs: map[uint64]struct{}{}, unstoredFiles: map[fileID]struct{}{}}
	s.volumes, s.warningLimit.Interval = map[uint64]Volume{}, time.Hour
	s.clientContext, s.cancelClientWaits = context.WithCancel(context.Background())
	return s
}

// GetVolume returns the history of the volume with id, which may be empty.
func (s *Store) GetVolume(id uint64) Volume {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.volumes[id]
}

// HasForwardedWriter is Volume.HasForwardedWriter for this node.
func (s *Store) HasForwardedWriter(id uint64) bool { return s.GetVolume(id).HasForwardedWriter(s.self) }

// SetForwardedWriter sets the result of HasForwardedWriter.
func (s *Store) SetForwardedWriter(id uint64, hasWriter bool) {
	s.updateVolume(id, true, func(v Volume) Volume {
		if v.HasForwardedWriter(s.self) != hasWriter {
			v.ForwardedChangeCounts[s.self]++
		}
		return v
	})
}

// AddStop adds the latest stop of the volume with id, and returns the stop's ID. The other arguments are the fields of Stop.
func (s *Store) AddStop(id, term uint64, positions []uint16, marker uint16, size int64) uint64 {
	stop := Stop{ID: rand.Uint64(), Positions: slices.Clone(positions[:min(len(positions), MaxQueueCount)]), Marker: marker, Size: size}
	s.updateVolume(id, true, func(v Volume) Volume {
		stop.Term = max(term, v.WrittenTerm) // Terms may restart lower after a restore from backups.
		if len(v.Stops) > 0 {
			stop.Sequence = v.Stops[len(v.Stops)-1].Sequence + 1
		}
		return mergeVolumes(v, Volume{Stops: []Stop{stop}})
	})
	return stop.ID
}

// MarkStale records that a write to the volume with id, in the promotion term term, has followed the stops with stopIDs.
func (s *Store) MarkStale(id, term uint64, stopIDs []uint64) {
	s.updateVolume(id, true, func(v Volume) Volume {
		v.Stops = slices.Clone(v.Stops)
		for index, stop := range v.Stops {
			v.Stops[index].IsStale = stop.IsStale || slices.Contains(stopIDs, stop.ID)
		}
		return mergeVolumes(v, Volume{WrittenTerm: term})
	})
}

// MergeVolume adds the peer's history of the volume with id.
func (s *Store) MergeVolume(id uint64, received Volume) {
	s.updateVolume(id, false, func(v Volume) Volume { return mergeVolumes(v, received) })
}

// RemoveVolume deletes the history of the volume with id.
func (s *Store) RemoveVolume(id uint64) {
	s.updateVolume(id, false, func(Volume) Volume { return Volume{} })
}

// TakeUnsentIDs returns the IDs of the volumes whose history this node has changed since the previous call.
func (s *Store) TakeUnsentIDs() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer clear(s.unsentIDs)
	return slices.Sorted(maps.Keys(s.unsentIDs))
}

// WaitUntilShared waits for up to timeout until the history of the volume with id is stored, and a connected peer has it.
func (s *Store) WaitUntilShared(id uint64, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	if s.SendVolume != nil {
		waitForClose(s.SendVolume(id), s.clientContext.Done(), timeout)
	}
	s.waitForWriter(s.clientContext.Done(), time.Until(deadline))
}

// CancelClientWaits ends every current and later WaitUntilShared.
func (s *Store) CancelClientWaits() { s.cancelClientWaits() }

func waitForClose(done, cancelled <-chan struct{}, timeout time.Duration) {
	select {
	case <-done:
	case <-cancelled:
	case <-time.After(timeout):
	}
}

func (s *Store) updateVolume(id uint64, isLocal bool, change func(Volume) Volume) {
	s.mutex.Lock()
	next := change(s.volumes[id])
	hasChanged := !next.isEqual(s.volumes[id])
	if hasChanged {
		if s.volumes[id] = next; next.isEqual(Volume{}) {
			delete(s.volumes, id)
		}
		if isLocal {
			s.unsentIDs[id] = struct{}{}
		}
		for _, file := range listFileIDs(id) {
			s.unstoredFiles[file] = struct{}{}
		}
		s.startWriterLocked()
	}
	s.mutex.Unlock()
	if hasChanged && isLocal && s.OnLocalChange != nil {
		s.OnLocalChange()
	}
}
