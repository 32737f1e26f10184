package token

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// tickInterval separates the checks for a silent peer, and the attempts to end an attachment.
const tickInterval = 100 * time.Millisecond

var (
	// ErrInvalidCall reports a Call that no correct node sends.
	ErrInvalidCall = errors.New("invalid attachment call")
	// ErrUsedByPeer follows the name of a volume.
	ErrUsedByPeer = errors.New("is attached to a client of the other node: stop that first")
	// ErrPeerUsageUnknown does too. It lasts until the peer's first report of a promotion, or its TakeoverTimeout.
	ErrPeerUsageUnknown = errors.New("may be attached to a client of the other node, which has yet to report its clients: " +
		"repeat the command after takeover_timeout")
)

// Options configures an Arbiter. Its functions run on the loop of Scheduler.
type Options struct {
	Self      block.NodeID
	Scheduler *task.Scheduler
	// TakeoverTimeout is the silence after which the peer's attachments end. The peer suspends its VMs sooner.
	TakeoverTimeout time.Duration
	// IsServing reports that this node serves, and that no other node can.
	IsServing func() bool
	// DoClientsFollowRole, unless it is nil, reports that a secondary serves no client. A promotion then ends the
	// peer's attachments at once.
	DoClientsFollowRole func() bool
	// RunCommand serves a peer that has no control connection, as while its disk has failed. It may block.
	RunCommand func(admin.VMCommand) (output string, err error)
	Logger     *slog.Logger
}

// Export is a volume that the primary serves.
type Export struct {
	ID     uint64
	Gate   *Gate
	Device block.Device
	Store  block.AttachmentStore
}

type volume struct {
	Export
	// attachment is the one that the Gate has or is storing. A write may have cleared its save ID and its offer since.
	attachment Attachment
	// needsStore is that of the Gate, as of attachment.
	needsStore bool
	// isBusy means that a call or an ending has the volume to itself.
	isBusy bool
}

// Arbiter executes the calls of both nodes while its own is the primary. Only its loop may use it.
type Arbiter struct {
	options Options
	// volumes is nil unless this node is the primary.
	volumes map[uint64]*volume
	reports [2]nodeReport
	// peerSilence is the time since the peer's latest call or contact, without this node's pauses.
	peerSilence, lastTick time.Duration
	changed               task.Condition
}

// NewArbiter returns the arbiter of a node that is not the primary.
func NewArbiter(options Options) *Arbiter {
	a := &Arbiter{options: options, lastTick: options.Scheduler.Now()}
	options.Scheduler.After(tickInterval, a.tick)
	return a
}

// SetExports makes this node the primary of exactly those volumes. No other call of it or of Demote may be running.
func (a *Arbiter) SetExports(t *task.Task, exports []Export) {
	next := make(map[uint64]*volume, len(exports))
	var added []*volume
	for _, export := range exports {
		v := a.volumes[export.ID]
		if v == nil || v.Export != export {
			v = &volume{Export: export}
			added = append(added, v)
		}
		next[export.ID] = v
	}
	a.unexportVolumes(func(v *volume) bool { return next[v.ID] != v })
	_ = runOnGates(t, added, func(t *task.Task, v *volume) (Attachment, error) {
		return v.Gate.export(t, v.Device, v.Store), nil
	})
	a.volumes = next
}

// Demote ends the promotion. Running calls fail with block.ErrNotPrimary, unless their result is stored.
func (a *Arbiter) Demote() {
	a.unexportVolumes(func(*volume) bool { return true })
	a.volumes, a.reports = nil, [2]nodeReport{}
}

// RemoveVolume ends the export of the volume with id, if it has one.
func (a *Arbiter) RemoveVolume(id uint64) {
	a.unexportVolumes(func(v *volume) bool { return v.ID == id })
}

