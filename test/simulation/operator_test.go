package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// This file is the operator, who acts only after a fault for which the design needs one.

// operatorDelay is how long the operator waits for the pair to recover by itself. It outlasts a witness lease.
const operatorDelay = 25 * time.Second

// acceptanceAdvice finds the path in a node's refusal of an image.
var acceptanceAdvice = regexp.MustCompile("volume accept-image ([^`]+)`")

// recoverPair ends every fault, and waits until the pair is in sync.
func (r *checkedRun) recoverPair() {
	r.healAll(nodeA)
	r.RunFor(max(0, r.stalledUntil-r.Now()))
	for _, id := range bothNodes {
		r.correctImages(id)
		r.restart(id)
	}
	r.RunFor(time.Second)
	for _, id := range bothNodes {
		problems := r.getStatus(id).Problems
		if containsPhrase(problems, "is offline") || r.oracle.mayNeedOperator && containsPhrase(problems, "or restart this node") {
			r.stopAndWait(id) // The status asks for a restart.
		}
		r.restart(id) // An error of the disk may have ended its start.
		r.RunUntil(time.Second, func() bool { return !r.isRunning(id) || r.nodes[id].isStarted })
		r.acceptRefusedImages(id)
		if r.nodes[id].startErr != nil && r.oracle.nodes[id].hasLostMetadata() {
			r.removeMetadata(id)
		}
	}
	// During this wait a late swap may take effect, and list only the node that has since lost its evidence.
	mayLookRestored := func(n nodeState) bool { return n.hasLostMetadata() || n.metadataReadFailedAt > 0 } // An unreadable log counts as lost.
	if slices.ContainsFunc(r.oracle.nodes[:], mayLookRestored) && !r.runUntilInSync(operatorDelay) {
		// Without a confirmed record, nothing shows whether that node has served alone.
		witness := r.Witness.GetSnapshot()
		r.oracle.mayNeedOperator = r.oracle.mayNeedOperator || witness.Record.Incarnation != witness.Incarnation
	}
	if r.oracle.mayNeedOperator {
		r.RunFor(world.DefaultConfig().LateCommitDelay.SpikeMax) // A checkpoint that reaches the witness late may still expose a restore.
		r.forcePromotionUnlessInSync()
		if len(r.keptVolumes) > 0 {
			return
		}
	}
	if len(r.oracle.nodes[nodeA].replacedImages)+len(r.oracle.nodes[nodeB].replacedImages) > 0 {
		r.runUntilInSync(operatorDelay)
	}
	r.endFaults()
}

// acceptRefusedImages runs `volume accept-image` on each image for which id advises it, and restarts id if that has failed to start.
func (r *checkedRun) acceptRefusedImages(id block.NodeID) {
	// The other problems may quote the peer's refusal.
	problems := slices.DeleteFunc(r.getStatus(id).Problems, func(problem string) bool { return !strings.HasPrefix(problem, "volume ") })
	if r.followAcceptanceAdvice(id, fmt.Sprint(problems, r.nodes[id].startErr)) {
		r.restart(id)
		r.RunUntil(time.Second, func() bool { return !r.isRunning(id) || r.nodes[id].isStarted })
		r.acceptRefusedImages(id) // A start names only one image.
	}
}

// followAcceptanceAdvice accepts each image of id that text names, and reports whether there was a new one.
func (r *checkedRun) followAcceptanceAdvice(id block.NodeID, text string) (hasAccepted bool) {
	disk := r.Hosts[id].Disk
	for _, match := range acceptanceAdvice.FindAllStringSubmatch(text, -1) {
		info, err := disk.Stat(match[1])
		marker := catalog.GetAcceptancePath(strings.TrimSuffix(metadataDirectory, "/"), info)
		if err == nil && !slices.Contains(disk.ListPaths(), marker) {
			r.Tracef("operator: accepts %s on %s", match[1], id)
			r.oracle.requireCauseOfRefusal(id, r.getVolume(id, match[1]))
			disk.TruncateFile(marker, 0)
			hasAccepted = true
		}
	}
	return hasAccepted
}

// acceptImage runs `volume accept-image`.
func (s *simulation) acceptImage(id block.NodeID, path string) {
	info, err := s.Hosts[id].Disk.Stat(path)
	requireNoError(err)
	s.Hosts[id].Disk.TruncateFile(catalog.GetAcceptancePath(strings.TrimSuffix(metadataDirectory, "/"), info), 0)
}

// removeMetadata follows the advice of a node that cannot read its metadata.
func (r *checkedRun) removeMetadata(id block.NodeID) {
	for _, path := range r.listMetadataPaths(id) {
		r.Hosts[id].Disk.RemoveFile(path)
	}
	r.oracle.noteStoreLoss(id, backup{})
}

