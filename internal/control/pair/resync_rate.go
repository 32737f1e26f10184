package pair

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/scan"
)

// This file has the minimum rate of resyncs and image checks, and the estimate of the time left.

const (
	// lowestMinRate bounds the wait for one chunk to a second.
	lowestMinRate = 1 << 20
	// The estimate uses the progress of the last one or two rateIntervals.
	rateInterval = 10 * time.Second
)

var minRateNotification = peer.Notification[int64]{Name: "pair.min-rate"}

// SetResyncMinRate changes scan.Pacer.SetMinRate on both nodes.
func (p *Pair) SetResyncMinRate(rate int64) error {
	switch {
	case rate != 0 && rate < lowestMinRate:
		return fmt.Errorf("the minimum rate is %d bytes per second, expected 0 or at least 1MiB", rate)
	case !p.machine.IsPrimary() && !p.machine.HasSession():
		return errors.New("the primary is not connected: run the command there")
	}
	p.storeMinRate(rate)
	minRateNotification.Send(p.getConnection(), rate)
	return nil
}

func (p *Pair) storeMinRate(rate int64) {
	p.regions.minRate.store(uint64(rate))
	p.scanPacer.SetMinRate(rate)
	p.resync.startEstimate(p.resync.latest)
}

// resyncProgress describes the running resync, or else the last one.
type resyncProgress struct {
	isRunning, isFinished bool
	totalBytes            int64
	statistics            *scan.Statistics
	// older and newer are earlier values of latest. All are zero until the holes have been skipped.
	older, newer, latest unsyncedSample
}

type unsyncedSample struct {
	time      time.Duration
	sizeBytes int64
}

func (r *resyncProgress) startEstimate(sample unsyncedSample) {
	r.older, r.newer, r.latest = sample, sample, sample
}

func (r *resyncProgress) addSample(sample unsyncedSample) {
	if r.latest.time == 0 {
		return
	}
	r.latest = sample
	if sample.time >= r.newer.time+rateInterval {
		r.older, r.newer = r.newer, sample
	}
}

func (p *Pair) getResyncStatus() admin.ResyncStatus {
	progress, status := &p.resync, admin.ResyncStatus{MinRate: p.scanPacer.GetMinRate()}
	if progress.statistics == nil {
		return status
	}
	status.Running, status.TotalBytes = progress.isRunning, progress.totalBytes
	status.DoneBytes = max(progress.totalBytes-p.getUnsyncedBytes(), 0)
	status.CopiedBytes = progress.statistics.CopiedBytes.Load()
	if first, last := progress.older, progress.latest; status.Running && last.sizeBytes < first.sizeBytes {
		status.Rate = float64(first.sizeBytes-last.sizeBytes) / (last.time - first.time).Seconds()
		status.ETASeconds = float64(last.sizeBytes) / status.Rate
	}
	return status
}
