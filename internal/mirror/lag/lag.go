// Package lag finds a copy that takes much longer than the other one for the same writes.
//
// A difference in latency alone proves nothing: under overload, the whole queue gathers at the copy that is slower by
// any margin, and the other one looks idle. So a trial follows, in which the other disk has a Handicap. The suspect is
// slow only if the queue stays with it. journal/design/slow-copy.md has more.
package lag

import "time"

// Copy is one of the two copies, as the primary sees them. The Remote one includes the link.
type Copy uint8

// The values of Copy.
const (
	Local Copy = iota
	Remote
)

// GetOther returns the copy that is not c.
func (c Copy) GetOther() Copy { return 1 - c }

const (
	// minRatio is the least ratio of the copies' delays, and minTrialRatio that in a trial.
	minRatio, minTrialRatio = 5, 2
	// A backlog counts from the Limit divided by backlogDivisor, and from minQueueLength writes.
	backlogDivisor, minQueueLength = 20, 8
	// A backlog of slowFactor times the Limit needs no trial if it has aged for minGrowth of the time since it began.
	slowFactor, minGrowth = 3, 0.75
	// A trial succeeds after trialFactor times the Limit. It fails once the handicapped copy has had a backlog for the
	// Limit divided by failureDivisor, or after maxTrialFactor times the Limit.
	trialFactor, failureDivisor, maxTrialFactor = 2, 4, 20
	// The interval between two trials doubles within these multiples of the Limit.
	minIntervalFactor, maxIntervalFactor = 2, 64
	// A copy that has had a long backlog is no reference for the other one for distrustFactor times the Limit.
	distrustFactor = 30
	// One guest can saturate any link, so a link is slow only below a cost of minLinkRate a second.
	minLinkRate = 4e6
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

// Disk is what a node says of its own disk.
type Disk struct {
	// Delay is the age of its oldest operation, in whole ticks. A copy that logs writes at once, but writes them back
	// slowly, is not much faster than one whose log has filled.
	Delay time.Duration
	// IsProgressing means that it completes operations, such as a write-back that the writes wait behind.
	IsProgressing bool
	IsHandicapped bool
}

// Sample is one measurement.
type Sample struct {
	Backlogs [2]Backlog
	Disks    [2]Disk
	// RemoteQueueLength counts the writes that have passed the link, and wait for the Remote disk.
	RemoteQueueLength int
	// The costs sum the guests' requests that have ended since the previous one. ZeroCost includes those in flight.
	ReadCost, WriteCost, ZeroCost int64
}

func (s *Sample) getDelay(c Copy) time.Duration { return max(s.Backlogs[c].Age, s.Disks[c].Delay) }

// isAtDisk reports that a good part of the backlog of c is not on the link.
func (s *Sample) isAtDisk(c Copy) bool {
	own := s.Backlogs[c]
	return c == Local || minRatio*s.RemoteQueueLength >= own.Count || 2*s.Disks[c].Delay >= own.Age
}

// Add merges the sample of another volume into s.
func (s *Sample) Add(other Sample) {
	for index := range s.Backlogs {
		s.Backlogs[index].Add(other.Backlogs[index])
	}
	s.ReadCost += other.ReadCost
	s.WriteCost += other.WriteCost
	s.ZeroCost += other.ZeroCost
}

// Finding is what the samples say of a copy.
type Finding uint8

// The values of Finding.
const (
	Even Finding = iota
	// Behind may be due to overload.
	Behind
	// NeedsTrial asks the caller to handicap the other copy's disk until a later sample has another finding.
	NeedsTrial
	// Slow means that the copy has stayed behind in a trial.
	Slow
	// Hung means that it has finished none of many writes for the Limit.
	Hung
)

// episode is a period in which one copy has a backlog most of the time.
type episode struct {
	suspect Copy
	// behindTime rises up to the Limit while the suspect is far behind, and otherwise falls.
	behindTime time.Duration
	// startedAt is when its first write began.
	startedAt time.Duration
	// wroteAt dates the last write. diskDelayExpiry follows the last sample in which the suspect's disk had a delay.
	wroteAt, diskDelayExpiry time.Duration
	// peakDelays holds the highest delay of each copy.
	peakDelays [2]time.Duration
	// The rates are the costs of the requests in about the last Limit.
	readRate, writeRate, zeroRate float64
	// trial is nil until one is due.
	trial *trial
}

// trial covers the samples in which the other copy was handicapped.
type trial struct {
	startedAt time.Duration
	// contraryTime sums the time in which the other copy had a backlog.
	contraryTime time.Duration
	evidence     evidence
}

// evidence covers a period in which about as many writes began as ended. A backlog that only drains proves nothing,
// because it gives the other copy no work.
type evidence struct {
	// behindTime sums the time in which only the suspect had a backlog.
	behindTime time.Duration
	// initialCost is that of its backlog at the start, and writeCost that of the writes that have ended since.
	initialCost, writeCost int64
}

// Detector takes about ten samples for each Limit, at least while a copy has a backlog.
type Detector struct {
	// Limit is the delay from which any write shows that a copy is behind.
	Limit time.Duration

	// episode is nil while neither copy has a backlog.
	episode   *episode
	sampledAt time.Duration
	trustedAt [2]time.Duration

	trialAt, trialInterval time.Duration
}

// IsActive reports that the detector needs samples even if no operation is old.
func (d *Detector) IsActive() bool { return d.episode != nil }

// IsDiskDelayed reports that the disk of the copy in the latest finding, rather than the link, explains its backlog.
func (d *Detector) IsDiskDelayed(now time.Duration) bool {
	return d.episode != nil && now < d.episode.diskDelayExpiry
}

// Observe returns the finding about the copy that is further behind.
func (d *Detector) Observe(now time.Duration, sample Sample) (Finding, Copy) {
	elapsed := min(now-d.sampledAt, d.Limit/5)
	d.sampledAt = now
	e := d.updateEpisode(now, elapsed, &sample)
	if e == nil {
		return Even, Local
	}
	own, otherDelay := sample.Backlogs[e.suspect], sample.getDelay(e.suspect.GetOther())
	isInTrial := e.trial != nil && sample.Disks[e.suspect.GetOther()].IsHandicapped
	isBehind := d.isQueued(now, &sample) && (isInTrial || own.Age >= minRatio*otherDelay)
	switch {
	case isBehind:
		e.behindTime = min(e.behindTime+elapsed, d.Limit)
	case e.trial == nil:
		e.behindTime = max(e.behindTime-elapsed, 0)
	case sample.Disks[e.suspect].Delay == 0: // A trial outlasts the gaps between bursts, and a log that hides a busy disk.
		e.behindTime = max(e.behindTime-elapsed/trialFactor, 0)
	}
	if e.trial == nil && e.behindTime == d.Limit && now >= max(d.trialAt, d.trustedAt[e.suspect.GetOther()]) {
		e.trial = &trial{}
	}
	if isInTrial {
		d.recordTrial(now, elapsed, &sample)
	}
	switch {
	// A slow disk also pauses. It must not rejoin as soon as one that has recovered from a hang.
	case e.wroteAt > max(e.startedAt+d.Limit, now-slowFactor*d.Limit) && d.isHung(now, &sample):
		return Slow, e.suspect
	case d.isHung(now, &sample):
		return Hung, e.suspect
	case isBehind && e.behindTime == d.Limit && d.hasLostRace(now, own), d.hasLostTrial():
		return Slow, e.suspect
	case e.trial != nil:
		return NeedsTrial, e.suspect
	case e.behindTime == d.Limit || own.Age >= max(d.Limit, minRatio*otherDelay):
		return Behind, e.suspect
	}
	return Even, e.suspect
}

func (d *Detector) updateEpisode(now, elapsed time.Duration, sample *Sample) *episode {
	behind := Local
	if sample.Backlogs[Remote].Age > sample.Backlogs[Local].Age {
		behind = Remote
	}
	e := d.episode
	switch hasScore := e != nil && e.behindTime > 0; {
	case !hasScore && sample.Backlogs[behind].Age < d.Limit/backlogDivisor:
		d.episode = nil
		return nil
	case e == nil: // The sample's costs cover an unknown time.
		e = &episode{suspect: behind, startedAt: now - sample.Backlogs[behind].Age, wroteAt: now}
	case !hasScore && e.suspect != behind:
		*e = episode{suspect: behind, startedAt: e.startedAt, wroteAt: now, peakDelays: e.peakDelays}
	default:
		e.addCosts(now, 1-float64(elapsed)/float64(d.Limit), sample)
	}
	if e.behindTime == 0 {
		e.trial = nil
	}
	if sample.Disks[e.suspect].Delay > 0 && sample.isAtDisk(e.suspect) {
		e.diskDelayExpiry = now + trialFactor*d.Limit
	}
	for index, peakDelay := range e.peakDelays {
		e.peakDelays[index] = max(peakDelay, sample.getDelay(Copy(index)))
		if sample.Backlogs[index].Age >= d.Limit {
			d.trustedAt[index] = now + distrustFactor*d.Limit
		}
	}
	d.episode = e
	return e
}

func (e *episode) addCosts(now time.Duration, decay float64, sample *Sample) {
	e.readRate = e.readRate*decay + float64(sample.ReadCost)
	e.writeRate = e.writeRate*decay + float64(sample.WriteCost)
	e.zeroRate = e.zeroRate*decay + float64(sample.ZeroCost)
	if sample.WriteCost > 0 {
		e.wroteAt = now
	}
}

// isQueued reports that the suspect's backlog delays typical writes, and that a trial would explain it.
func (d *Detector) isQueued(now time.Duration, sample *Sample) bool {
	e := d.episode
	own := sample.Backlogs[e.suspect]
	isLong := own.Age >= d.Limit && (e.suspect == Local || e.writeRate < minLinkRate*d.Limit.Seconds())
	if d.IsDiskDelayed(now) && sample.isAtDisk(e.suspect) {
		isLong = own.Age >= d.Limit/backlogDivisor && own.Count >= minQueueLength || own.Age >= d.Limit/2
	}
	// By Little's law, this rules out a few stuck writes that many others pass.
	isTypical := float64(own.Cost)*float64(d.Limit) >= e.writeRate*float64(min(own.Age/minRatio, d.Limit))
	// The handicap repeats no zeroing, and no read, which only the local copy serves.
	isDueToWrites := e.zeroRate <= e.writeRate/2 && (e.suspect == Remote || e.readRate <= 2*e.writeRate)
	return isLong && isTypical && isDueToWrites
}

// recordTrial ends a trial that has failed.
func (d *Detector) recordTrial(now, elapsed time.Duration, sample *Sample) {
	e := d.episode
	own, other := sample.Backlogs[e.suspect], e.suspect.GetOther()
	found := &e.trial.evidence
	found.writeCost += sample.WriteCost
	if e.trial.startedAt == 0 || found.initialCost-own.Cost > found.writeCost/4 {
		*found = evidence{initialCost: own.Cost}
	}
	if e.trial.startedAt == 0 {
		e.trial.startedAt = now
		if now > d.trialAt+maxIntervalFactor*d.Limit {
			d.trialInterval = 0
		}
		d.trialInterval = min(max(2*d.trialInterval, minIntervalFactor*d.Limit), maxIntervalFactor*d.Limit)
	}
	d.trialAt = now + d.trialInterval
	maxAge := min(max(own.Age/minTrialRatio, d.Limit/backlogDivisor), d.Limit/failureDivisor)
	switch {
	case sample.Backlogs[other].Age > maxAge || sample.Disks[other].Delay > 0:
		e.trial.contraryTime += elapsed
	case d.isQueued(now, sample):
		found.behindTime += elapsed
	}
	if e.trial.contraryTime >= d.Limit/failureDivisor || now > e.trial.startedAt+maxTrialFactor*d.Limit {
		e.trial, e.behindTime = nil, 0
	}
}

// hasLostTrial leaves a single pause to the disk's timeout.
func (d *Detector) hasLostTrial() bool {
	t := d.episode.trial
	return t != nil && t.evidence.behindTime >= trialFactor*d.Limit && t.evidence.writeCost > 0
}

// hasLostRace judges a deep queue, which ages nearly as fast as time passes only if the suspect finishes a small part
// of what the other copy does.
func (d *Detector) hasLostRace(now time.Duration, own Backlog) bool {
	e := d.episode
	isGrowing := float64(own.Age) >= minGrowth*float64(now-e.startedAt)
	return isGrowing && e.wroteAt > e.startedAt+d.Limit && own.Age >= slowFactor*d.Limit && d.isOtherFaster(now, own)
}

func (d *Detector) isOtherFaster(now time.Duration, own Backlog) bool {
	other := d.episode.suspect.GetOther()
	return own.Age >= minRatio*d.episode.peakDelays[other] && now >= d.trustedAt[other]
}

func (d *Detector) isHung(now time.Duration, sample *Sample) bool {
	e := d.episode
	own := sample.Backlogs[e.suspect]
	isSilent := now-e.wroteAt >= d.Limit*3/4 && !sample.Disks[e.suspect].IsProgressing
	return isSilent && own.Count >= minQueueLength && own.Age >= d.Limit && d.isOtherFaster(now, own)
}
