package attachments

import (
	"bytes"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/holder"
	"twindisk/test/simulation/world"
)

// fault strikes a node, and returns what ends it.
type fault struct {
	name  string
	begin func(s *simulation, id block.NodeID) (end func())
}

var faults = []fault{
	{"daemon-crash", func(s *simulation, id block.NodeID) func() {
		s.nodes[id].process.Crash()
		return func() { s.startNode(id) }
	}},
	{"daemon-stop", func(s *simulation, id block.NodeID) func() {
		s.stopNode(id)
		return func() { s.startNode(id) }
	}},
	{"pause", func(s *simulation, id block.NodeID) func() {
		process := s.nodes[id].process
		process.Pause()
		return process.Resume
	}},
	{"power-loss", func(s *simulation, id block.NodeID) func() {
		s.Hosts[id].PowerOff()
		return func() { s.startNode(id) }
	}},
	{"cut", func(s *simulation, _ block.NodeID) func() {
		s.Network.Cut()
		return s.Network.Heal
	}},
	{"one-way-cut", func(s *simulation, id block.NodeID) func() {
		s.Network.CutFrom(id)
		return s.Network.Heal
	}},
	{"isolation", func(s *simulation, id block.NodeID) func() {
		s.Network.Cut()
		s.Witness.SetReachable(id, false)
		return func() {
			s.Network.Heal()
			s.Witness.SetReachable(id, true)
		}
	}},
	{"resets", func(s *simulation, _ block.NodeID) func() {
		for range 3 {
			s.Network.ResetRandomConnection()
		}
		return func() {}
	}},
	{"bit-flips", func(s *simulation, _ block.NodeID) func() {
		s.Network.BitFlipRate = 0.02
		return func() { s.Network.BitFlipRate = 0 }
	}},
	{"disk-failure", func(s *simulation, id block.NodeID) func() {
		s.Hosts[id].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteErrorRate: 1}
		return func() { s.Hosts[id].Disk.Faults = world.DiskFaults{} }
	}},
	{"disk-hang", func(s *simulation, id block.NodeID) func() {
		s.Hosts[id].Disk.SetHung(true)
		return func() { s.Hosts[id].Disk.SetHung(false) }
	}},
}

func findFault(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

// losesCache reports that the fault can lose unflushed writes on its node.
func (f fault) losesCache() bool { return f.name == "power-loss" || f.name == "disk-failure" }

// startSwitchover moves the role, and no VM.
func (s *simulation) startSwitchover(done func(error)) {
	if n := s.nodes[s.getPrimary()]; s.isUp(n.id) {
		s.Tracef("%s: switchover", n.id)
		n.startCommand(func(t *task.Task) error { return n.pair.ExchangeRoles(t, admin.RoleOnly, admin.Operation{}) }, done)
	}
}

// submitBursts puts requests of all clients in flight.
func (s *simulation) submitBursts() {
	for _, p := range s.processes {
		if p.isAlive() && p.vm != nil {
			p.submitBurst(s.Random.IntN(8))
		}
	}
}

// requireRecovery follows the end of all faults. The VMs must run once each, with all their writes, on equal copies.
func (s *simulation) requireRecovery() {
	s.storage.getDelay, s.storage.getStoreError = nil, nil
	for _, p := range s.processes {
		if p.vm == nil {
			p.exit()
		}
	}
	isStable := func() bool {
		s.startNode(nodeA)
		s.startNode(nodeB)
		return s.isInSync() && s.Now()-s.oracle.unhealthyAt > reactionTime && s.areVMsSettled()
	}
	s.waitUntil("recovered", isStable)
	for _, defined := range s.vms {
		defined.isIdle = true
	}
	for _, p := range s.processes {
		p.isIdle = true
	}
	s.waitUntil("read by all VMs", func() bool { return isStable() && !slices.ContainsFunc(s.vms, s.failsToRead) })
	s.waitUntil("free of requests", func() bool {
		return !slices.ContainsFunc(s.processes, func(p *process) bool { return p.isAlive() && p.hasRequests() })
	})
	s.waitUntil("free of buffers, with equal images", func() bool { return s.arePoolsEmpty() && s.areImagesEqual() })
}

// failsToRead reads the whole volumes, through the VM or else through a tool. It is true if their client has ended.
func (s *simulation) failsToRead(defined *vm) bool {
	for index, v := range defined.volumes {
		p := s.findRunning(defined)
		if p == nil {
			requireNoError(s.runTask(func(t *task.Task) (err error) {
				p, err = s.hosts[s.getPrimary()].startTool(t, holder.PlainTool, block.Token{}, v)
				return err
			}))
			defer p.exit()
			index = 0
		}
		for offset := int64(0); offset < guestSize; offset += block.MaxChunkSize {
			if p.waitForRequest(p.disks[index].submitRequest(block.OpRead, offset, block.MaxChunkSize)) != nil {
				return true
			}
		}
	}
	return false
}

// arePoolsEmpty checks the Routers' pools, and those of the volumes.
func (s *simulation) arePoolsEmpty() bool {
	for _, pool := range slices.Concat(s.nodes[nodeA].pools, s.nodes[nodeB].pools) {
		if usedBytes, _ := pool.GetUsage(); usedBytes != 0 {
			return false
		}
	}
	return true
}

func (s *simulation) areImagesEqual() bool {
	for _, v := range s.volumes {
		path := "/volumes/" + v.name + ".img"
		for index := range int64(guestSize / block.Size) {
			a, b := s.Hosts[nodeA].Disk, s.Hosts[nodeB].Disk
			if !bytes.Equal(a.GetCurrentBlock(path, index), b.GetCurrentBlock(path, index)) {
				return false
			}
		}
	}
	return true
}

// delayRequests keeps some started requests from the volume for up to maximum.
func (s *simulation) delayRequests(rate float64, maximum time.Duration) {
	s.storage.getDelay = func(*block.Request) time.Duration {
		if !s.DrawBool(rate) {
			return 0
		}
		return s.drawDuration(100*time.Microsecond, maximum)
	}
}
