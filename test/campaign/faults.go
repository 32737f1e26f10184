package campaign

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

// Durations in this file are milliseconds, chosen around the default peer_timeout (500)
// and takeover_timeout (3,000). Every fault ends with all processes running and the network restored.

// nodeFaults are injected once with the primary as faulty node, and once with the secondary.
var nodeFaults = map[string]func(p *pair, faultyNode *node){
	"kill-quick": func(p *pair, faultyNode *node) { restartQuickly(p, faultyNode, syscall.SIGKILL) },
	"stop-quick": func(p *pair, faultyNode *node) { restartQuickly(p, faultyNode, syscall.SIGTERM) },
	"kill-late":  func(p *pair, faultyNode *node) { restartLate(p, faultyNode, syscall.SIGKILL) },
	"stop-late":  func(p *pair, faultyNode *node) { restartLate(p, faultyNode, syscall.SIGTERM) },
	// The peer receives no reset, as when the faulty node's machine dies.
	"kill-silent": func(p *pair, faultyNode *node) {
		p.checkImagesAfterStop(func() {
			p.cutLink()
			p.stopNodesSilently(syscall.SIGKILL, faultyNode)
		}, faultyNode)
		serveAlone(p)
		p.restoreNetwork()
		p.startNodes(faultyNode)
	},
	// The faulty node dies amid a flush, behind which later writes wait.
	"kill-amid-sync": func(p *pair, faultyNode *node) {
		p.setDiskFault(faultyNode, powerloss.Fault{Kind: powerloss.SlowSyncs})
		p.sleepBetween(200, 600)
		p.crashNodes(syscall.SIGKILL, faultyNode)
		p.setDiskFault(faultyNode, powerloss.Fault{})
		p.startNodes(faultyNode)
	},
	"pause-short": func(p *pair, faultyNode *node) { pauseNode(p, faultyNode, func() { p.sleepBetween(50, 1200) }) },
	"pause-long":  func(p *pair, faultyNode *node) { pauseNode(p, faultyNode, func() { serveAlone(p) }) },
	"cut-from": func(p *pair, faultyNode *node) {
		p.cutFrom(faultyNode)
		p.sleepBetween(100, 4000)
		p.restoreNetwork()
	},
	"isolate": func(p *pair, faultyNode *node) {
		p.cutWitness(bothDirections, faultyNode)
		p.cutLink()
		serveAlone(p)
		p.restoreNetwork()
	},
	// The faulty node's swap takes effect, but it does not learn so.
	"lose-witness-replies": func(p *pair, faultyNode *node) {
		p.cutLink()
		p.sleepBetween(350, 600)
		p.cutWitness([]Direction{FromTarget}, faultyNode)
		p.sleepBetween(200, 3500)
		p.restoreNetwork()
	},
	"empty-disk": func(p *pair, faultyNode *node) {
		p.crashNodes(p.drawStopSignal(), faultyNode)
		p.emptyDisk(faultyNode)
		if p.drawBool() {
			serveAlone(p)
		}
		p.startNodes(faultyNode)
	},
	"old-disk":          func(p *pair, faultyNode *node) { restoreOldDisk(p, faultyNode, p.restorePaths) },
	"old-disk-in-place": func(p *pair, faultyNode *node) { restoreOldDisk(p, faultyNode, p.overwritePaths) },
	"old-image":         func(p *pair, faultyNode *node) { restoreOldImages(p, faultyNode, p.load.resume) },
	// No request meets an old block, so only the check after the start can find them.
	"old-image-idle":         func(p *pair, faultyNode *node) { restoreOldImages(p, faultyNode, func() {}) },
	"second-fault-on-rejoin": injectSecondFault,
	"kill-and-old-image": func(p *pair, faultyNode *node) {
		killAndRestoreImages(p, faultyNode, func() {
			if p.drawBool() {
				serveAlone(p)
			}
		})
	},
	// The peer loses what it held only in memory.
	"peer-restart-and-old-image": func(p *pair, faultyNode *node) {
		killAndRestoreImages(p, faultyNode, func() {
			serveAlone(p)
			p.stopNodes(syscall.SIGTERM, faultyNode.peer)
			p.startNodes(faultyNode.peer)
		})
	},
}

