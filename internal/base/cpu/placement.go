package cpu

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// placementPeriod separates the measurements of the CPUs' load. It is 25 times their resolution.
	placementPeriod = 250 * time.Millisecond
	// A CPU is quiet if threads have run on it for less than maxQuietLoad of a period.
	maxQuietLoad = 0.2
	// Threads are restricted only while minQuietShare of the process's CPUs are quiet and not reserved.
	// The machine is crowded while less than that share of its CPU time is unused.
	minQuietShare = 0.25
	// blockedThreadCount is more than the threads that are usually in system calls.
	blockedThreadCount = 16
	noCPU              = -1
)

// processPlacement is nil until StartPlacement.
var processPlacement atomic.Pointer[placement]

// StartPlacement makes this package measure the machine's load while any Spinner has a reservation. In a virtual machine
// it then also sets the affinity of all threads, so the process must start its children with RunUnrestricted.
// The process calls it once, when GOMAXPROCS is final.
func StartPlacement() {
	p := newPlacement(linuxSystem{}, startUnusedThread(), isVirtualMachine())
	if p.mayRestrict {
		// A garbage collection needs a thread for each P, beside those that are blocked. If a
		// reserved thread created them, all would inherit its CPU until the next update.
		startIdleThreads(runtime.GOMAXPROCS(0) + blockedThreadCount)
	}
	p.update(0)
	processPlacement.Store(p)
	go p.run()
}

// IsCrowded reports that a thread that spins would take CPU time from one that has work.
func IsCrowded() bool {
	p := processPlacement.Load()
	return p != nil && p.isCrowded.Load()
}

