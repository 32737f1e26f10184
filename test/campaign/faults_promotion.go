package campaign

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"twindisk/internal/control/admin"
	"twindisk/test/history"
)

// This file holds the faults with a forced promotion. Except in promoteStaleNode, the node that serves in the end has
// every acknowledged write, so the history of the guests excuses nothing.

// promoteSurvivor lets survivor serve alone, and stops it while the witness loses its data.
func promoteSurvivor(p *pair, survivor *node) {
	stopAfterExclusion(p, survivor.peer)
	p.emptyWitness()
	p.startNodes(survivor)
	p.requireNoWrites(func() { p.sleepBetween(500, 2000) })
	p.forcePromotion(survivor)
	serveAlone(p)
	p.rejoin(survivor.peer)
}

// promoteWrongNodeFirst promotes the excluded node while the guests are idle, and then corrects that.
func promoteWrongNodeFirst(p *pair, stale *node) {
	stopAfterExclusion(p, stale)
	p.runStep("drain the guests", p.load.pause)
	p.startNodes(stale)
	p.forcePromotion(stale)
	p.stopDaemons(p.drawStopSignal(), stale)
	if p.drawBool() {
		p.emptyWitness()
	}
	p.startNodes(stale.peer)
	p.forcePromotion(stale.peer)
	p.load.resume()
	serveAlone(p)
	p.rejoin(stale)
}

// promoteStaleNode promotes a node that lacks acknowledged writes. The pair must then serve exactly the content that
// this node had at its stop, and nothing of its peer's later writes.
func promoteStaleNode(p *pair, stale *node) {
	p.crashNodes(syscall.SIGTERM, stale)
	images := p.readImages(stale)
	serveAlone(p)
	p.runStep("drain the guests", p.load.pause)
	p.stopNodes(p.drawStopSignal(), stale.peer)
	for _, volume := range p.load.volumes {
		volume.checker.RollBack(images[volume.name])
	}
	p.startNodes(stale)
	p.forcePromotion(stale)
	p.runStep("read the working set from "+stale.name, p.load.readWorkingSets)
	p.load.resume()
	serveAlone(p)
	p.rejoin(stale.peer)
}

// promoteEqualCopy promotes one node of a pair that has stopped in sync. An equal peer must return without a command.
func promoteEqualCopy(p *pair) {
	p.runStep("drain the guests", p.load.pause)
	p.stopProcess(&p.witness, syscall.SIGKILL)
	p.stopNodes(syscall.SIGTERM, p.nodes[:]...)
	p.accessWitnessData(p.removePaths)
	p.startProcess(&p.witness)
	promoted := p.drawNode()
	p.startNodes(promoted)
	p.forcePromotion(promoted)
	// The pause does not wait for a session that may be reconnecting, whose outstanding writes can be on one node only.
	if len(p.listDifferingBlocks()) > 0 {
		p.rejoin(promoted.peer)
		return
	}
	p.startNodes(promoted.peer)
	p.waitUntilInSync()
	p.load.resume()
}

// promoteBesideServingPeer must be refused, whether or not the excluded node reaches the witness.
func promoteBesideServingPeer(p *pair) {
	excluded := p.secondary
	if p.drawBool() {
		p.cutWitness(bothDirections, excluded)
	}
	p.cutLink()
	serveAlone(p)
	p.sleepBetween(3500, 4000) // The excluded node notices the cut.
	p.runStep("promote "+excluded.name+" beside its peer", func(ctx context.Context) error {
		status, err := excluded.admin.GetStatus(ctx)
		// On a busy host the secondary may have won the race, and its promotion then changes nothing.
		if err == nil && !status.Serving && excluded.admin.ForcePromote(ctx) == nil {
			return errors.New("the promotion was not refused")
		}
		return err
	})
	p.restoreNetwork()
}

// stopAfterExclusion stops excluded, lets its peer serve alone, and stops that too.
func stopAfterExclusion(p *pair, excluded *node) {
	p.crashNodes(p.drawStopSignal(), excluded)
	serveAlone(p)
	p.runStep("drain the guests", p.load.pause)
	p.stopNodes(p.drawStopSignal(), excluded.peer)
	p.load.resume()
}

func (p *pair) emptyWitness() {
	p.stopProcess(&p.witness, syscall.SIGKILL)
	p.accessWitnessData(p.removePaths)
	p.startProcess(&p.witness)
}

// forcePromotion repeats the command while the node or the witness is starting.
func (p *pair) forcePromotion(server *node) {
	p.waitUntil(server.name+" is promoted by force", server.admin.ForcePromote)
	p.saves.promotionCount++
}

// rejoin starts diverged, requires that it lists exactly the blocks in which the images differ, and discards those.
func (p *pair) rejoin(diverged *node) {
	p.runStep("drain the guests", p.load.pause)
	p.expected.Discarded = p.listDifferingBlocks()
	p.startNodes(diverged)
	p.waitUntil(diverged.name+" has listed its differences", func(ctx context.Context) error {
		status, err := diverged.admin.GetStatus(ctx)
		expectedBytes := int64(len(p.expected.Discarded)) * history.BlockSize
		if comparison := status.Rejoin; err == nil && (comparison == nil || comparison.State != admin.Compared ||
			comparison.DifferingBytes != expectedBytes) {
			return fmt.Errorf("the comparison is %+v, expected %d differing bytes", comparison, expectedBytes)
		}
		return err
	})
	p.load.resume()
	p.runStep("rejoin "+diverged.name, diverged.admin.DiscardLocalWrites)
}

func (p *pair) listDifferingBlocks() map[history.Damage]bool {
	blocks := map[history.Damage]bool{}
	for _, volume := range p.load.volumes {
		p.runStep("compare the images of "+volume.name, func(context.Context) error {
			first, firstErr := os.ReadFile(p.nodes[0].config.ImagePath(volume.name))
			second, secondErr := os.ReadFile(p.nodes[1].config.ImagePath(volume.name))
			for offset := 0; offset < min(len(first), len(second)); offset += history.BlockSize {
				if !bytes.Equal(first[offset:][:history.BlockSize], second[offset:][:history.BlockSize]) {
					blocks[history.Damage{Volume: volume.name, Node: "none", Offset: int64(offset)}] = true
				}
			}
			return errors.Join(firstErr, secondErr)
		})
	}
	return blocks
}
