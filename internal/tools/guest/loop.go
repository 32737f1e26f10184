package guest

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
)

// maxSleep bounds the delay with which a sleeping loop notices a stop or a recovery.
const maxSleep = 5 * time.Millisecond

// eventLoop drives some virtual machines from one goroutine. It uses neither Go's timers
// nor its network poller, whose wake-ups take longer than a fast server's reply.
type eventLoop struct {
	vms       []*virtualMachine
	window    window
	isStopped *atomic.Bool
	// latestWindow is nil during the prefill. The coordinator may reduce its End, and add to its SegmentEnds.
	latestWindow *atomic.Pointer[window]
	// timerFD is a timerfd, which unlike a poll timeout has no slack. It is -1 in a loop that spins.
	timerFD int
	pollFDs []unix.PollFd
	// pollOwners holds the virtual machine of each element of pollFDs.
	pollOwners []*virtualMachine

	// mutator and history are nil when switched off.
	mutator   *mutator
	returned  chan *operation
	lentCount int
	history   *historyWriter

	spinner    cpu.Spinner
	live       liveCounts
	histograms histograms
	segments   []segmentHistograms
	summary    loopSummary
}

func newEventLoop(spin bool, isStopped *atomic.Bool, latestWindow *atomic.Pointer[window]) (*eventLoop, error) {
	loop := &eventLoop{
		isStopped: isStopped, latestWindow: latestWindow, timerFD: -1,
		returned: make(chan *operation, maxMutatedCount), histograms: newHistograms(),
	}
	var err error
	if !spin {
		loop.timerFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	}
	return loop, err
}

func (l *eventLoop) addCount(kind counter, count int64, now time.Duration) {
	l.live[kind].Add(count)
	if l.window.isMeasured(now) {
		l.summary.Measured[kind] += count
	}
}

func (l *eventLoop) recordLatency(kind latencyKind, scheduled, now time.Duration) {
	if !l.window.isMeasured(scheduled) {
		return
	}
	recordDuration(l.histograms[kind], now-scheduled)
	if kind < segmentKindCount {
		l.recordInSegment(kind, scheduled, now-scheduled)
	}
}

// runPhase returns when every virtual machine has finished phase, or the run is stopped.
func (l *eventLoop) runPhase(phase phase) error {
	for _, vm := range l.vms {
		vm.beginPhase(phase)
	}
	for !l.isStopped.Load() {
		for range len(l.returned) {
			(<-l.returned).release()
			l.lentCount--
		}
		if latest := l.latestWindow.Load(); latest != nil {
			l.window = *latest
		}
		now := readClock()
		wakeTime, isFinished := now+maxSleep, true
		for _, vm := range l.vms {
			due, isVMFinished := vm.advance(now)
			wakeTime, isFinished = min(wakeTime, due), isFinished && isVMFinished
		}
		if isFinished {
			break
		}
		if err := l.receiveReplies(wakeTime, wakeTime > now); err != nil {
			return fmt.Errorf("wait for replies: %w", err)
		}
	}
	return nil
}

func (l *eventLoop) receiveReplies(wakeTime time.Duration, maySleep bool) error {
	l.pollFDs, l.pollOwners = l.pollFDs[:0], l.pollOwners[:0]
	for _, vm := range l.vms {
		if !vm.hasFailed && !vm.isDisconnected {
			for l.pollFDs = vm.conn.AppendPollFDs(l.pollFDs); len(l.pollOwners) < len(l.pollFDs); {
				l.pollOwners = append(l.pollOwners, vm)
			}
		}
	}
	l.pollFDs = append(l.pollFDs, unix.PollFd{Fd: int32(l.timerFD), Events: unix.POLLIN})
	if err := l.poll(wakeTime, maySleep && l.timerFD >= 0); err != nil && !errors.Is(err, unix.EINTR) {
		return err
	}
	var previous *virtualMachine
	for index, vm := range l.pollOwners {
		if l.pollFDs[index].Revents != 0 && vm != previous {
			vm.handleConnError(vm.conn.Receive())
			previous = vm
		}
	}
	return nil
}

func (l *eventLoop) poll(wakeTime time.Duration, sleep bool) error {
	if sleep {
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wakeTime))}
		if err := unix.TimerfdSettime(l.timerFD, unix.TFD_TIMER_ABSTIME, &expiry, nil); err != nil {
			return err
		}
		_, err := unix.Ppoll(l.pollFDs, nil, nil)
		return err
	}
	l.spinner.Relax()
	var noTimeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&l.pollFDs[0])), uintptr(len(l.pollFDs)), uintptr(unsafe.Pointer(&noTimeout)), 0, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// finish releases the loop's resources, and completes its summary. The mutator must have stopped.
func (l *eventLoop) finish() error {
	for _, vm := range l.vms {
		l.summary.Guests = append(l.summary.Guests, vm.finish())
	}
	for kind, histogram := range l.histograms {
		l.summary.Histograms[kind] = histogram.Export()
	}
	l.exportSegments()
	if l.timerFD >= 0 {
		_ = unix.Close(l.timerFD)
	}
	return l.history.close()
}
