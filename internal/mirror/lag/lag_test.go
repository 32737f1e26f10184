package lag

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	step         = 5 * time.Millisecond
	tickInterval = 100 * time.Millisecond
)

var cost = GetCost(4096)

type request struct {
	beganAt   time.Duration
	isRead    bool
	isPending [2]bool
}

// model has two disks that finish requests in order, at their rates per second, and guests with an open loop.
type model struct {
	Detector
	now                         time.Duration
	rates                       [2]float64
	writeRate, readRate         float64
	credits                     [2]float64
	dueWriteCount, dueReadCount float64
	queues                      [2][]*request
	inFlightCount               int
	maxInFlightCount            int
	isHandicapped               [2]bool
	trialTime                   time.Duration
	// isLinkSlow means that the Remote rate is that of the link.
	isLinkSlow, hasDiskPauses bool
	sample                    Sample
}

func newModel() *model {
	m := &model{Detector: Detector{Limit: time.Second}, now: time.Hour, rates: [2]float64{40e3, 40e3}, writeRate: 20e3}
	m.maxInFlightCount = 40 * 128
	m.run(time.Second)
	return m
}

func (m *model) startRequests() {
	m.dueWriteCount, m.dueReadCount = m.dueWriteCount+m.writeRate*step.Seconds(), m.dueReadCount+m.readRate*step.Seconds()
	for m.inFlightCount < m.maxInFlightCount && max(m.dueWriteCount, m.dueReadCount) >= 1 {
		r := &request{beganAt: m.now, isRead: m.dueReadCount*m.writeRate > m.dueWriteCount*m.readRate}
		m.inFlightCount++
		r.isPending, m.queues[Local] = [2]bool{true, !r.isRead}, append(m.queues[Local], r)
		if r.isRead {
			m.dueReadCount--
		} else {
			m.dueWriteCount--
			m.queues[Remote] = append(m.queues[Remote], r)
		}
	}
}

func (m *model) finishRequests(index int) {
	for m.credits[index] += m.rates[index] * step.Seconds(); m.credits[index] >= 1 && len(m.queues[index]) > 0; m.credits[index]-- {
		r := m.queues[index][0]
		if m.isHandicapped[index] && !r.isRead {
			m.credits[index] -= handicapFactor - 1
		}
		m.queues[index], r.isPending[index] = m.queues[index][1:], false
		switch {
		case r.isPending[1-index]:
			continue
		case r.isRead:
			m.sample.ReadCost += cost
		default:
			m.sample.WriteCost += cost
		}
		m.inFlightCount--
	}
	m.credits[index] = min(m.credits[index], 1)
}

// run returns at the first finding of Slow or Hung.
func (m *model) run(duration time.Duration) (finding Finding, behind Copy, elapsed time.Duration) {
	for ; elapsed < duration && finding < Slow; elapsed += tickInterval {
		for range tickInterval / step {
			m.startRequests()
			m.now += step
			m.finishRequests(0)
			m.finishRequests(1)
		}
		for index, queue := range m.queues {
			for _, r := range queue {
				if !r.isRead {
					m.sample.Backlogs[index].Add(Backlog{Age: m.now - r.beganAt, Count: 1, Cost: cost})
				}
			}
			m.sample.Disks[index].IsHandicapped = m.isHandicapped[index]
			if len(queue) > 0 && (Copy(index) == Local || !m.isLinkSlow) {
				m.sample.Disks[index].Delay = (m.now - queue[0].beganAt).Truncate(tickInterval)
			}
		}
		if !m.isLinkSlow {
			m.sample.RemoteQueueLength = len(m.queues[Remote])
		} else if m.hasDiskPauses && m.now%time.Second == 0 {
			m.sample.RemoteQueueLength, m.sample.Disks[Remote].Delay = len(m.queues[Remote]), tickInterval
		}
		finding, behind = m.Observe(m.now, m.sample)
		if m.sample, m.isHandicapped = (Sample{}), [2]bool{}; finding == NeedsTrial {
			m.isHandicapped[behind.GetOther()], m.trialTime = true, m.trialTime+tickInterval
		}
	}
	return finding, behind, elapsed
}

func (m *model) requireFinding(t *testing.T, expected Finding, expectedCopy Copy, timeout time.Duration) {
	t.Helper()
	finding, behind, _ := m.run(timeout)
	require.Equal(t, []any{expected, expectedCopy}, []any{finding, behind})
}

