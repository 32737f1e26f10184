package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/tools/guest/client"
)

const (
	// connectInterval bounds the error of a measured stall. One endpoint of each node needs
	// it, and the others retry after slowConnectInterval.
	connectInterval     = 20 * time.Millisecond
	slowConnectInterval = 200 * time.Millisecond
	// readOnlyRate is the request rate of a read-only session, per second.
	readOnlyRate = 100
	// minimumStall is the shortest interval that OnStall reports.
	minimumStall = 20 * time.Millisecond
)

// Endpoint is one way to reach a volume on node "a" or "b".
type Endpoint struct {
	Node   string
	Target client.Target
	// ReadOnly sessions submit only reads, which no blocked write on the connection can delay.
	ReadOnly bool
}

// GuestOptions configures a Guest.
type GuestOptions struct {
	// Endpoints should list the same kinds for both nodes.
	Endpoints []Endpoint
	Layout    Layout
	// WriteRate is the number of writes per second that the guest offers to a node.
	WriteRate float64
	// LargePercent is the additional share of requests whose length is uniform up to ExtentSize.
	LargePercent int
	Seed         uint64
	// OnStall reports an interval without an acknowledged update. It must not block.
	OnStall func(start, end time.Time)
}

// Guest loads one volume and records into its Checker. It tries all endpoints all the time,
// and keeps using a session after the other node has taken over.
type Guest struct {
	options GuestOptions
	checker *Checker
	// writerCount is the number of writable endpoints of one node.
	writerCount int
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	// recentOffset is the block of the latest acknowledged update.
	recentOffset  atomic.Int64
	isColdWritten atomic.Bool
	// gate is held for reading while a session submits, and guards isPaused.
	gate     sync.RWMutex
	isPaused bool

	mutex    sync.Mutex
	sessions map[*guestSession]bool
	// uris holds, by node, the export name of `volume attach` that its NBD writers try first.
	uris map[string]string
	// lastProgress is zero while the guest is paused.
	lastProgress time.Time
}

// StartGuest starts the load.
func StartGuest(checker *Checker, options GuestOptions) *Guest {
	ctx, cancel := context.WithCancel(context.Background())
	guest := &Guest{
		options: options, checker: checker, cancel: cancel, lastProgress: time.Now(),
		sessions: map[*guestSession]bool{}, uris: map[string]string{},
	}
	for _, endpoint := range options.Endpoints {
		if endpoint.Node == options.Endpoints[0].Node && !endpoint.ReadOnly {
			guest.writerCount++
		}
	}
	for index, endpoint := range options.Endpoints {
		random := rand.New(rand.NewPCG(options.Seed, uint64(index)))
		guest.goroutines.Go(func() { guest.runEndpoint(ctx, endpoint, random) })
	}
	return guest
}

// Stop disconnects all sessions. Their outstanding requests fail.
func (g *Guest) Stop() {
	g.cancel()
	g.goroutines.Wait()
}

// runEndpoint opens a session whenever the previous one is lost, fenced or stalled.
func (g *Guest) runEndpoint(ctx context.Context, endpoint Endpoint, random *rand.Rand) {
	for ctx.Err() == nil {
		options := client.Options{MemorySize: 1 << 30}
		if endpoint.Target.Protocol == client.VhostUser {
			options.QueueSize = 256 << random.IntN(3)
			options.SegmentSize = BlockSize * random.IntN(2)
			// As QEMU does, most vhost-user sessions resume their requests after a restart.
			options.ReconnectTimeout = []time.Duration{0, 2 * time.Second, abandonTimeout}[random.IntN(3)]
		}
		if disk, err := g.openDisk(endpoint, options); err == nil {
			session := newGuestSession(g, endpoint, disk, options.ReconnectTimeout > 0, random.Uint64())
			g.goroutines.Go(func() { session.run(ctx) })
			<-session.replaced
		}
		if endpoint.Target.Protocol == client.NBD && !endpoint.ReadOnly {
			time.Sleep(connectInterval)
		} else {
			time.Sleep(slowConnectInterval)
		}
	}
}

// UseURI makes the NBD writers of node present exportName, for as long as that works.
func (g *Guest) UseURI(node, exportName string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.uris[node] = exportName
}

func (g *Guest) openDisk(endpoint Endpoint, options client.Options) (*client.Disk, error) {
	target := endpoint.Target
	g.mutex.Lock()
	target.Export = g.uris[endpoint.Node]
	g.mutex.Unlock()
	if target.Export != "" && target.Protocol == client.NBD && !endpoint.ReadOnly {
		if disk, err := client.Open(target, options); err == nil {
			return disk, nil
		}
	}
	return client.Open(endpoint.Target, options)
}

