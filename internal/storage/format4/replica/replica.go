// Package replica is one node's copy of one volume: its image, its checksum table, its write
// log and the blocks that await a comparison. A replica has no role, and knows no network.
//
// Its durable state is a snapshot plus the log since then:
//
//	write.go      record a write and apply it; sync.go makes it durable
//	snapshot.go   store the log's state, and trim the log
//	open.go       load it, and account for a crash or a power loss
//	merge.go      exchange it with the peer; checkpoint.go forgets what both have synced
//	examine.go    describe blocks for package recovery
//
// It orders the I/O of five packages, none of which imports it: logstate, statefile, payload, datamap and imagecheck.
package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/payload"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/imagecheck"
	"twindisk/internal/storage/metadata"
)

var errLostWrite = errors.New("a sync has lost a completed write")

// Options is what the replicas of a node have in common.
type Options struct {
	Files     store.FileSystem
	Volatile  store.VolatileStore
	Checksums *checksum.Cache
	GroupLog  *writelog.Group
	Logger    *slog.Logger
	// DiskID identifies the node's store, so that no other store's files are taken for its own.
	DiskID string
	// HasKeptFormat1Writes means that images with metadata of format 1 hold every write that the node has acknowledged.
	HasKeptFormat1Writes bool
	// LogsPayloads lets a sole node write as release 0.4.0 did: it logs small writes with their data, and acknowledges
	// others before their end is durable. That saves up to two durable steps. It is off because the replay of a restored
	// log can undo a later write. Only tests of the recovery from that release's logs turn it on.
	// See journal/design/sole-node-without-payloads.md.
	LogsPayloads bool
	// LogEvidence decides the replays.
	LogEvidence payload.Evidence
	// DiskTimeout is how long a disk may make no progress. With 0, no read counts as slow.
	DiskTimeout time.Duration
	// ReadErrors counts the failed reads of images, and DiskErrors the other failed operations.
	ReadErrors, DiskErrors atomic.Int64
	// HasRunOutOfSpace is set by each of those that fails with ENOSPC. Any goroutine may read and clear it.
	HasRunOutOfSpace atomic.Bool

	payloadPool payload.Pool
}

// Paths names the files of a replica.
type Paths struct {
	Image string
	// MetadataPrefix is followed by each metadata file's suffix.
	MetadataPrefix string
}

// The suffixes of the metadata files, each of which also has a mirror.
const (
	stateSuffix     = ".state"
	logSuffix       = ".log"
	checksumsSuffix = ".checksums"
)

// ListMetadata returns the paths of all metadata files, with those of format 1. The snapshot's come last.
func (p Paths) ListMetadata() []string {
	paths := []string{p.MetadataPrefix + statefile.Format1SummarySuffix, p.MetadataPrefix + statefile.Format1IntentSuffix}
	for _, suffix := range []string{checksumsSuffix, logSuffix, stateSuffix} {
		paths = append(paths, p.MetadataPrefix+suffix+metadata.MirrorSuffix, p.MetadataPrefix+suffix)
	}
	return paths
}

// GetTailName returns the name of a volume's region in the volatile store.
func GetTailName(volumeID uint64) string { return fmt.Sprintf("%016x.tail", volumeID) }

// Replica is one node's copy of a volume. Except where a comment says otherwise, only its scheduler's executor may use it.
type Replica struct {
	*task.Scheduler
	// Stall measures the operations that wait for the disk. Any goroutine may read it.
	Stall store.StallMeter
	// IsThick keeps the image allocated through discards, resyncs and repairs. It is set before use.
	IsThick bool
	// InitialStage is what Create records. It is set before use.
	InitialStage logstate.Stage
	// MayBeOffline lets OpenFiles and Load succeed without the image. It is set before use.
	MayBeOffline bool
	// ImageLookupErr keeps OpenFiles from opening the image, and stands for the error of that. It is set before use.
	ImageLookupErr error
	// HasChanged is set by each log entry. Any goroutine may read and clear it.
	HasChanged atomic.Bool
	// hasComparedMarked means that comparisons, which no entry records, have shrunk the marked regions. A write may end their last block.
	hasComparedMarked bool
	// peerSync is the result of GetPeerSync.
	peerSync atomic.Uint64
	// OnSyncFailure is called after a failed sync has set the failure. It may call ClearFailure.
	OnSyncFailure func(error)
	// OnCheckpointDue is called inside each Record while many records await a checkpoint.
	OnCheckpointDue func()
	// ImageCheck tells when the image must be read in full.
	ImageCheck imagecheck.Monitor
	// KeepReplayConflicts saves and reports the versions that a replay discards. It is set before use.
	KeepReplayConflicts payload.KeepFunc

	options    *Options
	random     *rand.Rand
	volumeID   uint64
	paths      Paths
	blockCount int64

	image                payload.Image
	tableFiles, logFiles [2]store.File
	tail                 []byte
	log                  *writelog.Log
	state                logstate.State
	slowReads            slowReads
	// firstEraStart is recovery.VolumeEvidence.FirstEraStart.
	firstEraStart writelog.Position
	// reachOffset follows the last entry that a flush must make durable in both files of the log.
	reachOffset writelog.Offset
	// resultOffset follows the end of the latest LogFirst write that has failed or has no payload. A flush makes that durable, or
	// else a power loss would make damage to a flushed write look like an interrupted one.
	resultOffset writelog.Offset
	// isSole means that the latest write was LogFirst, or that BecomeSole has followed it.
	isSole    bool
	marker    intentMarker
	syncer    syncer
	snapshots snapshotter
	// failure fails every write and sync until ClearFailure.
	failure error
	// offlineCause is why image is an offlineImage.
	offlineCause error
	// ownsImageFile means that the node creates the image itself, so only a growth extends it.
	ownsImageFile bool
	// loaded is what Recover has yet to account for.
	loaded loadResult
	// taskCount counts the background tasks that Close waits for.
	taskCount int
	isClosing bool
}

