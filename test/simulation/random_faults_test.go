package simulation

import (
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/test/simulation/world"
)

// This file draws the parameters of each fault of TestRandomFaults.

// listProcessFaults returns the faults that destroy no synced data.
func (r *checkedRun) listProcessFaults() []fault {
	var witnessBackups []membership.Snapshot
	backUpWitness := func(block.NodeID) { witnessBackups = append(witnessBackups, r.Witness.GetSnapshot()) }
	backUpWitness(nodeA)
	return []fault{
		r.crash, r.crashAndRestart, r.cutPower, r.stop, r.pause, r.switchOver, r.changeExtraVolume, r.isolate,
		r.failBothNodes, r.failDisk, r.stallImage, r.failManyRequests, r.restartAll, backUpWitness,
		func(block.NodeID) { r.Network.Cut() },
		r.Network.CutFrom,
		func(block.NodeID) { r.Network.ResetRandomConnection() },
		func(block.NodeID) { r.Network.BitFlipRate = 0.02 },
		func(block.NodeID) { r.Witness.SetDown(true) },
		func(id block.NodeID) { r.Witness.SetReachable(id, false) },
		func(block.NodeID) {
			r.Witness.Faults = world.WitnessFaults{LostRequestRate: 0.1, LostReplyRate: 0.1, LateCommitRate: 0.3}
		},
		func(block.NodeID) { r.Witness.Restart() },
		func(block.NodeID) { r.Witness.Wipe() },
		func(block.NodeID) { r.Witness.Restore(drawElement(r.simulation, witnessBackups)) },
		func(block.NodeID) { r.isIdle = !r.isIdle },
		func(id block.NodeID) {
			if !r.hasExchangedImages[id] {
				r.takeBackup(id)
			}
		},
	}
}

func (r *checkedRun) listStorageFaults() []fault {
	return []fault{
		r.damageRandomBlocks, r.damageRandomBlocks, r.damageRandomBlocks, r.failRandomReads, r.redirectRandomWrites,
		r.replaceRandomImage, r.replaceRandomStore, r.replaceRandomStore, r.damageRandomFile, r.damageRandomFile, r.damageRandomFile,
		r.exchangeImagesAndRestart, r.runRandomClone, r.cutRackPower, r.cutRackPower, r.restoreSoleMetadata, r.restoreBothStores,
	}
}

// healAll ends the faults of the network, the witness and the disks. Damage stays.
func (r *checkedRun) healAll(id block.NodeID) {
	r.heal(id)
	for _, host := range r.Hosts {
		host.Disk.RedirectWrite, host.Disk.GetExtraDelay = nil, nil
	}
}

// restartAll gives the next faults a pair that is catching up or in sync.
func (r *checkedRun) restartAll(id block.NodeID) {
	r.healAll(id)
	r.correctImages(id)
	r.restart(id)
	r.restart(id.Peer())
}

// failBothNodes ends both processes at about the same time, each in its own way.
func (r *checkedRun) failBothNodes(id block.NodeID) {
	endings := []fault{r.crash, r.cutPower}
	r.inject(drawElement(r.simulation, endings), id)
	r.RunFor(time.Duration(r.Random.Int64N(int64(time.Millisecond))))
	r.inject(drawElement(r.simulation, endings), id.Peer())
}

// failDisk makes a disk hang, slow down, fill up, or fail writes or syncs.
func (r *checkedRun) failDisk(id block.NodeID) {
	disk := r.Hosts[id].Disk
	switch r.Random.IntN(5) {
	case 0:
		disk.SetHung(true)
	case 1:
		disk.Faults.ExtraDelay = world.Delay{Min: time.Millisecond, Max: 100 * time.Millisecond}
	case 2:
		disk.Faults.IsFull = true
	case 3:
		disk.Faults.WriteErrorRate = 0.05
	case 4:
		disk.Faults.SyncErrorRate = 0.05
	}
	r.Tracef("%s: the disk has the faults %+v", id, disk.Faults)
}

// failManyRequests sometimes gives a failing disk, or two, a guest that repeats its requests many times.
func (r *checkedRun) failManyRequests(id block.NodeID) {
	r.failDisk(id)
	if r.DrawBool(0.5) {
		r.Hosts[id.Peer()].Disk.Faults = r.Hosts[id].Disk.Faults
	}
	if r.DrawBool(0.03) {
		r.repeatWrite(drawElement(r.simulation, r.oracle.blocks[volumeNames[0]]), 2000, 10*time.Second)
	}
}