// runUntilInSync restarts nodes that exit, and reports whether the pair is in sync within timeout.
func (r *checkedRun) runUntilInSync(timeout time.Duration) bool {
	for deadline := r.Now() + timeout; r.Now() < deadline && !r.isInSync(); r.RunFor(100 * time.Millisecond) {
		for _, id := range bothNodes {
			r.acceptRefusedImages(id)
			r.restart(id)
		}
	}
	return r.isInSync()
}

// forcePromotionUnlessInSync promotes the node that holds more valid blocks, and lets its peer rejoin.
func (r *checkedRun) forcePromotionUnlessInSync() {
	if r.runUntilInSync(operatorDelay) {
		return
	}
	r.isIdle = true
	var validCounts [2]int
	for b := range r.oracle.iterateBlocks() {
		for _, id := range bothNodes {
			if r.oracle.isValid(b, r.oracle.getReplayedCopy(id, b)) {
				validCounts[id]++
			}
		}
	}
	id := r.record.Primary
	if !r.record.Degraded && r.oracle.nodes[id].hasLostMetadata() {
		id = id.Peer() // It was never excluded, and has its metadata.
	}
	hasVolumes := func(id block.NodeID) bool { return len(r.getStatus(id).Volumes) >= len(volumeNames) }
	if validCounts[id] < validCounts[id.Peer()] && hasVolumes(id.Peer()) || !hasVolumes(id) {
		id = id.Peer()
	}
	r.promote(id)
	r.keptVolumes = slices.DeleteFunc(r.oracle.listVolumes(), func(name string) bool { return r.nodes[id].attachments[name] != nil })
	for _, name := range r.keptVolumes {
		require(r.oracle.nodes[id].hasLostMetadata() || r.oracle.nodes[id].hasLostImage, "node %s does not serve volume %s, although it has kept its metadata", id, name)
	}
	expected, payloads := r.readKeptBlocks(id.Peer()), r.listKeptPayloads(id.Peer())
	r.rejoinDivergedNode(id.Peer())
	isInSync := r.runUntilInSync(operatorDelay)
	if len(r.keptVolumes) > 0 {
		require(isInSync, "the pair is not in sync without the volumes %v: %q", r.keptVolumes, r.getStatus(id).Problems)
		for index, content := range r.readKeptBlocks(id.Peer()) {
			isCompleted := payloads[index] != nil && bytes.Equal(content, payloads[index])
			require(bytes.Equal(content, expected[index]) || isCompleted, "the rejoin has changed an image of %v, which node %s lacks", r.keptVolumes, id)
		}
	}
}

// readKeptBlocks returns the tracked blocks of the images of keptVolumes on id.
func (r *checkedRun) readKeptBlocks(id block.NodeID) (contents [][]byte) {
	for _, name := range r.keptVolumes {
		path := cmp.Or(r.findKeptImage(id, name), r.getPath(id, name))
		for _, b := range r.oracle.blocks[name] {
			contents = append(contents, bytes.Clone(r.Hosts[id].Disk.GetCurrentBlock(path, b.index)))
		}
	}
	return contents
}

// listKeptPayloads is readKeptBlocks for the writes in the log of id, with which a rejoin completes the images. Other blocks are nil.
func (r *checkedRun) listKeptPayloads(id block.NodeID) (payloads [][]byte) {
	contents := r.readKeptBlocks(id)
	for _, name := range r.keptVolumes {
		for _, b := range r.oracle.blocks[name] {
			payload := bytes.Clone(r.getPayload(id, name, b.index))
			if !r.oracle.isValid(b, payload) && r.oracle.isValid(b, contents[len(payloads)]) {
				payload = nil // It is from a restored log, and must not replace a later write.
			}
			payloads = append(payloads, payload)
		}
	}
	return payloads
}

// requireRemainingVolumes ends a run with keptVolumes. The guests check each read of the other volumes.
func (r *checkedRun) requireRemainingVolumes() {
	for b := range r.oracle.iterateBlocks() {
		if !slices.Contains(r.keptVolumes, b.volume) {
			err := r.executeOn(r.record.Primary, b.volume, &block.Request{Op: block.OpRead, Offset: b.index * block.Size, Length: block.Size})
			require(err == nil || b.lostAt != 0, "block %d of %s is unreadable, although an intact copy was left", b.index, b.volume)
		}
	}
}

// promote stops the peer of the running node id, and runs `promote --force`.
func (r *checkedRun) promote(id block.NodeID) {
	r.preparePromotion(id)
	r.runPromotion(id)
}

func (r *checkedRun) preparePromotion(id block.NodeID) {
	r.Tracef("operator: promotes %s", id)
	r.isIdle = true
	r.stopAndWait(id.Peer())
	r.RunFor(operatorDelay) // The peer's lease and its last status expire.
	r.oracle.noteForcedPromotion(id)
	r.extraVolumes = extraVolumes{}
}

