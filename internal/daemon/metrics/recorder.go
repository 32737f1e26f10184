package metrics

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"twindisk/internal/base/delay"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/throttle"
)

// sampleTimeout bounds the wait for the volumes' loops. One that is blocked keeps its previous sample.
const sampleTimeout = time.Second

// Recorder gathers the statistics of a node's volumes. Its zero value is ready for use, and any goroutine except a loop's may call it.
type Recorder struct {
	mutex   sync.Mutex
	samples map[*Meter]admin.VolumeStatistics
	// removed is the sum over the removed meters, so that the node's totals never decrease.
	removed admin.OperationCounters
	load    admin.Load
}

// AddMeter returns device, with its requests counted until RemoveMeter.
func (r *Recorder) AddMeter(volumeName string, loop *eventloop.Loop, device *throttle.Device) *Meter {
	now := readWallClock()
	meter := &Meter{device: device, loop: loop, statistics: admin.VolumeStatistics{Name: volumeName, StartedAt: now, SampledAt: now}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.samples == nil {
		r.samples = map[*Meter]admin.VolumeStatistics{}
	}
	r.samples[meter] = meter.statistics
	return meter
}

// RemoveMeter follows the last request to meter.
func (r *Recorder) RemoveMeter(meter *Meter) {
	r.refreshSamples([]*Meter{meter})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addOperations(&r.removed, r.samples[meter])
	delete(r.samples, meter)
}

// ReadStatistics returns each volume's counters, sorted by name, and the node's totals since its start.
func (r *Recorder) ReadStatistics() (volumes []admin.VolumeStatistics, totals admin.OperationCounters) {
	r.mutex.Lock()
	meters := slices.Collect(maps.Keys(r.samples))
	r.mutex.Unlock()
	r.refreshSamples(meters)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	volumes = slices.SortedFunc(maps.Values(r.samples), func(a, b admin.VolumeStatistics) int { return strings.Compare(a.Name, b.Name) })
	totals = r.removed
	for _, volume := range volumes {
		addOperations(&totals, volume)
	}
	return volumes, totals
}

// SampleLoad updates the result of GetLoad at each interval, until ctx ends.
func (r *Recorder) SampleLoad(ctx context.Context, interval time.Duration) {
	var previous admin.OperationCounters
	for previousTime := time.Now(); delay.Sleep(ctx, interval); {
		_, totals := r.ReadStatistics()
		r.mutex.Lock()
		r.load = computeLoad(previous, totals, time.Since(previousTime))
		r.mutex.Unlock()
		previous, previousTime = totals, time.Now()
	}
}

// GetLoad waits for no volume's loop.
func (r *Recorder) GetLoad() admin.Load {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.load
}

func (r *Recorder) refreshSamples(meters []*Meter) {
	type result struct {
		meter  *Meter
		sample admin.VolumeStatistics
	}
	results, timeout := make(chan result, len(meters)), time.After(sampleTimeout)
	for _, meter := range meters {
		meter.loop.Post(func() { results <- result{meter, meter.readStatistics()} })
	}
	for range meters {
		select {
		case next := <-results:
			r.storeSample(next.meter, next.sample)
		case <-timeout:
			return
		}
	}
}

// storeSample ignores a sample that a concurrent caller has overtaken.
func (r *Recorder) storeSample(meter *Meter, sample admin.VolumeStatistics) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous, exists := r.samples[meter]; exists && sample.SampledAt >= previous.SampledAt {
		r.samples[meter] = sample
	}
}

func addOperations(totals *admin.OperationCounters, volume admin.VolumeStatistics) {
	for operation := range totals {
		totals[operation].Add(&volume.Operations[operation])
	}
}
