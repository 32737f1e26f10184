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

// errUnprovenLog refuses a replay for which table A would wait.
var errUnprovenLog = errors.New("nothing shows that the log is not a restored one, whose replay would undo later " +
	"writes: start both nodes, or add --force if the metadata was not restored")

// CompleteImages replaces Start and Stop. It writes the payloads that a crash has left in the log to the images, and
// returns the number of their blocks. It needs no peer or front end. The next start replays them again.
// isForced stands for the evidence of table A, as a forced promotion does. A rolled-back log is never replayed.
func (p *Pair) CompleteImages(t *task.Task, isForced bool) (blockCount int64, err error) {
	p.stopping = true
	p.connector.Stop()
	if err := p.openStore(t); err != nil {
		return 0, err
	}
	if err = p.catalog.OpenVolumes(t, p.isListedAlone()); err == nil && !p.catalog.IsTrusted() {
		err = errors.New("the volume catalog is unusable: start the node, and see its status")
	}
	isProven := p.shared.Store.GetPayloadBytes() == 0 || p.proveLog(t)
	isRolledBack := new(p.machine.GetState()).MayBeRolledBack()
	// Each volume refuses a log that is rolled back.
	mayReplay := isProven || isForced || isRolledBack || faultpoint.IsActive("completion-needs-no-proof")
	if !mayReplay {
		err = errors.Join(err, errUnprovenLog)
	}
	for _, v := range p.listVolumes() {
		var count int64
		cause := p.runOnVolume(t, v, func(t *task.Task) (err error) {
			if mayReplay {
				count, err = v.CompleteImage(t, isRolledBack)
			}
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

// proveLog reports that the log has every position that it has ever reached. Without the peer, that is known only for
// a node that has been up to date since its boot, or that a confirmed record lists alone.
func (p *Pair) proveLog(t *task.Task) bool {
	if p.machine.GetReplicaState() == membership.UpToDate {
		return true
	}
	if p.options.Witness == nil {
		return false
	}
	var snapshot membership.Snapshot
	err := t.Offload(func() (err error) {
		if snapshot, err = p.options.Witness.Read(); err != nil { // Only a repeated call waits for a slow witness.
			snapshot, err = p.options.Witness.Read()
		}
		return err
	})
	if err != nil {
		p.logger.Warn("cannot ask the witness whether the metadata was restored", "error", err)
		return false
	}
	if !faultpoint.IsActive("completion-ignores-witness") {
		p.checkPublishedPosition(&snapshot)
		p.machine.ObserveWitness(snapshot, nil, p.Now())
	}
	return p.machine.IsConfirmed() && p.isListedAlone() && p.machine.GetState().Defect == membership.NoDefect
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