func (a *Arbiter) unexportVolumes(isSelected func(*volume) bool) {
	for _, v := range a.listVolumes() {
		if isSelected(v) {
			delete(a.volumes, v.ID)
			v.Gate.scheduler.Post(v.Gate.unexport)
		}
	}
	a.changed.Notify()
}

func (a *Arbiter) listVolumes() []*volume {
	return slices.SortedFunc(maps.Values(a.volumes), func(x, y *volume) int { return cmp.Compare(x.ID, y.ID) })
}

// RecordPeerContact postpones the takeover of the peer's VMs. It must follow each message of a peer that may be
// the primary, because such a peer lets its VMs run without calling this node.
func (a *Arbiter) RecordPeerContact() { a.peerSilence, a.lastTick = 0, a.options.Scheduler.Now() }

// CheckUnusedByPeer returns nil if no client of the other node uses the volume with id, and else ErrUsedByPeer or
// ErrPeerUsageUnknown.
func (a *Arbiter) CheckUnusedByPeer(id uint64) error {
	peer := a.options.Self.Peer()
	switch v, report := a.volumes[id], &a.reports[peer]; {
	case a.doClientsFollowRole():
		return nil
	case slices.Contains(report.UsedVolumeIDs, id):
		return ErrUsedByPeer
	case report.grantsByVolume != nil:
		return nil
	case v != nil && v.attachment.Holder != NoHolder && v.attachment.Node == peer:
		return ErrUsedByPeer
	default:
		return ErrPeerUsageUnknown
	}
}

// MayPeerRunVM is false only if the other node has reported no attachment of the VM called name during this
// promotion, or has been silent for TakeoverTimeout.
func (a *Arbiter) MayPeerRunVM(name string) bool {
	report := &a.reports[a.options.Self.Peer()]
	return report.grantsByVolume == nil || slices.ContainsFunc(report.Grants, func(grant ReportedGrant) bool { return grant.VMName == name })
}

func (a *Arbiter) doClientsFollowRole() bool {
	return a.options.DoClientsFollowRole != nil && a.options.DoClientsFollowRole()
}

func (a *Arbiter) isServing() bool { return a.volumes != nil && a.options.IsServing() }

// Execute answers a call of node. After block.ErrNotPrimary, the caller repeats it with a new report.
// Once isAbandoned returns true, the call changes nothing, or else does so before any later call on its volumes.
func (a *Arbiter) Execute(t *task.Task, node block.NodeID, call Call, isAbandoned func() bool) (Reply, error) {
	if a.volumes == nil || isAbandoned() {
		return Reply{}, block.ErrNotPrimary
	}
	if node != a.options.Self {
		a.RecordPeerContact()
	}
	if call.Op == RunCommand {
		return a.runCommand(t, call.Command), nil
	}
	a.reports[node].record(call)
	a.changed.Notify()
	if !a.isServing() {
		return Reply{}, block.ErrNotPrimary
	}
	switch call.Op {
	case Heartbeat:
		return a.answerHeartbeat(node), nil
	case Register:
		return Reply{}, nil
	}
	volumes, err := a.findVolumes(call)
	if err != nil {
		return Reply{}, err
	}
	isCancelled := func() bool { return isAbandoned() || !a.areExported(volumes) }
	reply, err := a.changeAttachments(t, node, call, volumes, isCancelled)
	if reply.Refusal == nil || !a.mayHolderBeGone(node, reply.Refusal) {
		return reply, err
	}
	// A node sends one heartbeat at a time, so the second from now has been made after this call.
	other := &a.reports[node.Peer()]
	awaitedCount := other.heartbeatCount + 2
	t.WaitUntil(&a.changed, func() bool { return other.heartbeatCount >= awaitedCount || isCancelled() })
	return a.changeAttachments(t, node, call, volumes, isCancelled)
}

