package verify

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

const (
	quarantineLimit = 256 << 20
	// reportsPerMessage keeps a long log from delaying heartbeats.
	reportsPerMessage = 500
	// maintenanceInterval separates the attempts to store the log after a failure, and the searches for room in the quarantine.
	maintenanceInterval = 10 * time.Second
)

var (
	reportsNotification    = peer.Notification[[]divergence.Report]{Name: "verify.reports"}
	resolutionNotification = peer.Notification[resolution]{Name: "verify.resolution"}
)

// resolution marks as repaired the reports in a range that are older than Before.
type resolution struct {
	admin.Scope
	Before time.Time `json:"before"`
}

// ReporterOptions gives a Reporter its environment.
type ReporterOptions struct {
	Files store.FileSystem
	// Directory contains the directories of the reports and of the quarantine.
	Directory string
	// GetConnection returns the connection to the peer, or nil.
	GetConnection func() *peer.Connection
	// OnAdded receives the reports that are more than a repeat, before they are stored. It runs outside the loop.
	OnAdded   func([]divergence.Report)
	Tasks     *task.Scheduler
	Registry  *peer.Registry
	Logger    *slog.Logger
	WallClock func() time.Time
}

// Reporter stores divergence reports, in batches, and shares them with the peer.
type Reporter struct {
	options    ReporterOptions
	log        *divergence.Log
	quarantine *divergence.Quarantine

	reports []divergence.Report
	// provisional holds the queued reports of StoreProvisional.
	provisional []divergence.Report
	// expiredUntil is the time up to which provisional reports no longer wait for their final ones.
	expiredUntil time.Time
	resolutions  []resolution
	isStoring    bool
	stored       task.Condition
	// batchCount counts the batches that were started, and storedBatchCount those that have ended.
	batchCount, storedBatchCount int
	// storeErr is the result of the latest attempt to store the log.
	storeErr error
	// latestTime is the latest time of any report or resolution that this node knows.
	latestTime time.Time
	// sharedConnection is the latest one on which the stored reports were sent.
	sharedConnection *peer.Connection

	acknowledgedUntil   time.Time
	acknowledgementLock task.Mutex

	summarizer
	// unrepairedCounts counts the unrepaired reports that were added, by volume name.
	unrepairedCounts map[string]int
	addedCount       int64
}

// NewReporter returns a reporter that must be opened before any other use.
func NewReporter(options ReporterOptions) *Reporter {
	r := &Reporter{options: options, unrepairedCounts: map[string]int{}}
	r.quarantine = divergence.NewQuarantine(options.Files, filepath.Join(options.Directory, "quarantine"), quarantineLimit)
	reportsNotification.Handle(options.Registry, func(_ *peer.Connection, reports []divergence.Report) { r.queueReports(reports) })
	resolutionNotification.Handle(options.Registry, func(_ *peer.Connection, received resolution) { r.queueResolution(received) })
	acknowledgementNotification.Handle(options.Registry, r.handleAcknowledgement)
	return r
}