// repeatWrite writes b count times through the primary, or for as long as timeout. It returns how many writes failed.
func (r *checkedRun) repeatWrite(b *blockState, count int, timeout time.Duration) (errorCount int) {
	a := r.nodes[r.record.Primary].attachments[b.volume]
	if a == nil {
		return 0
	}
	var submitNext func()
	submitNext = func() {
		request := &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size}
		if count <= 0 || a.isClosed {
			count = 0
			return
		}
		r.submit(a, request, func() {
			if request.Err != nil {
				errorCount++
			}
			count--
			a.Executor.Post(submitNext)
		})
	}
	a.Executor.Post(submitNext)
	r.RunUntil(timeout, func() bool { return count <= 0 })
	count = 0
	return errorCount
}

// cutRackPower cuts the power of both nodes. Blocks may be damaged or unreadable at their return, after which id may fail again.
func (r *checkedRun) cutRackPower(id block.NodeID) {
	if r.DrawBool(0.7) {
		r.restartAll(id)
		r.runUntilInSync(15 * time.Second)
		r.noteRecovery()
		r.startBurst()
	}
	r.cutBothPower()
	if r.DrawBool(0.6) {
		r.damageBlocks(drawElement(r.simulation, bothNodes))
	}
	if r.DrawBool(0.2) {
		r.failRandomReads(drawElement(r.simulation, bothNodes))
	}
	if r.DrawBool(0.2) && r.canLoseMetadata(id, 0) && !r.isRunning(id) {
		r.wipeStore(id, true)
	}
	r.restart(nodeA)
	r.restart(nodeB)
	if r.DrawBool(0.6) {
		r.RunUntil(15*time.Second, func() bool { return r.nodes[r.record.Primary].attachments[volumeNames[0]] != nil })
		r.runRandomDelay()
		drawElement(r.simulation, []fault{r.crash, r.cutPower, r.replaceRandomStore})(id)
		r.RunFor(time.Duration(r.Random.Int64N(int64(6 * time.Second))))
	}
}

// restoreSoleMetadata lets id serve alone, and then restores its metadata and empties the witness.
func (r *checkedRun) restoreSoleMetadata(id block.NodeID) {
	if r.hasExchangedImages[id] || r.oracle.nodes[id].hasLostMetadata() {
		return
	}
	b := r.takeBackup(id)
	r.runRandomDelay()
	r.crash(id.Peer())
	r.RunFor(time.Duration(r.Random.Int64N(int64(6 * time.Second))))
	r.endProcess(id)
	r.restoreMetadata(id, b)
	r.Witness.Wipe()
}

// restoreBothStores returns both nodes, or only their metadata, to earlier states.
func (r *checkedRun) restoreBothStores(id block.NodeID) {
	r.endProcess(id)
	r.endProcess(id.Peer())
	for _, holder := range bothNodes {
		restore := drawElement(r.simulation, []func(block.NodeID, backup){r.restoreMetadata, r.restoreStore})
		if b := drawElement(r.simulation, r.backups[holder]); r.canLoseMetadata(holder, b.time) {
			restore(holder, b)
		}
	}
}

// canLoseMetadata reports whether a node would still know the volumes once the metadata of id is that of backupTime,
// or gone for 0. A node without metadata cannot tell exchanged images apart.
func (r *checkedRun) canLoseMetadata(id block.NodeID, backupTime time.Duration) bool {
	peer := &r.oracle.nodes[id.Peer()]
	hasPeerBackup := peer.rolledBackTo > 0 && len(peer.lostFiles) == 0
	return !r.hasExchangedImages[id] && (backupTime > 0 || !peer.hasLostMetadata() || hasPeerBackup)
}

// damageStopped ends the process of id, and runs damage.
func (r *checkedRun) damageStopped(id block.NodeID, damage func()) {
	r.endProcess(id)
	if r.DrawBool(0.2) {
		r.endProcess(id.Peer())
	}
	if damage(); r.DrawBool(0.6) {
		r.restart(id)
	}
}

func (r *checkedRun) damageRandomBlocks(id block.NodeID) {
	if r.DrawBool(0.5) {
		r.damageBlocks(id)
	} else {
		r.damageStopped(id, func() { r.damageBlocks(id) })
	}
}

// damageBlocks damages a few blocks on id, and sometimes the same blocks on its peer.
func (r *checkedRun) damageBlocks(id block.NodeID) {
	for range 1 + r.Random.IntN(3) {
		b := drawElement(r.simulation, r.oracle.blocks[drawElement(r.simulation, volumeNames)])
		if r.DrawBool(0.7) {
			r.readOnlyBlocks = append(r.readOnlyBlocks, b) // Otherwise a guest would soon replace most damage.
		}
		for _, holder := range []block.NodeID{id, id.Peer()} {
			if r.Hosts[holder].Disk.GetSize(r.getPath(holder, b.volume)) == wideVolumeSize && (holder == id || r.DrawBool(0.15)) {
				drawElement(r.simulation, []func(block.NodeID, *blockState){r.flipBit, r.flipBit, r.markUnreadable})(holder, b)
			}
		}
	}
}

