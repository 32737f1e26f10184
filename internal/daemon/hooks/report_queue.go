package hooks

import (
	"encoding/json"
	"path/filepath"

	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// This file runs on_divergence, and keeps the reports that it has not finished with for the next daemon.

const (
	// reportQueueName is the file in the data directory that holds their reportBatch.
	reportQueueName = "undelivered-reports.json"
	// maxQueuedReports bounds the reports that wait for on_divergence.
	maxQueuedReports = 4096
)

// reportBatch is the input of on_divergence.
type reportBatch struct {
	Divergences  []divergence.Report `json:"divergences"`
	DroppedCount int                 `json:"dropped_count"`
}

// addReports only counts the reports beyond maxQueuedReports.
func (b *reportBatch) addReports(reports []divergence.Report) {
	acceptedCount := max(0, min(len(reports), maxQueuedReports-len(b.Divergences)))
	b.Divergences = append(b.Divergences, reports[:acceptedCount]...)
	b.DroppedCount += len(reports) - acceptedCount
}

func (r *Runner) getReportQueuePath() string {
	return filepath.Join(r.config.DataDirectory, reportQueueName)
}

// OpenReportQueue loads the reports of an earlier daemon. It precedes NotifyDivergences.
func (r *Runner) OpenReportQueue(files store.FileSystem) {
	r.files = files
	if err := readJSON(r.getReportQueuePath(), &r.pendingReports); err != nil {
		r.logger.Warn("cannot read the reports that wait for on_divergence", "error", err)
	}
}

// NotifyDivergences queues reports for on_divergence, and returns once the queue is durable. Reports that arrive while
// the hook runs form its next batch. The first call also passes on those that an earlier daemon has left.
func (r *Runner) NotifyDivergences(reports ...divergence.Report) {
	if len(r.config.OnDivergence) == 0 {
		return
	}
	r.mutex.Lock()
	r.pendingReports.addReports(reports)
	if !r.isReporting && r.ctx.Err() == nil {
		r.isReporting = true
		r.wait.Go(r.runDivergenceHooks)
	}
	r.mutex.Unlock()
	r.saveReports()
}

func (r *Runner) runDivergenceHooks() {
	for {
		r.mutex.Lock()
		batch := r.pendingReports
		if len(batch.Divergences) == 0 || r.ctx.Err() != nil {
			r.isReporting = false
			r.mutex.Unlock()
			return
		}
		r.runningReports, r.pendingReports = batch, reportBatch{}
		r.mutex.Unlock()

		input, err := json.Marshal(batch)
		if err != nil {
			r.recordResult(divergenceEvent, divergenceEvent, err)
		} else { // ListFailures and the log carry the error.
			hook := invocation{event: divergenceEvent, arguments: r.config.OnDivergence, input: input}
			err = r.runWithRetries(r.ctx, r.ctx, divergenceEvent, hook)
		}
		if err == nil || r.ctx.Err() == nil {
			r.mutex.Lock()
			r.runningReports = reportBatch{}
			r.mutex.Unlock()
			r.saveReports()
		}
	}
}

// saveReports also writes an empty queue, because a full file system permits only the replacement of a file.
func (r *Runner) saveReports() {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	r.mutex.Lock()
	batch := reportBatch{DroppedCount: r.runningReports.DroppedCount + r.pendingReports.DroppedCount}
	batch.addReports(r.runningReports.Divergences)
	batch.addReports(r.pendingReports.Divergences)
	r.mutex.Unlock()
	content, err := json.Marshal(batch)
	if err == nil {
		err = r.files.WriteFile(r.getReportQueuePath(), content)
	}
	if err != nil {
		r.logger.Warn("cannot save the reports that wait for on_divergence", "error", err)
	}
}
