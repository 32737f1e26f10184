// Package admin defines what an operator can ask of a running node, and the answers.
package admin

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
)

// Role is a node's role in its pair.
type Role string

// The roles of a node.
const (
	Primary   Role = "primary"
	Secondary Role = "secondary"
)

// State is the health of a pair, as one node sees it.
type State string

// The states of a pair.
const (
	InSync    State = "in-sync"
	Degraded  State = "degraded"
	Resyncing State = "resyncing"
	NoQuorum  State = "no-quorum"
)

// ComparisonState is the stage of a diverged node's comparison with the primary.
type ComparisonState string

// The values of ComparisonState.
const (
	AwaitingPrimary ComparisonState = "awaiting-primary"
	Comparing       ComparisonState = "comparing"
	// Compared means that the reports with the cause forced-promotion cover all that a rejoin would discard.
	Compared ComparisonState = "compared"
)

// RejoinStatus is the progress of the comparison of a diverged node's images with the primary's.
type RejoinStatus struct {
	State          ComparisonState `json:"state"`
	DoneBytes      int64           `json:"done_bytes"`
	TotalBytes     int64           `json:"total_bytes"`
	DifferingBytes int64           `json:"differing_bytes"`
}

// Status is a node's view of itself and its pair.
type Status struct {
	// SlowCopy is nil on the secondary.
	SlowCopy *SlowCopy    `json:"slow_copy,omitzero"`
	Pair     string       `json:"pair"`
	Node     block.NodeID `json:"node"`
	Role     Role         `json:"role"`
	State    State        `json:"state"`
	Term     uint64       `json:"term"`
	// Replica is the state of this node's copy of the volumes.
	Replica membership.ReplicaState `json:"replica"`
	// ListenAddress and PeerAddress are the node's settings.
	ListenAddress string `json:"listen_address"`
	PeerAddress   string `json:"peer_address"`
	// ControlAddress and RunDirectory are the node's settings.
	ControlAddress string `json:"control_address"`
	RunDirectory   string `json:"run_directory"`
	// Version is that of the running daemon.
	Version string `json:"version"`
	// StartedAt is the daemon's start on the node's clock. UptimeSeconds does not depend on that clock.
	StartedAt     time.Time `json:"started_at"`
	UptimeSeconds float64   `json:"uptime_seconds"`
	// Serving reports that this node accepts guest requests now.
	Serving          bool `json:"serving"`
	PeerConnected    bool `json:"peer_connected"`
	WitnessReachable bool `json:"witness_reachable"`
	// CanFailOver reports WouldTakeOver, and that the secondary has no unchecked image, no block awaits a comparison,
	// and each unrepaired report names the primary as the damaged node.
	CanFailOver bool `json:"can_fail_over"`
	// WouldTakeOver reports that the secondary would take over if the primary died now, although reads of some blocks might then fail.
	WouldTakeOver bool `json:"would_take_over"`
	// Problems names each reason why it would not, with the way out.
	Problems []string `json:"problems"`
	// HasVMProblem means that one of Problems keeps a VM from running, now or after a failover.
	HasVMProblem bool `json:"has_vm_problem"`
	// IsStartingVMs means that this node has on_promote, and does not know that the primary has finished it,
	// or that a VM's first start by per-VM hooks is under way.
	IsStartingVMs bool `json:"is_starting_vms"`
	// HasPerVMHooks means that the hooks of both nodes have PerVMFeature.
	HasPerVMHooks bool `json:"has_per_vm_hooks"`
	// VMs has the VMs that on_check lists on either node.
	VMs []VMStatus `json:"vms"`
	// Warnings names what needs attention, but does not prevent a failover.
	Warnings     []string      `json:"warnings"`
	Certificates []Certificate `json:"certificates"`
	// DirtyBytes is the amount of data that awaits resync.
	DirtyBytes int64        `json:"dirty_bytes"`
	Resync     ResyncStatus `json:"resync"`
	Verify     VerifyStatus `json:"verify"`
	// PayloadBytes is the amount of data in the log that this node's images may still lack.
	PayloadBytes int64 `json:"payload_bytes"`
	// Rejoin is nil unless Replica is diverged.
	Rejoin *RejoinStatus `json:"rejoin,omitempty"`
	// Unchecked has an element for each of this node and a connected peer that has unchecked images.
	Unchecked []UncheckedImages `json:"unchecked"`
	// DeferredVolumeCount counts the volumes with marked regions or unreadable blocks that await a comparison in the background.
	DeferredVolumeCount int `json:"deferred_volume_count"`
	// Divergences counts the stored reports, and UnrepairedDivergences those that are not settled.
	Divergences           int `json:"divergence_count"`
	UnrepairedDivergences int `json:"unrepaired_divergence_count"`
	// UnacknowledgedDivergences counts the repaired and the accepted ranges that no operator has acknowledged.
	UnacknowledgedDivergences int        `json:"unacknowledged_divergence_count"`
	Space                     Space      `json:"space"`
	Load                      Load       `json:"load"`
	Counters                  Counters   `json:"counters"`
	PoolUsedBytes             int64      `json:"pool_used_bytes"`
	PoolSizeBytes             int64      `json:"pool_size_bytes"`
	Volumes                   []Volume   `json:"volumes"`
	Snapshots                 []Snapshot `json:"snapshots"`
}

