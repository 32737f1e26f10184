package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/replica"
	"twindisk/test/simulation/world"
)

// This file has the steps of a blockHistory, which testdata/histories.txt describes.

// runStep runs "ACTION", "ACTION on NODES" or "ACTION on NODES EFFECT".
func (h *blockHistory) runStep(step string) {
	action, operands, hasNodes := strings.Cut(step, " on ")
	if !hasNodes {
		h.runPairStep(action)
		return
	}
	nodeNames, effect, _ := strings.Cut(operands, " ")
	ids := map[string][]block.NodeID{"a": {h.primary}, "b": {h.secondary}, "both": {h.primary, h.secondary}}[nodeNames]
	require(ids != nil, "the step %q names no node", step)
	if action == "held write" {
		h.holdWrite(ids)
		return
	}
	for _, id := range ids {
		h.runNodeStep(action, id, effect)
	}
}

func (h *blockHistory) runPairStep(action string) {
	switch action {
	case "write":
		h.awaitRequest(h.newWrite(block.OpWrite, 1))
	case "FUA write":
		request := h.newWrite(block.OpWrite, largeAreaBlocks)
		request.FUA = true
		h.awaitRequest(request)
	case "empty witness":
		h.Witness.Wipe()
	case "large write":
		h.awaitRequest(h.newWrite(block.OpWrite, largeAreaBlocks))
	case "discard":
		h.awaitRequest(h.newWrite(block.OpZero, 1))
	case "flush":
		h.awaitRequest(&block.Request{Op: block.OpFlush})
	case "other writes":
		h.awaitAttachment()
		h.writeAndFlush(h.listWrittenColdBlocks()...)
	case "read":
		h.read()
	case "resync":
		h.awaitInSync()
	case "verify":
		h.awaitAttachment()
		h.runVerify()
	case "commit":
		h.RunFor(commitTime)
	case "wait":
		h.RunFor(settleTime)
		h.noteRecovery()
	case "equal damage":
		h.runNodeStep("damage", h.primary, "")
		h.setCopy(h.secondary, h.oracle.getCopy(h.primary, h.block))
		h.oracle.recordDamage(h.secondary)
	default:
		require(false, "unknown action %q", action)
	}
}

func (h *blockHistory) runNodeStep(action string, id block.NodeID, effect string) {
	disk, path := h.Hosts[id].Disk, getImagePath(h.block.volume)
	switch action {
	case "crash":
		h.endProcessWith(h.crash, id, effect, disk.GetCurrentBlock(path, h.block.index))
	case "power loss":
		h.endProcessWith(h.cutPower, id, effect, disk.GetDurableBlock(path, h.block.index))
	case "stop":
		h.stopAndWait(id)
	case "start":
		h.start(id)
	case "promote":
		h.start(id)
		h.RunFor(time.Second)
		if h.preparePromotion(id); !h.getStatus(id).Serving { // As the runbook says.
			h.runPromotion(id)
		}
	case "rejoin":
		h.start(id)
		h.rejoinDivergedNode(id)
	case "held flush":
		h.awaitAttachment()
		disk.SetHung(true)
		h.submitRequest(&block.Request{Op: block.OpFlush}, func() {})
		h.RunFor(2 * commitTime)
	case "read errors":
		h.failReads(id, path, 1, 20*time.Second)
	case "lasting read errors":
		h.failReads(id, path, 1, time.Hour)
	case "damage":
		h.flipBit(id, h.block)
		h.addContent("damage of "+h.getNodeName(id), h.oracle.getCopy(id, h.block))
	case "bad sector":
		h.markUnreadable(id, h.block)
	case "lost write":
		h.setCopy(id, h.overwritten)
		h.oracle.recordDamage(id)
	case "backup":
		h.takeBackup(id)
	case "undo damage":
		h.setCopy(id, h.written)
		h.oracle.recordDamage(id)
	case "full quarantine":
		disk.Faults = world.DiskFaults{PathSuffix: ".bin", IsFull: true}
	case "repair", "accept loss", "dry run":
		h.runRepair(admin.RepairSpec{Source: id, AcceptsLoss: action != "repair", DryRun: action == "dry run"})
	default:
		require(!h.isRunning(id), "the action %q needs a stopped node", action)
		h.runOfflineStep(action, id)
	}
}