var pairFaults = map[string]func(p *pair){
	"kill-both": func(p *pair) { restartBoth(p, syscall.SIGKILL) },
	"stop-both": func(p *pair) { restartBoth(p, syscall.SIGTERM) },
	"cut-link-short": func(p *pair) {
		p.cutLink()
		p.sleepBetween(20, 800)
		p.restoreNetwork()
	},
	"cut-link-long": func(p *pair) {
		p.cutLink()
		p.waitForWrites()
		p.sleepBetween(0, 3500)
		p.restoreNetwork()
	},
	"lose-packets": func(p *pair) {
		p.setLossRate([]float64{0.001, 0.01, 0.05}[p.random.IntN(3)])
		p.sleepBetween(500, 2500)
		p.waitForWrites()
		p.setLossRate(0)
	},
	"reset-link": func(p *pair) {
		for range 1 + p.random.IntN(4) {
			p.logger.Info("reset the link")
			p.nodes[0].peerProxy.Reset()
			p.nodes[1].peerProxy.Reset()
			p.sleepBetween(0, 200)
		}
	},
	"reset-connection": func(p *pair) {
		for range 1 + p.random.IntN(4) {
			p.disturbConnection((*connection).reset)
			p.sleepBetween(0, 200)
		}
	},
	// The other connections between the nodes continue.
	"cut-connection": func(p *pair) {
		p.disturbConnection(func(target *connection) {
			target.setBlocked(true)
			if p.sleepBetween(20, 800); p.drawBool() {
				p.waitForWrites()
			}
			if p.drawBool() {
				target.reset()
			}
			target.setBlocked(false)
		})
	},
	"cut-witness": func(p *pair) {
		p.cutWitness(bothDirections, p.nodes[:]...)
		p.sleepBetween(500, 3000)
		p.waitForWrites()
		p.restoreNetwork()
	},
	"cut-everything": func(p *pair) { cutEverything(p, 1000, 4500) },
	// The cut outlasts io_hold_timeout, so that requests fail.
	"cut-everything-long": func(p *pair) { cutEverything(p, 16000, 17000) },
	"kill-witness": func(p *pair) {
		p.stopProcess(&p.witness, syscall.SIGKILL)
		p.sleepBetween(0, 2000)
		p.waitForWrites()
		p.startProcess(&p.witness)
		p.waitForWitnessRecord()
	},
	"kill-witness-and-node": func(p *pair) {
		faultyNode := p.drawNode()
		p.checkImagesAfterStop(func() {
			p.stopProcess(&p.witness, syscall.SIGKILL)
			p.stopNodes(syscall.SIGKILL, faultyNode)
		}, faultyNode)
		p.requireNoWrites(func() { p.sleepBetween(500, 4000) })
		p.startNodes(faultyNode)
		// Two nodes that reconnect resume without the witness, unless one has rebooted.
		if !p.hasLostPower {
			p.waitForWrites()
		}
		p.startProcess(&p.witness)
		p.waitForWitnessRecord()
	},
	"empty-witness": func(p *pair) { p.restartWitness(p.removePaths) },
	// The restored record predates an exclusion, and the excluded node returns without a link to the survivor.
	"old-witness": func(p *pair) {
		p.backUpWitness()
		stale := p.drawNode()
		p.crashNodes(p.drawStopSignal(), stale)
		serveAlone(p)
		p.cutLink()
		p.restartWitness(p.restorePaths)
		p.startNodes(stale)
		p.sleepBetween(4000, 5000)
		p.waitForWrites()
		p.restoreNetwork()
	},
	// Only the restored record could let the excluded node serve.
	"old-witness-and-stale-node": func(p *pair) {
		p.backUpWitness()
		// A node that stops cleanly or loses power would need its peer anyway.
		stale := p.drawNode()
		p.checkImagesAfterStop(func() { p.stopDaemons(syscall.SIGKILL, stale) }, stale)
		startStaleNode(p, stale, func() { p.restartWitness(p.restorePaths) })
		p.confirmLostRecord(p.nodes[stale.config.Node.Peer()])
	},
	"start-stale-node": func(p *pair) {
		stale := p.drawNode()
		p.crashNodes(p.drawStopSignal(), stale)
		startStaleNode(p, stale, func() {})
	},
	"promote-survivor":            func(p *pair) { promoteSurvivor(p, p.drawNode()) },
	"promote-wrong-node-first":    func(p *pair) { promoteWrongNodeFirst(p, p.drawNode()) },
	"promote-stale-node":          func(p *pair) { promoteStaleNode(p, p.drawNode()) },
	"promote-equal-copy":          promoteEqualCopy,
	"promote-beside-serving-peer": promoteBesideServingPeer,
	"isolate-long-timeout":        isolateWithLongTimeout,
	"switchover":                  (*pair).switchOver,
	"move-role":                   moveRoleRepeatedly,
	"disturb-role-change":         disturbRoleChange,
	"disturb-migration":           disturbMigration,
	"kill-clients":                killClients,
	"cancel-switchover":           cancelSwitchover,
	"cancel-verify":               cancelVerify,
	"cancel-volume-commands":      cancelVolumeCommands,
	"damage-read-blocks": func(p *pair) {
		p.damageBlocks(p.drawNode(), history.ColdOffset, history.ColdLength)
		p.sleepBetween(0, 1000)
		p.runVerify()
	},
	"damage-unwritten-blocks": func(p *pair) {
		p.damageBlocks(p.drawNode(), history.UnusedOffset, history.ExtentSize/2)
		p.runVerify()
	},
	// The guests pause, since a write would remove the divergence before any cycle reached it.
	"damage-written-blocks": func(p *pair) {
		p.runStep("drain the guests", p.load.pause)
		p.damageBlocks(p.drawNode(), p.options.Layout.GetExtentOffset(p.random.Int64N(p.options.Layout.ExtentCount)), history.ExtentSize)
		p.runVerify()
		p.load.resume()
	},
}