// New returns a replica that is usable after OpenFiles and then Create, or Load and Recover.
func New(options *Options, scheduler *task.Scheduler, random *rand.Rand, volumeID uint64, paths Paths) *Replica {
	r := &Replica{Scheduler: scheduler, options: options, random: random, volumeID: volumeID, paths: paths, OnSyncFailure: func(error) {}, OnCheckpointDue: func() {}}
	r.image = payload.NewImage(payload.Options{
		Scheduler: scheduler, Random: random, GroupLog: options.GroupLog, Pool: &options.payloadPool, Logger: options.Logger,
		Path: paths.Image, Stall: &r.Stall, WriteAndSync: r.writeAndSync,
		Evidence: &options.LogEvidence, GetTable: func() *checksum.Table { return r.state.Table }, StoreState: r.storeReplayState,
		MayHaveLegacySum: func(index int64) bool { return r.state.LegacySums.Contains(index) },
	})
	r.syncer.initialize(r)
	return r
}

// GetBlocks returns the range of the whole volume.
func (r *Replica) GetBlocks() rangeset.Range { return rangeset.Range{Count: r.blockCount} }

// GetPosition returns the highest position that the replica knows.
func (r *Replica) GetPosition() writelog.Position { return r.state.Position }

// GetCheckpoint returns the highest position that both nodes are known to have synced.
func (r *Replica) GetCheckpoint() writelog.Position { return r.state.Checkpoint }

// GetLogOffset returns an offset that the log has reached in more than one file, so that the loss of one does not count as a gap.
func (r *Replica) GetLogOffset() writelog.Offset { return r.log.GetRedundant() }

// GetFailure returns why the replica refuses writes and syncs, or nil.
func (r *Replica) GetFailure() error { return r.failure }

// Fail makes the replica refuse writes and syncs with err.
func (r *Replica) Fail(err error) { r.failure = err }

// ClearFailure lets the replica use its disk again. What a failed sync may have lost awaits a comparison.
func (r *Replica) ClearFailure() { r.failure = nil }

// append adds entry to the log and to the state.
func (r *Replica) append(entry *writelog.Entry) {
	r.log.Append(entry)
	r.state.Apply(entry)
	if r.image.HasSaved() && entry.Kind == writelog.Write && entry.Flags&writelog.ChecksumsOnly == 0 {
		r.image.ForgetSaved(entry.Blocks)
	}
	if !r.HasChanged.Load() {
		r.HasChanged.Store(true)
	}
}

func (r *Replica) appendMark(kind writelog.Kind, position writelog.Position) {
	r.append(&writelog.Entry{Kind: kind, Position: position})
}

func (r *Replica) mark(kinds blockset.Kinds, blocks rangeset.Range) {
	r.append(&writelog.Entry{Kind: writelog.Mark, Flags: uint8(kinds), Blocks: blocks})
}

// startTask runs body as a task that Close waits for.
func (r *Replica) startTask(body func(t *task.Task)) {
	r.taskCount++
	r.Go(func(t *task.Task) {
		body(t)
		r.taskCount--
	})
}

func (r *Replica) runOnImage(t *task.Task, op *store.Op) error {
	defer r.Stall.End(r.Stall.Begin())
	return metadata.RunOp(t, &r.image, op)
}

func (r *Replica) countDiskError(err error) error {
	r.options.DiskErrors.Add(1)
	if errors.Is(err, unix.ENOSPC) {
		r.options.HasRunOutOfSpace.Store(true)
	} else {
		r.options.Logger.Error("disk error", "path", r.paths.Image, "error", err)
	}
	return err
}
