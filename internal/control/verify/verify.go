// Package verify decides when blocks are compared, and keeps what the comparisons find.
// It runs the continuous cycle, the rechecks of unrepaired reports and the commands
// `verify run` and `repair`. All of it runs on the node's control loop.
package verify

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/scan"
)

// Volume is the part of a volume that guests can see.
type Volume struct {
	ID         uint64
	Name       string
	BlockCount int64
}

// State is what a node may do now.
type State struct {
	IsPrimary, IsServing, IsInSync bool
	// Connection is the connection to the peer, which may not be ready yet, or nil.
	Connection *peer.Connection
}

// Node is the node whose volumes a Scheduler compares.
type Node interface {
	GetState() State
	// ListVolumes returns the volumes that have blocks and are not being deleted, by ascending ID.
	ListVolumes() []Volume
	// ListOfflineVolumes returns the volumes that ListVolumes omits because this node cannot open their images.
	ListOfflineVolumes() []Volume
	// ScanVolume runs spec on a volume. c is nil for a job that is LocalOnly.
	ScanVolume(t *task.Task, c *peer.Connection, volumeID uint64, spec scan.Spec, statistics *scan.Statistics) error
	// AwaitServing waits for the end of a reconnect, and returns why the node does not serve.
	AwaitServing(t *task.Task) error
	// StoreCursor has both nodes store the result of GetCursor now.
	StoreCursor(t *task.Task, c *peer.Connection)
}

// Options configures a Scheduler and gives it its environment.
type Options struct {
	// Period is the time within which every block is compared.
	Period time.Duration
	// Rate, in bytes per second, replaces the pacing by Period unless it is 0.
	Rate int64

	Node      Node
	Reporter  *Reporter
	Tasks     *task.Scheduler
	Registry  *peer.Registry
	Logger    *slog.Logger
	Random    *rand.Rand
	WallClock func() time.Time
}

var errStopping = errors.New("the node is stopping")

// Scheduler starts every scan that is not part of a resync.
type Scheduler struct {
	options  Options
	node     Node
	lifetime task.Scope

	comparer   comparer
	continuous continuous
	// compared holds the coverage of `verify run`, by volume ID.
	compared map[uint64]comparedPrefix
	// commandCount pauses the image check, which would repair blocks before a running command can list them.
	commandCount atomic.Int32
}

// NewScheduler returns a scheduler that answers the peer's calls, and otherwise does nothing until Start.
func NewScheduler(options Options) *Scheduler {
	s := &Scheduler{options: options, node: options.Node, compared: map[uint64]comparedPrefix{}}
	s.comparer = comparer{Options: options, lifetime: &s.lifetime, stalledCounts: map[uint64]int{}, loggedAt: map[uint64]time.Duration{}}
	s.continuous = continuous{Options: options, comparer: &s.comparer}
	runProcedure.Handle(options.Registry, s.handleRun)
	return s
}

// Start begins continuous verify and the rechecks.
func (s *Scheduler) Start() {
	rechecks := &rechecker{Options: s.options, comparer: &s.comparer, backoffs: map[uint64]*backoff{}}
	s.options.Tasks.Go(func(t *task.Task) { s.continuous.runCycles(t, &s.lifetime) })
	s.options.Tasks.Go(func(t *task.Task) { rechecks.runRechecks(t, &s.lifetime) })
}

// Stop starts no further scan, and cancels the commands in progress.
func (s *Scheduler) Stop() { s.lifetime.End(errStopping) }

// GetCursor returns the position of continuous verify, which both nodes store.
func (s *Scheduler) GetCursor() metadata.VerifyCursor { return s.continuous.compared.cursor }

// SetCursor continues from a stored position.
func (s *Scheduler) SetCursor(cursor metadata.VerifyCursor) { s.continuous.compared.cursor = cursor }

// GetStatus waits for nothing.
func (s *Scheduler) GetStatus() admin.VerifyStatus {
	cursor, volumes := s.GetCursor(), volumeList(s.node.ListVolumes())
	status := admin.VerifyStatus{
		OldestUncompared: cursor.GetComparedSince(), PeriodSeconds: s.options.Period.Seconds(), ReadBytes: s.continuous.readBytes,
		CycleTotalBytes: volumes.getTotalBytes(), CycleDoneBytes: volumes.getPosition(cursor),
	}
	if len(volumes) == 0 {
		status.OldestUncompared = s.options.WallClock()
	}
	s.options.Reporter.fillStatus(&status)
	return status
}

// getWallTime returns the time as it compares once it is stored.
func (o *Options) getWallTime() time.Time { return o.WallClock().UTC().Round(0) }

// volumeList is a result of Node.ListVolumes.
type volumeList []Volume

func (l volumeList) searchID(id uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(l, id, func(v Volume, id uint64) int { return cmp.Compare(v.ID, id) })
}

func (l volumeList) getTotalBytes() (total int64) {
	for _, v := range l {
		total += v.BlockCount * block.Size
	}
	return total
}

// getPosition returns the bytes of a cycle that precede cursor.
func (l volumeList) getPosition(cursor metadata.VerifyCursor) int64 {
	index, isFound := l.searchID(cursor.VolumeID)
	position := l[:index].getTotalBytes()
	if isFound {
		position += min(cursor.Block, l[index].BlockCount) * block.Size
	}
	return position
}