var faults = func() map[string]func(*pair) {
	all := buildFaults(nodeFaults, diskFaults)
	maps.Copy(all, powerFaults)
	return all
}()

// buildFaults returns pairFaults, and each fault of tables once for each role of its faulty node.
func buildFaults(tables ...map[string]func(*pair, *node)) map[string]func(*pair) {
	all := maps.Clone(pairFaults)
	for _, table := range tables {
		for kind, inject := range table {
			all[kind+"-primary"] = func(p *pair) { inject(p, p.primary) }
			all[kind+"-secondary"] = func(p *pair) { inject(p, p.secondary) }
		}
	}
	return all
}

// ListFaultKinds returns the sorted names of the faults that apply with or without Options.PowerLoss.
func ListFaultKinds(hasPowerLoss bool) []string {
	if !hasPowerLoss {
		return slices.Sorted(maps.Keys(buildFaults(nodeFaults)))
	}
	return slices.Sorted(maps.Keys(faults))
}

// runFault injects one fault under load, waits for recovery, and checks every promise. It
// returns the longest guest stall.
func (p *pair) runFault(kind string) time.Duration {
	p.sleepBetween(50, 300)
	p.waitUntilInSync()
	if p.ctx.Err() != nil {
		return 0
	}
	p.logger.Info("=== " + kind)
	if p.options.secondaryDiskFault.Kind == "" {
		p.placeGuests()
	}
	inject := func() {
		p.startBurstSometimes()
		if fault := p.options.secondaryDiskFault; fault.Kind != "" {
			p.setDiskFault(p.secondary, fault)
			p.waitForWrites()
		}
		faults[kind](p)
		p.waitUntilInSync()
		p.waitForWrites()
	}
	if percent := p.options.SavedVMPercent; percent > 0 && p.saves.random.IntN(100) < percent {
		p.runBesideSavedVM(inject)
	} else {
		inject()
	}
	return p.checkPromises()
}

// startBurstSometimes starts measuring stalls, and in one case of three returns amid a burst.
func (p *pair) startBurstSometimes() {
	p.longestStall.Store(0)
	if p.random.IntN(3) == 0 {
		p.logger.Info("start a burst")
		p.load.startBurst()
		p.sleepBetween(10, 100)
	}
}

// serveAlone waits until the survivor serves, and lets it get ahead of its peer.
func serveAlone(p *pair) {
	p.waitForWrites()
	p.sleepBetween(100, 800)
}

func restartQuickly(p *pair, faultyNode *node, signal syscall.Signal) {
	p.crashNodes(signal, faultyNode)
	p.sleepBetween(0, 500)
	p.startNodes(faultyNode)
}

