package pair

import (
	"fmt"
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
)

// This file keeps the fault of one volume's files from stopping the other volumes.

// isAvailable reports that guests and scans can use the volume.
func (v *volume) isAvailable() bool {
	return v.entry.ReadySize > 0 && !v.IsOffline() && !v.lacksFirstCopy() && !v.awaitsExcludedSource()
}

// awaitsExcludedSource reports that this node is listed alone, although only its peer has the latest writes of the volume.
func (v *volume) awaitsExcludedSource() bool { return v.IsOutdated() && v.pair.isListedAlone() }

func (v *volume) IsOffline() bool { return v.offlineCause != nil }

// isComparable reports that a scan may compare and repair the volume's images.
func (v *volume) isComparable() bool {
	return !v.IsOffline() && !v.entry.HasNoSource() && !v.isAdoptionPaused() && !v.isCreationPaused() && !v.lacksFirstCopy()
}

// isAdoptionPaused reports an unfinished adoption whose command has ended, or has not begun to copy. Only a repetition, which marks all blocks again, may overwrite the other image.
func (v *volume) isAdoptionPaused() bool {
	return v.entry.IsBeingAdopted() && !v.isMirroring && !faultpoint.IsActive("cancelled-adoption-continues")
}

// isCreationPaused reports an unfinished creation on named images whose command has ended. Only a repetition, which zeroes all blocks again, may overwrite them.
func (v *volume) isCreationPaused() bool {
	return v.entry.IsBeingCreatedOnNamedImage() && !v.isInitializing
}

// newLostOriginError describes an entry that has no source.
func newLostOriginError(entry catalog.Entry) error {
	return fmt.Errorf("the adoption of volume %s cannot finish, because node %s no longer has the image with which it began, or that is blank or has changed: "+
		"delete the volume, which keeps both images, and adopt it on a node whose image has the whole content", entry.Name, entry.Origin)
}

// refuseWithOfflineVolume ends the session of a secondary with an offline image, which could confirm no write.
// It spares a volume that has no writes, because the primary's image is offline too.
func (p *Pair) refuseWithOfflineVolume(s *session, volumes []*volume, joins map[*volume]replication.Join) error {
	for _, v := range volumes {
		if v.IsOffline() && (!joins[v].Peer.IsOffline || !joins[v].AreBothCurrent()) {
			s.Disconnect(peer.DiskFailed)
			p.connector.DelayReconnect()
			return fmt.Errorf("volume %s is offline on node %s", v.entry.Name, p.options.Self)
		}
	}
	return nil
}

// reopenImages opens the images of offline volumes that are back.
func (p *Pair) reopenImages(t *task.Task) {
	if !slices.ContainsFunc(p.volumes, (*volume).IsOffline) {
		return
	}
	p.catalogLock.Lock(t)
	defer p.catalogLock.Unlock()
	if p.stopping {
		return
	}
	if err := p.catalog.ReopenImages(t, !p.machine.IsPrimary() || p.machine.IsInSync()); err != nil {
		p.logger.Warn("cannot open the image of an offline volume", "error", err)
	}
	p.step()
}

func (p *Pair) endSession(err error) {
	if p.session != nil {
		p.session.Close(err)
	}
}

// addVolumeFaults adds the faults of single volumes to status.
func (p *Pair) addVolumeFaults(status *admin.Status) {
	for _, v := range p.volumes {
		if v.IsOffline() {
			status.AddVMProblem(fmt.Sprintf("volume %s is offline (%v): correct that, and restart this node if the image is another one",
				v.entry.Name, v.offlineCause))
		}
		if v.awaitsExcludedSource() {
			status.AddVMProblem(fmt.Sprintf("volume %s is offline, because only node %s has its latest writes: start that node, "+
				"and make %s writable or replace it. If that node is lost, copy the image, delete the volume, and import the copy", v.entry.Name, p.options.Self.Peer(), v.imagePath))
		}
		if v.lacksFirstCopy() {
			status.AddVMProblem(fmt.Sprintf("volume %s is offline, because this node had not finished its first copy: "+
				"delete the volume, which keeps its images, and import node %s's image or a backup",
				v.entry.Name, p.options.Self.Peer()))
		}
		if v.entry.HasNoSource() {
			status.Warnings = append(status.Warnings, newLostOriginError(v.entry).Error())
		} else if v.isAdoptionPaused() && !v.isInitializing && status.Role == admin.Primary {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the adoption of volume %s is unfinished: repeat the command on node %s, or delete the volume", v.entry.Name, v.entry.Origin))
		}
		if v.isUnlinked {
			status.Problems = append(status.Problems, fmt.Sprintf(
				"%s was removed or replaced, so a restart loses its content, and writes fail without the peer: move it back, or restart this node once its peer is in sync", v.imagePath))
		}
		if v.allocationErr != nil {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"thick volume %s is not fully allocated, so a full disk could fail its writes (%v): free space", v.entry.Name, v.allocationErr))
		}
	}
}
