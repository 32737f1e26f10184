package guest

import (
	"errors"
	"fmt"
	"math"
	"time"

	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/content"
	"twindisk/internal/tools/guest/workload"
)

const (
	// maxOpenLoopDepth bounds a guest's memory. Later arrivals wait, and keep their scheduled time.
	maxOpenLoopDepth = 1024
	// maxTurnSubmitCount bounds one guest's submissions in a turn of its loop.
	maxTurnSubmitCount = 16
	sweepDepth         = 4
	never              = time.Duration(math.MaxInt64)
)

// phase is a part of a run. All virtual machines of a loop are in the same phase.
type phase uint8

const (
	phasePrefill phase = iota
	phaseLoad
	phaseReadBack
)

// virtualMachine drives one volume. It belongs to one event loop.
type virtualMachine struct {
	name                     string
	loop                     *eventLoop
	config                   *config
	conn                     client.Conn
	clientOptions            client.Options
	generator                *workload.Generator
	model                    content.Checker
	isQuiet, measuresFlushes bool
	freeOperations           []*operation

	phase phase
	// next is the next arrival, built ahead of its scheduled time.
	next        *operation
	lastArrival time.Duration
	bursts      burstSchedule
	// A sweep writes or reads the touched set from sweepIndex on. The load waits for it.
	isSweeping, sweepWrites bool
	sweepIndex              int

	outstandingCount   int
	submittedCount     uint64
	measuredWriteCount int64
	hasFailed          bool
	recovery
}

func newVirtualMachine(config *config, loop *eventLoop, index int) (*virtualMachine, error) {
	vm := &virtualMachine{name: formatVolumeName(index), loop: loop, config: config}
	vm.targets = config.getTargets(vm.name)
	vm.clientOptions = config.Client
	vm.clientOptions.HasSideQueue = config.Workload.GetSpec(index).Role == workload.Burster
	var err error
	if vm.conn, err = client.Dial(vm.targets[0], vm.clientOptions); err != nil {
		return nil, fmt.Errorf("%s: %w", vm.name, err)
	}
	if vm.generator, err = workload.NewGenerator(config.Workload, index, vm.conn.Info().Size); err != nil {
		vm.conn.Close()
		return nil, fmt.Errorf("%s: %w", vm.name, err)
	}
	vm.model = config.createChecker(vm.name, vm.generator.TouchedBytes())
	profile, isOrdinary := config.Workload.Profile, vm.generator.Role == workload.Ordinary
	vm.isQuiet = isOrdinary && (profile == "neighbor" || profile == "burst")
	vm.measuresFlushes = !isOrdinary || profile != "commit" && profile != "burst"
	return vm, nil
}

func (vm *virtualMachine) beginPhase(phase phase) {
	vm.phase, vm.sweepWrites = phase, phase == phasePrefill
	vm.isSweeping, vm.sweepIndex = phase != phaseLoad, 0
	vm.startArrivals(vm.loop.window.Start)
}

func (vm *virtualMachine) startArrivals(start time.Duration) {
	if vm.lastArrival = start; vm.generator.Role == workload.Burster {
		vm.scheduleBursts(start)
	}
}

// advance submits what is due. It returns when more will be due, and whether the phase is over.
func (vm *virtualMachine) advance(now time.Duration) (due time.Duration, isFinished bool) {
	vm.superviseConnection(now)
	if vm.hasFailed || vm.isDisconnected {
		return never, vm.hasFailed
	}
	if vm.isSweeping {
		vm.advanceSweep(now)
	}
	due, isFinished = never, !vm.isSweeping
	if isFinished && vm.phase == phaseLoad {
		due, isFinished = vm.advanceLoad(now)
	}
	vm.handleConnError(vm.conn.Send())
	return due, isFinished && vm.outstandingCount == 0 && !vm.isDisconnected
}

func (vm *virtualMachine) advanceSweep(now time.Duration) {
	extentCount := vm.generator.ExtentCount()
	for ; vm.sweepIndex < extentCount && vm.outstandingCount < sweepDepth; vm.sweepIndex++ {
		access := vm.generator.GetExtent(vm.sweepIndex)
		access.IsWrite, access.FlushAfter = vm.sweepWrites, vm.sweepIndex == extentCount-1
		if !vm.sweepWrites && !vm.model.IsWritten(getRange(access)) {
			continue
		}
		if access.FlushAfter && vm.outstandingCount > 0 {
			return
		}
		op := vm.prepareAccess(access)
		if op == nil {
			return
		}
		op.isSweep = true
		op.submit(now)
	}
	if vm.sweepIndex == extentCount && vm.outstandingCount == 0 {
		// A guest that restarted does not make up for the arrivals that it missed.
		vm.isSweeping = false
		vm.startArrivals(now)
	}
}