// IsChecking reports that some blocks may have only one good copy until a background scan has read them.
func (s Status) IsChecking() bool { return len(s.Unchecked) > 0 || s.DeferredVolumeCount > 0 }

// ResyncStatus describes the running resync, or else the last one.
type ResyncStatus struct {
	Running     bool  `json:"running"`
	TotalBytes  int64 `json:"total_bytes"`
	DoneBytes   int64 `json:"done_bytes"`
	CopiedBytes int64 `json:"copied_bytes"`
	// Rate is the recent progress in bytes per second, without holes. It and ETASeconds are 0 until there is some.
	Rate       float64 `json:"rate"`
	ETASeconds float64 `json:"eta_seconds"`
	// MinRate is the latest argument of Service.SetResyncMinRate.
	MinRate int64 `json:"min_rate"`
}

// UncheckedImages describes the images of one node that may lack writes, because they have yet to be read in full.
type UncheckedImages struct {
	Node        block.NodeID `json:"node"`
	VolumeCount int          `json:"volume_count"`
	// TotalBytes is the size of those volumes, and DoneBytes the part that was read. Both include holes.
	TotalBytes int64 `json:"total_bytes"`
	DoneBytes  int64 `json:"done_bytes"`
}

// VerifyStatus describes continuous verify.
type VerifyStatus struct {
	// OldestUncompared is a time since which every block has been compared, or reported as unverifiable.
	OldestUncompared time.Time `json:"oldest_uncompared"`
	PeriodSeconds    float64   `json:"period_seconds"`
	// CycleTotalBytes and CycleDoneBytes give the position in the current cycle.
	CycleTotalBytes int64 `json:"cycle_total_bytes"`
	CycleDoneBytes  int64 `json:"cycle_done_bytes"`
	// ReadBytes counts what verify has read from each disk since this process started.
	ReadBytes int64 `json:"read_bytes"`
	// UnverifiableBytes is the size of the ranges that cannot be compared, and Unverifiable lists the first few.
	UnverifiableBytes int64                      `json:"unverifiable_bytes"`
	Unverifiable      []divergence.Report        `json:"unverifiable,omitempty"`
	Quarantine        divergence.QuarantineUsage `json:"quarantine"`
}

// Counters count events since this process started.
type Counters struct {
	DigestFailures int64 `json:"digest_failures"`
	DiskErrors     int64 `json:"disk_errors"`
	Reconnects     int64 `json:"reconnects"`
	// DivergenceReports counts the reports that were more than a repeat, also where they have merged with stored ones.
	DivergenceReports int64 `json:"divergence_reports"`
}

// Provisioning says how a volume's image is allocated.
type Provisioning string

// The kinds of Provisioning.
const (
	// Thick images are filled with zeros before use.
	Thick Provisioning = "thick"
	// Sparse images are allocated as guests write.
	Sparse Provisioning = "sparse"
	// Adopted images keep the content that they had on the primary.
	Adopted Provisioning = "adopted"
)

