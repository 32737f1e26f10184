// Package lag finds a copy that takes much longer than the other one for the same writes.
//
// A difference in latency alone proves nothing: under overload, the whole queue gathers at the copy that is slower by
// any margin. What counts is how fast that queue has aged since neither copy had one. It ages nearly as fast as time
// passes only if that copy finishes a small part of what the other one does. journal/design/slow-copy.md has more.
package lag

import "time"

// Copy is one of the two copies, as the primary sees them. The Remote one includes the link.
type Copy uint8

// The values of Copy.
const (
	Local Copy = iota
	Remote
)

const (
	// minRatio is the least ratio of the copies' delays.
	minRatio = 5
	// minGrowth is the least age of the queue, as a part of the time since it began.
	minGrowth = 0.75
	// A copy is slow after slowFactor times the Limit, and that time decays decayDivisor times more slowly.
	slowFactor, decayDivisor = 3, 4
	// minHungCount is the number of waiting writes from which a pause counts as a hang.
	minHungCount = 8
	// The interval between two probes doubles within these multiples of the Limit.
	minProbeFactor, maxProbeFactor = 10, 600
	// A copy that has had a long backlog is no reference for the other one for distrustFactor times the Limit.
	distrustFactor = 30
	// requestOverhead is the cost of a request besides its bytes.
	requestOverhead = 12 << 10
)

// GetCost returns the share of a disk that a request of length bytes takes.
func GetCost(length int64) int64 { return length + requestOverhead }

// Backlog describes the writes that a copy has yet to finish.
type Backlog struct {
	// Age is that of the oldest.
	Age   time.Duration
	Count int
	Cost  int64
}

// Add merges other into b.
func (b *Backlog) Add(other Backlog) {
	b.Age, b.Count, b.Cost = max(b.Age, other.Age), b.Count+other.Count, b.Cost+other.Cost
}

// Sample is one measurement.
type Sample struct {
	Backlogs [2]Backlog
	// ReadCost and WriteCost sum the guests' requests that have ended since the previous one.
	ReadCost, WriteCost int64
	// IsProgressing means that the copy's disk completes operations, such as a write-back that the writes wait behind.
	IsProgressing [2]bool
	// DiskDelays holds the age of each disk's oldest operation. A copy that logs writes at once, but writes them
	// back slowly, is not much faster than one whose log has filled.
	DiskDelays [2]time.Duration
}

func (s *Sample) getDelay(c Copy) time.Duration { return max(s.Backlogs[c].Age, s.DiskDelays[c]) }

// Add merges the sample of another volume into s.
func (s *Sample) Add(other Sample) {
	for index := range s.Backlogs {
		s.Backlogs[index].Add(other.Backlogs[index])
	}
	s.ReadCost, s.WriteCost = s.ReadCost+other.ReadCost, s.WriteCost+other.WriteCost
}

// Finding is what the samples say of a copy.
type Finding uint8

// The values of Finding.
const (
	Even Finding = iota
	// Behind may be due to overload.
	Behind
	// NeedsProbe asks the caller to hold new requests until both backlogs are empty. The held ones then show the
	// speed of each copy.
	NeedsProbe
	// Slow means that the copy has been several times slower for several times the Limit.
	Slow
	// Hung means that it has finished none of many writes for the Limit.
	Hung
)

// episode is a period in which a copy has had a backlog without a break.
type episode struct {
	copy Copy
	// startedAt is when its first write began. The costs count from firstSampleAt, and wroteAt dates the last write.
	startedAt, firstSampleAt, wroteAt time.Duration
	readCost, writeCost               int64
	// peakAges holds the highest delay of each copy.
	peakAges [2]time.Duration
	isProven bool
}

// Detector takes about ten samples for each Limit, at least while a copy has a backlog.
type Detector struct {
	// Limit is the delay from which a copy is behind.
	Limit time.Duration

	// episode is nil while neither copy has a backlog of a tenth of Limit.
	episode   *episode
	sampledAt time.Duration
	// slowTimes sums the recent time for which each copy was proven to be slow, and slowWriteCosts its writes meanwhile.
	slowTimes      [2]time.Duration
	slowWriteCosts [2]int64
	trustedAt      [2]time.Duration

	probeAt, probeInterval time.Duration
}

