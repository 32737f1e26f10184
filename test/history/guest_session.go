package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/tools/guest/client"
)

const (
	submitInterval = 10 * time.Millisecond
	mutateInterval = 50 * time.Microsecond
	// queueDepth limits the outstanding requests of a session outside bursts.
	queueDepth = 512
	// probeDepth is the further depth that a fenced session gets, so that a node that
	// hangs also receives requests that were submitted after the takeover.
	probeDepth = 256
	// replaceTimeout is how long an NBD session may stall before another is opened beside it.
	replaceTimeout = 2 * time.Second
	// abandonTimeout is how long a fenced session is kept, and a reconnecting one may stall.
	abandonTimeout = 30 * time.Second
)

// guestSession submits requests on one connection.
type guestSession struct {
	guest      *Guest
	endpoint   Endpoint
	disk       *client.Disk
	record     *Session
	workload   workload
	reconnects bool
	// replaced is closed when the endpoint should open another session.
	replaced     chan struct{}
	markReplaced func()

	outstandingCount, completedCount, burstLength atomic.Int64
	// isWriting means that the latest update was acknowledged, and isRefused that the export is read-only.
	isWriting, isRefused atomic.Bool
	failureCount         atomic.Int64
	lastError            atomic.Pointer[error]

	mutex sync.Mutex
	// mutated holds the outstanding writes whose buffers are being changed.
	mutated     map[*client.Request]bool
	wakeMutator chan struct{}
}

func newGuestSession(guest *Guest, endpoint Endpoint, disk *client.Disk, reconnects bool, seed uint64) *guestSession {
	session := &guestSession{
		guest: guest, endpoint: endpoint, disk: disk, reconnects: reconnects,
		record:   guest.checker.OpenSession(endpoint.Node),
		workload: workload{guest.options.Layout, rand.New(rand.NewPCG(seed, 0)), disk.Info(), guest.options.LargePercent},
		replaced: make(chan struct{}), mutated: map[*client.Request]bool{}, wakeMutator: make(chan struct{}, 1),
	}
	session.markReplaced = sync.OnceFunc(func() { close(session.replaced) })
	return session
}

func (s *guestSession) run(ctx context.Context) {
	s.guest.setSessionOpen(s, true)
	var mutator sync.WaitGroup
	mutator.Go(s.runMutator)
	s.submitUntilDone(ctx)
	s.guest.setSessionOpen(s, false)
	s.disk.Abort()
	if err := s.disk.Err(); errors.Is(err, client.ErrProtocol) {
		s.guest.checker.reportProtocolError(err)
	}
	close(s.wakeMutator)
	mutator.Wait()
	s.disk.Close()
	s.guest.checker.CloseSession(s.record)
	s.markReplaced()
}

// submitUntilDone never abandons a connection that a serving node may still read, because
// the checker assumes that a failed write cannot take effect later.
func (s *guestSession) submitUntilDone(ctx context.Context) {
	ticker := time.NewTicker(submitInterval)
	defer ticker.Stop()
	var credit float64
	var completedCount, countAtFence int64
	var isReplaced bool
	openedAt := time.Now()
	lastTick, lastCompletion, lastUnfenced := openedAt, openedAt, openedAt
	for range ticker.C {
		now, isFenced, isIdle := time.Now(), s.guest.checker.IsFenced(s.record), s.outstandingCount.Load() == 0
		if count := s.completedCount.Load(); count != completedCount || isIdle {
			completedCount, lastCompletion = count, now
		}
		if !isFenced {
			lastUnfenced, countAtFence = now, s.outstandingCount.Load()
		}
		stall := now.Sub(lastCompletion)
		if ctx.Err() != nil || s.disk.Err() != nil || now.Sub(lastUnfenced) > abandonTimeout ||
			s.reconnects && stall > abandonTimeout || isReplaced && isIdle && !isFenced {
			return
		}
		// A read-only export never becomes writable, and a reader may keep the volume from the other node's writers.
		if s.isRefused.Load() && now.Sub(openedAt) > slowConnectInterval ||
			s.endpoint.ReadOnly && isIdle && now.Sub(openedAt) > replaceTimeout && s.guest.isStalled() {
			return
		}
		// A reader may go on beside the other node's writers.
		if isFenced && !s.endpoint.ReadOnly && !s.isRefused.Load() ||
			s.endpoint.Target.Protocol == client.NBD && stall > replaceTimeout {
			isReplaced = true
			s.markReplaced()
		}
		rate, depth := s.guest.options.WriteRate*requestsPerWrite/float64(s.guest.writerCount), int64(queueDepth)
		if s.endpoint.ReadOnly || isFenced {
			rate = readOnlyRate
		}
		if isFenced {
			depth = countAtFence + probeDepth
		}
		credit, lastTick = min(credit+rate*now.Sub(lastTick).Seconds(), queueDepth), now
		if isFenced || !isReplaced {
			s.submitBatch(min(int64(credit), depth-s.outstandingCount.Load()), isFenced)
		}
		credit -= float64(int64(credit))
	}
}

