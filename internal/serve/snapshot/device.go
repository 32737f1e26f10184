// Package snapshot keeps temporary point-in-time views of running volumes, by copy-before-write.
//
// One invariant makes a view correct: until a block is preserved, no change of it reaches the
// volume. So a read of the volume that completes while a block is not preserved has returned
// the snapshot's content, and neither guests nor readers of a snapshot need a lock.
//
// The guest has priority. A snapshot that cannot preserve a block in time fails, and the change proceeds.
package snapshot

import (
	"slices"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
)

// Device is a volume that can have snapshots. Every change of the volume must pass through it.
type Device struct {
	name     string
	volume   block.Device
	bitmaps  block.BitmapStore
	executor eventloop.Executor
	// gate is nil unless a snapshot exists, or its requests are not yet finished.
	gate *gate
	// clients counts the unreleased results of Manager.Open, and the unfinished calls of Manager.callDevices.
	clients sync.WaitGroup
}

// Size implements block.Device.
func (d *Device) Size() int64 { return d.volume.Size() }

// Admit implements block.Device.
func (d *Device) Admit(request *block.Request) bool {
	if d.gate != nil && d.gate.delayAdmission(request) {
		return false
	}
	return d.volume.Admit(request)
}

// Submit implements block.Device.
func (d *Device) Submit(request *block.Request) {
	if d.gate == nil || !d.gate.delaySubmission(request) {
		d.volume.Submit(request)
	}
}

// Release implements block.Device.
func (d *Device) Release(request *block.Request) {
	if d.gate != nil && isLargeZeroing(request) && !d.gate.isQueueHidden() {
		for _, s := range d.gate.snapshots {
			s.queueDelay = 0
		}
	}
	if d.gate == nil || !d.gate.cancelAdmission(request) {
		d.volume.Release(request)
	}
}

// notifyIdle calls onIdle once no snapshot uses the volume.
func (d *Device) notifyIdle(onIdle func()) {
	if d.gate == nil {
		onIdle()
	} else {
		d.gate.onIdle = onIdle
	}
}

// deepQueueLength is below the number of requests from which a volume may refuse admission.
const deepQueueLength = 8

// waiter is a guest's request that a snapshot delays.
type waiter struct {
	request   *block.Request
	startTime time.Duration
}

// gate delays changes until every snapshot has preserved their blocks.
//
// The reads of the old content are submitted before a change is admitted, so that a change
// which waits for the scratch disk holds no buffer that other volumes need.
//
// A large zeroing needs no buffer, but up to 1 GiB of copies. It is admitted first, so that the gate sees how long
// the requests behind it wait. Other changes are not admitted while it waits.
type gate struct {
	device    *Device
	snapshots []*Snapshot
	// unadmitted holds the changes whose reads are not all submitted. The volume does not know them.
	unadmitted []waiter
	// unsubmitted holds changes and flushes, which reach the volume in the guest's order.
	unsubmitted fifo.Queue[waiter]
	// largeZeroingCount counts those in unsubmitted.
	largeZeroingCount int
	isScheduled       bool
	onIdle            func()
}

func isChange(request *block.Request) bool {
	return request.Op == block.OpWrite || request.Op == block.OpZero && !faultpoint.IsActive("snapshot-ignores-zeroing")
}

func isLargeZeroing(request *block.Request) bool {
	return request.Op == block.OpZero && request.Length > block.MaxChunkSize
}

// findBlocks returns the blocks that request touches, wholly or partly.
func findBlocks(request *block.Request) rangeset.Range {
	return block.FindBlocks(request.Offset, request.Length)
}

func (g *gate) isPreserved(request *block.Request) bool {
	return !slices.ContainsFunc(g.snapshots, func(s *Snapshot) bool { return s.isBlocking(request) })
}

// startCopies reports whether every read that request must wait for is submitted.
func (g *gate) startCopies(request *block.Request) bool {
	areStarted := true
	for _, s := range g.snapshots {
		areStarted = s.startCopies(request) && areStarted
	}
	return areStarted
}