func (h *blockHistory) runOfflineStep(action string, id block.NodeID) {
	latest := h.backups[id][len(h.backups[id])-1]
	listFiles := func(extension string) []string {
		return slices.DeleteFunc(h.listMetadataPaths(id), func(path string) bool { return !strings.Contains(path, extension) })
	}
	switch action {
	case "restore image":
		h.restoreImage(id, h.block.volume, latest)
	case "zero image":
		h.replaceImage(id, h.block.volume, (*world.Disk).ZeroFile)
	case "remove image":
		h.replaceImage(id, h.block.volume, (*world.Disk).RemoveFile)
	case "restore metadata":
		h.restoreMetadata(id, latest)
	case "restore store":
		h.restoreStore(id, latest)
	case "wipe":
		h.wipeStore(id, true)
	case "zero checksums":
		h.damageFiles(id, zeroedFile, listFiles(".checksums")...)
	case "restore checksums":
		h.backups[id] = []backup{latest}
		h.damageFiles(id, staleFile, listFiles(".checksums")...)
	case "remove state":
		h.damageFiles(id, missingFile, listFiles(".checkpoint")...)
	default:
		require(false, "unknown action %q", action)
	}
}

// awaitAttachment waits until the primary serves the block's volume, alone if its peer does not run.
func (h *blockHistory) awaitAttachment() (a *attachment) {
	h.waitUntil(operatorDelay, "served", func() bool {
		id := h.record.Primary
		a = h.nodes[id].attachments[h.block.volume]
		return a != nil && h.getStatus(id).Serving && (h.isRunning(id.Peer()) || h.record.Degraded)
	})
	return a
}

func (h *blockHistory) submitRequest(request *block.Request, done func()) {
	a := h.awaitAttachment()
	a.Executor.Post(func() { h.submit(a, request, done) })
}

func (h *blockHistory) awaitRequest(request *block.Request) {
	h.awaitAttachment()
	requireNoError(h.execute(h.block.volume, request))
}

// newWrite returns a request that starts at the block. It must be the next one that is submitted.
func (h *blockHistory) newWrite(op block.Op, blockCount int64) *block.Request {
	if !h.usesBasePath {
		blockCount = min(blockCount, replica.DefaultMaxPayloadSize/block.Size)
	}
	if op == block.OpZero {
		h.noteWritten("zeros", zeroContent)
	} else {
		content := make([]byte, block.Size)
		fillStamp(content, h.lastStamp+1)
		h.writeCount++
		h.noteWritten(fmt.Sprint("v", h.writeCount), content)
	}
	return &block.Request{Op: op, Offset: h.block.index * block.Size, Length: blockCount * block.Size}
}

// holdWrite submits a write that the nodes record, and that does not reach the images of ids.
func (h *blockHistory) holdWrite(ids []block.NodeID) {
	h.awaitAttachment()
	for _, id := range ids {
		if h.isRunning(id) { // Otherwise the next process would hang.
			h.Hosts[id].Disk.HoldWrites(getImagePath(h.block.volume))
		}
	}
	h.submitRequest(h.newWrite(block.OpWrite, largeAreaBlocks), func() {})
	h.RunFor(commitTime)
}

// endProcessWith runs end, after which the block has the content that effect selects.
func (h *blockHistory) endProcessWith(end fault, id block.NodeID, effect string, previous []byte) {
	h.applyEffect(id, effect, previous)
	end(id)
	h.Hosts[id].Disk.SetHung(false)
}

// applyEffect decides what becomes of a write that is about to replace previous on id. By default it is kept.
func (h *blockHistory) applyEffect(id block.NodeID, effect string, previous []byte) {
	content := h.Hosts[id].Disk.GetCurrentBlock(getImagePath(h.block.volume), h.block.index)
	if h.Hosts[id].Disk.HasHeldWrite(h.written) {
		content = h.written
	}
	if bytes.Equal(content, previous) {
		return
	}
	switch effect {
	case "losing it":
		content = previous
	case "tearing it":
		split := block.SectorSize * (2 + int(id^h.primary))
		content = slices.Concat(content[:split], previous[split:])
		h.addContent("tear of "+h.getNodeName(id), content)
		h.oracle.noteTear(id, getImagePath(h.block.volume), h.block.index)
	default:
		require(effect == "", "unknown effect %q", effect)
	}
	h.setCopy(id, content)
}

func (h *blockHistory) setCopy(id block.NodeID, content []byte) {
	h.Hosts[id].Disk.SetBlock(getImagePath(h.block.volume), h.block.index, content)
}

// runRepair repairs the block. A refusal is part of the outcome.
func (h *blockHistory) runRepair(spec admin.RepairSpec) {
	h.awaitAttachment()
	if spec.AcceptsLoss && !spec.DryRun {
		h.oracle.noteAcceptedLoss(volumeRange{h.block.volume, h.block.index * block.Size, block.Size}, spec.Source)
	}
	spec.Scope = admin.Scope{Volume: h.block.volume, Offset: h.block.index * block.Size, Length: block.Size}
	err := h.runCommand(h.record.Primary, func(t *task.Task, p *pair.Pair) error {
		_, err := p.Repair(t, spec, admin.Operation{})
		return err
	})
	if err != nil {
		h.readResults = append(h.readResults, "refused repair")
	}
}
