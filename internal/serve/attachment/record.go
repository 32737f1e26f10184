package attachment

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"unsafe"
)

// A record's region holds the index of the valid slot, and then two slots of JSON.
// A store fills the other slot and then changes the index, so a crash leaves a whole record.
const (
	slotIndexSize = 4
	slotSize      = 8<<10 - slotIndexSize
	recordSuffix  = ".attachment"
	regionSize    = slotIndexSize + 2*slotSize
)

// record is the state of a Registry that outlives the daemon. No client outlives the boot.
type record struct {
	PairID     string     `json:"pair_id"`
	VolumeID   uint64     `json:"volume_id"`
	Generation Generation `json:"generation"`
	// Owner is the VM of Generation. Without one, the NBD clients share the volume.
	Owner *owner `json:"owner"`
	// VM is the latest VM of this term, which StaysOff, ExpectsRestart and IsDiskRunning describe. A tool may have been the Owner since.
	VM latestVM `json:"vm,omitzero"`
	// DisplacedVMs lists the earlier VMs of this term that have a name and must stay off, oldest first.
	DisplacedVMs []displacedVM `json:"displaced_vms,omitempty"`
	// StaysOff means that a VM has run on the volume in this term, and that the node has not asked it to stop.
	StaysOff bool `json:"stays_off"`
	// ExpectsRestart means that the node has asked the latest VM to stop for a switchover.
	ExpectsRestart bool `json:"expects_restart,omitzero"`
	// IsStarting means that Owner has attached over vhost-user, and has never started a queue.
	IsStarting bool `json:"is_starting,omitzero"`
	// IsDiskRunning means that the latest VM has started its disk, and has not stopped it. QEMU stops it before an orderly exit.
	IsDiskRunning bool `json:"is_disk_running,omitzero"`
	// HasVMFailed means that the process of the latest VM has ended by a signal, or with a status other than 0.
	HasVMFailed bool `json:"has_vm_failed,omitzero"`
	// Writers lists the reconnecting NBD clients that have been admitted to Generation and have not disconnected by request.
	Writers []Process `json:"writers"`
	// ExtraConnections counts, by process ID, the connections of each of Writers beyond the first that have not ended by request.
	// A reconnection counts too, since it looks like a second disk beside one that has yet to reconnect.
	ExtraConnections map[int]int `json:"extra_connections,omitempty"`
	// Fenced lists the Writers of earlier generations.
	Fenced []Process `json:"fenced"`
	// DetachedOwner is nil, or the one of Fenced that may attach again until a tool writes.
	DetachedOwner *detachedOwner `json:"detached_owner,omitempty"`
	// FencedVhost lists the vhost-user owners of earlier generations that could otherwise reconnect as a new VM.
	FencedVhost []Process `json:"fenced_vhost,omitempty"`
}

type latestVM struct {
	Process
	IsHypervisor bool `json:"is_hypervisor"`
	// Name is the VMName of the Client.
	Name string `json:"name,omitzero"`
	// HasUnplugged means that the process has closed the volume while it still ran.
	HasUnplugged bool `json:"has_unplugged,omitzero"`
	// IsSuperseded means that a later process with the same Name has had a volume.
	IsSuperseded bool `json:"is_superseded,omitzero"`
}

type owner struct {
	Process
	UsesNBD      bool `json:"uses_nbd"`
	IsHypervisor bool `json:"is_hypervisor"`
	// HasDetached means that the VM has closed the volume. It may resume until Generation ends.
	HasDetached bool `json:"has_detached"`
	// LacksStamp means that the VM has attached over vhost-user, and has no in-flight region.
	LacksStamp bool `json:"lacks_stamp,omitzero"`
	// AttachTime is when an NBD owner has last attached without having the volume, in Unix nanoseconds.
	AttachTime int64 `json:"attach_time,omitzero"`
}

// fenceClients marks the clients of Generation as stale.
func (r *record) fenceClients() {
	r.Fenced, r.Writers, r.ExtraConnections = append(r.Fenced, r.Writers...), nil, nil
	r.DetachedOwner = nil
	// A stamp tells the reconnection of another program from a new VM in the same process. A hypervisor is one VM.
	if last := r.Owner; last != nil && !last.UsesNBD && !last.HasDetached && !r.IsStarting && (last.LacksStamp || last.IsHypervisor) {
		r.FencedVhost = append(r.FencedVhost, last.Process)
	}
}

func (r *record) removeExitedProcesses() {
	hasExited := func(process Process) bool { return !process.IsRunning() }
	r.Writers, r.Fenced = slices.DeleteFunc(r.Writers, hasExited), slices.DeleteFunc(r.Fenced, hasExited)
	r.FencedVhost = slices.DeleteFunc(r.FencedVhost, hasExited)
	maps.DeleteFunc(r.ExtraConnections, func(pid, count int) bool {
		return count == 0 || !slices.ContainsFunc(r.Writers, func(process Process) bool { return process.PID == pid })
	})
}

// addConnection counts a writable NBD connection of a client that may reconnect.
func (r *record) addConnection(client Client) {
	switch {
	case !slices.Contains(r.Writers, client.Process):
		r.Writers = append(r.Writers, client.Process)
		delete(r.ExtraConnections, client.PID) // Those of an exited process.
	case client.IsRestored:
	case r.ExtraConnections == nil:
		r.ExtraConnections = map[int]int{client.PID: 1}
	default:
		r.ExtraConnections[client.PID]++
	}
}

// removeConnection undoes addConnection, and reports whether the client was one of Writers.
func (r *record) removeConnection(client Client) bool {
	index := slices.Index(r.Writers, client.Process)
	if index >= 0 && r.ExtraConnections[client.PID] > 0 {
		r.ExtraConnections[client.PID]--
	} else if index >= 0 {
		r.Writers = slices.Delete(r.Writers, index, index+1)
	}
	return index >= 0
}

// recordRegion is the volatile memory of one record. It is nil if it could not be mapped.
type recordRegion []byte

func (region recordRegion) getSlotIndex() *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&region[0]))
}

func (region recordRegion) getSlot(index uint32) []byte {
	return region[slotIndexSize+index%2*slotSize:][:slotSize]
}

// load returns the zero record for a new region.
func (region recordRegion) load() (loaded record, err error) {
	if content := bytes.TrimRight(region.getSlot(region.getSlotIndex().Load()), "\x00"); len(content) > 0 {
		err = json.Unmarshal(content, &loaded)
	}
	if loaded.VM == (latestVM{}) && loaded.Owner != nil && loaded.Owner.IsHypervisor { // Format 3 has no VM.
		loaded.VM = latestVM{Process: loaded.Owner.Process, IsHypervisor: true}
	}
	return loaded, err
}

func (region recordRegion) store(value record) error {
	if region == nil {
		return errors.New("run_directory has no room for the attachment record, or the node has no free file descriptor")
	}
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if len(content) > slotSize {
		return fmt.Errorf("the attachment record has no room for %d client processes", len(value.Writers)+len(value.Fenced))
	}
	index := region.getSlotIndex().Load() + 1
	slot := region.getSlot(index)
	clear(slot[copy(slot, content):])
	region.getSlotIndex().Store(index)
	return nil
}
