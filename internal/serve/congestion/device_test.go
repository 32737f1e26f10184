package congestion

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

const runDuration = 2 * time.Second

// model is a node in simulated time. Each request occupies one serial resource, and completes after a further delay.
type model struct {
	domain      Domain
	random      *rand.Rand
	delay       time.Duration
	now, freeAt time.Duration
	events      []event
}

type event struct {
	time     time.Duration
	callback func()
}

func newModel(delay time.Duration) *model {
	return &model{random: rand.New(rand.NewPCG(1, 1)), delay: delay}
}

func (m *model) GetTurnTime() time.Duration { return m.now }
func (*model) Size() int64                  { return 1 << 30 }
func (*model) Admit(*block.Request) bool    { return true }
func (*model) Release(*block.Request)       {}

// Submit takes 7 µs of the resource for one block, and 70 µs for a chunk.
func (m *model) Submit(request *block.Request) {
	m.freeAt = max(m.freeAt, m.now) + 5*time.Microsecond + time.Duration(request.Length/2)
	m.schedule(m.freeAt+m.delay, request.OnDone)
}

func (m *model) schedule(at time.Duration, callback func()) {
	index := len(m.events)
	for index > 0 && m.events[index-1].time > at {
		index--
	}
	m.events = slices.Insert(m.events, index, event{at, callback})
}

func (m *model) run() {
	for end := m.now + runDuration; len(m.events) > 0 && m.now < end; {
		next := m.events[0]
		m.events, m.now = m.events[1:], next.time
		next.callback()
	}
}

// guest submits the requests of one queue in order.
type guest struct {
	model     *model
	device    block.Device
	backlog   []*block.Request
	latencies []time.Duration
}

func (m *model) newGuest() *guest { return &guest{model: m, device: NewDevice(m, m, &m.domain)} }

func (g *guest) write(length int64, onDone func()) {
	request, start := &block.Request{Op: block.OpWrite, Length: length}, g.model.now
	request.OnAdmit = func() {
		for isAdmitted := true; isAdmitted; isAdmitted = len(g.backlog) > 0 && g.device.Admit(g.backlog[0]) {
			g.device.Submit(g.backlog[0])
			g.backlog = g.backlog[1:]
		}
	}
	request.OnDone = func() {
		g.latencies = append(g.latencies, g.model.now-start)
		g.device.Release(request)
		onDone()
	}
	g.backlog = append(g.backlog, request)
	if len(g.backlog) == 1 && g.device.Admit(request) {
		request.OnAdmit()
	}
}

// startClosedLoop keeps depth writes of length bytes outstanding.
func (m *model) startClosedLoop(depth int, length int64) *guest {
	g := m.newGuest()
	var writeNext func()
	writeNext = func() { g.write(length, writeNext) }
	for range depth {
		writeNext()
	}
	return g
}

// startOpenLoop writes one block rate times a second.
func (m *model) startOpenLoop(rate float64) *guest {
	g := m.newGuest()
	var writeNext func()
	writeNext = func() {
		g.write(block.Size, func() {})
		m.schedule(m.now+time.Duration(m.random.ExpFloat64()/rate*float64(time.Second)), writeNext)
	}
	writeNext()
	return g
}

func (m *model) startQuietGuests() (guests []*guest) {
	for range 10 {
		guests = append(guests, m.startOpenLoop(1000))
	}
	return guests
}

func getP99(guests ...*guest) time.Duration {
	var latencies []time.Duration
	for _, g := range guests {
		latencies = append(latencies, g.latencies...)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// countAlone returns the writes that a closed loop completes on a node of its own.
func countAlone(delay time.Duration, depth int, length int64) int {
	m := newModel(delay)
	g := m.startClosedLoop(depth, length)
	m.run()
	return len(g.latencies)
}

func TestQuietGuestsKeepTheirLatencyBesideDeepQueues(t *testing.T) {
	const delay = 200 * time.Microsecond
	alone := newModel(delay)
	references := alone.startQuietGuests()
	alone.run()
	for _, length := range []int64{block.Size, block.MaxChunkSize} {
		m := newModel(delay)
		quiet, deep := m.startQuietGuests(), m.startClosedLoop(512, length)
		m.run()
		require.Less(t, getP99(quiet...), 2*getP99(references...), "length %d", length)
		require.Greater(t, len(deep.latencies), countAlone(delay, 512, length)/2, "length %d", length)
	}
}

func TestSingleShallowGuestIsProtected(t *testing.T) {
	const delay = 200 * time.Microsecond
	m := newModel(delay)
	shallow := m.startClosedLoop(1, block.Size)
	m.startClosedLoop(512, block.Size)
	m.run()
	require.Less(t, getP99(shallow), 2*delay)
}

func TestWindowGrowsWithTheDelay(t *testing.T) {
	const delay = 2 * time.Millisecond
	m := newModel(delay)
	m.startQuietGuests()
	deep := m.startClosedLoop(512, block.Size)
	m.run()
	require.Greater(t, len(deep.latencies), countAlone(delay, 512, block.Size)/2)
}

func TestDeepQueuesLoseNothingWithoutActiveQuietGuests(t *testing.T) {
	const delay = 20 * time.Microsecond
	for _, guestCount := range []int{1, 2, 4, 40} {
		m := newModel(delay)
		m.startOpenLoop(5)
		var guests []*guest
		for range guestCount {
			guests = append(guests, m.startClosedLoop(32, block.Size))
		}
		m.run() // Each guest's first requests are shallow, so the windows apply at the start.
		for _, g := range guests {
			g.latencies = nil
		}
		m.run()
		writeCount, expectedCount := 0, countAlone(delay, 32, block.Size)
		for _, g := range guests {
			require.Greater(t, len(g.latencies), expectedCount/guestCount/2, "%d guests", guestCount)
			writeCount += len(g.latencies)
		}
		require.InEpsilon(t, expectedCount, writeCount, 0.01, "%d guests", guestCount)
	}
}

func TestVolumeKeepsTheRateOfAllOthersOnSlowDisk(t *testing.T) {
	const delay = 10 * time.Millisecond
	m := newModel(delay)
	m.startQuietGuests()
	for range 30 {
		m.startOpenLoop(500)
	}
	busy := m.startOpenLoop(10_000)
	m.run()
	require.Less(t, getP99(busy), delay*11/10)
}

func TestOtherRequestsPassWaitingWritesWhichCanBeCancelled(t *testing.T) {
	m := newModel(time.Hour)
	m.startQuietGuests()
	g := m.startClosedLoop(512, block.Size)
	require.NotEmpty(t, g.backlog)
	for _, op := range []block.Op{block.OpRead, block.OpFlush, block.OpZero} {
		require.True(t, g.device.Admit(&block.Request{Op: op, Length: block.Size}), "operation %d", op)
	}
	device := g.device.(*Device)
	inFlightCost := device.writes.inFlightCost
	device.Release(g.backlog[0])
	require.Empty(t, device.writes.waiting)
	require.Equal(t, inFlightCost, device.writes.inFlightCost)
}