func (r *checkedRun) runPromotion(id block.NodeID) {
	err := r.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) })
	if r.followAcceptanceAdvice(id, fmt.Sprint(err)) { // Until then, the node has waited for its peer's catalog.
		r.stopAndWait(id)
		r.restart(id)
		if !r.RunUntil(operatorDelay, func() bool { return r.getStatus(id).Serving }) {
			r.runPromotion(id)
		}
		return
	}
	requireNoError(err)
}

// rejoinDivergedNode starts id, and runs `rejoin --discard-local-writes` if its status asks for that.
func (r *checkedRun) rejoinDivergedNode(id block.NodeID) {
	if !r.runUntilInSync(5*time.Second) && containsPhrase(r.getStatus(id).Problems, "discard-local-writes") {
		r.discardLocalWrites(id)
	}
}

// releaseLostBlock makes b readable again, by a guest's write or by `repair --accept-loss`.
func (r *checkedRun) releaseLostBlock(b *blockState) {
	source := drawElement(r.simulation, bothNodes)
	content := r.oracle.getCopy(source, b)
	if r.DrawBool(0.5) || content == nil {
		requireNoError(r.writeBlocks(r.record.Primary, b.volume, b.index, 1))
		return
	}
	r.Tracef("operator: accepts the loss of block %d of %s, with the source %s", b.index, b.volume, source)
	r.oracle.noteAcceptedLoss(volumeRange{b.volume, b.index * block.Size, block.Size}, source)
	scope := admin.Scope{Volume: b.volume, Offset: b.index * block.Size, Length: block.Size}
	r.repair(admin.RepairSpec{Scope: scope, Source: source, AcceptsLoss: true, OverwritesUnreadable: r.oracle.getCopy(source.Peer(), b) == nil})
	require(bytes.Equal(r.oracle.getCopy(source.Peer(), b), content), "the repair has not copied block %d of %s from node %s", b.index, b.volume, source)
	r.requireReadable(b.volume, b.index*block.Size, block.Size)
}

// repairUndecidedBlocks chooses the valid copy of each block that the nodes have reported as undecided.
func (r *checkedRun) repairUndecidedBlocks() {
	reports := r.nodes[r.record.Primary].pair.ListDivergences()
	reports = slices.DeleteFunc(slices.Clone(reports), func(report divergence.Report) bool { return report.Repaired })
	for _, report := range reports {
		if report.Cause == divergence.NoGoodCopy && r.oracle.isUnproven(report.Volume) {
			r.releaseHoles(report)
		}
	}
	for b := range r.oracle.iterateBlocks() {
		if !r.oracle.mayNeedOperator && !r.oracle.hasForcedPromotion || !isReported(reports, b, divergence.Undecided) {
			continue
		}
		spec := admin.RepairSpec{Scope: admin.Scope{Volume: b.volume, Offset: b.index * block.Size, Length: block.Size}, Source: r.record.Primary}
		if !r.oracle.isValid(b, r.oracle.getCopy(spec.Source, b)) {
			spec.Source = spec.Source.Peer()
		}
		if r.oracle.isValid(b, r.oracle.getCopy(spec.Source, b)) {
			r.repair(spec)
		}
	}
}

// releaseHoles accepts the loss of the untracked blocks of report. No checksum proves them.
func (r *checkedRun) releaseHoles(report divergence.Report) {
	var holes rangeset.Set
	reported := rangeset.Range{First: report.FirstBlock, Count: report.BlockCount}
	holes.Add(reported)
	for _, b := range r.oracle.listBlocks(report.Volume, report.Offset, report.Length) {
		holes.Remove(rangeset.Range{First: b.index, Count: 1})
	}
	for run := range holes.Runs(reported) {
		scope := admin.Scope{Volume: report.Volume, Offset: run.First * block.Size, Length: run.Count * block.Size}
		r.oracle.noteAcceptedLoss(volumeRange{scope.Volume, scope.Offset, scope.Length}, r.record.Primary)
		r.repair(admin.RepairSpec{Scope: scope, Source: r.record.Primary, AcceptsLoss: true})
	}
}

// correctImages stops id and undoes exchangeImages, if that is necessary.
func (r *checkedRun) correctImages(id block.NodeID) {
	if r.hasExchangedImages[id] {
		r.stopAndWait(id)
		r.exchangeImages(id)
	}
}

func (s *simulation) listMetadataPaths(id block.NodeID) []string {
	return slices.DeleteFunc(s.Hosts[id].Disk.ListPaths(), func(path string) bool { return !strings.HasPrefix(path, metadataDirectory) })
}
