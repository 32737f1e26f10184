package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

const (
	// DefaultLogSize is the size of each of the log's two files.
	DefaultLogSize = 256 << 20
	// retryDelay separates the attempts to write a log that has failed, and checkpoints that free too little.
	retryDelay = 100 * time.Millisecond
)

// Options configures a Store.
type Options struct {
	Files     store.FileSystem
	Volatile  store.VolatileStore
	Checksums *checksum.Cache
	Logger    *slog.Logger
	// LogPath names the log's first file. LogSize applies when the log is created.
	LogPath string
	LogSize int64
	// MaxPayloadSize is the size of the largest write that may take the payload path.
	MaxPayloadSize int
	// DiskID identifies the node's data directory, so that no other one's files are taken for its own.
	DiskID string
	// Random returns numbers that guests cannot predict. Only the store's executor calls it.
	Random func() uint64
	// DiskTimeout is how long a disk may make no progress. With 0, no read counts as slow.
	DiskTimeout time.Duration
	// OnFailure, unless it is nil, receives each failure of the log or of a checkpoint, on the store's executor.
	OnFailure func(error)
}

// Counters counts the errors of a store's disks. Any goroutine may use it.
type Counters struct {
	// ReadErrors counts the failed reads of images, and DiskErrors the other failed operations.
	ReadErrors, DiskErrors atomic.Int64
	// HasRunOutOfSpace is set by each operation that fails with ENOSPC.
	HasRunOutOfSpace atomic.Bool
}

// Store is the log of a node, with the replicas that share it. Any task may call its methods.
//
// OpenStore reads the log, each Replica then replays its entries, and Start makes the log writable.
type Store struct {
	Counters
	// Stall measures the log's writes.
	Stall store.StallMeter

	options Options
	log     *wal.Log
	// summary describes the log at OpenStore.
	summary wal.Summary

	// mutex guards unreplayed, and the end of peerRegion.
	mutex      sync.Mutex
	peerRegion []byte
	// unreplayed holds, for each volume, the entries that OpenStore has read.
	unreplayed map[uint64]volumeLog

	// failure is the log's error until a retry succeeds, and checkpointErr that of the latest checkpoint.
	failure, checkpointErr atomic.Pointer[error]

	isStarted atomic.Bool
	// isProvisional lasts from MarkProvisional until a replica's AcceptPayloads.
	isProvisional atomic.Bool
	// checkpointCount counts the checkpoints that have ended, and checkpointStepCount the states that they have stored.
	checkpointCount, checkpointStepCount atomic.Uint64
	payloadState

	// Only the log's executor uses the remaining fields. lock serializes Start, checkpoints and changes of replicas.
	lock     task.Mutex
	replicas []*Replica
	phase    storePhase
	// lockWaiterCount counts the tasks that wait for lock.
	lockWaiterCount int
	// isRelieving means that relievePressure runs.
	isRelieving bool
	// loadCount counts the running calls of Replica.load, which share lock.
	loadCount int
	loadEnded task.Condition
}

type storePhase uint8

const (
	storeOpened storePhase = iota
	storeStarted
	// storeStopped takes no more checkpoints, since they could retire entries that closed replicas refer to.
	storeStopped
)

// volumeLog holds the entries of one volume.
type volumeLog struct {
	// entries lacks the payloads, of which payloads has the unreleased ones.
	entries  []loggedEntry
	payloads payloadSet
	// isIncomplete means that a replica has appended further ones, and was then closed.
	isIncomplete bool
}

type loggedEntry struct {
	entry
	offset wal.Offset
}