func (m *model) requireNoFault(t *testing.T, duration time.Duration) {
	t.Helper()
	finding, _, elapsed := m.run(duration)
	require.Less(t, finding, Slow, "after %v, with the rates %v, %v writes and %v reads", elapsed, m.rates, m.writeRate, m.readRate)
}

func TestDiskAtATenthOfItsRateIsSlow(t *testing.T) {
	for _, slow := range []Copy{Local, Remote} {
		m := newModel()
		m.readRate, m.rates[slow] = 6e3, 4e3
		m.requireFinding(t, Slow, slow, 8*time.Second)
	}
}

func TestDiskThatBecomesSlowUnderLowLoadIsSlow(t *testing.T) {
	for _, slow := range []Copy{Local, Remote} {
		m := newModel()
		m.writeRate, m.rates[slow] = 2500, 2e3
		m.requireFinding(t, Slow, slow, 30*time.Second)
	}
}

// The buffer pool and the congestion windows keep most of the guests' queue in front of the mirror.
func TestDiskBehindABoundedQueueIsSlow(t *testing.T) {
	for _, slow := range []Copy{Local, Remote} {
		m := newModel()
		m.maxInFlightCount, m.rates[slow] = 600, 4e3
		m.requireFinding(t, Slow, slow, 4*time.Second)
	}
}

func TestSaturatedLinkIsNoFault(t *testing.T) {
	for _, count := range []int{300, 5000} {
		m := newModel()
		m.maxInFlightCount, m.rates[Remote], m.isLinkSlow, m.hasDiskPauses = count, 15e6/float64(cost), true, true
		m.requireNoFault(t, time.Minute)
	}
}

func TestLinkThatHardlyMovesDataIsSlow(t *testing.T) {
	m := newModel()
	m.rates[Remote], m.isLinkSlow = 100, true
	m.requireFinding(t, Slow, Remote, 8*time.Second)
	require.False(t, m.IsDiskDelayed(m.now))
}

func TestHangIsFoundWithinTheLimit(t *testing.T) {
	for _, hung := range []Copy{Local, Remote} {
		m := newModel()
		m.rates[hung] = 0
		m.requireFinding(t, Hung, hung, m.Limit+tickInterval)
	}
}

func TestPauseOfBothDisksOrOfFewWritesIsNoFault(t *testing.T) {
	m := newModel()
	m.rates = [2]float64{}
	m.requireNoFault(t, 4*time.Second)
	m.rates = [2]float64{40e3, 40e3}
	m.requireNoFault(t, time.Minute)

	m = newModel()
	m.writeRate, m.rates[Remote] = 1, 0
	m.requireNoFault(t, 5*time.Second)
}

func TestOneStuckWriteThatOthersPassIsNoFault(t *testing.T) {
	d := Detector{Limit: time.Second}
	for age := tickInterval; age < time.Minute; age += tickInterval {
		sample := Sample{WriteCost: 10 * cost}
		sample.Backlogs[Remote] = Backlog{Age: age, Count: 2, Cost: 2 * cost}
		finding, _ := d.Observe(time.Hour+age, sample)
		require.LessOrEqual(t, finding, Behind)
	}
}

func TestReadsThatSaturateTheLocalDiskAreNoFault(t *testing.T) {
	m := newModel()
	m.rates, m.writeRate, m.readRate = [2]float64{2e3, 2e3}, 500, 20e3
	m.requireNoFault(t, 2*time.Minute)
}

// The load and the disks change at random instants, but neither disk is ever under half as fast as the other.
func TestOverloadAndEquallySlowDisksAreNoFault(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 2)), newModel()
	for m.now < 2*time.Hour {
		rate := 500 + 4e3*random.Float64()
		m.rates = [2]float64{rate, rate * (0.5 + 0.5*random.Float64())}
		random.Shuffle(2, func(x, y int) { m.rates[x], m.rates[y] = m.rates[y], m.rates[x] })
		m.writeRate, m.dueWriteCount, m.dueReadCount = rate*[]float64{0.1, 0.7, 1, 1.5, 10}[random.IntN(5)], 0, 0
		m.maxInFlightCount = []int{300, 40 * 128}[random.IntN(2)]
		m.readRate = m.writeRate * []float64{0, 0.3}[random.IntN(2)]
		m.requireNoFault(t, time.Duration(random.Int64N(int64(time.Minute))))
	}
	require.Less(t, m.trialTime, time.Minute)
}