func (s *guestSession) submitBatch(requestCount int64, isFenced bool) {
	s.guest.gate.RLock()
	defer s.guest.gate.RUnlock()
	if s.guest.isPaused {
		return
	}
	if s.endpoint.ReadOnly {
		for range requestCount {
			s.submitRequest(s.workload.drawRead(s.guest.recentOffset.Load()))
		}
		return
	}
	if requestCount > 0 && !isFenced && !s.guest.isColdWritten.Load() {
		s.submitRequest(Request{Op: client.OpWrite, Offset: ColdOffset, Length: ColdLength})
	}
	for range requestCount {
		s.submitRequest(s.workload.drawRequest(s.guest.recentOffset.Load()))
	}
	if burstLength := s.burstLength.Swap(0); !isFenced && s.outstandingCount.Load() <= queueDepth+1 {
		for range burstLength {
			s.submitRequest(s.workload.drawBurstRequest())
		}
	}
}

func (s *guestSession) submitRequest(request Request) {
	sent := &client.Request{Op: request.Op, FUA: request.FUA, Offset: request.Offset, Length: request.Length}
	if request.Op == client.OpRead || request.Op == client.OpWrite {
		var err error
		if sent.Data, err = s.disk.Alloc(int(request.Length)); err != nil {
			// Guest memory is exhausted, so the request is dropped unrecorded.
			return
		}
		if request.Op == client.OpRead {
			// A server that leaves the buffer untouched must not pass.
			for offset := 0; offset < len(sent.Data); offset += SectorSize {
				sent.Data[offset+patternOffset]++
			}
		}
	}
	operation := s.guest.checker.Submit(s.record, request, sent.Data)
	sent.OnDone = func(*client.Request) { s.completeRequest(operation, sent) }
	if request.Mutated {
		s.setMutated(sent, true)
	}
	s.outstandingCount.Add(1)
	s.disk.Submit(sent)
}

func (s *guestSession) completeRequest(operation *Operation, sent *client.Request) {
	if operation.Mutated {
		s.setMutated(sent, false)
	}
	s.guest.checker.Complete(operation, sent.Err == nil, sent.Data)
	if operation.isUpdate() {
		s.isWriting.Store(sent.Err == nil)
	}
	switch {
	case sent.Err != nil:
		s.isRefused.Store(errors.Is(sent.Err, unix.EPERM) || s.isRefused.Load())
		s.lastError.Store(new(sent.Err))
		s.failureCount.Add(1)
	case !operation.isUpdate():
	case operation.Offset == ColdOffset:
		s.guest.isColdWritten.Store(true)
	default:
		s.guest.recentOffset.Store(operation.Offset / BlockSize * BlockSize)
		s.guest.recordProgress()
	}
	// After a disconnection the server may still be reading the buffer.
	if sent.Data != nil && !errors.Is(sent.Err, client.ErrDisconnected) {
		s.disk.Free(sent.Data)
	}
	s.completedCount.Add(1)
	s.outstandingCount.Add(-1)
}

func (s *guestSession) setMutated(write *client.Request, isMutated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isMutated {
		delete(s.mutated, write)
		return
	}
	s.mutated[write] = true
	select {
	case s.wakeMutator <- struct{}{}:
	default:
	}
}

// runMutator rewrites the markers of the mutated writes for as long as they are outstanding.
func (s *guestSession) runMutator() {
	var marker uint64
	for range s.wakeMutator {
		for isActive := true; isActive; {
			marker++
			s.mutex.Lock()
			for write := range s.mutated {
				setMarkers(write.Data, marker)
			}
			writeCount := len(s.mutated)
			s.mutex.Unlock()
			isActive = writeCount > 0
			time.Sleep(mutateInterval * time.Duration(1+writeCount/4))
		}
	}
}