// OpenStore reads the log, and writes nothing. scheduler is that of a loop for the log alone.
func OpenStore(t *task.Task, scheduler *task.Scheduler, options Options) (*Store, error) {
	s := &Store{options: options, unreplayed: map[uint64]volumeLog{}}
	logOptions := wal.Options{
		Files: options.Files, Volatile: options.Volatile, Path: options.LogPath, Owner: options.DiskID, Random: options.Random,
		Stall: &s.Stall, OnError: s.handleLogError, OnPressure: s.handlePressure,
	}
	return s, t.Call(scheduler, func(t *task.Task) (err error) {
		if err := s.mapPeerSlots(t); err != nil {
			return err
		}
		var decodeErr error
		s.log, s.summary, err = wal.Open(t, scheduler, logOptions, func(found wal.Entry) {
			decodeErr = cmp.Or(decodeErr, s.addUnreplayed(found))
		})
		if err == nil && decodeErr != nil {
			return errors.Join(fmt.Errorf("read the log %s: %w", options.LogPath, decodeErr), s.log.Close(t))
		}
		return err
	})
}

func (s *Store) addUnreplayed(found wal.Entry) error {
	decoded, err := decodeEntry(found.Data, found.Payload)
	volume := s.unreplayed[decoded.volumeID]
	volume.payloads.applyEntry(&decoded, found.Offset)
	if decoded.kind != kindPayload {
		volume.entries = append(volume.entries, loggedEntry{decoded, found.Offset})
	}
	s.unreplayed[decoded.volumeID] = volume
	return err
}

// GetLogLoss returns why the log was unusable at OpenStore, or nil. Every replica that existed then is rolled back.
func (s *Store) GetLogLoss() error {
	switch s.summary.Condition {
	case wal.Missing:
		return fmt.Errorf("the log %s is missing", s.options.LogPath)
	case wal.Damaged:
		return fmt.Errorf("the log %s is damaged: %w", s.options.LogPath, s.summary.Cause)
	case wal.Intact:
	}
	return nil
}

// MarkProvisional makes the store keep the entries that it has found, as far as the ring permits, until table A accepts a replica.
// The replicas may be an earlier copy of those that have written the log, which still need these entries.
func (s *Store) MarkProvisional() {
	s.isProvisional.Store(!faultpoint.IsActive("provisional-store-retires-log"))
}

func (s *Store) mustKeepEntries() bool { return s.isProvisional.Load() && len(s.replicas) > 0 }

// Start makes the log writable, unless it is already. It erases a log that GetLogLoss describes.
// Every existing replica must be open, since the store retires the entries of all others.
func (s *Store) Start(t *task.Task) error {
	var replicas []*Replica
	err := s.runLocked(t, func(t *task.Task) error {
		if s.phase != storeOpened {
			return nil
		}
		var err error
		if s.GetLogLoss() == nil {
			err = s.log.Start(t)
		} else if err = s.log.Reset(t, s.options.LogSize); err == nil {
			err = s.checkpointLocked(t, false) // No entry may follow a checkpoint that names the erased log.
		}
		if err != nil {
			return err
		}
		s.phase = storeStarted
		s.isStarted.Store(true)
		s.handlePressure()
		replicas = slices.Clone(s.replicas)
		for _, r := range replicas {
			err = cmp.Or(err, t.Call(r.Scheduler, r.repeatGeneration))
		}
		return err
	})
	for _, r := range replicas { // On a full ring the sync waits for a checkpoint, which needs the lock.
		err = cmp.Or(err, t.Call(r.Scheduler, r.syncLog))
	}
	return err
}

func (s *Store) acquireLock(t *task.Task) {
	s.lockWaiterCount++
	s.lock.Lock(t)
	s.lockWaiterCount--
}

func (s *Store) runLocked(t *task.Task, body func(t *task.Task) error) error {
	return t.Call(s.log.Scheduler, func(t *task.Task) error {
		s.acquireLock(t)
		defer s.lock.Unlock()
		t.WaitUntil(&s.loadEnded, func() bool { return s.loadCount == 0 })
		return body(t)
	})
}

// SetMirrored selects whether the log has two copies, as a node needs while its peer is no mirror.
func (s *Store) SetMirrored(t *task.Task, isMirrored bool) error {
	return t.Call(s.log.Scheduler, func(t *task.Task) error { return s.log.SetMirrored(t, isMirrored) })
}

