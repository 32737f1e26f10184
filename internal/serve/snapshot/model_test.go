package snapshot

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

var seedCount = flag.Uint64("seeds", 30, "the number of seeds of TestModel")

const (
	modelSize       = 3 << 20
	guestQueueCount = 3
	guestQueueDepth = 6
)

// change is a guest's write or zeroing, with the steps of its submission and its acknowledgment.
type change struct{ submitStep, doneStep int }

// modelVolume runs guests on a fixture, and records the order in which their changes take effect.
type modelVolume struct {
	*fixture
	changes map[*block.Request]*change
	applied []*change
	// unforwarded lists the changes and flushes that the guests have submitted and the volume has not seen.
	unforwarded []*block.Request
	activeCount int
	isStopping  bool
	// starting lists the snapshots that are not settled, and so collect candidates.
	starting []*modelSnapshot
}

// candidate is a state of a volume: the one after appliedCount changes.
type candidate struct {
	content      image
	appliedCount int
}

// modelSnapshot holds the states that the volume had during the creation, and that no read has contradicted.
type modelSnapshot struct {
	*Snapshot
	volume     *modelVolume
	file       *fakeFile
	candidates []candidate
	mayFail    bool
	// isAborted means that it was deleted before it became active, so that its group is never exported.
	isAborted           bool
	activeCount         int
	successfulReadCount int
}

func newModelVolume(s *simulation) *modelVolume {
	v := &modelVolume{fixture: newFixture(s, modelSize), changes: map[*block.Request]*change{}}
	for range 8 {
		clear(v.content.selectSectors(v.drawRequest(block.OpZero, modelSize)))
	}
	v.onSubmit = func(request *block.Request) {
		if index := slices.Index(v.unforwarded, request); index >= 0 {
			require.Zero(s.t, index, "a change or flush has passed an earlier one")
			v.unforwarded = v.unforwarded[1:]
		}
	}
	v.onChange = func(request *block.Request) {
		v.applied = append(v.applied, v.changes[request])
		v.starting = slices.DeleteFunc(v.starting, func(m *modelSnapshot) bool { return isSettled(m.Snapshot) })
		for _, m := range v.starting {
			m.addCandidate()
		}
	}
	for range guestQueueCount {
		v.runQueue(new(int))
	}
	return v
}

// drawRequest returns a request of any sector alignment.
func (v *modelVolume) drawRequest(op block.Op, size int64) *block.Request {
	offset := v.random.Int64N(size/block.SectorSize) * block.SectorSize
	if v.random.IntN(2) == 0 {
		offset -= offset % block.Size
	}
	length := (1 + v.random.Int64N([]int64{8, 8, 40, 600}[v.random.IntN(4)])) * block.SectorSize
	return &block.Request{Op: op, Offset: offset, Length: block.ChunkLength(op, offset, min(length, size-offset))}
}

// runQueue acts like a front end: it has one request in admission, may be slow to submit it, and may cancel it.
func (v *modelVolume) runQueue(depth *int) {
	continueQueue := func() { v.schedule(v.drawDelay(8*time.Millisecond), func() { v.runQueue(depth) }) }
	if v.isStopping {
		return
	} else if *depth == guestQueueDepth {
		continueQueue()
		return
	}
	request := v.drawRequest([]block.Op{block.OpWrite, block.OpWrite, block.OpWrite, block.OpWrite, block.OpZero, block.OpFlush, block.OpRead}[v.random.IntN(7)], v.Size())
	startTime, isAdmitted := v.now, false
	finish := func() {
		// The limit applies to the admission and to the submission.
		require.Less(v.t, v.now-startTime, 2*(defaultMaxScratchDelay+2*maxCheckInterval), "the guest has stalled")
		v.device.Release(request)
		v.activeCount--
		*depth--
	}
	request.OnDone = func() {
		require.True(v.t, request.Err == nil || request.Op == block.OpRead && v.isReadFailing)
		if recorded := v.changes[request]; recorded != nil {
			recorded.doneStep = v.nextStep()
		}
		finish()
	}
	request.OnAdmit = func() {
		isAdmitted = true
		v.schedule(v.drawDelay(time.Millisecond), func() { v.submitGuestRequest(request); continueQueue() })
	}
	v.activeCount++
	*depth++
	if v.device.Admit(request) {
		request.OnAdmit()
	} else if v.random.IntN(10) == 0 {
		v.schedule(v.drawDelay(time.Millisecond), func() {
			if !isAdmitted {
				finish()
				continueQueue()
			}
		})
	}
}

func (v *modelVolume) submitGuestRequest(request *block.Request) {
	if request.Op == block.OpWrite {
		slices.Repeat(image{uint32(v.nextStep())}, int(request.Length/block.SectorSize)).encode(request.Data)
	}
	if request.Op == block.OpWrite || request.Op == block.OpZero {
		v.changes[request] = &change{submitStep: v.nextStep(), doneStep: math.MaxInt}
	}
	if request.Op != block.OpRead {
		v.unforwarded = append(v.unforwarded, request)
	}
	v.device.Submit(request)
}

func (m *modelSnapshot) addCandidate() {
	m.candidates = append(m.candidates, candidate{slices.Clone(m.volume.content), len(m.volume.applied)})
}

