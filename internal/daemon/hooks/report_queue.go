package hooks

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"twindisk/internal/mirror/divergence"
)

// This file keeps the reports that on_divergence has not finished with for the next daemon.

const (
	// reportQueueName is the file in the data directory that holds their reportBatch.
	reportQueueName    = "undelivered-reports.json"
	reportSaveInterval = time.Second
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

// openReportQueue loads the reports of an earlier daemon, and saves each later change until Close.
func (r *Runner) openReportQueue() {
	path := filepath.Join(r.config.DataDirectory, reportQueueName)
	if err := readJSON(path, &r.pendingReports); err != nil {
		r.logger.Warn("cannot read the reports that wait for on_divergence", "error", err)
	}
	r.reportSaver.Go(func() {
		for range r.reportChanges {
			if err := r.saveReports(path); err != nil {
				r.logger.Warn("cannot save the reports that wait for on_divergence", "error", err)
			}
			select {
			case <-time.After(reportSaveInterval):
			case <-r.ctx.Done():
			}
		}
	})
}

func (r *Runner) notifyReportChange() {
	select {
	case r.reportChanges <- struct{}{}:
	default:
	}
}

func (r *Runner) saveReports(path string) error {
	r.mutex.Lock()
	batch := reportBatch{Divergences: slices.Clone(r.runningReports.Divergences), DroppedCount: r.runningReports.DroppedCount + r.pendingReports.DroppedCount}
	batch.addReports(r.pendingReports.Divergences)
	r.mutex.Unlock()
	if len(batch.Divergences) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	content, err := json.Marshal(batch)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