// Open loads the stored reports. Only a newer format is an error: the peer restores what damage has removed.
func (r *Reporter) Open(t *task.Task) error {
	var reports []divergence.Report
	err := t.Offload(func() (err error) {
		if r.log, err = divergence.OpenLog(r.options.Files, filepath.Join(r.options.Directory, "reports")); err == nil {
			if reports = r.log.List(); len(reports) > 0 {
				r.acknowledgedUntil = r.log.ReadAcknowledgement()
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	r.summary, r.summarizedChangeCount = summarizeReports(reports), r.log.CountChanges()
	for _, report := range reports {
		r.observeTime(report.Time)
	}
	r.options.Tasks.Go(r.runMaintenance)
	return nil
}

// GetQuarantine returns the node's quarantine, which any goroutine may use.
func (r *Reporter) GetQuarantine() *divergence.Quarantine { return r.quarantine }

// ListReports returns the stored reports. Any goroutine may call it.
func (r *Reporter) ListReports() []divergence.Report { return r.log.List() }

// ListUndecidedReports is divergence.Log.ListUndecided. Any goroutine may call it.
func (r *Reporter) ListUndecidedReports(volume string, offset, length int64) []divergence.Report {
	return r.log.ListUndecided(volume, offset, length)
}

// HasAcceptedLoss is divergence.Log.HasAcceptedLoss.
func (r *Reporter) HasAcceptedLoss(volume string, offset, length int64) bool {
	return r.log.HasAcceptedLoss(volume, offset, length)
}

// CountReports returns the number of stored reports, and of unrepaired ones.
func (r *Reporter) CountReports() (total, unrepaired int) { return r.log.Count() }

// CountAdded returns the number of reports that OnAdded has received.
func (r *Reporter) CountAdded() int64 { return r.addedCount }

// AddReports stores reports that this node has made, and sends them to the peer. It does not retain reports.
func (r *Reporter) AddReports(reports []divergence.Report) {
	reports = slices.Clone(reports)
	for index := range reports {
		reports[index].Time = r.assignTime(reports[index].Time)
	}
	r.queueReports(reports)
	c := r.options.GetConnection()
	if c != nil && c != r.sharedConnection { // Otherwise the peer would take the repeat of a stored report for a new one.
		r.sendStoredReports(c)
	}
	sendReports(c, reports)
}

func (r *Reporter) sendStoredReports(c *peer.Connection) {
	r.sharedConnection = c
	sendReports(c, r.log.ListSpans())
}

// StoreProvisional stores the reports of ranges that are about to be repaired, so that a crash cannot
// erase both a divergence and its report. OnAdded receives the final reports, which AddReports brings.
// It receives a provisional one only if none has followed by the next start, or within one to two maintenanceInterval.
func (r *Reporter) StoreProvisional(t *task.Task, reports []divergence.Report) {
	for _, report := range reports {
		report.Time = r.assignTime(report.Time)
		r.provisional = append(r.provisional, report)
	}
	r.startStoring()
	r.awaitQueuedChanges(t)
}

// ResolveUndecidedReports has both nodes mark the ranges of blocks that are reported as divergence.Undecided as repaired.
// It returns once this node has stored that, or has failed to.
func (r *Reporter) ResolveUndecidedReports(t *task.Task, volume string, blocks rangeset.Range) {
	before := r.assignTime(r.options.WallClock())
	for _, report := range r.log.ListUndecided(volume, blocks.First*block.Size, blocks.Count*block.Size) {
		r.resolveRange(volume, blocks.Intersect(rangeset.Range{First: report.FirstBlock, Count: report.BlockCount}), before)
	}
	r.awaitQueuedChanges(t)
}

func (r *Reporter) hasQueuedChanges() bool {
	return len(r.reports)+len(r.provisional)+len(r.resolutions) > 0
}

// awaitQueuedChanges follows startStoring, and returns at the end of the batch that has the latest change.
func (r *Reporter) awaitQueuedChanges(t *task.Task) {
	batchCount := r.batchCount
	if r.hasQueuedChanges() {
		batchCount++
	}
	t.WaitUntil(&r.stored, func() bool { return r.storedBatchCount >= batchCount })
}

// ShareReports sends the whole log on a new connection, and so restores what the peer lacks.
func (r *Reporter) ShareReports(c *peer.Connection) {
	r.options.Tasks.Go(func(t *task.Task) {
		// A report that was queued before the connection existed has not been sent.
		r.AwaitStored(t)
		r.sendStoredReports(c)
		r.shareAcknowledgement(c)
	})
}

func sendReports(c *peer.Connection, reports []divergence.Report) {
	for batch := range slices.Chunk(reports, reportsPerMessage) {
		reportsNotification.Send(c, batch)
	}
}

// ResolveVolume marks the reports of a deleted volume, of size bytes, as repaired.
func (r *Reporter) ResolveVolume(name string, size int64) {
	r.queueResolution(resolution{admin.Scope{Volume: name, Length: size}, r.assignTime(r.options.WallClock())})
}

// ResolveHiddenRange has both nodes mark the reports of a volume from readySize on as repaired. No guest sees that range, and no recheck covers it.
func (r *Reporter) ResolveHiddenRange(name string, readySize int64) {
	isHidden := func(blocks recheckRange) bool { return blocks.End()*block.Size > readySize }
	if slices.ContainsFunc(r.summary.recheckable[name], isHidden) {
		r.resolveRange(name, rangeset.Between(readySize/block.Size, metadata.MaxVolumeSize/block.Size), r.assignTime(r.options.WallClock()))
	}
}

// resolveRange has both nodes mark the reports in blocks that are older than before as repaired.
func (r *Reporter) resolveRange(volume string, blocks rangeset.Range, before time.Time) {
	if _, unrepaired := r.log.Count(); blocks.Count == 0 || unrepaired == 0 && !r.isStoring {
		return
	}
	change := resolution{admin.Scope{Volume: volume, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size}, before}
	r.queueResolution(change)
	resolutionNotification.Send(r.options.GetConnection(), change)
}

// AwaitStored returns once the reports that were added so far are stored, or have failed to be, and are in the status.
func (r *Reporter) AwaitStored(t *task.Task) {
	t.WaitUntil(&r.stored, func() bool { return !r.isStoring })
	r.refreshSummary(t)
}

// assignTime returns now, or else the first time after every known report. The later
// report of a range decides whether it is repaired, so a clock that is set back, or that
// differs from the peer's, must not reorder them.
func (r *Reporter) assignTime(now time.Time) time.Time {
	r.latestTime = r.latestTime.Add(time.Nanosecond)
	r.observeTime(now)
	return r.latestTime
}

func (r *Reporter) observeTime(reportTime time.Time) {
	// Without its monotonic reading, a time compares as it will once it is stored.
	if reportTime = reportTime.Round(0); reportTime.After(r.latestTime) {
		r.latestTime = reportTime
	}
}

func (r *Reporter) queueReports(reports []divergence.Report) {
	for _, report := range reports {
		r.observeTime(report.Time)
	}
	r.reports = append(r.reports, reports...)
	r.startStoring()
}

func (r *Reporter) queueResolution(change resolution) {
	r.observeTime(change.Before)
	r.resolutions = append(r.resolutions, change)
	r.startStoring()
}

func (r *Reporter) startStoring() {
	if r.isStoring {
		return
	}
	r.isStoring = true
	r.options.Tasks.Go(func(t *task.Task) {
		r.storeBatch(t)
		for r.hasQueuedChanges() {
			r.storeBatch(t)
		}
		r.isStoring = false
		r.stored.Notify()
	})
}

func (r *Reporter) storeBatch(t *task.Task) {
	reports, provisional, resolutions := r.reports, r.provisional, r.resolutions
	r.reports, r.provisional, r.resolutions = nil, nil, nil
	expiredUntil := r.expiredUntil
	r.batchCount++
	var added []divergence.Report
	err := t.Offload(func() (err error) {
		added, err = r.addToLog(reports, provisional, expiredUntil)
		for _, change := range resolutions {
			if resolveErr := r.log.Resolve(change.Volume, change.Offset, change.Length, change.Before); err == nil {
				err = resolveErr
			}
		}
		return err
	})
	r.scheduleSummary(t)
	if err != nil && r.storeErr == nil {
		r.options.Logger.Error("cannot store divergence reports", "error", err)
	}
	r.storeErr, r.storedBatchCount = err, r.batchCount
	r.stored.Notify()
	r.addedCount += int64(len(added))
	for _, report := range added {
		if !report.IsSettled() {
			r.unrepairedCounts[report.Volume]++
		}
	}
}

// addToLog returns the reports that it has passed to OnAdded. It blocks.
func (r *Reporter) addToLog(reports, provisional []divergence.Report, expiredUntil time.Time) ([]divergence.Report, error) {
	expired := r.log.TakeUnannounced(expiredUntil)
	added, err := r.log.Add(reports, func(added []divergence.Report) {
		if len(expired)+len(added) > 0 {
			r.options.OnAdded(slices.Concat(expired, added))
		}
	})
	if len(provisional) > 0 {
		err = r.log.AddProvisional(provisional)
	}
	return append(expired, added...), err
}

func (r *Reporter) runMaintenance(t *task.Task) {
	previousTime := r.latestTime
	for needsCount := true; ; t.Sleep(maintenanceInterval) {
		r.expiredUntil, previousTime = previousTime, r.latestTime
		if r.storeErr != nil || r.log.HasUnannounced(r.expiredUntil) {
			r.startStoring()
		}
		if usage := r.quarantine.GetUsage(); needsCount || usage.Refusal != "" || isNearlyFull(usage) {
			now := r.options.WallClock()
			needsCount = t.Offload(func() error { return r.quarantine.Recount(now) }) != nil
		}
	}
}

func isNearlyFull(usage divergence.QuarantineUsage) bool {
	return usage.LimitBytes-usage.UsedBytes < usage.LimitBytes/10
}

func (r *Reporter) fillStatus(status *admin.VerifyStatus) {
	status.Unverifiable, status.UnverifiableBytes = r.summary.unverifiable, r.summary.unverifiableBytes
	status.Quarantine = r.quarantine.GetUsage()
}

// ListWarnings names what an operator must look at, for the node's status.
func (r *Reporter) ListWarnings() (warnings []string) {
	for _, report := range r.summary.unverifiable {
		warnings = append(warnings, fmt.Sprintf("%d bytes at offset %d of volume %s cannot be verified: see the log, and check both nodes' disks",
			report.Length, report.Offset, report.Volume))
	}
	if r.storeErr != nil {
		warnings = append(warnings, fmt.Sprintf("divergence reports cannot be stored (%v): check the disk and its free space", r.storeErr))
	}
	directory := filepath.Join(r.options.Directory, "quarantine")
	switch usage := r.quarantine.GetUsage(); {
	case usage.Refusal != "":
		warnings = append(warnings, fmt.Sprintf("the quarantine could not keep %d bytes (%s): move files out of %s", usage.RefusedBytes, usage.Refusal, directory))
	case isNearlyFull(usage):
		warnings = append(warnings, fmt.Sprintf("the quarantine holds %d of at most %d bytes: move files out of %s", usage.UsedBytes, usage.LimitBytes, directory))
	}
	return warnings
}