func (r *checkedRun) failRandomReads(id block.NodeID) {
	pathSuffix, rate := drawElement(r.simulation, []string{".img", ".img", ""}), drawElement(r.simulation, []float64{0.1, 1})
	limit := drawElement(r.simulation, []time.Duration{3 * time.Second, 30 * time.Second})
	r.failReads(id, pathSuffix, rate, time.Duration(r.Random.Int64N(int64(limit))))
	if r.DrawBool(0.5) {
		r.crashAndRestart(drawElement(r.simulation, bothNodes))
	}
}

func (r *checkedRun) redirectRandomWrites(id block.NodeID) {
	r.redirectWrites(id, 1+r.Random.IntN(4), r.DrawBool(0.4))
}

func (r *checkedRun) replaceRandomImage(id block.NodeID) {
	r.damageStopped(id, func() {
		volume, choice := drawElement(r.simulation, volumeNames), r.Random.IntN(6)
		switch {
		case r.hasExchangedImages[id] || r.Hosts[id].Disk.GetSize(getImagePath(volume)) < wideVolumeSize:
		case choice == 0:
			r.replaceImage(id, volume, (*world.Disk).ZeroFile)
		case choice > 2 || slices.Contains(r.namedVolumes, volume): // Only an operator can replace a device that is missing or too small.
			r.restoreImage(id, volume, drawElement(r.simulation, r.backups[id]))
		case choice == 1:
			r.replaceImage(id, volume, (*world.Disk).RemoveFile)
		default:
			r.replaceImage(id, volume, func(disk *world.Disk, path string) { disk.TruncateFile(path, wideVolumeSize/4) })
		}
	})
}

func (r *checkedRun) replaceRandomStore(id block.NodeID) {
	r.damageStopped(id, func() {
		b := drawElement(r.simulation, r.backups[id])
		switch choice := r.Random.IntN(5); {
		case !r.canLoseMetadata(id, b.time):
		case choice == 0:
			r.restoreMetadata(id, b)
		case choice <= 2:
			r.restoreStore(id, b)
		case r.canLoseMetadata(id, 0):
			r.wipeStore(id, r.DrawBool(0.5))
		}
	})
}

func (r *checkedRun) damageRandomFile(id block.NodeID) {
	kind := drawElement(r.simulation, fileDamages)
	damage := func() {
		existing := r.listMetadataPaths(id)
		if len(existing) == 0 {
			return
		}
		paths := []string{drawElement(r.simulation, existing)}
		if kind == exchangedFile {
			paths = append(paths, r.drawExchangePartner(existing, paths[0]))
		} else if twin := getTwinPath(paths[0]); slices.Contains(existing, twin) && r.DrawBool(0.15) {
			paths = append(paths, twin)
		}
		if r.canLoseMetadata(id, 0) || !r.oracle.wouldLoseFile(id, paths...) {
			r.damageFiles(id, kind, paths...)
		}
	}
	if kind == flippedFile && r.DrawBool(0.5) {
		damage()
	} else {
		r.damageStopped(id, damage)
	}
}

// drawExchangePartner prefers the file of another volume that has the type of path, since only its content is wrong.
func (r *checkedRun) drawExchangePartner(existing []string, path string) string {
	_, extension, _ := strings.Cut(path, ".")
	candidates := slices.DeleteFunc(slices.Clone(existing), func(other string) bool {
		_, otherExtension, _ := strings.Cut(other, ".")
		return other == path || otherExtension != extension
	})
	if len(candidates) == 0 {
		candidates = existing
	}
	return drawElement(r.simulation, candidates)
}

func (r *checkedRun) exchangeImagesAndRestart(id block.NodeID) {
	r.damageStopped(id, func() {
		// A node without metadata or without an image cannot know which is which.
		hasImages := !slices.ContainsFunc(volumeNames, func(name string) bool { return r.Hosts[id].Disk.GetSize(getImagePath(name)) < wideVolumeSize })
		if hasImages && !r.oracle.nodes[id].hasLostMetadata() {
			r.exchangeImages(id)
		}
	})
}

// runRandomClone starts a clone beside a node that keeps its access to the witness.
func (r *checkedRun) runRandomClone(id block.NodeID) {
	r.healAll(id)
	r.restart(id)
	if r.DrawBool(0.7) {
		r.crash(id.Peer())
	}
	answerCount := r.answerCount
	r.RunFor(time.Duration(r.Random.Int64N(int64(5 * time.Second))))
	if status := r.getStatus(id); r.isInSync() || status.Serving && r.answerCount > answerCount {
		r.runClone(id, func() {
			r.runRandomDelay()
			drawElement(r.simulation, []fault{r.crashAndRestart, r.restart, func(id block.NodeID) { r.crash(id.Peer()) }})(id)
			r.RunFor(time.Duration(r.Random.Int64N(int64(15 * time.Second))))
		})
	}
}
