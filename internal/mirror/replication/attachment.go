package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
)

// This file stores and replicates a volume's attachment. A change is a flush that first appends an entry on each node,
// so it is held, repeated and published like one. Every wire.Advance carries the primary's value.

// GetAttachment implements block.AttachmentStore.
func (v *Volume) GetAttachment() block.AttachmentValue { return v.Replica.GetAttachment() }

// StoreAttachment implements block.AttachmentStore.
func (v *Volume) StoreAttachment(value block.AttachmentValue, done func(error)) {
	request := &block.Request{Op: block.OpFlush}
	request.OnDone = func() {
		v.Release(request)
		done(request.Err)
	}
	op := v.prepareOperation(request)
	op.header.Type, op.attachment = wire.Advance, &value
	v.Submit(request)
}

// appendAttachment begins an attempt of op, and returns the payload of its frame.
func (v *Volume) appendAttachment(op *operation) []byte {
	op.header.Position = v.reservePosition()
	v.Replica.SetAttachment(op.header.Position, *op.attachment)
	return op.attachment[:]
}

// takesPeerAttachment reports that the peer's attachment replaces this replica's. Only a listed replica's counts.
// Of two, the later one has not been acknowledged, but its client may learn of it by repeating its call.
func (j Join) takesPeerAttachment() bool {
	roles := j.getRoles()
	if roles[remote] != recovery.PeerListed || faultpoint.IsActive("join-keeps-own-attachment") {
		return false
	}
	return roles[local] != recovery.PeerListed || j.Peer.Attachment.Position > j.Own.Attachment.Position
}