// RunUnrestricted calls work on a thread that has all CPUs of the process, which a child process inherits.
func RunUnrestricted(work func() error) error {
	p := processPlacement.Load()
	if p == nil {
		return work()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	p.setExempt(threadID, true)
	defer p.setExempt(threadID, false)
	return work()
}

// reservation is a goroutine's claim to a CPU. Only that goroutine changes threadID, and the placement's mutex guards all changes.
type reservation struct {
	// threadID is 0 unless the reservation is held.
	threadID int
	cpuIndex int
	// hasCPU means that the thread is restricted to cpuIndex, and the others to other CPUs. Reading it needs no mutex.
	hasCPU atomic.Bool
	// threadTime is the thread's CPU time at the latest update, or 0 if the thread or the CPU has changed since.
	threadTime time.Duration
}

func (r *reservation) isHeld() bool { return r.threadID != 0 }

// placement gives each reservation a quiet CPU, and restricts all other threads, including the Go runtime's, to the
// remaining quiet CPUs. So they delay neither this process's polling threads nor another's. Without enough quiet CPUs it restricts nothing.
//
// No goroutine is locked to its thread, since a locked one cannot resume a coroutine. A new thread
// inherits the affinity of its creator, which the next update corrects.
type placement struct {
	system system
	// referenceThreadID is always exempt. Its affinity is the process's, and follows `taskset --all-tasks` and cpusets.
	referenceThreadID int
	mayRestrict       bool
	isCrowded         atomic.Bool
	// hasReservation receives a value when the first reservation is added.
	hasReservation chan struct{}

	// unusedTimes belongs to update.
	unusedTimes map[int]time.Duration

	mutex           SpinMutex
	reservations    []*reservation
	exemptThreadIDs map[int]bool
	// allowed holds the CPUs of the process, and quiet those of them that were quiet in the latest period.
	allowed, quiet unix.CPUSet
}

func newPlacement(system system, referenceThreadID int, mayRestrict bool) *placement {
	return &placement{
		system: system, referenceThreadID: referenceThreadID, mayRestrict: mayRestrict,
		hasReservation: make(chan struct{}, 1), exemptThreadIDs: map[int]bool{referenceThreadID: true},
	}
}

// run updates the placement in each period, and sleeps while there is no reservation.
func (p *placement) run() {
	for updateTime := ReadClock(); ; {
		time.Sleep(placementPeriod - (ReadClock() - updateTime))
		now := ReadClock()
		isInUse := p.update(now - updateTime)
		updateTime = now
		if !isInUse {
			<-p.hasReservation
		}
	}
}

// update takes the time since its previous call, and reports whether there is a reservation.
func (p *placement) update(elapsed time.Duration) (isInUse bool) {
	loads := p.measureLoads(elapsed)
	allowed := p.system.getAffinity(p.referenceThreadID)
	p.mutex.Lock()
	p.allowed, p.quiet = allowed, unix.CPUSet{}
	for index, load := range loads {
		if load < maxQuietLoad && allowed.IsSet(index) {
			p.quiet.Set(index)
		}
	}
	for _, r := range p.reservations {
		p.renewLocked(r, loads[r.cpuIndex], elapsed)
	}
	isInUse = len(p.reservations) > 0
	_, isRestricted := p.getSpareCPUsLocked()
	for _, r := range p.reservations {
		r.hasCPU.Store(isRestricted && r.cpuIndex != noCPU)
	}
	p.mutex.Unlock()
	if p.mayRestrict {
		for _, threadID := range p.system.listThreads() {
			p.mutex.Lock()
			p.placeThreadLocked(threadID)
			p.mutex.Unlock()
			if isRestricted {
				yieldCPU() // The loop takes a millisecond, and a disk's thread may be waiting for this CPU.
			}
		}
	}
	return isInUse
}

// measureLoads returns the share of elapsed in which each CPU has run threads, and sets isCrowded.
func (p *placement) measureLoads(elapsed time.Duration) map[int]float64 {
	unusedTimes, totalLoad := p.system.readUnusedTimes(), 0.0
	loads := make(map[int]float64, len(unusedTimes))
	for index, earlier := range p.unusedTimes {
		unused, isOnline := unusedTimes[index]
		if isOnline {
			loads[index] = max(0, 1-float64(unused-earlier)/float64(elapsed))
			totalLoad += loads[index]
		}
	}
	p.unusedTimes = unusedTimes
	p.isCrowded.Store(totalLoad > (1-minQuietShare)*float64(len(loads)))
	return loads
}

// renewLocked lets r keep its CPU, which has had load during elapsed, unless other threads have shared it.
func (p *placement) renewLocked(r *reservation, load float64, elapsed time.Duration) {
	threadTime := p.system.readThreadTime(r.threadID)
	isShared := r.threadTime > 0 && load-float64(threadTime-r.threadTime)/float64(elapsed) >= maxQuietLoad
	r.threadTime = threadTime
	if r.cpuIndex == noCPU || !p.allowed.IsSet(r.cpuIndex) || isShared {
		p.chooseCPULocked(r)
	}
}

// getSpareCPUsLocked returns the quiet CPUs that are not reserved, and whether threads are restricted to them.
func (p *placement) getSpareCPUsLocked() (spare unix.CPUSet, isRestricted bool) {
	spare = p.quiet
	for _, r := range p.reservations {
		if r.cpuIndex != noCPU {
			spare.Clear(r.cpuIndex)
		}
	}
	hasEnough := spare.Count() > 1 && float64(spare.Count()) >= minQuietShare*float64(p.allowed.Count())
	return spare, p.mayRestrict && len(p.reservations) > 0 && hasEnough
}

// chooseCPULocked chooses at random, so that two processes rarely make the same choice.
func (p *placement) chooseCPULocked(r *reservation) {
	spare, isRestricted := p.getSpareCPUsLocked()
	r.cpuIndex, r.threadTime = noCPU, 0
	r.hasCPU.Store(isRestricted)
	if !isRestricted {
		return
	}
	for remainingCount := 1 + rand.IntN(spare.Count()); remainingCount > 0; {
		r.cpuIndex++
		if spare.IsSet(r.cpuIndex) {
			remainingCount--
		}
	}
}

// placeThreadLocked sets the affinity of one thread.
func (p *placement) placeThreadLocked(threadID int) {
	if !p.mayRestrict || threadID == p.referenceThreadID {
		return
	}
	cpus, isRestricted := p.getSpareCPUsLocked()
	index := slices.IndexFunc(p.reservations, func(r *reservation) bool { return r.threadID == threadID && r.cpuIndex != noCPU })
	switch {
	case !isRestricted || p.exemptThreadIDs[threadID]:
		cpus = p.allowed
	case index >= 0:
		cpus.Zero()
		cpus.Set(p.reservations[index].cpuIndex)
	}
	p.system.setAffinity(threadID, cpus)
}

// reserve makes threadID the thread of r.
func (p *placement) reserve(r *reservation, threadID int) {
	previousThreadID := r.threadID
	if threadID == previousThreadID {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.threadID, r.threadTime = threadID, 0
	if previousThreadID != 0 {
		p.placeThreadLocked(previousThreadID)
	} else {
		p.addLocked(r)
	}
	p.placeThreadLocked(threadID)
}

func (p *placement) addLocked(r *reservation) {
	r.cpuIndex = noCPU
	p.reservations = append(p.reservations, r)
	p.chooseCPULocked(r)
	if len(p.reservations) == 1 && len(p.hasReservation) == 0 {
		p.hasReservation <- struct{}{}
	}
}

func (p *placement) release(r *reservation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	threadID := r.threadID
	r.threadID = 0
	r.hasCPU.Store(false)
	p.reservations = slices.DeleteFunc(p.reservations, func(other *reservation) bool { return other == r })
	p.placeThreadLocked(threadID)
}

// relocate moves the calling thread, which is that of r, off a CPU that another thread has taken.
func (p *placement) relocate(r *reservation) {
	p.mutex.Lock()
	p.quiet.Clear(GetIndex())
	p.chooseCPULocked(r)
	p.placeThreadLocked(r.threadID)
	p.mutex.Unlock()
	if !r.hasCPU.Load() {
		leaveCPU()
	}
}

func (p *placement) setExempt(threadID int, isExempt bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isExempt {
		p.exemptThreadIDs[threadID] = true
	} else {
		delete(p.exemptThreadIDs, threadID)
	}
	p.placeThreadLocked(threadID)
}
