package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// A few unflushed writes repeat the contents of one block. One node or both lose power, and one then serves beside or without its peer's read errors.
func TestRandomRepeatedContentBeforePowerLoss(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		id, b := drawElement(s, bothNodes), r.drawColdBlock()
		s.repeatRate = 0.8
		r.Witness.SetDown(true) // The peer cannot exclude id.
		for range 2 + s.Random.IntN(2) {
			requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		}
		r.inject(r.cutPower, id)
		if s.DrawBool(0.2) {
			r.inject(r.cutPower, id.Peer())
			r.restart(id.Peer())
			r.RunFor(100 * time.Millisecond)
		}
		r.failReads(id.Peer(), ".img", 1, 25*time.Second)
		r.restart(id)
		r.RunFor(2 * time.Second)
		r.Witness.SetDown(false)
		r.runUntilInSync(20 * time.Second)
		r.inject(r.crash, id.Peer())
		if r.RunUntil(10*time.Second, func() bool { return r.record.Degraded && r.nodes[id].attachments[b.volume] != nil }) {
			_ = r.readBlock(b) // The oracle decides whether it may fail.
		}
		r.requireCorrectOutcome()
	})
}

// Both nodes lose power after two unflushed writes. The peer of id cannot read the block, and is then lost for a while.
func TestSurvivorOfOutageWaitsForUnreadableCopy(t *testing.T) {
	const flushed, first, second, torn = 0, 1, 2, 3
	for name, test := range map[string]struct{ own, peer, expected int }{
		"torn beside the last write":     {torn, second, second},
		"torn beside the flushed write":  {torn, flushed, flushed},
		"first beside the flushed write": {first, flushed, first},
		"flushed beside the first write": {flushed, first, first},
		"first beside a torn copy":       {first, torn, first},
	} {
		for _, isReadmittedFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,readmitted=%t", name, isReadmittedFirst), func(t *testing.T) {
				runForEachRole(t, func(c *scenario, id block.NodeID) {
					c.writeColdVolume()
					disk, peerDisk := c.Hosts[id].Disk, c.Hosts[id.Peer()].Disk
					contents := [][]byte{disk.GetCurrentBlock(coldPath, faultyBlock)}
					for range 2 {
						requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
						contents = append(contents, disk.GetCurrentBlock(coldPath, faultyBlock))
					}
					contents = append(contents, slices.Concat(contents[flushed][:block.SectorSize], contents[second][block.SectorSize:]))
					c.Hosts[id].PowerOff()
					c.Hosts[id.Peer()].PowerOff()
					writes := c.histories[coldVolume][faultyBlock*sectorsPerBlock]
					for _, w := range writes[len(writes)-2+test.expected:] {
						w.isSaved = false
					}
					disk.SetBlock(coldPath, faultyBlock, contents[test.own])
					peerDisk.SetBlock(coldPath, faultyBlock, contents[test.peer])
					failReadsOfFaultyBlock(peerDisk)
					c.startBothNodes()
					c.RunFor(20 * time.Second)
					c.crash(id.Peer())
					c.awaitSoleRole(id, recoveryTimeout)
					require(c.readColdBlock(faultyBlock) != nil, "node %s has served block %d, of which its peer may hold a later write", id, faultyBlock)
					if isReadmittedFirst {
						c.start(id.Peer())
						c.awaitInSync()
					}
					c.requireLostWriteIsCopied(id.Peer())
					require(bytes.Equal(contents[test.expected], disk.GetCurrentBlock(coldPath, faultyBlock)), "block %d does not hold version %d", faultyBlock, test.expected)
				})
			})
		}
	}
}
