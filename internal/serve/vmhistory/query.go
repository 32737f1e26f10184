package vmhistory

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twindisk/internal/serve/attachment"
)

// VM describes one process.
type VM struct {
	attachment.Process
	// Name is the VMName of its attachment.Client.
	Name         string
	IsHypervisor bool
	IsRunning    bool
	// IsOfThisTerm means that it has started since the node's latest role change, or may outlive that.
	IsOfThisTerm bool
	// MustRestart means that the node has asked it to stop for a switchover.
	MustRestart bool
	// HasCrashed means that it has exited without stopping a disk.
	HasCrashed bool
	// HasStarted means that it has used a disk, and HasStartedVhost that one of those has vhost-user.
	HasStarted, HasStartedVhost bool
	// IsWriter means that it has a volume for itself, and IsActive that it has started one that it still has.
	IsWriter, IsActive bool
	// Volumes has the qualified name of each volume that it has had, and OpenVolumes of those that it has not closed.
	Volumes, OpenVolumes []string
	// NBDDisks has "PID-NAME@TIME" for each open NBD disk. TIME changes if it closes that and opens it again.
	NBDDisks []string
}

// ListVMs returns the processes in the order of their first connections.
func (h *History) ListVMs() (vms []VM) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, v := range h.vms {
		listed := VM{Process: v.Process, Name: v.Name, IsHypervisor: v.IsHypervisor, IsRunning: v.IsRunning(), IsOfThisTerm: v.Term == h.term}
		if listed.IsRunning && !v.RestartDeadline.IsZero() && time.Now().After(v.RestartDeadline) {
			v.RestartDeadline = time.Time{}
			h.changeCount++ // The next update stores it.
		}
		listed.MustRestart = !v.RestartDeadline.IsZero()
		for _, volume := range slices.Sorted(maps.Keys(v.Disks)) {
			listed.addDisk(volume, v.Disks[volume])
		}
		vms = append(vms, listed)
	}
	return vms
}

func (v *VM) addDisk(volume string, d *disk) {
	v.Volumes = append(v.Volumes, volume)
	v.HasCrashed = v.HasCrashed || d.IsRunning && !v.IsRunning
	v.HasStarted = v.HasStarted || d.HasStarted
	v.HasStartedVhost = v.HasStartedVhost || d.HasStarted && d.Access == VhostUser
	if d.IsClosed || !v.IsRunning {
		return
	}
	v.OpenVolumes = append(v.OpenVolumes, volume)
	v.IsWriter, v.IsActive = v.IsWriter || d.Access != NBDReader, v.IsActive || d.HasStarted
	if d.Access != VhostUser {
		name, _ := attachment.ParseName(volume)
		v.NBDDisks = append(v.NBDDisks, fmt.Sprintf("%d-%s@%d", v.PID, name, d.OpenTime))
	}
}

// ListPIDs returns the running processes that have the volume with qualifiedName open.
func (h *History) ListPIDs(qualifiedName string) (pids []int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, v := range h.vms {
		if d := v.Disks[qualifiedName]; d != nil && !d.IsClosed && v.IsRunning() {
			pids = append(pids, v.PID)
		}
	}
	return pids
}
