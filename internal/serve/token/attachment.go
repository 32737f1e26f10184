// Package token decides, on the primary, which client may use a volume.
//
// Each volume has at most one attachment: a random token, and the node of the client that holds it. A volume may also
// have a save ID, which names its present content. A saved or migrating VM carries that ID, and claims its
// volumes by it. Both are stored and replicated with the volume, through block.AttachmentStore.
//
//	attachment.go  the stored value
//	message.go     what a node sends to the primary, and gets back
//	rules.go       every decision, as pure functions
//	gate.go        checks the token of each request, on the volume's loop
//	arbiter.go     applies the rules to the nodes' calls, on the control loop
//	reports.go     what the arbiter knows of each node's clients
package token

import "twindisk/internal/base/block"

// SaveID is a random value that names a volume's content from a save until the next write. The zero value is none.
type SaveID = block.Token

// Holder is the kind of client that has an attachment. Its values are stored.
type Holder uint8

// The values of Holder.
const (
	NoHolder Holder = iota
	// Tools share the token. Any VM replaces them.
	Tools
	// RunningVM excludes every other writer.
	RunningVM
	// SavedVM has stopped, and offers the attachment to whichever VM first claims it with the save ID.
	SavedVM
)

// Attachment is the decoded block.AttachmentValue of a volume. With NoHolder, only SaveID may be non-zero.
type Attachment struct {
	Token  block.Token
	SaveID SaveID
	Holder Holder
	Node   block.NodeID
}

// The offsets in a block.AttachmentValue. The token is at 0, and the remaining bytes are zero.
const saveIDOffset, holderOffset, nodeOffset = 16, 32, 33

func (a Attachment) encode() (value block.AttachmentValue) {
	copy(value[:], a.Token[:])
	copy(value[saveIDOffset:], a.SaveID[:])
	value[holderOffset], value[nodeOffset] = byte(a.Holder), byte(a.Node)
	return value
}

// decodeAttachment returns the zero Attachment for a value that encode cannot have produced. That fences every client.
func decodeAttachment(value block.AttachmentValue) Attachment {
	decoded := Attachment{
		Token: block.Token(value[:saveIDOffset]), SaveID: SaveID(value[saveIDOffset:holderOffset]),
		Holder: Holder(value[holderOffset]), Node: block.NodeID(value[nodeOffset]),
	}
	isConsistent := decoded.Token.IsZero() == (decoded.Holder == NoHolder)
	if !isConsistent || decoded.Holder > SavedVM || decoded.Node > block.NodeB {
		return Attachment{}
	}
	return decoded
}