// WatchWriters returns a function that fails if a session that now writes has since lost a request or its connection.
func (g *Guest) WatchWriters() func() error {
	failureCounts := map[*guestSession]int64{}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for session := range g.sessions {
		if session.isWriting.Load() && !g.checker.IsFenced(session.record) && session.disk.Err() == nil {
			failureCounts[session] = session.failureCount.Load()
		}
	}
	return func() error {
		for session, count := range failureCounts {
			if failureCount := session.failureCount.Load() - count; failureCount > 0 {
				return fmt.Errorf("%d requests of a writer of %s on node %s over %s have failed: %w", failureCount,
					g.checker.volume, session.endpoint.Node, session.endpoint.Target.Protocol, *session.lastError.Load())
			}
		}
		return nil
	}
}

// isStalled reports that the guest runs, and has had no acknowledged update for replaceTimeout.
func (g *Guest) isStalled() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.lastProgress.IsZero() && time.Since(g.lastProgress) > replaceTimeout
}

func (g *Guest) setSessionOpen(session *guestSession, isOpen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isOpen {
		g.sessions[session] = true
	} else {
		delete(g.sessions, session)
	}
}

func (g *Guest) findSession(matches func(*guestSession) bool) *guestSession {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for session := range g.sessions {
		if matches(session) {
			return session
		}
	}
	return nil
}

// StartBurst makes the sessions of a serving node submit writeCount writes at once.
func (g *Guest) StartBurst(writeCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for session := range g.sessions {
		session.burstLength.Store(int64(writeCount / g.writerCount))
	}
}

// KillWriters disconnects the writable sessions as a killed client does, and returns the number of
// their outstanding requests. Those fail, so none may replace a write of the sessions that follow.
func (g *Guest) KillWriters() (requestCount int64) {
	g.mutex.Lock()
	sessions := slices.Collect(maps.Keys(g.sessions))
	g.mutex.Unlock()
	for _, session := range sessions {
		if !session.endpoint.ReadOnly {
			requestCount += session.outstandingCount.Load()
			session.disk.Abort()
		}
	}
	return requestCount
}

func (g *Guest) recordProgress() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lastProgress.IsZero() {
		return
	}
	now := time.Now()
	if now.Sub(g.lastProgress) >= minimumStall {
		g.options.OnStall(g.lastProgress, now)
	}
	g.lastProgress = now
}

func (g *Guest) setPaused(isPaused bool, lastProgress time.Time) {
	g.gate.Lock()
	g.isPaused = isPaused
	g.gate.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastProgress = lastProgress
}

// Resume undoes Pause.
func (g *Guest) Resume() { g.setPaused(false, time.Now()) }

// Pause stops the load and waits for the outstanding requests. It fails if one hangs until
// ctx ends. It does not wait for fenced sessions, and only briefly for those that may be
// reconnecting: see Checker.ListBusyBlocks.
func (g *Guest) Pause(ctx context.Context) error {
	g.recordProgress()
	g.setPaused(true, time.Time{})
	for start := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		busy := g.findSession(func(session *guestSession) bool {
			return session.outstandingCount.Load() > 0 && !g.checker.IsFenced(session.record) &&
				(!session.reconnects || time.Since(start) < 300*time.Millisecond)
		})
		if busy == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%d requests to %s on node %s over %s do not complete: %w", busy.outstandingCount.Load(),
				g.checker.volume, busy.endpoint.Node, busy.endpoint.Target.Protocol, context.Cause(ctx))
		}
	}
}

// ReadWorkingSet reads and checks every block that the guest can have written, on whichever node admits a new reader.
// The guest must be paused.
func (g *Guest) ReadWorkingSet(ctx context.Context) error {
	offsets := []int64{ColdOffset}
	for index := range g.options.Layout.ExtentCount {
		offsets = append(offsets, g.options.Layout.GetExtentOffset(index))
	}
	for {
		var errs []error
		for _, endpoint := range g.options.Endpoints {
			if endpoint.ReadOnly {
				readCount, err := g.readExtents(ctx, endpoint, offsets)
				if offsets, errs = offsets[readCount:], append(errs, err); err == nil {
					return nil
				}
			}
		}
		if ctx.Err() != nil {
			return fmt.Errorf("read %s at offset %d: %w", g.checker.volume, offsets[0], errors.Join(errs...))
		}
		time.Sleep(connectInterval)
	}
}

func (g *Guest) readExtents(ctx context.Context, endpoint Endpoint, offsets []int64) (readCount int, err error) {
	disk, err := client.Open(endpoint.Target, client.Options{})
	if err != nil {
		return 0, err
	}
	defer disk.Close()
	session, payload := g.checker.OpenSession(endpoint.Node), make([]byte, ExtentSize)
	defer g.checker.CloseSession(session)
	for index, offset := range offsets {
		operation := g.checker.Submit(session, Request{Op: client.OpRead, Offset: offset, Length: ExtentSize}, nil)
		err := disk.Read(ctx, offset, payload)
		if g.checker.Complete(operation, err == nil, payload); err != nil {
			return index, err
		}
	}
	return len(offsets), nil
}