// GetLogPosition returns the end of the durable entries. Any goroutine may call it.
func (s *Store) GetLogPosition() wal.Position { return s.log.GetDurable() }

// HasLogPosition reports whether the log has reached position. Any goroutine may call it.
func (s *Store) HasLogPosition(position wal.Position) bool { return s.log.Contains(position) }

// GetFailure returns why the log takes no entries now, or nil. Any goroutine may call it.
func (s *Store) GetFailure() error { return loadError(&s.failure) }

// GetCheckpointError returns why the latest checkpoint has failed, or nil. Any goroutine may call it.
func (s *Store) GetCheckpointError() error { return loadError(&s.checkpointErr) }

func loadError(stored *atomic.Pointer[error]) error {
	if err := stored.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Store) reportFailure(err error) {
	if s.options.OnFailure != nil {
		s.options.OnFailure(err)
	}
}

// handleLogError repeats the failed writes until they succeed. The log keeps their entries, so it never differs from the replicas' memory.
func (s *Store) handleLogError(err error) {
	isRetrying := s.GetFailure() != nil
	s.failure.Store(&err)
	if isRetrying {
		return
	}
	s.reportFailure(s.countDiskError(s.options.LogPath, err))
	s.log.Go(func(t *task.Task) {
		for t.Sleep(retryDelay); s.phase != storeStopped; t.Sleep(retryDelay) {
			if s.log.Retry(t) == nil {
				s.failure.Store(nil)
				return
			}
		}
	})
}

func (s *Store) handlePressure() {
	if !s.isRelieving {
		s.isRelieving = true
		s.log.Go(s.relievePressure)
	}
}

// relievePressure takes checkpoints until half of the ring is free.
func (s *Store) relievePressure(t *task.Task) {
	for delay := pollInterval; s.phase != storeStopped; delay = min(2*delay, retryDelay) {
		t.Sleep(delay)
		if s.mustKeepEntries() && s.log.GetFreeBytes() > s.log.GetSize()/3 { // Writers wait below a quarter.
			continue
		}
		hadFailed := s.GetCheckpointError() != nil
		err := s.Checkpoint(t)
		if err == nil && s.log.GetFreeBytes() >= s.log.GetSize()/2 {
			break
		}
		if err != nil && !hadFailed && s.GetFailure() == nil {
			s.reportFailure(err)
		}
	}
	s.isRelieving = false
}

// Checkpoint stores the state of each replica, and retires the entries that none needs any more.
func (s *Store) Checkpoint(t *task.Task) error {
	return s.runLocked(t, func(t *task.Task) error {
		if s.phase != storeStarted {
			return nil
		}
		err := s.checkpointLocked(t, true)
		s.checkpointErr.Store(&err)
		return err
	})
}

// RetireEntries is Checkpoint for all entries so far, of which the files may hold damaged copies. A provisional store has just read them.
func (s *Store) RetireEntries(t *task.Task) error {
	return s.runLocked(t, func(t *task.Task) error {
		if s.phase != storeStarted || s.mustKeepEntries() {
			return nil
		}
		return s.checkpointLocked(t, false)
	})
}

// ErasePayloads overwrites the payloads of the closed replicas in the log's files. It may write twice the ring's size.
func (s *Store) ErasePayloads(t *task.Task) error {
	return t.Call(s.log.Scheduler, func(t *task.Task) error {
		if s.log.IsErased() {
			return nil
		}
		end := s.log.GetDurable().Offset
		if s.GetPayloadBytes() > 0 {
			t.Sleep(2 * writeBackDelay) // The checkpoint then stores only what a healthy image has received since.
		}
		err := s.runLocked(t, func(t *task.Task) error {
			if s.phase != storeStarted {
				return wal.ErrNotStarted
			}
			return s.checkpointLocked(t, false)
		})
		if err != nil {
			return err
		}
		if s.log.GetStart() < end {
			return errors.New("the disk is too full for a checkpoint that retires the log's payloads")
		}
		return s.log.EraseRetired(t)
	})
}