// IsActive reports that the detector needs samples even if no operation is old.
func (d *Detector) IsActive() bool { return d.episode != nil || d.slowTimes != [2]time.Duration{} }

// HasBacklog describes the latest sample.
func (d *Detector) HasBacklog() bool { return d.episode != nil }

// Observe returns the finding about the copy that is further behind.
func (d *Detector) Observe(now time.Duration, sample Sample) (Finding, Copy) {
	elapsed := min(now-d.sampledAt, d.Limit)
	d.sampledAt = now
	for index, slowTime := range d.slowTimes {
		if d.slowTimes[index] = max(slowTime-elapsed/decayDivisor, 0); slowTime == 0 {
			d.slowWriteCosts[index] = 0
		}
		d.slowWriteCosts[index] += sample.WriteCost
		if sample.Backlogs[index].Age >= d.Limit {
			d.trustedAt[index] = now + distrustFactor*d.Limit
		}
	}
	e := d.updateEpisode(now, sample)
	if e == nil {
		return Even, Local
	}
	own := sample.Backlogs[e.copy]
	if own.Age < minRatio*sample.getDelay(1-e.copy) || own.Age < d.Limit && (!e.isProven || own.Age < d.Limit/2) {
		e.isProven = false
		return Even, e.copy
	}
	if now < d.trustedAt[1-e.copy] {
		return Behind, e.copy
	}
	if !e.isProven && e.provesSlowness(now, own, d.Limit) {
		e.isProven, elapsed = true, d.Limit
	}
	if e.isProven {
		d.slowTimes[e.copy] += elapsed + elapsed/decayDivisor
	}
	isSilent := now-e.wroteAt >= d.Limit*3/4 && !sample.IsProgressing[e.copy]
	switch {
	case own.Count >= minHungCount && isSilent && own.Age >= minRatio*e.peakAges[1-e.copy]:
		return Hung, e.copy
	// A single pause is left to the disk's timeout.
	case e.isProven && d.slowTimes[e.copy] >= slowFactor*d.Limit && d.slowWriteCosts[e.copy] > 0:
		return Slow, e.copy
	case !e.isProven && now >= max(e.startedAt+slowFactor*d.Limit, d.probeAt) && e.isQueued(now, own, d.Limit):
		if now > d.probeAt+maxProbeFactor*d.Limit {
			d.probeInterval = 0
		}
		d.probeInterval = min(max(2*d.probeInterval, minProbeFactor*d.Limit), maxProbeFactor*d.Limit)
		d.probeAt = now + d.probeInterval
		return NeedsProbe, e.copy
	}
	return Behind, e.copy
}

func (d *Detector) updateEpisode(now time.Duration, sample Sample) *episode {
	behind := Local
	if sample.Backlogs[Remote].Age > sample.Backlogs[Local].Age {
		behind = Remote
	}
	e, age := d.episode, sample.Backlogs[behind].Age
	switch {
	case age < d.Limit/10:
		d.episode = nil
		return nil
	case e == nil:
		e = &episode{startedAt: now - age, firstSampleAt: now, wroteAt: now, copy: behind}
	case e.copy != behind:
		*e = episode{startedAt: e.startedAt, peakAges: e.peakAges, firstSampleAt: now, wroteAt: now, copy: behind}
	default:
		e.readCost, e.writeCost = e.readCost+sample.ReadCost, e.writeCost+sample.WriteCost
		if sample.WriteCost > 0 {
			e.wroteAt = now
		}
	}
	for index, peakAge := range e.peakAges {
		e.peakAges[index] = max(peakAge, sample.getDelay(Copy(index)))
	}
	d.episode = e
	return e
}

func (e *episode) provesSlowness(now time.Duration, own Backlog, limit time.Duration) bool {
	return float64(own.Age) >= minGrowth*float64(now-e.startedAt) && own.Age >= minRatio*e.peakAges[1-e.copy] && e.isQueued(now, own, limit)
}

// isQueued rules out a few stuck writes that many others pass, and reads, which only the local copy serves.
func (e *episode) isQueued(now time.Duration, own Backlog, limit time.Duration) bool {
	isTypical := float64(own.Cost)*float64(now-e.firstSampleAt) >= float64(e.writeCost)*float64(limit/2)
	return isTypical && (e.copy == Remote || e.readCost <= 2*e.writeCost)
}
