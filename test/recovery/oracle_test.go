package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

// mayHaveOpenRecord reports that the nodes may have stopped before the close entry of the block's last write.
// A sole node stores that before it acknowledges the write, and a flush waits for it.
func (s *scenario) mayHaveOpenRecord(id blockID) bool {
	return s.stop != cleanStop && !s.isDegraded && id.index >= unflushedIndex && id.index < unflushedIndex+rangeLength
}

// isCorrect reports that data is the block's last acknowledged write, whether or not that was flushed.
func (s *scenario) isCorrect(id blockID, data []byte) bool {
	return bytes.Equal(data, getBlock(s.expected[id.volume], id.index))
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

// hasGoodCopy reports that the block is correct in the image of its volume on one of the nodes.
func (s *scenario) hasGoodCopy(nodes [2]images, id blockID) bool {
	return slices.ContainsFunc(nodes[:], func(node images) bool { return s.isCorrect(id, getBlock(node[id.volume], id.index)) })
}

// isStored is like hasGoodCopy, but also looks in the other volume's images, which may have been exchanged.
func (s *scenario) isStored(nodes [2]images, id blockID) bool {
	return s.hasGoodCopy(nodes, id) || s.hasGoodCopy([2]images{{id.volume: nodes[s.faultyNode][volumes[0]]}, {id.volume: nodes[s.faultyNode][volumes[1]]}}, id)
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
