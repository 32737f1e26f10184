package campaign

import (
	"context"
	"fmt"
	"syscall"

	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

// diskFaults are node faults that need a build with the tag powerloss.
var diskFaults = map[string]func(p *pair, faultyNode *node){
	"failing-writes":              func(p *pair, faultyNode *node) { failDisk(p, faultyNode, powerloss.FailingWrites) },
	"failing-syncs":               func(p *pair, faultyNode *node) { failDisk(p, faultyNode, powerloss.FailingSyncs) },
	"full-disk":                   func(p *pair, faultyNode *node) { failDisk(p, faultyNode, powerloss.FullDisk) },
	"hung-disk":                   func(p *pair, faultyNode *node) { failDisk(p, faultyNode, powerloss.HungDisk) },
	"failing-syncs-and-kill-both": failSyncsAndKillBoth,
	"failing-reads":               failReads,
	// The image must hold the acknowledged writes in flush order, although the disk reorders its operations.
	"slow-disk": func(p *pair, faultyNode *node) {
		p.setDiskFault(faultyNode, powerloss.Fault{Kind: powerloss.SlowDisk})
		p.sleepBetween(200, 1000)
		p.waitForWrites()
		p.crashNodes(syscall.SIGKILL, faultyNode)
		p.startNodes(faultyNode)
		p.sleepBetween(0, 500)
		p.setDiskFault(faultyNode, powerloss.Fault{})
	},
}

// powerFaults are pair faults that need a build with the tag powerloss.
var powerFaults = map[string]func(p *pair){
	"power-loss-everywhere": func(p *pair) {
		loseAllPower(p)
		restartInRandomOrder(p, true)
		requireReadableBlocks(p)
	},
	// One node is lost as soon as the pair is in sync, while it may still compare the regions that were being written.
	"power-loss-everywhere-and-kill": func(p *pair) {
		loseAllPower(p)
		restartInRandomOrder(p, true)
		p.waitForWitnessRecord()
		p.waitUntilInSync()
		lostNode := p.drawNode()
		p.stopNodes(syscall.SIGKILL, lostNode)
		serveAlone(p)
		p.startNodes(lostNode)
		requireReadableBlocks(p)
	},
	// The survivor makes each write durable, so this power loss excuses no lost write.
	"power-loss-degraded": func(p *pair) {
		excluded, stopsWitness := p.drawNode(), p.drawBool()
		p.crashNodes(p.drawStopSignal(), excluded)
		serveAlone(p)
		p.stopDaemons(syscall.SIGKILL, excluded.peer)
		p.losePower(excluded.peer)
		if p.drawBool() {
			p.completeAndCheckImages(excluded.peer)
		}
		if stopsWitness {
			p.stopProcess(&p.witness, syscall.SIGKILL)
		}
		restartInRandomOrder(p, stopsWitness)
		requireReadableBlocks(p)
	},
}

func loseAllPower(p *pair) {
	p.checkImagesAfterStop(func() {
		p.stopProcess(&p.witness, syscall.SIGKILL)
		p.stopDaemons(syscall.SIGKILL, p.nodes[:]...)
		p.losePower(p.nodes[:]...)
	}, p.nodes[:]...)
}

func restartInRandomOrder(p *pair, startsWitness bool) {
	starts := []func(){func() { p.startNodes(p.nodes[0]) }, func() { p.startNodes(p.nodes[1]) }}
	if startsWitness {
		starts = append(starts, func() { p.startProcess(&p.witness) })
	}
	for _, index := range p.random.Perm(len(starts)) {
		p.sleepBetween(0, []int{100, 4000}[p.random.IntN(2)])
		starts[index]()
	}
}

// requireReadableBlocks requires that every written block is readable as soon as the pair is in sync.
func requireReadableBlocks(p *pair) {
	p.waitUntilInSync()
	p.runStep("drain the guests", p.load.pause)
	p.runStep("read the working set", p.load.readWorkingSets)
	p.load.resume()
}

// setDiskFault affects only a build with the tag powerloss.
func (p *pair) setDiskFault(server *node, fault powerloss.Fault) {
	p.runStep(fmt.Sprintf("set the disk fault of %s to %+v", server.name, fault), func(context.Context) error {
		return powerloss.SetFault(server.config, fault)
	})
}

// failDisk requires the peer to exclude faultyNode and to serve while the fault lasts. The faulty node then
// returns without a restart, or is killed before its disk recovers, or is stopped after that.
func failDisk(p *pair, faultyNode *node, kind powerloss.FaultKind) {
	term := p.waitUntilInSync()
	p.setDiskFault(faultyNode, powerloss.Fault{Kind: kind, ImagesOnly: p.drawBool()})
	p.waitUntil("the peer has excluded "+faultyNode.name, func(ctx context.Context) error {
		status, err := faultyNode.peer.admin.GetStatus(ctx)
		if err == nil && (!status.Serving || status.Term == term) {
			return fmt.Errorf("node %s is %s and %s in term %d, serving %t", status.Node, status.Role, status.State, status.Term, status.Serving)
		}
		return err
	})
	serveAlone(p)
	switch p.random.IntN(3) {
	case 0:
		p.setDiskFault(faultyNode, powerloss.Fault{})
	case 1:
		p.stopNodes(syscall.SIGKILL, faultyNode)
		p.setDiskFault(faultyNode, powerloss.Fault{})
		p.startNodes(faultyNode)
	case 2:
		p.setDiskFault(faultyNode, powerloss.Fault{})
		p.stopNodes(syscall.SIGTERM, faultyNode)
		p.startNodes(faultyNode)
	}
}

// failReads makes the cold range of faultyNode's images unreadable, and a part of the extent before it. The pair must
// serve those blocks from the peer. The peer's copy is then damaged, and must not replace the unreadable one.
func failReads(p *pair, faultyNode *node) {
	const end = history.ColdOffset + history.ColdLength
	start := []int64{0, p.random.Int64N(history.ColdOffset/history.BlockSize) * history.BlockSize}[p.random.IntN(2)]
	p.expected.Unreadable = map[history.Damage]bool{}
	for _, volume := range p.load.volumes {
		for offset := start; offset < end; offset += history.BlockSize {
			// Verify does not read holes, and only the cold range is certain to have none.
			p.expected.Unreadable[history.Damage{Volume: volume.name, Node: faultyNode.name, Offset: offset}] = offset >= history.ColdOffset
		}
	}
	term := p.waitUntilInSync()
	p.setDiskFault(faultyNode, powerloss.Fault{Kind: powerloss.FailingReads, ImagesOnly: true, Offset: start, Length: end - start})
	if p.sleepBetween(200, 1000); p.random.IntN(3) == 0 {
		pauseNode(p, p.drawNode(), func() { serveAlone(p) })
	}
	p.waitForWrites()
	p.runStep("drain the guests", p.load.pause)
	// If the peer was excluded, the unreadable copy is the only one of the writes that it missed.
	if p.waitUntilInSync() == term {
		p.runStep("read the working set", p.load.readWorkingSets)
	}
	p.load.resume()
	p.runVerify()
	p.damageBlocks(faultyNode.peer, history.ColdOffset, history.ColdLength)
	p.runVerify()
	p.setDiskFault(faultyNode, powerloss.Fault{})
	p.runVerify()
}

// failSyncsAndKillBoth kills both daemons after faultyNode has lost acknowledged writes. It could store
// that neither on its disk nor in the witness, so only the tails of the logs say which copy is complete.
func failSyncsAndKillBoth(p *pair, faultyNode *node) {
	p.cutWitness(bothDirections, p.nodes[:]...)
	p.setDiskFault(faultyNode, powerloss.Fault{Kind: powerloss.FailingSyncs})
	p.waitUntil("the nodes have disconnected", func(ctx context.Context) error {
		status, err := faultyNode.peer.admin.GetStatus(ctx)
		if err == nil && status.PeerConnected {
			return fmt.Errorf("node %s is still connected to its peer", status.Node)
		}
		return err
	})
	p.sleepBetween(0, []int{10, 1500}[p.random.IntN(2)])
	p.stopDaemons(syscall.SIGKILL, p.nodes[:]...)
	p.setDiskFault(faultyNode, powerloss.Fault{})
	p.restoreNetwork()
	p.startNodes(p.nodes[:]...)
}
