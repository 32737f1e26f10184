package world

import (
	"fmt"
	"time"

	"twindisk/internal/base/block"
)

const partsPerMillion = 1_000_000

// Host is one server. It runs at most one Process at a time.
type Host struct {
	Node block.NodeID
	Disk *Disk
	// OnProcessEnd and OnPowerLoss, if set, follow the effects of those events on the disk.
	OnProcessEnd, OnPowerLoss func()

	world     *World
	process   *Process
	isOn      bool
	isClone   bool
	bootCount int
	bootTime  time.Duration
	// bootClock is the clock's value at bootTime.
	bootClock time.Duration
	driftPPM  int64
	// volatileRegions holds the run directory of the current boot.
	volatileRegions map[string][]byte
}

func newHost(w *World, node block.NodeID) *Host {
	host := &Host{world: w, Node: node}
	host.Disk = &Disk{world: w, host: host, files: map[string]*inode{}}
	host.PowerOn()
	return host
}

// Clone returns a further host with a copy of the disk, which has just booted. It
// reaches the witness whenever the original does, but never the peer.
func (h *Host) Clone() *Host {
	const bootCountOffset = 1_000_000 // Keeps the boot IDs of the two hosts distinct.
	clone := &Host{world: h.world, Node: h.Node, isClone: true, bootCount: h.bootCount + bootCountOffset}
	clone.Disk = &Disk{world: h.world, host: clone, files: cloneFiles(h.Disk.files), inodeCount: h.Disk.inodeCount}
	h.world.Tracef("%s: host is cloned", h.Node)
	clone.PowerOn()
	return clone
}

// IsOn reports whether the host has power.
func (h *Host) IsOn() bool { return h.isOn }

// BootID identifies the current boot.
func (h *Host) BootID() string { return fmt.Sprintf("boot-%s-%d", h.Node, h.bootCount) }

// Now returns the host's drifting time since boot.
func (h *Host) Now() time.Duration {
	elapsed := h.world.now - h.bootTime
	return h.bootClock + elapsed + time.Duration(int64(elapsed)*h.driftPPM/partsPerMillion)
}

// convertToTrueTime returns a true duration in which the host's clock advances by at least delay.
func (h *Host) convertToTrueTime(delay time.Duration) time.Duration {
	const roundingMargin = 3 * time.Nanosecond
	return time.Duration(float64(delay)*partsPerMillion/float64(partsPerMillion+h.driftPPM)) + roundingMargin
}

// PowerOn boots the host, if it is off, with a new boot ID and a new clock.
func (h *Host) PowerOn() {
	if h.isOn {
		return
	}
	w := h.world
	h.isOn, h.bootTime = true, w.now
	h.bootCount++
	h.volatileRegions = map[string][]byte{}
	h.bootClock = w.DrawDelay(Delay{Min: time.Millisecond, Max: 20 * time.Second})
	// Clamping puts half of the draws at the extremes, where a lease margin is tightest.
	limit := w.config.MaxDriftPPM
	h.driftPPM = min(max(w.noise.Int64N(4*limit+1)-2*limit, -limit), limit)
	w.Tracef("%s: power on, drift %d ppm", h.Node, h.driftPPM)
	w.Network.retransmit()
}

// PowerOff ends the process without notice to the peer, and keeps only the synced
// data and a random subset of the rest.
func (h *Host) PowerOff() {
	if !h.isOn {
		return
	}
	h.world.Tracef("%s: power loss", h.Node)
	h.isOn = false
	if h.process != nil {
		h.process.Crash()
	}
	h.Disk.losePower()
	if h.OnPowerLoss != nil {
		h.OnPowerLoss()
	}
}

// StartProcess powers the host on if necessary, and returns a new process. The
// previous process must have ended.
func (h *Host) StartProcess() *Process {
	if h.process != nil {
		panic(fmt.Sprintf("world: host %s already runs a process", h.Node))
	}
	h.PowerOn()
	h.world.Tracef("%s: process starts", h.Node)
	h.process = &Process{Host: h, world: h.world}
	return h.process
}

// Process returns the running or paused process, or nil.
func (h *Host) Process() *Process { return h.process }

func (h *Host) getPeer() *Host { return h.world.Hosts[h.Node.Peer()] }
