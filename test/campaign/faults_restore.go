package campaign

import (
	"syscall"
	"time"
)

// This file holds the faults in which a node returns with an earlier state of its disk or its images.

// backUpAndRejoin backs up paths of faultyNode, and returns when it has served for up to 3 s in its former role.
func backUpAndRejoin(p *pair, faultyNode *node, paths []string) {
	wasPrimary := faultyNode == p.primary
	p.crashNodes(p.drawStopSignal(), faultyNode)
	p.backUpPaths(paths...)
	p.startNodes(faultyNode)
	if p.waitUntilInSync(); (faultyNode == p.primary) != wasPrimary {
		p.switchOver()
	}
	p.waitForWrites()
	p.sleepBetween(0, []int{100, 3000}[p.random.IntN(2)])
}

func restoreOldDisk(p *pair, faultyNode *node, restore func(paths ...string)) {
	backUpAndRejoin(p, faultyNode, p.listDiskDirectories(faultyNode))
	p.startBurstSometimes()
	p.crashNodes(p.drawStopSignal(), faultyNode)
	p.restoreNodePaths(faultyNode, p.listDiskDirectories(faultyNode), restore)
	if p.drawBool() {
		serveAlone(p)
	}
	p.startNodes(faultyNode)
	checkRestoredNode(p, faultyNode)
}

// restoreOldImages restores the named images of a node that was stopped cleanly while idle. Its
// metadata stays intact and has no dirty block, so the check of the image must expose the restore.
func restoreOldImages(p *pair, faultyNode *node, afterStart func()) {
	backUpAndRejoin(p, faultyNode, p.listNamedImages(faultyNode))
	p.runStep("drain the guests", p.load.pause)
	// After two checkpoints, neither node remembers a write as unfinished.
	p.sleepBetween(5000, 5000)
	term := p.waitUntilInSync()
	p.longestStall.Store(0)
	p.crashNodes(syscall.SIGTERM, faultyNode)
	p.restoreNodePaths(faultyNode, p.listNamedImages(faultyNode), p.restorePaths)
	p.startNodes(faultyNode)
	afterStart()
	checkRestoredImages(p, faultyNode, term)
}

// killAndRestoreImages restores the named images of a node that was killed under load, and
// whose stored dirty set is therefore outdated.
func killAndRestoreImages(p *pair, faultyNode *node, whileStopped func()) {
	backUpAndRejoin(p, faultyNode, p.listNamedImages(faultyNode))
	term := p.waitUntilInSync()
	p.longestStall.Store(0)
	p.crashNodes(syscall.SIGKILL, faultyNode)
	p.restoreNodePaths(faultyNode, p.listNamedImages(faultyNode), p.restorePaths)
	whileStopped()
	p.startNodes(faultyNode)
	checkRestoredImages(p, faultyNode, term)
}

// checkRestoredImages follows a restore in term. On a busy host, restored may exclude a peer that answers too late,
// and readmit it, which takes two terms. Inherent limit 4 applies meanwhile.
func checkRestoredImages(p *pair, restored *node, term uint64) {
	currentTerm := p.waitUntilInSync()
	p.expected.HasRestoredNodeServedAlone = p.primary == restored && currentTerm >= term+2
	checkRestoredNode(p, restored)
}

// checkRestoredNode requires correct images as soon as the pair claims to have checked them, before any
// read or requested verify can repair them. It then makes restored the primary, and reads the whole working set.
func checkRestoredNode(p *pair, restored *node) {
	p.waitUntilInSync()
	p.runStep("drain the guests", p.load.pause)
	p.waitUntilProven()
	p.expected.ProvenTime = time.Now()
	p.checkImages()
	for p.waitUntilInSync(); p.primary != restored && p.ctx.Err() == nil; p.waitUntilInSync() {
		p.switchOver()
	}
	p.runStep("read the working set from "+restored.name, p.load.readWorkingSets)
	p.load.resume()
}
