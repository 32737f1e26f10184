package simulation

import (
	"bytes"
	"slices"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/store"
)

// This file records damage to the images, and requires that intact copies survive.

// damage is one change that a fault has made to a node's copy of a block.
type damage struct {
	node              membership.Node
	block             *blockState
	time              time.Duration
	original, content []byte
	// settledUntil is that of the oracle at time.
	settledUntil time.Duration
	// isRepaired means that the node has durably replaced content with a valid version.
	isRepaired bool
	// isDurable means that no loss of a cache can undo it.
	isDurable bool
	// isAdoptable means that the history allows content from now on.
	isAdoptable bool
	needsReport bool
	// needsResync means that the node has lost its store, so it must not be in sync before the repair.
	needsResync bool
}

// recordDamage runs inject, which changes the disk of id, and returns a record for each block that it changed.
func (o *oracle) recordDamage(id membership.Node, inject func(), causes ...divergence.Cause) (damages []*damage) {
	o.requireIntactCopies()
	var originals [][]byte
	for b := range o.iterateBlocks() {
		content := o.getCopy(id, b)
		if originals = append(originals, content); bytes.Equal(content, o.getCopy(id.Peer(), b)) && len(b.damages) == 0 {
			b.newest = content // A write that ends with its process reaches the disk unobserved.
		}
	}
	inject()
	for b := range o.iterateBlocks() {
		if d := o.addDamage(id, b, originals[0], causes...); d != nil {
			damages = append(damages, d)
		}
		originals = originals[1:]
	}
	o.noteFault()
	return damages
}

// addDamage records that the copy of b on id differs from original, or else returns nil.
func (o *oracle) addDamage(id membership.Node, b *blockState, original []byte, causes ...divergence.Cause) *damage {
	d := &damage{node: id, block: b, time: o.g.Now(), settledUntil: o.settledUntil, original: original, content: o.getCopy(id, b)}
	if bytes.Equal(d.content, original) {
		return nil
	}
	o.g.Tracef("oracle: block %d of %s is damaged on %s", b.index, b.volume, id)
	d.needsReport = o.isDetectable(d) && !o.replicas[id].hasLostEvidence
	for _, earlier := range b.damages {
		if earlier.node == id && !earlier.isRepaired && o.isValid(b, d.content) {
			earlier.needsReport = false // d has undone it.
		}
	}
	d.isDurable = d.content == nil || bytes.Equal(d.content, o.g.Hosts[id].Disk.GetDurableBlock(o.getPath(id, b.volume), b.index))
	b.damages = append(b.damages, d)
	b.allowCauses([]membership.Node{id}, causes...)
	return d
}

// isDetectable reports whether d has destroyed a valid copy. A restore may instead undo earlier damage, and leave two equal valid copies.
func (o *oracle) isDetectable(d *damage) bool {
	b := d.block
	return o.isValid(b, d.original) && (!o.isValid(b, d.content) || !bytes.Equal(d.content, o.getCopy(d.node.Peer(), b)) || len(b.damages) == 0 || b.damages[0] == d)
}

// redirection is a block of a write that the disk is about to drop, or to write to target.
type redirection struct {
	source, target *blockState
	targetContent  []byte
}

// recordRedirections follows a write of which the disk has dropped or misdirected blocks.
func (o *oracle) recordRedirections(id membership.Node, op *store.Op) {
	redirections := o.replicas[id].redirections
	o.replicas[id].redirections = nil
	for _, r := range redirections {
		r.source.newest = slices.Clone(op.Data[r.source.index*block.Size-op.Offset:][:block.Size])
		o.addDamage(id, r.source, r.source.newest, divergence.ChecksumMismatch, divergence.OldDisk)
		if r.target != nil {
			o.addDamage(id, r.target, r.targetContent, divergence.ChecksumMismatch)
		}
	}
	if disturbedAt := o.disturbedAt; len(redirections) > 0 {
		o.noteFault()
		o.disturbedAt = disturbedAt // No node notices, so the write still counts as mirrored.
	}
}

func (o *oracle) isRepaired(b *blockState, d *damage) bool {
	current, durable := o.getCopy(d.node, b), o.g.Hosts[d.node].Disk.GetDurableBlock(o.getPath(d.node, b.volume), b.index)
	return !bytes.Equal(current, d.content) && !bytes.Equal(durable, d.content) && o.isValid(b, current) && o.isValid(b, durable)
}

func (o *oracle) countDamagedBlocks(id membership.Node, volume string) (count int) {
	for _, b := range o.blocks[volume] {
		if slices.ContainsFunc(b.damages, func(d *damage) bool { return d.node == id && !d.isRepaired }) {
			count++
		}
	}
	return count
}

// mayBeDamaged reports whether a fault excuses wrong content on the disk of id.
func (o *oracle) mayBeDamaged(id membership.Node, volume string, index int64) bool {
	return o != nil && slices.ContainsFunc(o.listBlocks(volume, index*block.Size, block.Size), func(b *blockState) bool {
		return o.mayBeLost(b) || slices.ContainsFunc(b.damages, func(d *damage) bool { return d.node == id && !d.isRepaired })
	})
}

// requireIntactCopies must precede each fault, so that no fault excuses a copy that the product has destroyed.
func (o *oracle) requireIntactCopies() {
	o.observeHosts()
	for b := range o.iterateBlocks() {
		if len(b.damages) > 0 && !o.mayBeLost(b) {
			require(o.isValid(b, o.getCopy(nodeA, b)) || o.isValid(b, o.getCopy(nodeB, b)), "the last intact copy of block %d of %s was overwritten", b.index, b.volume)
		}
	}
}

// requireOwnData requires that a node whose images are exchanged has written only data of b to it.
func (o *oracle) requireOwnData(id membership.Node, b *blockState) {
	for offset := int64(0); offset < block.Size && len(b.damages) == 0; offset += block.SectorSize {
		sector := (b.index*block.Size + offset) / block.SectorSize
		isOwn := slices.ContainsFunc(o.g.histories[b.volume].list(sector), func(w *write) bool { return w.matches(sector, b.newest[offset:][:block.SectorSize]) })
		require(isOwn, "node %s has written another volume's data to block %d of the image of %s", id, b.index, b.volume)
	}
}
