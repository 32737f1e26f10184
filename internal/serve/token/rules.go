package token

import (
	"cmp"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

// permitsRequest reports whether a request with op and presented may start. Without a token, it may not write.
func (a Attachment) permitsRequest(op block.Op, presented block.Token) bool {
	if presented.IsZero() || op == block.OpRead && faultpoint.IsActive("read-without-token-check") {
		return !op.IsWrite()
	}
	return presented == a.Token
}

// endAttachment keeps the save ID, because the content does not change.
func (a Attachment) endAttachment() Attachment {
	if faultpoint.IsActive("save-id-ends-with-attachment") {
		return Attachment{}
	}
	return Attachment{SaveID: a.SaveID}
}

// clearSaveID precedes a change of the content. That also ends an offer.
func (a Attachment) clearSaveID() Attachment {
	a.SaveID = SaveID{}
	if a.Holder == SavedVM {
		a.Holder = RunningVM
	}
	return a
}

func (a Attachment) isHeldByVM() bool { return a.Holder == RunningVM || a.Holder == SavedVM }

// decide returns the attachment after op of a client on node, or else the reason for its refusal.
func (a Attachment) decide(op Op, node block.NodeID, grant Grant) (Attachment, Reason) {
	switch op {
	case Save:
		return a.decideSave(grant)
	case AllowRestore:
		return a.decideRestorePermission(grant)
	case Load, Claim:
		return a.decideClaim(op, node, grant)
	default:
		return a.decideOpen(op, node, grant)
	}
}

func (a Attachment) decideOpen(op Op, node block.NodeID, grant Grant) (Attachment, Reason) {
	granted := Attachment{Token: grant.Token, SaveID: a.SaveID, Holder: Tools, Node: node}
	switch {
	case a.Token == grant.Token:
		return a, ""
	case a.isHeldByVM() && !faultpoint.IsActive("second-vm-replaces-first"):
		return a, AttachedToVM
	case op == OpenVM:
		granted.Holder = RunningVM
	case op == OpenTool && a.Holder == Tools && a.Node == node:
		return a, ""
	case op == OpenTool && a.Holder == Tools:
		return a, AttachedToTools
	}
	return granted, ""
}

func (a Attachment) decideSave(grant Grant) (Attachment, Reason) {
	if a.Token != grant.Token {
		return a, TokenLost
	}
	if a.SaveID.IsZero() {
		a.SaveID = grant.SaveID
	}
	a.Holder = SavedVM
	return a, ""
}

func (a Attachment) decideRestorePermission(grant Grant) (Attachment, Reason) {
	if a.isHeldByVM() {
		return a, AttachedToVM
	}
	a.SaveID = cmp.Or(a.SaveID, grant.SaveID)
	return a, ""
}

func (a Attachment) decideClaim(op Op, node block.NodeID, grant Grant) (Attachment, Reason) {
	isHolder := a.Token == grant.Token
	// No other client has written since the holder's own Save, whose reply it may have missed.
	needsSaveID := !isHolder || op == Load
	switch {
	case needsSaveID && (a.SaveID.IsZero() || a.SaveID != grant.SaveID):
		return a, StaleSave
	case !isHolder && a.Holder == RunningVM:
		return a, AttachedToVM
	case op == Load:
		return a, ""
	}
	return Attachment{Token: grant.Token, SaveID: a.SaveID, Holder: RunningVM, Node: node}, ""
}

// applyReport returns a as a call with op sees it, given the grants that the holder's node reports for the volume.
// An idle URI keeps its attachment until a tool of the other node needs it.
func (a Attachment) applyReport(reported []ReportedGrant, op Op, caller block.NodeID) Attachment {
	ended := a.endAttachment()
	for _, grant := range reported {
		switch {
		case grant.Usage == Idle && op == OpenTool && caller != a.Node:
		case grant.Usage == Detached && grant.Token == a.Token:
			ended.SaveID = cmp.Or(ended.SaveID, grant.SaveID)
		case grant.Token == a.Token || grant.Usage == Joining && a.Holder == Tools:
			return a
		}
	}
	if a.Holder == NoHolder {
		return a
	}
	return ended
}

// hasLost reports that the client of grant, on node, can no longer use the volume.
func (a Attachment) hasLost(node block.NodeID, grant ReportedGrant) bool {
	switch grant.Usage {
	case Active, Idle:
		return a.Token != grant.Token
	case Candidate:
		_, reason := a.decideClaim(Claim, node, grant.Grant)
		return reason != ""
	default:
		return false
	}
}

// listRestarts returns the VMs that the primary starts. A VM with an attachment is retained by that attachment's node.
func listRestarts(primary, secondary Report) []string {
	if !primary.HasCheckedVMs || !secondary.HasCheckedVMs {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(primary.AbsentVMs), func(name string) bool {
		return slices.Contains(secondary.RetainedVMs, name) && !faultpoint.IsActive("restart-ignores-peer")
	})
}
