package scan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/latency"
	"twindisk/test/simulation/world"
)

// pacedDisk is a disk with a FIFO queue and several channels, which guests and paced scans share.
type pacedDisk struct {
	*world.World
	scheduler *task.Scheduler
	meter     latency.Meter
	pacer     *Pacer
	// freeAt holds the time at which each channel is free.
	freeAt     []time.Duration
	latencies  []time.Duration
	chunkCount int
	// isUrgent applies to startScan.
	isUrgent bool
}

func newPacedDisk(t *testing.T, seed uint64, channelCount int) *pacedDisk {
	config := world.DefaultConfig()
	config.SchedulingDelay = world.Delay{Min: time.Microsecond, Max: 5 * time.Microsecond}
	d := &pacedDisk{World: world.New(seed, config), freeAt: make([]time.Duration, channelCount)}
	d.scheduler, d.pacer = task.NewScheduler(d.Hosts[0].StartProcess().NewExecutor()), NewPacer(&d.meter)
	t.Cleanup(d.scheduler.Abandon)
	d.start(func(t *task.Task) {
		for ; ; t.Sleep(100 * time.Millisecond) {
			d.pacer.Tick(d.scheduler)
		}
	})
	return d
}

func (d *pacedDisk) start(body func(t *task.Task)) { d.scheduler.Post(func() { d.scheduler.Go(body) }) }

// submit returns the time until a request that takes about serviceTime is done.
func (d *pacedDisk) submit(serviceTime time.Duration) time.Duration {
	channel := slices.Index(d.freeAt, slices.Min(d.freeAt))
	d.freeAt[channel] = max(d.freeAt[channel], d.Now()) + time.Duration(float64(serviceTime)*(0.5+d.Random.Float64()))
	return d.freeAt[channel] - d.Now()
}

// startGuests submits rate requests a second at random times.
func (d *pacedDisk) startGuests(rate float64, serviceTime time.Duration) {
	d.After(time.Duration(d.Random.ExpFloat64()/rate*float64(time.Second)), func() {
		duration := d.submit(serviceTime)
		d.After(duration, func() {
			d.meter.Record(duration)
			d.latencies = append(d.latencies, duration)
		})
		d.startGuests(rate, serviceTime)
	})
}

func (d *pacedDisk) startScan(chunkTime time.Duration) {
	d.start(func(t *task.Task) {
		for {
			grant := d.pacer.Acquire(t, d.scheduler, block.MaxChunkSize, d.isUrgent, func() bool { return false })
			d.scheduler.After(d.submit(chunkTime), func() {
				d.chunkCount++
				d.pacer.Release(grant)
			})
		}
	})
}

// measure returns the guests' sorted latencies and the number of chunks in the next duration.
func (d *pacedDisk) measure(duration time.Duration) (latencies []time.Duration, chunkCount int) {
	d.latencies, d.chunkCount = nil, 0
	d.RunFor(duration)
	return slices.Sorted(slices.Values(d.latencies)), d.chunkCount
}

func getP99(sorted []time.Duration) time.Duration { return sorted[len(sorted)*99/100] }

func TestScanTakesSpareCapacityAndKeepsGuestsP99(t *testing.T) {
	const channelCount, chunkTime, duration = 16, 400 * time.Microsecond, 5 * time.Second
	for seed := range uint64(3) {
		d := newPacedDisk(t, seed, channelCount)
		d.startGuests(20_000, 100*time.Microsecond)
		normal, _ := d.measure(time.Second)
		d.startScan(chunkTime)
		beside, chunkCount := d.measure(duration)
		require.Less(t, getP99(beside), getP99(normal)*3/2)
		require.Greater(t, time.Duration(chunkCount)*chunkTime, channelCount*duration*4/10)
	}
}

func TestUrgentScanTakesMostOfFastDisk(t *testing.T) {
	const channelCount, chunkTime, duration = 16, 400 * time.Microsecond, 5 * time.Second
	for seed := range uint64(3) {
		d := newPacedDisk(t, seed, channelCount)
		d.isUrgent = true
		d.startGuests(20_000, 100*time.Microsecond)
		normal, _ := d.measure(time.Second)
		d.startScan(chunkTime)
		beside, chunkCount := d.measure(duration)
		require.Less(t, getP99(beside), getP99(normal)*3/2)
		require.Greater(t, time.Duration(chunkCount)*chunkTime, channelCount*duration*5/10)
	}
}

func TestScanYieldsOnSlowDisk(t *testing.T) {
	const requestTime, duration = time.Second / 150, time.Minute
	for seed := range uint64(5) {
		d := newPacedDisk(t, seed, 1)
		d.isUrgent = true
		d.startGuests(50, requestTime)
		normal, _ := d.measure(duration)
		d.startScan(requestTime)
		beside, chunkCount := d.measure(duration)
		require.Less(t, getP99(beside), getP99(normal)*3/2)
		require.Greater(t, time.Duration(chunkCount)*requestTime, duration/5)
	}
}

func TestScanThatSlowsGuestsKeepsOnlyItsMinimum(t *testing.T) {
	const duration = 10 * time.Second
	for chunkTime, expectedCount := range map[time.Duration]float64{
		300 * time.Microsecond: backgroundRate * duration.Seconds() / block.MaxChunkSize,
		20 * time.Millisecond:  minShare * float64(duration/(20*time.Millisecond)),
	} {
		d := newPacedDisk(t, 1, 1)
		d.startGuests(5000, 20*time.Microsecond)
		d.startScan(chunkTime)
		_, chunkCount := d.measure(duration)
		require.InEpsilon(t, expectedCount, chunkCount, 0.25, "chunks of %v", chunkTime)
	}
}

