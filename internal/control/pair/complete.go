package pair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
)

// CompleteImages replaces Start and Stop. It writes the payloads that a crash has left in the log to the images, and
// returns the number of their blocks. It needs no peer, witness or front end. The next start replays them again.
func (p *Pair) CompleteImages(t *task.Task) (blockCount int64, err error) {
	p.stopping = true
	p.connector.Stop()
	if err := p.openStore(t); err != nil {
		return 0, err
	}
	if err = p.catalog.OpenVolumes(t, p.isListedAlone()); err == nil && !p.catalog.IsTrusted() {
		err = errors.New("the volume catalog is unusable: start the node, and see its status")
	}
	isRolledBack := p.machine.GetState().Defect == membership.Outdated
	for _, v := range p.listVolumes() {
		var count int64
		cause := p.runOnVolume(t, v, func(t *task.Task) (err error) {
			count, err = v.CompleteImage(t, isRolledBack)
			return err
		})
		if blockCount += count; cause != nil {
			err = errors.Join(err, fmt.Errorf("the image of volume %s may lack writes: %w", v.entry.Name, cause))
		}
		err = errors.Join(err, p.closeVolume(t, v))
	}
	p.isClosed = true
	t.WaitUntil(&p.changed, func() bool { return !p.isStoring })
	return blockCount, errors.Join(err, p.shared.Store.Close(t), t.Offload(p.superblockStore.Close))
}

// completeUnlistedImages precedes the start of the log, which retires the payloads of the volumes that the catalog has lost.
// An operator may yet adopt their images.
func (p *Pair) completeUnlistedImages(t *task.Task, isRolledBack bool) {
	isCompleted := map[uint64]bool{}
	_ = p.forEachClosedReplica(t, func(t *task.Task, id uint64) error { // Without the directory, there is no such volume.
		if err := p.completeUnlistedImage(t, id, isRolledBack); err != nil {
			p.logger.Error("the image of a volume that the catalog lacks may lack its last writes: see the quarantine",
				"volume_id", fmt.Sprintf("%016x", id), "error", err)
		} else {
			isCompleted[id] = true
		}
		return nil
	})
	if !faultpoint.IsActive("promotion-drops-unknown-payloads") {
		p.keepUnknownPayloads(t, isCompleted)
	}
}

// keepUnknownPayloads saves the payloads of each other unlisted volume in the quarantine, under the volume's ID.
func (p *Pair) keepUnknownPayloads(t *task.Task, isCompleted map[uint64]bool) {
	contents := map[uint64][]divergence.Content{}
	p.shared.Store.VisitLoggedPayloads(func(id uint64, index int64, content []byte) {
		if !isCompleted[id] && p.findVolume(id) == nil {
			contents[id] = append(contents[id], divergence.Content{Offset: index * block.Size, Data: bytes.Clone(content)})
		}
	})
	for _, id := range slices.Sorted(maps.Keys(contents)) {
		name, now, isKept := fmt.Sprintf("%016x", id), p.shared.WallClock(), false
		err := t.Offload(func() (err error) { isKept, err = p.shared.Quarantine.Keep(name, contents[id], now); return err })
		p.logger.Error("the log has writes of an unknown volume, which its image may lack: see the quarantine",
			"volume_id", name, "block_count", len(contents[id]), "is_kept", isKept, "error", err)
	}
}

func (p *Pair) completeUnlistedImage(t *task.Task, id uint64, isRolledBack bool) error {
	file, sizeBytes, err := catalogOwner{p}.ReadImageFile(t, id)
	if err != nil || faultpoint.IsActive("promotion-drops-unlisted-payloads") {
		return err
	}
	name := cmp.Or(strings.TrimSuffix(file.Name, ".img"), fmt.Sprintf("%016x", id))
	path := filepath.Join(p.options.VolumeDirectory, file.Name)
	var info store.Info
	err = t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err })
	v := replication.New(p.shared, p.Scheduler, id, name, p.getPaths(id, path))
	if err != nil || file.Identity == "" || info.GetImageIdentity() != file.Identity || v.Replica.Image.Open(t, false) != nil {
		v.Replica.Image.SetOffline(errors.New("the image is a named one, or cannot be found"))
	}
	if err = v.Replica.Open(t, replica.Layout{SizeBytes: sizeBytes}); err == nil {
		err = v.CompleteOrKeepPayloads(t, isRolledBack)
	}
	return errors.Join(err, v.Close(t))
}