func (a *Arbiter) runCommand(t *task.Task, command admin.VMCommand) (reply Reply) {
	if err := t.Offload(func() (err error) {
		reply.Output, err = a.options.RunCommand(command)
		return err
	}); err != nil {
		reply.Failure = err.Error()
		reply.FailureCode, _ = admin.GetErrorCode(err)
	}
	return reply
}

// mayHolderBeGone reports that refusal is due to a client of the other node, whose exit may not be reported yet.
func (a *Arbiter) mayHolderBeGone(caller block.NodeID, refusal *Refusal) bool {
	v := a.volumes[refusal.VolumeID]
	isAttached := refusal.Reason == AttachedToVM || refusal.Reason == AttachedToTools
	return isAttached && v != nil && v.attachment.Node != caller && !faultpoint.IsActive("refuse-by-stale-report")
}

func (a *Arbiter) findVolumes(call Call) ([]*volume, error) {
	if !slices.Contains([]Op{OpenVM, OpenTool, OpenURI, Save, AllowRestore, Load, Claim}, call.Op) {
		return nil, fmt.Errorf("%w: unknown op %.40q", ErrInvalidCall, call.Op)
	}
	volumes := make([]*volume, 0, len(call.Grants))
	for _, grant := range call.Grants {
		v := a.volumes[grant.VolumeID]
		switch {
		case v == nil:
			return nil, fmt.Errorf("volume %016x: %w", grant.VolumeID, block.ErrUnavailable)
		case grant.Token.IsZero() || call.Op.proposesSaveID() && grant.SaveID.IsZero() || slices.Contains(volumes, v):
			return nil, fmt.Errorf("%w: volume %016x is repeated, or lacks a token or a save ID", ErrInvalidCall, v.ID)
		}
		volumes = append(volumes, v)
	}
	return volumes, nil
}

func (a *Arbiter) areExported(volumes []*volume) bool {
	return !slices.ContainsFunc(volumes, func(v *volume) bool { return a.volumes[v.ID] != v })
}

// changeAttachments decides call for all its volumes at once, and then stores each by itself.
// If only some are stored, the repeated call stores the others. No rival can claim all of them meanwhile.
func (a *Arbiter) changeAttachments(
	t *task.Task, node block.NodeID, call Call, volumes []*volume, isCancelled func() bool,
) (Reply, error) {
	t.WaitUntil(&a.changed, func() bool {
		return isCancelled() || !slices.ContainsFunc(volumes, func(v *volume) bool { return v.isBusy })
	})
	if isCancelled() || !a.isServing() {
		return Reply{}, block.ErrNotPrimary
	}
	// This first decision spares the holder's requests the wait for a locked gate.
	decided, refusal := a.decideCall(node, call, volumes)
	switch {
	case refusal != nil:
		return Reply{Refusal: refusal}, nil
	case call.Op == OpenTool && !slices.ContainsFunc(volumes, func(v *volume) bool { return decided[v] != v.attachment }):
		return buildReply(volumes), nil
	}
	defer a.lockVolumes(t, volumes)()
	if isCancelled() || !a.isServing() {
		return Reply{}, block.ErrNotPrimary
	}
	decided, refusal = a.decideCall(node, call, volumes)
	if refusal != nil {
		return Reply{Refusal: refusal}, nil
	}
	if err := storeDecisions(t, volumes, decided, call.Op.proposesSaveID()); err != nil {
		return Reply{}, err
	}
	return buildReply(volumes), nil
}

func buildReply(volumes []*volume) (reply Reply) {
	for _, v := range volumes {
		reply.Grants = append(reply.Grants, Grant{v.ID, v.attachment.Token, v.attachment.SaveID, v.Device.Size()})
	}
	return reply
}

func (a *Arbiter) decideCall(node block.NodeID, call Call, volumes []*volume) (map[*volume]Attachment, *Refusal) {
	decided := make(map[*volume]Attachment, len(volumes))
	for index, v := range volumes {
		next, reason := a.getAttachment(v, call.Op, node).decide(call.Op, node, call.Grants[index])
		if reason != "" {
			return nil, &Refusal{VolumeID: v.ID, Reason: reason}
		}
		decided[v] = next
	}
	return decided, nil
}