func restartLate(p *pair, faultyNode *node, signal syscall.Signal) {
	p.crashNodes(signal, faultyNode)
	serveAlone(p)
	p.startNodes(faultyNode)
}

func restartBoth(p *pair, signal syscall.Signal) {
	p.crashNodes(signal, p.nodes[:]...)
	first := p.drawNode()
	p.startNodes(first)
	p.sleepBetween(0, []int{100, 4000}[p.random.IntN(2)])
	p.startNodes(first.peer)
}

// isolateWithLongTimeout gives the primary timeouts that outlast the takeover, so that only the lease stops its reads.
func isolateWithLongTimeout(p *pair) {
	faultyNode := p.primary
	settings := *faultyNode.config
	settings.PeerTimeout, settings.TakeoverTimeout = 7*time.Second, 14*time.Second
	if p.reconfigureNode(faultyNode, &settings); faultyNode != p.primary {
		p.switchOver()
	}
	p.waitUntilInSync()
	p.waitForWrites()
	// The guests pause until the takeover, or the faulty node's reads would wait behind its unfinished writes.
	p.runStep("drain the guests", p.load.pause)
	p.cutWitness(bothDirections, faultyNode)
	p.cutLink()
	p.sleepBetween(3500, 3500)
	p.load.resume()
	serveAlone(p)
	p.restoreNetwork()
	p.reconfigureNode(faultyNode, faultyNode.config)
}

func cutEverything(p *pair, minimum, maximum int) {
	p.cutWitness(bothDirections, p.nodes[:]...)
	p.cutLink()
	p.requireNoWrites(func() { p.sleepBetween(minimum, maximum) })
	p.restoreNetwork()
}

func pauseNode(p *pair, faultyNode *node, during func()) {
	p.signalProcess(&faultyNode.process, syscall.SIGSTOP)
	during()
	p.signalProcess(&faultyNode.process, syscall.SIGCONT)
}

// startStaleNode starts the stopped node stale once it lacks writes, and while the survivor is down.
func startStaleNode(p *pair, stale *node, whileStopped func()) {
	serveAlone(p)
	signal := p.drawStopSignal()
	p.stopNodes(signal, stale.peer)
	if signal == syscall.SIGTERM {
		// A clean stop leaves complete images.
		p.load.retainVersions()
		p.checkStoppedImages(history.ImageOptions{}, stale.peer)
	} else if p.drawBool() {
		p.completeAndCheckImages(stale.peer)
	}
	whileStopped()
	p.startNodes(stale)
	p.requireNoWrites(func() { p.sleepBetween(4000, 5000) })
	p.startNodes(stale.peer)
}

// injectSecondFault disturbs the resync of target, which was excluded and may have lost its disk.
func injectSecondFault(p *pair, target *node) {
	p.crashNodes(syscall.SIGKILL, target)
	p.waitForWrites()
	p.load.startBurst()
	if p.sleepBetween(100, 500); p.random.IntN(3) == 0 {
		p.emptyDisk(target)
	}
	p.startNodes(target)
	p.waitUntil("the nodes are connected", func(ctx context.Context) error {
		status, err := target.admin.GetStatus(ctx)
		if err == nil && !status.PeerConnected {
			return fmt.Errorf("node %s has the problems %q", target.name, status.Problems)
		}
		return err
	})
	p.sleepBetween(0, []int{10, 100}[p.random.IntN(2)])
	switch faultyNode := p.drawNode(); p.random.IntN(6) {
	case 0, 1:
		p.stopNodes(p.drawStopSignal(), faultyNode)
		p.sleepBetween(0, []int{300, 4000}[p.random.IntN(2)])
		p.startNodes(faultyNode)
	case 2:
		p.stopNodes(syscall.SIGKILL, p.nodes[:]...)
		p.startNodes(faultyNode)
		p.sleepBetween(0, 4000)
		p.startNodes(faultyNode.peer)
	case 3:
		pauseNode(p, faultyNode, func() { p.sleepBetween(100, 4000) })
	case 4:
		p.cutLink()
		p.sleepBetween(100, 4000)
		p.restoreNetwork()
	case 5:
		p.cutWitness(bothDirections[p.random.IntN(2):], faultyNode)
		p.sleepBetween(100, 1000)
		p.cutLink()
		p.sleepBetween(100, 4000)
		p.restoreNetwork()
	}
}