// Each chunk delays the guests, and the disk can copy 437 MB/s.
func TestUrgentScanKeepsMinRateWhileThatChanges(t *testing.T) {
	const duration, chunkTime = 5 * time.Second, 300 * time.Microsecond
	d := newPacedDisk(t, 1, 1)
	d.isUrgent = true
	d.startGuests(5000, 20*time.Microsecond)
	d.startScan(chunkTime)
	for _, rate := range []int64{300e6, 20e6, 150e6} {
		d.pacer.SetMinRate(rate)
		d.RunFor(time.Second)
		_, chunkCount := d.measure(duration)
		actual := float64(chunkCount) * block.MaxChunkSize / duration.Seconds()
		require.GreaterOrEqual(t, actual, float64(rate))
		require.Less(t, actual, float64(rate)+100e6)
	}
}

func TestMinRateDoesNotApplyToOtherScans(t *testing.T) {
	const duration = 5 * time.Second
	d := newPacedDisk(t, 1, 1)
	d.pacer.SetMinRate(300e6)
	d.startGuests(5000, 20*time.Microsecond)
	d.startScan(300 * time.Microsecond)
	_, chunkCount := d.measure(duration)
	require.Less(t, float64(chunkCount)*block.MaxChunkSize/duration.Seconds(), 50e6)
}

// The guests use 90% of the disk, and their own backlog hides what a scan adds to their latency.
func TestScanLetsGuestsWorkOffBacklog(t *testing.T) {
	const channelCount = 4
	d := newPacedDisk(t, 1, channelCount)
	d.startGuests(18_000, 200*time.Microsecond)
	for range channelCount {
		d.submit(200 * time.Millisecond)
	}
	d.startScan(200 * time.Microsecond)
	d.RunFor(5 * time.Second)
	latencies, _ := d.measure(time.Second)
	require.Less(t, getP99(latencies), 10*time.Millisecond)
}

// The guests use 80% of the disk, and a floor of half their queue asks for more than the rest.
func TestQueueThatAnUrgentScanCausesDoesNotRaiseItsFloor(t *testing.T) {
	const channelCount, requestTime, chunkTime, duration = 32, 1280 * time.Microsecond, 10 * time.Millisecond, 10 * time.Second
	for seed := range uint64(3) {
		d := newPacedDisk(t, seed, channelCount)
		d.isUrgent = true
		d.startGuests(20_000, requestTime)
		d.RunFor(time.Second)
		d.startScan(chunkTime)
		beside, chunkCount := d.measure(duration)
		require.Less(t, getP99(beside), 3*chunkTime)
		require.Less(t, d.pacer.control.floor, float64(channelCount))
		require.Greater(t, time.Duration(chunkCount)*chunkTime, channelCount*duration/10)
	}
}

func TestLatencyWithAnotherCauseDoesNotSlowScan(t *testing.T) {
	const duration, chunkTime = time.Minute, 20 * time.Millisecond
	for seed := range uint64(5) {
		d := newPacedDisk(t, seed, 4)
		d.start(func(t *task.Task) {
			for {
				scale := time.Millisecond << d.Random.IntN(4)
				for range 50 {
					d.meter.Record(time.Duration(d.Random.ExpFloat64() * float64(scale)))
					t.Sleep(2 * time.Millisecond)
				}
			}
		})
		d.startScan(chunkTime)
		_, chunkCount := d.measure(duration)
		require.Greater(t, time.Duration(chunkCount)*chunkTime, duration, "seed %d", seed)
	}
}

func TestScanFillsIdleDiskWithBoundedQueue(t *testing.T) {
	for channelCount, chunkTime := range map[int]time.Duration{1: 2 * time.Millisecond, 128: 20 * time.Millisecond} {
		const duration = 5 * time.Second
		d := newPacedDisk(t, 1, channelCount)
		d.startScan(chunkTime)
		_, chunkCount := d.measure(duration)
		require.Greater(t, time.Duration(chunkCount)*chunkTime, time.Duration(channelCount)*duration*95/100)
		require.Less(t, d.submit(0), 3*maxIdleChunkDuration)
	}
}

func TestHungChunkDoesNotStopOtherScans(t *testing.T) {
	d := newPacedDisk(t, 1, 1)
	d.startGuests(1000, 100*time.Microsecond)
	d.RunFor(time.Second)
	d.start(func(t *task.Task) {
		d.pacer.Acquire(t, d.scheduler, block.MaxChunkSize, false, func() bool { return false })
	})
	d.startScan(time.Millisecond)
	_, chunkCount := d.measure(stallTimeout / 2)
	require.Zero(t, chunkCount)
	_, chunkCount = d.measure(2 * stallTimeout)
	require.Greater(t, chunkCount, 50)
}

func TestWaiterGivesUpAtNextTick(t *testing.T) {
	d := newPacedDisk(t, 1, 1)
	var grants []Grant
	d.start(func(t *task.Task) {
		for range minIdleWindow + 1 {
			grants = append(grants, d.pacer.Acquire(t, d.scheduler, block.Size, false, func() bool { return d.Now() > 50*time.Millisecond }))
		}
	})
	d.RunFor(150 * time.Millisecond)
	require.NotZero(t, grants[minIdleWindow-1])
	require.Zero(t, grants[minIdleWindow])
}