// ImportExportSuffix makes the only NBD export name of a volume whose import is unfinished.
const ImportExportSuffix = ":import"

// VolumeSpec describes a volume to create.
type VolumeSpec struct {
	Name string `json:"name"`
	// Size is in bytes, a multiple of 4 KiB. An adopted volume has its image's size.
	Size         int64        `json:"size"`
	Provisioning Provisioning `json:"provisioning"`
	// Paths holds an existing file or block device for each node. An empty path
	// stands for volumes/NAME.img in that node's data directory.
	Paths [2]string `json:"paths"`
	// Serial is the serial number that guests see over vhost-user. Without it, that follows from Name.
	Serial string `json:"serial,omitzero"`
	// IsImporting means that only the importer may use the volume, until FinishImport. Such a creation replaces an unfinished import of Name.
	IsImporting bool `json:"is_importing,omitzero"`
	// IfNotExists makes the creation succeed if a volume with this spec exists. It is never stored.
	IfNotExists bool `json:"if_not_exists,omitzero"`
	// AllowsAnyHeader lets an adopted image have the header of another format than raw. It is never stored.
	AllowsAnyHeader bool `json:"allows_any_header,omitzero"`
}

// CheckProvisioning permits only a new, empty image in the data directory.
func (s VolumeSpec) CheckProvisioning() error {
	if s.Paths != [2]string{} || s.Provisioning == Adopted || s.IsImporting || s.AllowsAnyHeader {
		return Errorf(Forbidden, "the provisioning role may not set paths, is_importing or allows_any_header, or adopt an image")
	}
	return nil
}

// Volume describes an existing volume.
type Volume struct {
	VolumeSpec
	// ID differs between volumes that have had the same name.
	ID uint64 `json:"id,string"`
	// QualifiedName selects this volume, and no later one of its name, as a socket's or an NBD export's name.
	QualifiedName string `json:"qualified_name"`
	// IsNameReused means that a deleted volume had this name, so a VM must use QualifiedName.
	IsNameReused bool `json:"name_reused"`
	// ReadySize is the size that guests see. It is below Size while the rest is initialized.
	ReadySize int64 `json:"ready_size"`
	// AllocatedBytes is the space of this node's image, or 0 for a block device.
	AllocatedBytes int64 `json:"allocated_bytes"`
	// Attached reports that a vhost-user or NBD client uses the volume.
	Attached    bool   `json:"attached"`
	VhostSocket string `json:"vhost_socket"`
	Limits      Limits `json:"limits"`
}

// Scope selects blocks. An empty Volume means all volumes, and a zero Length the rest of the volume.
type Scope struct {
	Volume string `json:"volume"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
}

// RepairSpec overwrites one node's copy of the blocks in Scope that the checksums cannot decide.
type RepairSpec struct {
	Scope
	Source block.NodeID `json:"source"`
	DryRun bool         `json:"dry_run"`
	// AcceptsLoss includes the blocks without a good copy, which then read as Source's old or damaged content.
	AcceptsLoss bool `json:"accepts_loss"`
	// OverwritesUnreadable lets AcceptsLoss replace a copy that cannot be read, although it may be the only good one.
	OverwritesUnreadable bool `json:"overwrites_unreadable,omitzero"`
}

// Progress is the position of a long operation, in bytes.
type Progress struct {
	Done  int64 `json:"done"`
	Total int64 `json:"total"`
}

// ScanResult is the outcome of a verify run or a repair.
type ScanResult struct {
	Divergences []divergence.Report `json:"divergences"`
	// CoveredBytes includes holes, but no unverifiable range; ReadBytes is what each node read from its disk.
	CoveredBytes int64   `json:"covered_bytes"`
	ReadBytes    int64   `json:"read_bytes"`
	Seconds      float64 `json:"seconds"`
}

// SlowCopy names a copy for which writes have just waited much longer than for the other one.
type SlowCopy struct {
	Node block.NodeID `json:"node"`
	// IsLink means that the delay arose on the link to Node, and not on its disk.
	IsLink bool `json:"is_link,omitzero"`
}
