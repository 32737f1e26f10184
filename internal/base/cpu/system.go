package cpu

import (
	"bufio"
	"bytes"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// statTick is the unit of /proc/stat.
const statTick = 10 * time.Millisecond

// system is what a placement needs of Linux. A failure leaves a result empty, and an affinity unchanged.
type system interface {
	// readUnusedTimes returns the time in which each CPU has run no thread, by its index.
	readUnusedTimes() map[int]time.Duration
	// readThreadTime returns the CPU time of a thread of this process.
	readThreadTime(threadID int) time.Duration
	listThreads() []int
	getAffinity(threadID int) unix.CPUSet
	setAffinity(threadID int, cpus unix.CPUSet)
}

type linuxSystem struct{}

func (linuxSystem) readUnusedTimes() map[int]time.Duration {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return nil
	}
	defer file.Close()
	return parseUnusedTimes(bufio.NewScanner(file))
}

// parseUnusedTimes reads the leading lines of the form "cpuINDEX user nice system idle iowait irq softirq steal".
// Linux measures the idle time exactly, but only samples the first three.
func parseUnusedTimes(lines *bufio.Scanner) map[int]time.Duration {
	times := map[int]time.Duration{}
	for lines.Scan() && bytes.HasPrefix(lines.Bytes(), []byte("cpu")) {
		var values [9]int
		count := 0
		for field := range bytes.FieldsSeq(lines.Bytes()[len("cpu"):]) {
			if count < len(values) {
				values[count], _ = strconv.Atoi(string(field))
				count++
			}
		}
		isTotal := bytes.HasPrefix(lines.Bytes(), []byte("cpu "))
		if !isTotal {
			times[values[0]] = time.Duration(values[4]+values[5]+values[6]+values[7]+values[8]) * statTick
		}
	}
	return times
}

func (linuxSystem) readThreadTime(threadID int) time.Duration {
	const threadSchedulerClock = 6 // CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_SCHED
	var value unix.Timespec
	_ = unix.ClockGettime(int32(^threadID<<3|threadSchedulerClock), &value)
	return time.Duration(value.Nano())
}

func (linuxSystem) listThreads() (threadIDs []int) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		threadID, err := strconv.Atoi(name)
		if err == nil {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

func (linuxSystem) getAffinity(threadID int) (cpus unix.CPUSet) {
	_ = unix.SchedGetaffinity(threadID, &cpus)
	return cpus
}

func (linuxSystem) setAffinity(threadID int, cpus unix.CPUSet) {
	_ = unix.SchedSetaffinity(threadID, &cpus)
}

func isVirtualMachine() bool {
	description, _ := os.ReadFile("/proc/cpuinfo")
	return bytes.Contains(description, []byte(" hypervisor"))
}

// startUnusedThread returns the ID of a thread that never runs again.
func startUnusedThread() int {
	threadID := make(chan int)
	go func() {
		runtime.LockOSThread()
		threadID <- unix.Gettid()
		select {}
	}()
	return <-threadID
}

// startIdleThreads makes the Go runtime create count threads, which it keeps.
func startIdleThreads(count int) {
	var locked, unlocked sync.WaitGroup
	locked.Add(count)
	for range count {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}
