package token

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// Op is the operation of a Call. Each one may be repeated with the same result.
type Op string

// The operations of a Call. Each applies to all its volumes, or is refused for all.
const (
	// Heartbeat delivers the Report, and gets a verdict on it. It has no grants, and never waits.
	Heartbeat Op = "heartbeat"
	// Register only delivers the Report, before a migration's destination is admitted.
	Register Op = "register"
	// OpenVM gives a volume to a VM that has not read it yet.
	OpenVM Op = "open-vm"
	// OpenTool gives a volume to a tool. The reply has the token of the node's other tools, if those hold it.
	OpenTool Op = "open-tool"
	// OpenURI replaces the tools of either node.
	OpenURI Op = "open-uri"
	// Save flushes the volumes, gives each the proposed save ID unless it has one, and offers the attachments.
	Save Op = "save"
	// AllowRestore is Save for a volume that no VM holds. It leaves the attachment as it is.
	AllowRestore Op = "allow-restore"
	// Load tells whether a claim would succeed now, and changes nothing.
	Load Op = "load"
	// Claim takes the volumes for a VM that has their save IDs.
	Claim Op = "claim"
	// RunCommand has no report and no grants, and is not repeated. It passes Call.Command to Options.RunCommand.
	RunCommand Op = "run-command"
)

func (op Op) proposesSaveID() bool { return op == Save || op == AllowRestore }

// Grant is one client's part in one volume.
type Grant struct {
	VolumeID uint64 `json:"volume_id"`
	// Token is chosen by the client's node, which can therefore repeat a call whose reply was lost.
	Token  block.Token `json:"token"`
	SaveID SaveID      `json:"save_id,omitzero"`
	// Size is the volume's capacity in bytes. The primary sets it.
	Size int64 `json:"size,omitzero"`
}

// Usage is what a client does with a Grant.
type Usage string

// The values of Usage.
const (
	// Pending means that the node expects no confirmation: it awaits the reply to OpenVM or OpenURI, or kills the VM.
	Pending Usage = "pending"
	// Joining means that the node awaits the reply to OpenTool, and so does not know the token.
	Joining Usage = "joining"
	// Active means that the client has been granted the token.
	Active Usage = "active"
	// Idle is Active for a URI without a connection.
	Idle Usage = "idle"
	// Candidate means that the VM has a save ID, and claims the volume before its next request.
	Candidate Usage = "candidate"
	// Detached means that the client has closed the volume, but may reconnect. Its attachment ends, and leaves the
	// grant's save ID unless the volume has one. So the client can claim the volume again until another one writes.
	Detached Usage = "detached"
)

// ReportedGrant is a Grant of a client that still exists.
type ReportedGrant struct {
	Grant
	Usage  Usage  `json:"usage"`
	VMName string `json:"vm_name,omitzero"`
}

// Report describes all clients and VMs of a node. An attachment that its node's report lacks has ended.
type Report struct {
	Grants []ReportedGrant `json:"grants,omitzero"`
	// UsedVolumeIDs lists each volume that a client has open or may reconnect to, with or without a token.
	UsedVolumeIDs []uint64 `json:"used_volume_ids,omitzero"`
	// HasCheckedVMs is false until the node has first listed its VMs. No VM is restarted before that.
	HasCheckedVMs bool `json:"has_checked_vms,omitzero"`
	// AbsentVMs are defined on the node, and could be started there.
	AbsentVMs []string `json:"absent_vms,omitzero"`
	// RetainedVMs have a process on the node, or must stay off.
	RetainedVMs []string `json:"retained_vms,omitzero"`
}

// Call is a node's request to the primary. A node's calls must reach the Arbiter in the order in which their reports
// were made, and each report lists the call's own grants.
type Call struct {
	Op      Op              `json:"op"`
	Grants  []Grant         `json:"grants,omitzero"`
	Report  Report          `json:"report"`
	Command admin.VMCommand `json:"command,omitzero"`
}

// Reply is the primary's answer to a Call.
type Reply struct {
	// Refusal is nil if the call has succeeded. Grants then has its result, in the call's order.
	Refusal *Refusal `json:"refusal,omitzero"`
	Grants  []Grant  `json:"grants,omitzero"`

	// Output, Failure and FailureCode answer RunCommand.
	Output      string          `json:"output,omitzero"`
	Failure     string          `json:"failure,omitzero"`
	FailureCode admin.ErrorCode `json:"failure_code,omitzero"`

	// The remaining fields answer a Heartbeat.

	// Lost lists the Active and Idle tokens that are not current, and the candidates whose claim would be refused.
	Lost []block.Token `json:"lost,omitzero"`
	// Unopposed lists the other candidates for volumes that no VM holds.
	Unopposed []block.Token `json:"unopposed,omitzero"`
	// PeerVMs run on the other node, with current tokens.
	PeerVMs []string `json:"peer_vms,omitzero"`
	// RestartVMs should be started by the caller, which is the primary.
	RestartVMs []string `json:"restart_vms,omitzero"`
}

// Reason says why a Call was refused.
type Reason string

// The values of Reason.
const (
	AttachedToVM    Reason = "is attached to another VM"
	AttachedToTools Reason = "is attached to NBD clients of the other node"
	StaleSave       Reason = "has changed since the VM was saved: boot the VM instead"
	TokenLost       Reason = "is no longer attached to this VM"
)

// Refusal is the error for a Call that the rules forbid.
type Refusal struct {
	VolumeID uint64 `json:"volume_id"`
	Reason   Reason `json:"reason"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("volume %016x %s", r.VolumeID, r.Reason) }