func (vm *virtualMachine) advanceLoad(now time.Duration) (due time.Duration, isFinished bool) {
	if vm.generator.Role == workload.Burster {
		return vm.advanceBursts(now)
	}
	depth, isOpenLoop := vm.generator.Depth, vm.generator.Depth == 0
	if isOpenLoop {
		depth = maxOpenLoopDepth
	}
	for range maxTurnSubmitCount {
		if vm.next == nil {
			if vm.next = vm.prepareAccess(vm.generator.DrawAccess()); vm.next == nil {
				return never, true
			}
			now = readClock()
			vm.lastArrival += vm.next.access.Gap
			vm.next.scheduled = vm.lastArrival
		}
		op := vm.next
		if !isOpenLoop {
			op.scheduled = max(now, vm.loop.window.Start)
		}
		switch {
		case op.scheduled >= vm.loop.window.End:
			return vm.loop.window.End, now >= vm.loop.window.End
		case vm.outstandingCount >= depth:
			return never, false
		case op.scheduled > now:
			return op.scheduled, false
		}
		vm.next = nil
		op.submit(now)
		if isOpenLoop {
			// The loop sends this request before anyone builds the next one.
			vm.loop.recordLatency(latencyLag, op.scheduled, readClock())
			break
		}
	}
	return now, false
}

func (vm *virtualMachine) discardNext() {
	if vm.next != nil {
		vm.next.release()
		vm.next = nil
	}
}

func (vm *virtualMachine) reportProblem(kind counter, count int64, err error) {
	vm.loop.live[kind].Add(count)
	if summary := &vm.loop.summary; len(summary.Problems) < maxProblemCount {
		summary.Problems = append(summary.Problems, fmt.Sprintf("%s: %v", vm.name, err))
	}
}

// noteFailure counts a failed request. With a failover node the verdict waits: a node that
// steps down fails its requests, and its guests restart before they see that.
func (vm *virtualMachine) noteFailure(op *operation) {
	if errors.Is(op.Err, errAbandoned) {
		vm.loop.live[countInterrupted].Add(1)
		return
	}
	vm.isStalled = true
	vm.pendingErrorCount++
	vm.pendingError = fmt.Errorf("%s of %d bytes at offset %d: %w", op.Op, len(op.Data), op.Offset, op.Err)
	if len(vm.targets) == 1 {
		vm.reportPendingErrors()
	}
}

func (vm *virtualMachine) reportPendingErrors() {
	if vm.pendingErrorCount > 0 {
		vm.reportProblem(countErrors, vm.pendingErrorCount, vm.pendingError)
		vm.pendingErrorCount = 0
	}
}

func (vm *virtualMachine) noteProgress(now time.Duration, isWrite bool) {
	vm.reportPendingErrors()
	vm.updateLongestStall(now)
	vm.waitingSince, vm.isStalled = now, false
	if isWrite {
		vm.writesWaitingSince = now
	}
}

func (vm *virtualMachine) updateLongestStall(now time.Duration) {
	if vm.phase == phaseLoad && now >= vm.loop.window.MeasureStart {
		vm.longestStall = max(vm.longestStall, now-vm.waitingSince)
		if vm.outstandingWriteCount > 0 {
			vm.longestStall = max(vm.longestStall, now-vm.writesWaitingSince)
		}
	}
}

// fail ends this guest's run.
func (vm *virtualMachine) fail(err error) {
	vm.reportProblem(countErrors, 1, err)
	vm.hasFailed = true
}

// finish disconnects, and returns the guest's result. The mutator must have stopped.
func (vm *virtualMachine) finish() GuestResult {
	if !vm.hasFailed && (vm.outstandingCount > 0 || vm.isStalled) {
		vm.updateLongestStall(readClock())
	}
	vm.closeConnections()
	vm.reportPendingErrors()
	return GuestResult{Volume: vm.name, Writes: vm.measuredWriteCount, LongestStallMs: toMilliseconds(vm.longestStall)}
}
