package cpu

import (
	"bufio"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const referenceThread, workerThread, otherThread = 1, 2, 3

// fakeSystem has three threads, and CPUs whose load the test sets.
type fakeSystem struct {
	cpuCount                 int
	unusedTimes, threadTimes map[int]time.Duration
	affinities               map[int]unix.CPUSet
}

func (s *fakeSystem) readUnusedTimes() map[int]time.Duration     { return maps.Clone(s.unusedTimes) }
func (s *fakeSystem) readThreadTime(threadID int) time.Duration  { return s.threadTimes[threadID] }
func (s *fakeSystem) listThreads() []int                         { return slices.Sorted(maps.Keys(s.affinities)) }
func (s *fakeSystem) getAffinity(threadID int) unix.CPUSet       { return s.affinities[threadID] }
func (s *fakeSystem) setAffinity(threadID int, cpus unix.CPUSet) { s.affinities[threadID] = cpus }

type fixture struct {
	*fakeSystem
	*placement
	worker reservation
}

func makeRange(first, end int) (cpus unix.CPUSet) {
	for index := first; index < end; index++ {
		cpus.Set(index)
	}
	return cpus
}

func newFixture(cpuCount int, mayRestrict bool) *fixture {
	all := makeRange(0, cpuCount)
	system := &fakeSystem{
		cpuCount: cpuCount, unusedTimes: map[int]time.Duration{}, threadTimes: map[int]time.Duration{},
		affinities: map[int]unix.CPUSet{referenceThread: all, workerThread: all, otherThread: all},
	}
	f := &fixture{fakeSystem: system, placement: newPlacement(system, referenceThread, mayRestrict)}
	f.runPeriod(0)
	f.reserve(&f.worker, workerThread)
	return f
}

// runPeriod lets the worker use workerLoad of its CPU, and other processes all the time of busyCPUs.
func (f *fixture) runPeriod(workerLoad float64, busyCPUs ...int) {
	workerTime := time.Duration(workerLoad * float64(placementPeriod))
	f.threadTimes[f.worker.threadID] += workerTime
	for index := range f.cpuCount {
		switch {
		case slices.Contains(busyCPUs, index):
			f.fakeSystem.unusedTimes[index] += 0
		case index == f.worker.cpuIndex:
			f.fakeSystem.unusedTimes[index] += placementPeriod - workerTime
		default:
			f.fakeSystem.unusedTimes[index] += placementPeriod
		}
	}
	f.update(placementPeriod)
}

func (f *fixture) requireUnrestricted(t *testing.T) {
	t.Helper()
	for threadID, cpus := range f.affinities {
		require.Equal(t, makeRange(0, f.cpuCount), cpus, "thread %d", threadID)
	}
}

func TestThreadsAvoidBusyAndReservedCPUs(t *testing.T) {
	f := newFixture(8, true)
	f.runPeriod(1, 0, 1)
	reserved := f.worker.cpuIndex
	require.GreaterOrEqual(t, reserved, 2)
	for range 3 {
		f.runPeriod(1, 0, 1)
	}
	expected := makeRange(2, 8)
	expected.Clear(reserved)
	require.Equal(t, makeRange(reserved, reserved+1), f.affinities[workerThread])
	require.Equal(t, expected, f.affinities[otherThread])
	require.False(t, f.isCrowded.Load())

	f.release(&f.worker)
	f.runPeriod(0, 0, 1)
	f.requireUnrestricted(t)
}

func TestReservationLeavesASharedCPU(t *testing.T) {
	f := newFixture(8, true)
	f.runPeriod(0.3)
	f.runPeriod(0.3)
	shared := f.worker.cpuIndex
	f.runPeriod(0.3, shared)
	require.NotContains(t, []int{noCPU, shared}, f.worker.cpuIndex)
}

func TestReservedCPUFollowsTheGoroutine(t *testing.T) {
	f := newFixture(8, true)
	f.runPeriod(1)
	reserved, spare := f.affinities[workerThread], f.affinities[otherThread]
	f.reserve(&f.worker, otherThread)
	require.Equal(t, reserved, f.affinities[otherThread])
	require.Equal(t, spare, f.affinities[workerThread])
}

func TestBusyMachineEndsAllRestrictions(t *testing.T) {
	f := newFixture(8, true)
	f.runPeriod(1)
	f.runPeriod(1, 0, 1, 2, 3, 4, 5, 6)
	f.requireUnrestricted(t)
	require.True(t, f.isCrowded.Load())
}

func TestBusySpinnerYieldsOftenOnlyOnItsOwnCPU(t *testing.T) {
	f := newFixture(8, true)
	var spinner Spinner
	f.reserve(&spinner.reservation, otherThread)
	f.runPeriod(1)
	require.False(t, spinner.IsRelaxDue(busyYieldInterval))
	require.True(t, spinner.IsRelaxDue(busyYieldInterval+1))

	f.runPeriod(1, 0, 1, 2, 3, 4, 5, 6, 7)
	require.False(t, spinner.IsRelaxDue(rescheduleInterval))
	require.True(t, spinner.IsRelaxDue(rescheduleInterval+1))

	f.runPeriod(1)
	require.True(t, spinner.IsRelaxDue(rescheduleInterval))
	f.release(&spinner.reservation)
	require.False(t, spinner.IsRelaxDue(rescheduleInterval))
}

func TestSmallOrPhysicalMachineIsNeverRestricted(t *testing.T) {
	for _, f := range []*fixture{newFixture(1, true), newFixture(2, true), newFixture(8, false)} {
		for range 3 {
			f.runPeriod(0.1)
			f.requireUnrestricted(t)
		}
	}
}

func TestPlacementFollowsTheAffinityOfTheProcess(t *testing.T) {
	f := newFixture(16, true)
	f.runPeriod(1)
	first := 8 - f.worker.cpuIndex/8*8
	f.affinities[referenceThread] = makeRange(first, first+8)
	f.runPeriod(1)
	expected := makeRange(first, first+8)
	require.True(t, expected.IsSet(f.worker.cpuIndex))
	expected.Clear(f.worker.cpuIndex)
	require.Equal(t, expected, f.affinities[otherThread])
}

func TestChildProcessGetsAllCPUs(t *testing.T) {
	var output []byte
	readChildAffinity := func() (err error) {
		output, err = exec.Command("grep", "Cpus_allowed_list", "/proc/self/status").Output()
		return err
	}
	require.NoError(t, readChildAffinity())
	expected := string(output)

	p := newPlacement(linuxSystem{}, startUnusedThread(), true)
	processPlacement.Store(p)
	defer processPlacement.Store(nil)
	var spinner Spinner
	spinner.Reserve()
	p.update(0)
	time.Sleep(3 * statTick)
	p.update(time.Nanosecond) // Any CPU that has been idle for a tick is quiet.
	spinner.Reserve()

	require.NoError(t, RunUnrestricted(readChildAffinity))
	require.Equal(t, expected, string(output))
	spinner.Release()
	p.update(placementPeriod)
}

func TestParseUnusedTimes(t *testing.T) {
	const content = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 100 100 100 1 2 3 4 5 100 0\ncpu12 0 0 0 7 0 0 0 0 0 0\nintr 1 2 3\n"
	expected := map[int]time.Duration{0: 15 * statTick, 12: 7 * statTick}
	require.Equal(t, expected, parseUnusedTimes(bufio.NewScanner(strings.NewReader(content))))
}