// prepareAdmission reports whether a change that has its turn may be admitted.
func (g *gate) prepareAdmission(request *block.Request) bool {
	return isLargeZeroing(request) || g.largeZeroingCount == 0 && g.startCopies(request)
}

func (g *gate) delayAdmission(request *block.Request) bool {
	if !isChange(request) || g.largeZeroingCount == 0 && g.isPreserved(request) {
		return false
	}
	if len(g.unadmitted) == 0 && g.prepareAdmission(request) {
		return false
	}
	g.unadmitted = append(g.unadmitted, waiter{request, g.device.executor.Now()})
	return true
}

func (g *gate) cancelAdmission(request *block.Request) bool {
	index := slices.IndexFunc(g.unadmitted, func(w waiter) bool { return w.request == request })
	if index >= 0 {
		g.unadmitted = slices.Delete(g.unadmitted, index, index+1)
		g.scheduleProgress()
	}
	return index >= 0
}

func (g *gate) delaySubmission(request *block.Request) bool {
	isOrdered := isChange(request) || request.Op == block.OpFlush && !faultpoint.IsActive("flush-passes-delayed-write")
	if !isOrdered || g.unsubmitted.Len() == 0 && g.isPreserved(request) {
		return false
	}
	if isLargeZeroing(request) {
		g.largeZeroingCount++
	}
	g.unsubmitted.Push(waiter{request, g.device.executor.Now()})
	g.scheduleProgress()
	return true
}

// isQueueHidden reports that large zeroings may keep a front end from taking its next request.
func (g *gate) isQueueHidden() bool {
	return g.largeZeroingCount >= deepQueueLength || g.largeZeroingCount > 0 && len(g.unadmitted) > 0
}

// measureDelay returns how long the oldest request that waits for s has been delayed.
// By default, a few large zeroings count only through the requests behind them.
func (g *gate) measureDelay(s *Snapshot) (delay time.Duration) {
	ignoresZeroings, isBehindZeroing := !s.boundsQueueDelay && g.largeZeroingCount < deepQueueLength, false
	for _, w := range slices.Concat(g.unsubmitted.Items(), g.unadmitted) {
		if isBlocked := s.isBlocking(w.request); ignoresZeroings && isLargeZeroing(w.request) {
			isBehindZeroing = isBehindZeroing || isBlocked
		} else if isBlocked || isBehindZeroing {
			delay = max(delay, g.device.executor.Now()-w.startTime)
		}
	}
	return delay
}

// scheduleProgress keeps the callbacks of the front ends out of their own calls.
func (g *gate) scheduleProgress() {
	if !g.isScheduled {
		g.isScheduled = true
		g.device.executor.Defer(g.makeProgress)
	}
}

func (g *gate) makeProgress() {
	g.isScheduled = false
	volume := g.device.volume
	for g.unsubmitted.Len() > 0 {
		request := g.unsubmitted.Peek().request
		if slices.ContainsFunc(g.snapshots, func(s *Snapshot) bool { return s.earlierCount == 0 && s.isBlocking(request) }) {
			g.startCopies(request) // It is a large zeroing, or was admitted before a snapshot existed.
			break
		}
		for _, s := range g.snapshots {
			s.earlierCount = max(0, s.earlierCount-1)
		}
		if isLargeZeroing(request) {
			g.largeZeroingCount--
		}
		volume.Submit(g.unsubmitted.Pop().request)
	}
	for len(g.unadmitted) > 0 && g.prepareAdmission(g.unadmitted[0].request) {
		request := g.unadmitted[0].request
		g.unadmitted = slices.Delete(g.unadmitted, 0, 1)
		if volume.Admit(request) {
			request.OnAdmit()
		}
	}
	g.snapshots = slices.DeleteFunc(g.snapshots, (*Snapshot).isFinished)
	if len(g.snapshots)+len(g.unadmitted)+g.unsubmitted.Len() == 0 && g.device.gate == g {
		g.device.gate = nil
		if g.onIdle != nil {
			g.onIdle()
		}
	}
}