// checkRead starts request on the snapshot, and removes the candidates that its result contradicts.
func (m *modelSnapshot) checkRead(request *block.Request) {
	t := m.volume.t
	m.activeCount++
	startRequest(&m.reader, request, nil, func() {
		if m.activeCount--; request.Err != nil {
			require.True(t, m.mayFail, "a read failed without a fault: %v", m.getFailure())
			return
		}
		require.NoError(t, m.getFailure())
		m.successfulReadCount++
		actual := decodeImage(request.Data)
		m.candidates = slices.DeleteFunc(m.candidates, func(c candidate) bool {
			if request.Op == block.OpRead {
				return !slices.Equal(actual, c.content.selectSectors(request))
			}
			return !areHolesZero(c.content, request)
		})
		require.NotEmpty(t, m.candidates, "operation %d at offset %d contradicts every state of the volume", request.Op, request.Offset)
	})
}

func areHolesZero(content image, listing *block.Request) bool {
	offset := listing.Offset
	for _, extent := range append(listing.Extents, block.Extent{Offset: listing.Offset + listing.Length}) {
		if !content.selectSectors(&block.Request{Offset: offset, Length: extent.Offset - offset}).isZero() {
			return false
		}
		offset = extent.Offset + extent.Length
	}
	return true
}

func (m *modelSnapshot) runReads() {
	v := m.volume
	if v.isStopping {
		return
	}
	if m.phase >= phaseActive && m.activeCount < 2*maxReadCount {
		m.checkRead(v.drawRequest([]block.Op{block.OpRead, block.OpRead, block.OpExtents}[v.random.IntN(3)], m.size))
	}
	v.schedule(v.drawDelay(10*time.Millisecond), m.runReads)
}

// injectFault does one of the things that a snapshot need not survive.
func (m *modelSnapshot) injectFault(all []*modelSnapshot) {
	switch m.mayFail = true; m.volume.random.IntN(6) {
	case 0:
		m.file.isHung = true
	case 1:
		m.file.err = unix.ENOSPC
	case 2:
		m.file.isCorrupting = true
	case 3:
		m.volume.device.executor.Post(func() {
			m.isAborted = m.isAborted || !isSettled(m.Snapshot)
			m.end(errDeleted)
		})
	case 4:
		m.scratch.spaceBytes.Store(1 << 20)
	default:
		m.volume.isReadFailing = true
		for _, other := range all {
			other.mayFail = true
		}
	}
}

// requireConsistentCut requires states of the group's volumes that hold no change without those acknowledged before its submission.
func requireConsistentCut(t *testing.T, group []*modelSnapshot) {
	var search func(index, lastIncludedSubmit, firstExcludedDone int) bool
	search = func(index, lastIncludedSubmit, firstExcludedDone int) bool {
		if index == len(group) {
			return lastIncludedSubmit < firstExcludedDone
		}
		return slices.ContainsFunc(group[index].candidates, func(c candidate) bool {
			last, first := lastIncludedSubmit, firstExcludedDone
			for position, applied := range group[index].volume.applied {
				if position < c.appliedCount {
					last = max(last, applied.submitStep)
				} else {
					first = min(first, applied.doneStep)
				}
			}
			return search(index+1, last, first)
		})
	}
	require.True(t, search(0, 0, math.MaxInt), "the volumes were not fixed at one instant")
}

// TestModel takes overlapping snapshots of two busy volumes. Every second seed injects faults.
func TestModel(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runModel(newSimulation(t, seed), seed%2 == 1) })
	}
}

func runModel(s *simulation, hasFaults bool) {
	volumes := []*modelVolume{newModelVolume(s), newModelVolume(s)}
	runFor := func(limit time.Duration) {
		endTime := s.now + limit/4 + s.drawDelay(limit)
		s.runUntil("the time has passed", func() bool { return s.now >= endTime })
	}
	var groups [][]*modelSnapshot
	for range 3 {
		runFor(40 * time.Millisecond)
		var group []*modelSnapshot
		var snapshots []*Snapshot
		for _, v := range volumes {
			m := &modelSnapshot{volume: v}
			m.Snapshot, m.file = v.newSnapshot(v.Size())
			m.addCandidate()
			m.runReads()
			v.starting, group, snapshots = append(v.starting, m), append(group, m), append(snapshots, m.Snapshot)
		}
		startGroup(snapshots)
		groups = append(groups, group)
	}
	all := slices.Concat(groups...)
	volumes[0].content = append(volumes[0].content, make(image, 1024)...) // A resize.
	for range 3 {
		if hasFaults {
			all[s.random.IntN(len(all))].injectFault(all)
		}
		runFor(150 * time.Millisecond)
	}
	s.runUntil("every snapshot is settled", func() bool {
		return !slices.ContainsFunc(all, func(m *modelSnapshot) bool { return !isSettled(m.Snapshot) })
	})
	for _, m := range all {
		for offset := int64(0); offset < m.size; offset += block.MaxChunkSize {
			m.checkRead(&block.Request{Op: block.OpRead, Offset: offset, Length: block.MaxChunkSize})
		}
	}
	runFor(100 * time.Millisecond)
	for _, v := range volumes {
		v.isStopping = true
	}
	for _, m := range all {
		s.runUntil("every request is complete", func() bool { return m.activeCount+m.volume.activeCount == 0 })
		require.True(s.t, m.mayFail || m.getFailure() == nil && m.successfulReadCount > 0, "%v", m.getFailure())
	}
	for _, group := range groups {
		if !slices.ContainsFunc(group, func(m *modelSnapshot) bool { return m.isAborted }) {
			requireConsistentCut(s.t, group)
		}
	}
	for _, m := range all {
		m.end(errDeleted)
		m.file.resume()
		s.runUntil("the scratch file is closed", func() bool { return m.file.isClosed })
	}
	for _, v := range volumes {
		s.runUntil("the volume is idle", func() bool { return v.device.gate == nil && v.freeBufferCount == fakeBufferCount })
	}
}
