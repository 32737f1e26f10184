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
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
)

// errUnprovenLog refuses a replay for which table A would wait.
var errUnprovenLog = errors.New("nothing shows that the log is not a restored one, whose replay would undo later " +
	"writes: start both nodes, or add --force if the metadata was not restored")

// ErrIncompleteImages is the error of a stop after which only the log has some writes.
var ErrIncompleteImages = errors.New("images lack writes that the log holds: start the node again, " +
	"or run `twindisk volume complete` before another program reads them")

// completeImagesForStop follows the draining of the volumes. It replays the log only with the proof that CompleteImages needs.
func (p *Pair) completeImagesForStop(t *task.Task) error {
	var names []string
	isProven := p.isLogProven()
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		err := p.runOnVolume(t, v, func(t *task.Task) error {
			err := v.Replica.WriteBack(t)
			if isProven && errors.Is(err, replica.ErrPayloadsSuspended) {
				_, err = v.CompleteImage(t, false)
			}
			return err
		})
		if err != nil {
			p.logger.Error("the image lacks writes that the log holds", "volume", v.entry.Name, "error", err)
			names = append(names, v.entry.Name)
		}
		return p.noteCleanStop(t, v)
	})
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("%w (%s)", ErrIncompleteImages, strings.Join(names, ", "))
}

// CompleteImages replaces Start and Stop. It writes the payloads that a crash has left in the log to the images, and
// returns the number of their blocks. It needs no peer or front end. The next start replays them again.
// It then fails unless the images hold every acknowledged write.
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
	isProven := p.shared.Store.GetPayloadBytes() == 0 || p.isLogProven() // An exclusion ends the run directory's proof.
	p.readWitnessOnce(t)
	isProven = isProven || p.isLogProven()
	isRolledBack := new(p.machine.GetState()).MayBeRolledBack()
	// Each volume refuses a log that is rolled back.
	mayReplay := isProven || isForced || isRolledBack || faultpoint.IsActive("completion-needs-no-proof")
	if !mayReplay {
		err = errors.Join(err, errUnprovenLog)
	}
	hasUsedVolume := slices.ContainsFunc(p.volumes, func(v *volume) bool { return v.entry.ReadySize > 0 })
	for _, v := range p.listVolumes() {
		count, isUsed := int64(0), v.entry.ReadySize > 0
		cause := p.runOnVolume(t, v, func(t *task.Task) (err error) {
			if mayReplay {
				count, err = v.CompleteImage(t, isRolledBack)
			}
			if err == nil && isUsed {
				err = v.Replica.CheckCurrent()
			}
			return err
		})
		if blockCount += count; cause != nil {
			err = errors.Join(err, fmt.Errorf("the image of volume %s may lack writes: %w", v.entry.Name, cause))
		}
		err = errors.Join(err, p.closeVolume(t, v))
	}
	if cause := p.checkListed(isForced); err == nil && hasUsedVolume && cause != nil {
		err = fmt.Errorf("the images have this node's logged writes, but may lack later ones: %w", cause)
	}
	p.isClosed = true
	t.WaitUntil(&p.changed, func() bool { return !p.isStoring })
	return blockCount, errors.Join(err, p.shared.Store.Close(t), t.Offload(p.superblockStore.Close))
}

// isLogProven reports that the log has every position that it has ever reached. Without the peer, that is known only for
// a node that has been up to date since its boot, or that a confirmed record lists alone.
func (p *Pair) isLogProven() bool {
	return p.machine.GetReplicaState() == membership.UpToDate ||
		p.machine.IsConfirmed() && p.isListedAlone() && p.machine.GetState().Defect == membership.NoDefect
}

// readWitnessOnce gives the machine of a node that is not started the witness's record.
func (p *Pair) readWitnessOnce(t *task.Task) {
	if p.options.Witness == nil {
		return
	}
	var snapshot membership.Snapshot
	err := t.Offload(func() (err error) {
		if snapshot, err = p.options.Witness.Read(); err != nil { // Only a repeated call waits for a slow witness.
			snapshot, err = p.options.Witness.Read()
		}
		return err
	})
	if err != nil {
		p.logger.Warn("cannot ask the witness whether this node is excluded or restored", "error", err)
	} else if !faultpoint.IsActive("completion-ignores-witness") {
		p.checkPublishedPosition(&snapshot)
		p.machine.ObserveWitness(snapshot, nil, p.Now())
	}
}

// checkListed fails unless the node has every write that the pair has acknowledged. isForced stands for the witness's answer.
func (p *Pair) checkListed(isForced bool) error {
	switch hello := p.machine.GetHello(); {
	case faultpoint.IsActive("completion-accepts-excluded-node"):
	case hello.State.Defect != membership.NoDefect:
		return fmt.Errorf("this node is %s: start it, and see its status", hello.State.Defect)
	case !hello.IsListed():
		return errors.New("this node is excluded: use the peer's images")
	case !p.machine.IsConfirmed() && !p.isListedAlone() && !isForced:
		return errors.New("the witness has not confirmed that this node is still in sync: " +
			"start the witness, or add --force if the peer has not served alone")
	}
	return nil
}

// startLogForSession is startLog. The catalog of a promoted peer may lack volumes that this node's has lost too.
func (p *Pair) startLogForSession(t *task.Task) error {
	if state := p.machine.GetState(); !p.log.isStarted && state.Record.IsForced {
		p.completeUnlistedImages(t, state.IsRolledBack)
	}
	return p.startLog(t)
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
	if err != nil || file.Identity == "" || info.GetImageIdentity() != file.Identity {
		path = ""
	}
	return p.completeClosedImage(t, id, name, path, sizeBytes, !isRolledBack)
}

// completeClosedImage is CompleteOrKeepPayloads for a volume that is not open. path is empty if its image is unknown.
func (p *Pair) completeClosedImage(t *task.Task, id uint64, name, path string, sizeBytes int64, mayReplay bool) error {
	v := replication.New(p.shared, p.Scheduler, id, name, p.getPaths(id, path))
	if path == "" || v.Replica.Image.Open(t, false) != nil {
		v.Replica.Image.SetOffline(errors.New("the image cannot be found or opened"))
	}
	err := v.Replica.Open(t, replica.Layout{SizeBytes: sizeBytes})
	if err == nil {
		err = v.CompleteOrKeepPayloads(t, mayReplay)
	} else {
		err = fmt.Errorf("the log's last writes cannot be read (%w), and %w", err, replication.ErrPayloadsNotKept)
	}
	return errors.Join(err, v.Close(t))
}

// CompleteDeletedImage replays the log only for a kept image. One that an operator has deleted may have another use by now.
func (o catalogOwner) CompleteDeletedImage(t *task.Task, entry catalog.Entry, path string, isKept bool) (err error) {
	p := o.pair
	mayReplay := isKept && !p.machine.GetState().IsRolledBack
	if v := p.findVolume(entry.ID); v != nil {
		err = p.runOnVolume(t, v, func(t *task.Task) error { return v.CompleteOrKeepPayloads(t, mayReplay) })
	} else if !p.log.isStarted {
		err = p.completeClosedImage(t, entry.ID, entry.Name, path, entry.Size, mayReplay)
	}
	if isKept && errors.Is(err, replication.ErrPayloadsNotKept) {
		return fmt.Errorf("node %s cannot set the image of volume %s aside: %w: check the disk, or make room in the quarantine directory",
			p.options.Self, entry.Name, err)
	}
	if err != nil {
		p.logger.Error("the image of a deleted volume lacks its last writes: see the quarantine", "volume", entry.Name, "error", err)
	}
	return nil
}
