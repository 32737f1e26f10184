package guest

import (
	"time"

	"twindisk/internal/tools/guest/workload"
)

// maxBurstCount bounds the bursts that a guest has outstanding. Later ones wait, and keep their scheduled time.
const maxBurstCount = 2

// burstSchedule is the state of a guest with the role workload.Burster. Its two streams
// interleave, so it builds each write only when that is due.
type burstSchedule struct {
	commit           workload.Access
	commitAt         time.Duration
	burstAt          time.Duration
	burstSubmitCount int
}

func (vm *virtualMachine) scheduleBursts(start time.Duration) {
	commit := vm.generator.DrawAccess()
	vm.bursts = burstSchedule{commit: commit, commitAt: start + commit.Gap, burstAt: start + vm.generator.DrawBurstGap()/4}
}

func (vm *virtualMachine) advanceBursts(now time.Duration) (due time.Duration, isFinished bool) {
	b, end, length := &vm.bursts, vm.loop.window.End, vm.generator.BurstLength
	maxDepth := maxBurstCount * length
	for range maxTurnSubmitCount {
		if b.burstAt >= end || b.burstAt > now || vm.outstandingCount >= maxDepth || !vm.submitScheduled(vm.generator.DrawBurstWrite(), b.burstAt, false) {
			break
		}
		if b.burstSubmitCount++; b.burstSubmitCount == length {
			b.burstAt, b.burstSubmitCount = b.burstAt+vm.generator.DrawBurstGap(), 0
		}
	}
	if b.commitAt < end && b.commitAt <= now && vm.outstandingCount < maxDepth+maxOpenLoopDepth && vm.submitScheduled(b.commit, b.commitAt, true) {
		vm.loop.recordLatency(latencyLag, b.commitAt, readClock())
		b.commit = vm.generator.DrawAccess()
		b.commitAt += b.commit.Gap
	}
	if due = min(b.commitAt, b.burstAt); due >= end {
		return end, now >= end
	}
	if vm.outstandingCount >= maxDepth {
		due = b.commitAt
	}
	return due, false
}

// submitScheduled returns false after failing the virtual machine.
func (vm *virtualMachine) submitScheduled(access workload.Access, scheduled time.Duration, usesSideQueue bool) bool {
	op := vm.prepareAccess(access)
	if op != nil {
		op.scheduled, op.UsesSideQueue = scheduled, usesSideQueue
		op.submit(readClock())
	}
	return op != nil
}
