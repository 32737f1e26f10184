package attachment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// This file reads the run directory of release 0.4.0, whose clients outlive the upgrade.

// OldProcess has the fields of a volume's owner, of its latest VM, and of an element of the file VOLUME.users.
type OldProcess struct {
	Process
	Name         string `json:"name"`
	IsHypervisor bool   `json:"is_hypervisor"`
	UsesNBD      bool   `json:"uses_nbd"`
	HasDetached  bool   `json:"has_detached"`
	LacksStamp   bool   `json:"lacks_stamp"`
	IsReader     bool   `json:"is_reader"`
	AttachTime   int64  `json:"attach_time"`
}

// OldRecord is the content of the file VOLUME.attachment.
type OldRecord struct {
	Name       string                         `json:"-"`
	PairID     string                         `json:"pair_id"`
	VolumeID   uint64                         `json:"volume_id"`
	Generation struct{ Term, Counter uint64 } `json:"generation"`
	// Owner is zero if the NBD clients share the volume. Writers lists the NBD clients that may reconnect.
	Owner       OldProcess `json:"owner"`
	Writers     []Process  `json:"writers"`
	Fenced      []Process  `json:"fenced"`
	FencedVhost []Process  `json:"fenced_vhost"`

	VM            OldProcess `json:"vm"`
	StaysOff      bool       `json:"stays_off"`
	MustRestart   bool       `json:"expects_restart"`
	IsDiskRunning bool       `json:"is_disk_running"`
}

// GetStamp returns what the in-flight region of Owner holds.
func (r *OldRecord) GetStamp() [16]byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", r.PairID, r.VolumeID, r.Generation.Term))
	return [16]byte(binary.BigEndian.AppendUint64(digest[:8], r.Generation.Counter))
}

// ReadOldRecords omits unreadable records. Each file has the index of its valid slot, and then two slots of JSON.
func ReadOldRecords(volatileDirectory string) (records []OldRecord) {
	const indexSize, slotSize = 4, 8<<10 - 4
	entries, _ := os.ReadDir(volatileDirectory) // It is missing until the node has started.
	for _, entry := range entries {
		name, isRecord := strings.CutSuffix(entry.Name(), ".attachment")
		if !isRecord {
			continue
		}
		content, err := os.ReadFile(filepath.Join(volatileDirectory, entry.Name()))
		if err != nil || len(content) < indexSize+2*slotSize {
			continue
		}
		slot := content[indexSize+binary.NativeEndian.Uint32(content)%2*slotSize:][:slotSize]
		if record := (OldRecord{Name: name}); json.Unmarshal(bytes.TrimRight(slot, "\x00"), &record) == nil {
			records = append(records, record)
		}
	}
	return records
}
