package admin

import (
	"context"
	"time"

	"twindisk/internal/mirror/divergence"
)

// Service is the table of a running node's methods. They block, and any goroutine may call them.
//
// Each takes a context, its parameters, and optionally a progress callback, which may run on any goroutine and must
// not block. It returns an optional result and an error. Package rpc derives its server and its client from the tags:
//
//	method     the name in the URL and in the audit log
//	arguments  the JSON tag of each parameter; without it, the only parameter is the request itself
//	access     "read" if the method changes nothing; it then gets no audit record, and every role may call it
//	role       "provisioning" if that role may call it; otherwise only an operator may
//
// If the provisioning role may pass only some values, the request's type has a method CheckProvisioning.
type Service struct {
	GetStatus func(ctx context.Context) (Status, error) `method:"get-status" access:"read"`
	// GetStatistics returns the counters of the volumes that this node serves, sorted by name.
	GetStatistics func(ctx context.Context) ([]VolumeStatistics, error) `method:"get-statistics" access:"read"`

	// CreateVolume returns once the volume is ready.
	// An existing name is an error, unless its creation is unfinished or spec has IfNotExists.
	CreateVolume func(ctx context.Context, spec VolumeSpec, progress func(Progress)) error `method:"create-volume" role:"provisioning"`
	// StartRollback sets IsImporting of the volume with id, unless a client uses it.
	StartRollback func(ctx context.Context, id uint64) error `method:"start-rollback" arguments:"id,string"`
	// FinishImport lets clients use the volume with id, which has IsImporting.
	FinishImport func(ctx context.Context, id uint64) error `method:"finish-import" arguments:"id,string"`
	// ResizeVolume grows a volume to size bytes.
	ResizeVolume func(
		ctx context.Context, name string, size int64, progress func(Progress),
	) error `method:"resize-volume" arguments:"name size" role:"provisioning"`
	// DeleteVolume refuses an attached volume. Deleting a missing volume succeeds.
	DeleteVolume func(ctx context.Context, name string) error `method:"delete-volume" arguments:"name" role:"provisioning"`
	// SetVolumeLimits changes a volume's limits on both nodes.
	SetVolumeLimits func(ctx context.Context, change LimitChange) error `method:"set-volume-limits" role:"provisioning"`
	// AttachVolume returns the name of a writable NBD export with a new token, which replaces the volume's tools.
	AttachVolume func(ctx context.Context, name string) (string, error) `method:"attach-volume" arguments:"name"`
	// AllowRestore lets the next client of the volume with name be a VM whose saved state has no save IDs.
	AllowRestore func(ctx context.Context, name string) error `method:"allow-restore" arguments:"name"`

	// CreateSnapshots fixes the volumes of spec at one instant.
	CreateSnapshots func(ctx context.Context, spec SnapshotSpec) ([]Snapshot, error) `method:"create-snapshots"`
	// DeleteSnapshots disconnects the snapshots' clients, and returns the snapshots that existed.
	DeleteSnapshots func(ctx context.Context, spec SnapshotSpec) ([]Snapshot, error) `method:"delete-snapshots"`
	// ListBitmaps returns the bitmaps of all volumes.
	ListBitmaps func(ctx context.Context) ([]Bitmap, error) `method:"list-bitmaps"`
	// DeleteBitmaps returns the bitmaps that existed.
	DeleteBitmaps func(ctx context.Context, spec SnapshotSpec) ([]Bitmap, error) `method:"delete-bitmaps"`

	// RunVerify compares the copies within scope at full speed, and repairs them.
	RunVerify func(ctx context.Context, scope Scope, progress func(Progress)) (ScanResult, error)     `method:"run-verify"`
	Repair    func(ctx context.Context, spec RepairSpec, progress func(Progress)) (ScanResult, error) `method:"repair"`
	// ListDivergences returns the stored reports.
	ListDivergences func(ctx context.Context) ([]divergence.Report, error) `method:"list-divergences" access:"read"`
	// Acknowledge ends the warnings about repaired or accepted ranges and rebuilt disks, on both nodes.
	Acknowledge func(ctx context.Context) error `method:"acknowledge"`
	// SetResyncMinRate gives resyncs and image checks at least rate bytes per second, or with 0 a share of the disks.
	SetResyncMinRate func(ctx context.Context, rate int64) error `method:"set-resync-min-rate"`

	// DefineVM stores a VM for both nodes, which stays off until StartVM. Another definition of its name is an error.
	DefineVM func(ctx context.Context, definition VMDefinition) error `method:"define-vm" role:"provisioning"`
	// UndefineVM undoes DefineVM for a VM without a process, and keeps its volumes. A missing VM is no error.
	UndefineVM func(ctx context.Context, name string) error `method:"undefine-vm" arguments:"name" role:"provisioning"`
	// StartVM runs on_promote for one VM on the primary, and returns the end of the hook's output.
	StartVM func(ctx context.Context, name string) (string, error) `method:"start-vm" arguments:"name" role:"provisioning"`
	// RunVMCommand returns the end of the hook's output. Either node accepts it.
	RunVMCommand func(ctx context.Context, command VMCommand) (string, error) `method:"run-vm-command" role:"provisioning"`
	// ExpectVMStop precedes and follows `vms stop`. It ends any on_promote, and the attached VMs then stay off.
	ExpectVMStop func(ctx context.Context) error `method:"expect-vm-stop"`

	// Switchover exchanges the roles of an in-sync pair. Either node accepts it.
	Switchover func(ctx context.Context, mode SwitchoverMode) error `method:"switchover" arguments:"mode,omitzero"`
	// BecomePrimary is a Switchover that is safe to repeat: it does nothing on the primary.
	BecomePrimary func(ctx context.Context, mode SwitchoverMode) error `method:"become-primary" arguments:"mode,omitzero"`
	// Restart replaces the daemon by the installed program, if that passes `node --check`. It returns before the daemon
	// stops. It does nothing unless started_at is that of the status, so it is safe to repeat.
	Restart func(ctx context.Context, startedAt time.Time) error `method:"restart" arguments:"started_at"`
	// ForcePromote makes this node the sole primary, even if it lacks acknowledged writes.
	ForcePromote func(ctx context.Context) error `method:"force-promote"`
	// DiscardLocalWrites lets a node rejoin, as a resync target, after its peer's forced promotion.
	DiscardLocalWrites func(ctx context.Context) error `method:"discard-local-writes"`
	// ConfirmPair lets a primary continue that waits because it may be a copy or a backup.
	ConfirmPair func(ctx context.Context) error `method:"confirm-pair"`
}
