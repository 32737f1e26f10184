package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/history"
	"twindisk/test/pairtest"
)

// isUnflushed reports that the block's last write need not have survived.
func (s *scenario) isUnflushed(id blockID) bool {
	return s.stop == powerLoss && s.stopsPeer && isInUnflushedRange(id)
}

func isInUnflushedRange(id blockID) bool {
	return id.index >= unflushedIndex && id.index < unflushedIndex+rangeLength
}

// isCorrect reports that a read of the block may return data.
func (s *scenario) isCorrect(id blockID, data []byte) bool {
	expected := getBlock(s.expected[id.volume], id.index)
	if !s.isUnflushed(id) || data == nil {
		return bytes.Equal(data, expected)
	}
	flushed := generateBlocks(id.volume, id.index, 1, "cold")
	for offset := 0; offset < block.Size; offset += history.SectorSize {
		if sector := data[offset:][:history.SectorSize]; !bytes.HasPrefix(expected[offset:], sector) && !bytes.HasPrefix(flushed[offset:], sector) {
			return false
		}
	}
	return true
}

// listBlocks returns the blocks of both volumes that match.
func listBlocks(matches func(blockID) bool) (blocks []blockID) {
	for _, volume := range volumes {
		for index := range finalBlockCount {
			if id := (blockID{volume, index}); matches(id) {
				blocks = append(blocks, id)
			}
		}
	}
	return blocks
}

// images holds the content of a node's images by volume.
type images map[string][]byte

func (s *scenario) readImages() (all [2]images) {
	for _, node := range pairtest.Nodes {
		all[node] = images{}
		for volume, target := range imageTargets {
			all[node][volume] = readFile(s.t, s.GetPath(node, target))
		}
	}
	return all
}

// mayHaveLoggedPayload reports that the survivor's log may still hold the block's last write.
func (s *scenario) mayHaveLoggedPayload(id blockID) bool {
	return s.isDegraded && s.stop != cleanStop && isInUnflushedRange(id)
}

// listLoggedBlocks precedes the damage. It returns the acknowledged blocks that only the survivor's log can hold.
func (s *scenario) listLoggedBlocks() []blockID {
	survivor := s.readImages()[s.faultyNode]
	return listBlocks(func(id blockID) bool {
		return s.mayHaveLoggedPayload(id) && !s.isCorrect(id, getBlock(survivor[id.volume], id.index))
	})
}

// listReplayConflicts returns the blocks that may have a payload, and that hold neither it nor the version before it in the survivor's images.
func (s *scenario) listReplayConflicts(survivor images) []blockID {
	return listBlocks(func(id blockID) bool {
		data := getBlock(survivor[id.volume], id.index)
		return s.mayHaveLoggedPayload(id) && !s.isCorrect(id, data) && !bytes.Equal(data, generateBlocks(id.volume, id.index, 1, "cold"))
	})
}

// replayBlocks puts the content of logged into the copy of a node's images, so that they count as good copies.
func (s *scenario) replayBlocks(node images, logged []blockID) {
	for _, id := range logged {
		copy(getBlock(node[id.volume], id.index), getBlock(s.expected[id.volume], id.index))
	}
}

// hasGoodCopy reports that the block is correct in the image of its volume on one of the nodes.
func (s *scenario) hasGoodCopy(nodes [2]images, id blockID) bool {
	return slices.ContainsFunc(nodes[:], func(node images) bool { return s.isCorrect(id, getBlock(node[id.volume], id.index)) })
}

// mayBeUnprovable reports that the block may hold a write that no log lists. Such content cannot be told from
// damage once the faulty node has lost its image, or both copies of a metadata file, in the same outage.
func (s *scenario) mayBeUnprovable(nodes [2]images, id blockID) bool {
	flushed := generateBlocks(id.volume, id.index, 1, "cold")
	hasFlushedCopy := slices.ContainsFunc(nodes[:], func(node images) bool { return bytes.Equal(getBlock(node[id.volume], id.index), flushed) })
	return s.isUnflushed(id) && !hasFlushedCopy && (isImage(s.target) || strings.HasSuffix(s.target, bothCopies))
}

// isStored is like hasGoodCopy, but also looks in the other volume's images, which may have been exchanged.
func (s *scenario) isStored(nodes [2]images, id blockID) bool {
	return s.hasGoodCopy(nodes, id) || s.hasGoodCopy([2]images{{id.volume: nodes[s.faultyNode][volumes[0]]}, {id.volume: nodes[s.faultyNode][volumes[1]]}}, id)
}

// isSavedByReplay reports that the block lay only in the other volume's image, where an acknowledged write of
// that volume was due, and that the node has kept and reported it when the replay completed that write.
func (s *scenario) isSavedByReplay(before, after [2]images, id blockID) bool {
	other := blockID{volumes[1-slices.Index(volumes, id.volume)], id.index}
	isReplayed := slices.Contains(s.replayConflicts, other) && s.isCorrect(other, getBlock(after[s.faultyNode][other.volume], other.index))
	return isReplayed && !s.hasGoodCopy(before, id) && listReportedBlocks(s.ListReports(s.faultyNode))[other] &&
		bytes.Contains(readFiles(s.t, s.GetPath(s.faultyNode, "metadata/quarantine/*")), getBlock(s.expected[id.volume], id.index))
}

func (s *scenario) requireNoBlocks(blocks []blockID, description string) {
	s.t.Helper()
	require.Zero(s.t, len(blocks), "%s; the first are %v", description, blocks[:min(len(blocks), 5)])
}

// readLength is in blocks. The server ends the connection if a much longer read fails after its reply has started.
const readLength = 16

// readTimeout applies to each read. A cell may have thousands that fail, and each of those stores a report.
const readTimeout = 30 * time.Second

// readVolumes requires that no read on node returns wrong data. It returns the blocks whose reads fail.
func (s *scenario) readVolumes(node block.NodeID) (failedBlocks []blockID) {
	s.t.Helper()
	// If the peer connects meanwhile, a block can fail as part of a range, and then succeed alone.
	_, isInSync := s.IsInSync()
	for _, volume := range volumes {
		disk, err := client.Open(client.NodeTarget(client.NBD, s.GetPath(node, ""), volume), client.Options{})
		if err != nil {
			failedBlocks = append(failedBlocks, listBlocks(func(id blockID) bool { return id.volume == volume })...)
			continue
		}
		defer disk.Close()
		read := func(index int, data []byte) error {
			ctx, cancel := context.WithTimeout(s.t.Context(), readTimeout)
			defer cancel()
			err := disk.Read(ctx, int64(index)*block.Size, data)
			require.NoError(s.t, ctx.Err(), "the read of block %d of %s on node %s hangs", index, volume, node)
			return err
		}
		buffer := make([]byte, readLength*block.Size)
		for firstIndex := 0; firstIndex < finalBlockCount; firstIndex += readLength {
			rangeErr := read(firstIndex, buffer)
			for index := range readLength {
				id, data := blockID{volume, firstIndex + index}, getBlock(buffer, index)
				if rangeErr != nil && !isInSync {
					s.hasFailedRead[id] = true
				}
				if rangeErr != nil && read(id.index, data) != nil {
					failedBlocks, s.hasFailedRead[id] = append(failedBlocks, id), true
				} else if !s.isCorrect(id, data) {
					require.FailNow(s.t, fmt.Sprintf("wrong data: node %s returns %.32q for %v, expected %.32q", node, data, id, getBlock(s.expected[volume], id.index)))
				}
			}
		}
	}
	return failedBlocks
}