// checkpointLocked with mayLag does not retire the recent payloads.
func (s *Store) checkpointLocked(t *task.Task, mayLag bool) error {
	defer s.checkpointCount.Add(1)
	start := s.log.GetDurable().Offset
	var group task.Group
	for _, r := range s.replicas {
		group.Go(t, s.getCheckpointParallelism(), func(t *task.Task) error {
			var replayOffset wal.Offset
			err := t.Call(r.Scheduler, func(t *task.Task) (err error) {
				replayOffset, err = r.checkpoint(t, mayLag)
				return err
			})
			start = min(start, replayOffset)
			s.checkpointStepCount.Add(1)
			return err
		})
	}
	err := group.Wait(t)
	if err == nil {
		err = s.log.Checkpoint(t, start)
	}
	if err != nil {
		return fmt.Errorf("take a checkpoint: %w", err)
	}
	if start >= s.summary.End.Offset {
		s.forgetUnreplayed()
	}
	return nil
}

// forgetUnreplayed frees the entries of OpenStore once they are retired.
func (s *Store) forgetUnreplayed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for volumeID, found := range s.unreplayed {
		s.unreplayed[volumeID] = volumeLog{isIncomplete: found.isIncomplete}
	}
}

// removeReplica follows the last use of r. Its entries may then be retired.
func (s *Store) removeReplica(t *task.Task, r *Replica) {
	r.peerSlot.Store(nil)
	if r.lastOffset != 0 {
		s.mutex.Lock()
		s.unreplayed[r.volumeID] = volumeLog{isIncomplete: true}
		s.mutex.Unlock()
	}
	_ = s.runLocked(t, func(*task.Task) error {
		s.replicas = slices.DeleteFunc(s.replicas, func(other *Replica) bool { return other == r })
		return nil
	})
}

// Stop takes the last checkpoint, so that the next start replays nothing, unless the store is provisional. It precedes the Close of the replicas.
func (s *Store) Stop(t *task.Task) error {
	return s.runLocked(t, func(t *task.Task) error {
		previous := s.phase
		s.phase = storeStopped
		if previous != storeStarted || s.mustKeepEntries() {
			return nil
		}
		return s.checkpointLocked(t, false)
	})
}

// Close follows the Close of every replica.
func (s *Store) Close(t *task.Task) error {
	return s.runLocked(t, func(t *task.Task) error {
		s.phase = storeStopped
		for _, r := range s.replicas {
			r.peerSlot.Store(nil)
		}
		return errors.Join(s.log.Close(t), s.unmapPeerSlots(t))
	})
}

// NewHeader returns the header of a state that needs none of the log's entries so far. The store must be started.
func (s *Store) NewHeader() volumestate.Header {
	durable := s.log.GetDurable()
	return volumestate.Header{ReplayOffset: uint64(durable.Offset), LogRun: durable.Run, LogOffset: uint64(durable.Offset)}
}

// GetStateOptions returns the options for the metadata of a volume, which only scheduler's loop may use.
func (s *Store) GetStateOptions(scheduler *task.Scheduler, volumeID uint64, metadataPrefix string) volumestate.Options {
	return volumestate.Options{
		FileSystem: s.options.Files, Scheduler: scheduler, Cache: s.options.Checksums, Path: metadataPrefix,
		ID: xxh3.HashStringSeed(s.options.DiskID, volumeID),
	}
}

// countDiskError counts and logs err, unless it is nil, and returns it. Any goroutine may call it.
func (s *Store) countDiskError(path string, err error) error {
	if err == nil {
		return nil
	}
	s.DiskErrors.Add(1)
	if store.IsNoSpace(err) {
		s.HasRunOutOfSpace.Store(true)
	} else {
		s.options.Logger.Error("disk error", "path", path, "error", err)
	}
	return err
}
