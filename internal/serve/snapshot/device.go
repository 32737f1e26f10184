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
	volume   block.Device
	executor eventloop.Executor
	// gate is nil unless a snapshot exists, or its requests are not yet finished.
	gate *gate
	// clients counts the unreleased results of Manager.Open.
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
	if d.gate != nil && request.Op == block.OpZero {
		d.gate.resetZeroingDelaysIfUnblocked()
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

// waiter is a guest's request that a snapshot delays.
type waiter struct {
	request   *block.Request
	startTime time.Duration
}

// gate delays changes until every snapshot has preserved their blocks.
//
// The reads of the old content are submitted before a change is admitted, so that a change
// which waits for the scratch disk holds no buffer that other volumes need.
type gate struct {
	device    *Device
	snapshots []*Snapshot
	// unadmitted holds the changes whose reads are not all submitted. The volume does not know them.
	unadmitted []waiter
	// unsubmitted holds changes and flushes, which reach the volume in the guest's order.
	unsubmitted fifo.Queue[waiter]
	isScheduled bool
	onIdle      func()
}

func isChange(request *block.Request) bool {
	return request.Op == block.OpWrite || request.Op == block.OpZero && !faultpoint.IsActive("snapshot-ignores-zeroing")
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
		areStarted = s.startCopies(findBlocks(request)) && areStarted
	}
	return areStarted
}

func (g *gate) delayAdmission(request *block.Request) bool {
	if g.isPreserved(request) || len(g.unadmitted) == 0 && g.startCopies(request) {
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
	g.unsubmitted.Push(waiter{request, g.device.executor.Now()})
	g.scheduleProgress()
	return true
}

// measureDelay returns how long the oldest request that waits for s has been delayed.
func (g *gate) measureDelay(s *Snapshot) (delay time.Duration) {
	for _, queue := range [][]waiter{g.unadmitted, g.unsubmitted.Items()} {
		if index := slices.IndexFunc(queue, func(w waiter) bool { return s.isBlocking(w.request) }); index >= 0 {
			delay = max(delay, g.device.executor.Now()-queue[index].startTime)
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
			g.startCopies(request) // It may have been admitted before a snapshot existed.
			break
		}
		for _, s := range g.snapshots {
			s.earlierCount = max(0, s.earlierCount-1)
		}
		volume.Submit(g.unsubmitted.Pop().request)
	}
	for len(g.unadmitted) > 0 && g.startCopies(g.unadmitted[0].request) {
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
