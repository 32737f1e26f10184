package vmhistory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twindisk/internal/serve/attachment"
)

// This file reads the run directory of release 0.4.0, whose VMs outlive the upgrade.

// oldProcess has the fields of a volume's owner, of its latest VM, and of an element of the file VOLUME.users.
type oldProcess struct {
	attachment.Process
	Name         string `json:"name"`
	IsHypervisor bool   `json:"is_hypervisor"`
	UsesNBD      bool   `json:"uses_nbd"`
	HasDetached  bool   `json:"has_detached"`
	IsReader     bool   `json:"is_reader"`
	AttachTime   int64  `json:"attach_time"`
}

// oldRecord is the content of the file VOLUME.attachment.
type oldRecord struct {
	VolumeID      uint64                `json:"volume_id"`
	Generation    struct{ Term uint64 } `json:"generation"`
	Owner         oldProcess            `json:"owner"`
	VM            oldProcess            `json:"vm"`
	StaysOff      bool                  `json:"stays_off"`
	MustRestart   bool                  `json:"expects_restart"`
	IsDiskRunning bool                  `json:"is_disk_running"`
}

// readOldRecord parses the index of the valid slot, and then one of two slots of JSON.
func readOldRecord(path string) (record oldRecord, isValid bool) {
	const indexSize, slotSize = 4, 8<<10 - 4
	content, err := os.ReadFile(path)
	if err != nil || len(content) < indexSize+2*slotSize {
		return record, false
	}
	slot := content[indexSize+binary.NativeEndian.Uint32(content)%2*slotSize:][:slotSize]
	err = json.Unmarshal(bytes.TrimRight(slot, "\x00"), &record)
	return record, err == nil
}

func importRecords(volatileDirectory string) []*vm {
	var h History
	entries, _ := os.ReadDir(volatileDirectory) // It is missing until the node has started.
	for _, entry := range entries {
		name, isRecord := strings.CutSuffix(entry.Name(), ".attachment")
		if !isRecord {
			continue
		}
		var users []oldProcess
		readJSON(filepath.Join(volatileDirectory, name+".users"), &users)
		if record, isValid := readOldRecord(filepath.Join(volatileDirectory, entry.Name())); isValid {
			h.importRecord(attachment.FormatQualifiedName(name, record.VolumeID), record, users)
		}
	}
	slices.SortStableFunc(h.vms, func(a, b *vm) int { return cmp.Compare(a.StartTime, b.StartTime) })
	return h.vms
}

func (h *History) importRecord(volume string, record oldRecord, users []oldProcess) {
	add := func(old oldProcess, d disk) *vm {
		v := h.findVM(old.Process)
		if v == nil {
			v = &vm{Process: old.Process, IsHypervisor: true, Disks: map[string]*disk{}}
			h.vms = append(h.vms, v)
		}
		v.Name, v.Disks[volume] = cmp.Or(v.Name, old.Name), &d
		return v
	}
	for _, user := range slices.DeleteFunc(users, func(user oldProcess) bool { return !user.IsRunning() }) {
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
