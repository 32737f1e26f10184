package vmhistory

import (
	"cmp"
	"path/filepath"
	"slices"
	"time"

	"twindisk/internal/serve/attachment"
)

// This file reads the run directory of release 0.4.0, whose VMs outlive the upgrade.

func importRecords(volatileDirectory string) []*vm {
	var h History
	for _, record := range attachment.ReadOldRecords(volatileDirectory) {
		var users []attachment.OldProcess
		readJSON(filepath.Join(volatileDirectory, record.Name+".users"), &users)
		h.importRecord(attachment.FormatQualifiedName(record.Name, record.VolumeID), record, users)
	}
	slices.SortStableFunc(h.vms, func(a, b *vm) int { return cmp.Compare(a.StartTime, b.StartTime) })
	return h.vms
}

func (h *History) importRecord(volume string, record attachment.OldRecord, users []attachment.OldProcess) {
	add := func(old attachment.OldProcess, d disk) *vm {
		v := h.findVM(old.Process)
		if v == nil {
			v = &vm{Process: old.Process, IsHypervisor: true, Disks: map[string]*disk{}}
			h.vms = append(h.vms, v)
		}
		v.Name, v.Disks[volume] = cmp.Or(v.Name, old.Name), &d
		return v
	}
	for _, user := range slices.DeleteFunc(users, func(user attachment.OldProcess) bool { return !user.IsRunning() }) {
		d := disk{Access: NBDWriter, OpenTime: user.AttachTime, HasStarted: true, IsClosed: user.HasDetached}
		if user.IsReader {
			d.Access = NBDReader
		}
		add(user, d)
	}
	latest := cmp.Or(record.VM, record.Owner)
	isOwner := latest.Process == record.Owner.Process
	if !latest.IsHypervisor {
		return
	}
	d := disk{
		Access: VhostUser, OpenTime: record.Owner.AttachTime, HasStarted: record.StaysOff || record.MustRestart,
		IsRunning: record.IsDiskRunning, IsClosed: !isOwner || record.Owner.HasDetached,
	}
	if isOwner && record.Owner.UsesNBD {
		d.Access = NBDWriter
	}
	v := add(latest, d)
	v.Term = record.Generation.Term
	if record.MustRestart {
		v.RestartDeadline = time.Now().Add(restartTimeout)
	}
}