// storeDecisions needs locked gates. Heartbeats see each decision at once, however long its store takes.
// Otherwise a node that returns after a takeover would resume a VM whose successor is about to run.
func storeDecisions(t *task.Task, volumes []*volume, decided map[*volume]Attachment, needsFlush bool) error {
	for _, v := range volumes {
		if !faultpoint.IsActive("confirm-token-during-its-replacement") {
			v.attachment = decided[v]
		}
	}
	return runOnGates(t, volumes, func(t *task.Task, v *volume) (stored Attachment, err error) {
		if needsFlush && !faultpoint.IsActive("save-without-flush") {
			err = v.Gate.flushDevice(t)
		}
		if err == nil {
			err = v.Gate.storeAttachment(t, decided[v])
		}
		return v.Gate.attachment, err
	})
}

// lockVolumes takes volumes, none of which is busy, and locks their gates.
func (a *Arbiter) lockVolumes(t *task.Task, volumes []*volume) (unlock func()) {
	for _, v := range volumes {
		v.isBusy = true
	}
	_ = runOnGates(t, volumes, func(t *task.Task, v *volume) (Attachment, error) {
		v.Gate.lock(t)
		return v.Gate.attachment, nil
	})
	return func() {
		for _, v := range volumes {
			v.isBusy = false
			v.Gate.scheduler.Post(v.Gate.unlock)
		}
		a.changed.Notify()
	}
}

// runOnGates runs body on the loops of all volumes in parallel, and records the attachment that it returns.
func runOnGates(t *task.Task, volumes []*volume, body func(*task.Task, *volume) (Attachment, error)) error {
	var firstErr error // A failure must not keep task.ForEach from starting the remaining volumes.
	_ = task.ForEach(t, volumes, len(volumes), func(t *task.Task, v *volume) error {
		var current Attachment
		var needsStore bool
		err := t.Call(v.Gate.scheduler, func(t *task.Task) (err error) {
			current, err = body(t, v)
			needsStore = v.Gate.needsStore
			return err
		})
		v.attachment, v.needsStore, firstErr = current, needsStore, cmp.Or(firstErr, err)
		return nil
	})
	return firstErr
}

func (a *Arbiter) tick() {
	scheduler := a.options.Scheduler
	scheduler.After(tickInterval, a.tick)
	now := scheduler.Now()
	// During a pause of this process, the peer's calls may have been waiting unread.
	a.peerSilence += min(now-a.lastTick, 2*tickInterval)
	a.lastTick = now
	a.changed.Notify()
	if !a.isServing() {
		return
	}
	if a.peerSilence >= a.options.TakeoverTimeout {
		a.reports[a.options.Self.Peer()].record(Call{Op: Heartbeat, Report: Report{HasCheckedVMs: true}})
	}
	for _, v := range a.listVolumes() {
		if !v.isBusy && (v.needsStore || a.getAttachment(v, Heartbeat, a.options.Self) != v.attachment) {
			scheduler.Go(func(t *task.Task) { a.endAttachment(t, v) })
		}
	}
}

// endAttachment stores that the holder of v is gone, unless a report has listed it again since.
// In either case it replaces the value of a failed store.
func (a *Arbiter) endAttachment(t *task.Task, v *volume) {
	volumes := []*volume{v}
	defer a.lockVolumes(t, volumes)()
	if !a.areExported(volumes) {
		return
	}
	decided := map[*volume]Attachment{v: a.getAttachment(v, Heartbeat, a.options.Self)}
	if err := storeDecisions(t, volumes, decided, false); err != nil {
		a.options.Logger.Debug("cannot end an attachment, and will retry", "volume_id", v.ID, "error", err)
	}
}
