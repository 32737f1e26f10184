package campaign

import (
	"context"
	"maps"

	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

// This file takes the power from stopped nodes, and derives the reports that this permits.

// losePower takes the volatile state and some unsynced writes from the stopped nodes.
func (p *pair) losePower(nodes ...*node) {
	p.hasLostPower, p.haveBothLostPower = true, len(nodes) == 2
	p.imagesBeforePowerLoss = p.readImages(nodes[0])
	hasTornBlocks := false
	for _, server := range nodes {
		p.runStep("lose the power of "+server.name, func(context.Context) error {
			loss, err := powerloss.Apply(server.config, p.random)
			p.logger.Info("lost unsynced changes", "bytes", loss.Bytes, "tears_blocks", loss.TearsBlocks)
			p.lostBytes += int64(loss.Bytes)
			hasTornBlocks = hasTornBlocks || loss.TearsBlocks
			return err
		})
	}
	switch {
	case p.haveBothLostPower:
		p.expected.Interrupted = uniteBlocks(p.expected.Interrupted, p.load.listBlocks((*history.Checker).ListUnacknowledgedBlocks))
	case hasTornBlocks:
		// A torn block of a node that served alone matches no record.
		changed := map[string]history.BlockSet{}
		for volume, image := range p.readImages(nodes[0]) {
			changed[volume] = history.ListDifferentBlocks(p.imagesBeforePowerLoss[volume], image)
		}
		p.expected.Interrupted = uniteBlocks(p.expected.Interrupted, changed)
	}
}

// uniteBlocks adds the blocks of earlier to those of later, which has a set for every volume, and returns later.
func uniteBlocks(earlier, later map[string]history.BlockSet) map[string]history.BlockSet {
	for volume, blocks := range earlier {
		maps.Copy(later[volume], blocks)
	}
	return later
}
