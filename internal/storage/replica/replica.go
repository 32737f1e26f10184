// Package replica is one node's copy of one volume. It has no role, and knows no network.
//
// A replica is its image, its latest checkpoint, and its later entries in the node's log:
//
//	store.go         the log that all replicas share, and when they take checkpoints
//	open.go          creating a replica, or loading it and replaying the log
//	entry.go         the log's entries, and apply.go their effect
//	write.go         a guest's write: append its record, write the image, close the record
//	payload_path.go  or log its data too. payloads.go keeps that in memory, and write_back.go copies it to the image
//	allocation.go    the blocks whose write-back needs no space
//	open_records.go  the records of interrupted writes, until settle.go executes a decision
//	read.go          checked reads; examine.go and screen.go describe blocks for a comparison
//	connection.go    what two replicas exchange, and the dirty set
//	bitmaps.go       the extents that have changed since each backup
//	condition.go     how far the replica can be trusted
//	checkpoint.go    storing the state, so that the log can reuse space. checkpoint_pace.go ends that before the ring is full
//
// Invariants:
//   - A guest's write changes the image only after its record is durable, and is durable there or in the log when it ends.
//   - Records are appended in the order of their positions.
//   - The table has a block's expected checksum, or while its newest record is open, the previous one.
package replica

import (
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// Position orders the writes of one volume. It may have gaps, and never repeats.
type Position uint64

// seriesGap exceeds the number of requests that a node can have sent without a durable record of its own.
const seriesGap = 1 << 20

// GetNextSeries returns the position at which a connection, or service alone, continues after p.
func (p Position) GetNextSeries() Position { return p + seriesGap }

// Paths names the files of a replica.
type Paths struct {
	Image string
	// MetadataPrefix is followed by each metadata file's suffix.
	MetadataPrefix string
}

// ListMetadata returns the paths of all metadata files.
func (p Paths) ListMetadata() []string { return volumestate.ListPaths(p.MetadataPrefix) }

// GetMaxMetadataBytes returns an upper bound for the metadata of a volume of sizeBytes.
func GetMaxMetadataBytes(sizeBytes int64) int64 {
	return volumestate.GetMaxSize(sizeBytes / block.Size)
}

// Replica is one node's copy of a volume. Except where a comment says otherwise, only its scheduler's executor may use it.
type Replica struct {
	*task.Scheduler
	Image Image

	store          *Store
	volumeID       uint64
	metadataPrefix string
	blockCount     int64
	// state is nil until Create or Open has succeeded.
	state  *volumestate.State
	writer *wal.Writer
	// position is the highest one that the replica has appended or reserved.
	position Position
	// hasBitmaps spares a write the cache misses of state.Bitmaps.
	hasBitmaps bool
	// peerPosition is the highest position that the peer is known to hold durably.
	peerPosition atomic.Uint64
	// peerSlot is nil unless the replica is open.
	peerSlot atomic.Pointer[peerSlot]
	// pending holds the records from Append until they are closed or abandoned, in the order of their positions.
	pending   fifo.Queue[pendingRecord]
	open      openRecords
	writeBack writeBack
	// rejected holds the payloads of a log that is rolled back. Nothing reads them or writes them back.
	rejected payloadSet
	// encoded is the memory for encoding an entry.
	encoded []byte
	// lastOffset is that of the batch with the latest entry, or 0 before the first.
	lastOffset wal.Offset
	// hasLostState means that Open has found no state.
	hasLostState   bool
	checkpointLock task.Mutex
	// condition is a copy of the state's, for other goroutines.
	condition atomic.Uint32
}

// New returns a replica that is usable after Image.Open, and then Create or Open.
func New(owner *Store, scheduler *task.Scheduler, volumeID uint64, paths Paths) *Replica {
	r := &Replica{Scheduler: scheduler, store: owner, volumeID: volumeID, metadataPrefix: paths.MetadataPrefix}
	r.Image.Path, r.Image.store, r.Image.scheduler = paths.Image, owner, scheduler
	r.Image.payloads.nodeUsedCount, r.Image.ReadStall.IsForReads = &owner.payloadCount, true
	r.writer = owner.log.NewWriter(scheduler.Executor)
	return r
}

// GetBlocks returns the range of the whole volume.
func (r *Replica) GetBlocks() rangeset.Range { return rangeset.Range{Count: r.blockCount} }

// GetPosition returns the highest position that the replica knows.
func (r *Replica) GetPosition() Position { return r.position }

// GetLogEnd returns an offset that the log reaches only once the replica's entries so far are durable.
func (r *Replica) GetLogEnd() wal.Offset { return max(r.lastOffset+1, r.store.summary.End.Offset) }
