package pair

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"twindisk/internal/admin"
	"twindisk/internal/catalog"
	"twindisk/internal/imagecheck"
	"twindisk/internal/replica"
	"twindisk/internal/statefile"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// This file replays the payloads of the volumes that a lost or stale catalog does not open.
// Their state files name their images, which must be complete before an adoption gives them new IDs.

var (
	errForeignImage = errors.New("the file is not the image of that volume")
	errUnnamedImage = errors.New("its state file names no image, so only `volume adopt` can find that")
)

// unlistedVolume is a closed volume that has payloads.
type unlistedVolume struct {
	id        uint64
	image     statefile.ImageLocation
	sizeBytes int64
	// err is why image is unknown.
	err error
}

// findUnlistedVolumes returns the volumes with payloads that are neither open, deleted nor in skippedIDs.
func (p *Pair) findUnlistedVolumes(t *task.Task, skippedIDs []uint64) (volumes []unlistedVolume) {
	for _, id := range p.shared.Replicas.GroupLog.ListVolumesWithPayloads(t) {
		if p.findVolume(id) != nil || slices.Contains(skippedIDs, id) || slices.Contains(p.catalog.ListDeletedIDs(), id) {
			continue
		}
		u := unlistedVolume{id: id}
		u.image, u.sizeBytes, u.err = replica.ReadImageLocation(t, p.shared.Replicas, id, p.getPaths(id, "").MetadataPrefix)
		if u.err == nil && u.image.Path == "" {
			u.err = errUnnamedImage
		}
		volumes = append(volumes, u)
	}
	return volumes
}

// completeUnlistedImages replays the payloads of findUnlistedVolumes into the recorded images. resolve decides their conflicts on the volume's loop.
func (p *Pair) completeUnlistedImages(t *task.Task, skippedIDs []uint64, resolve replayResolver) (err error) {
	for _, u := range p.findUnlistedVolumes(t, skippedIDs) {
		if u.err == nil {
			u.err = p.completeUnlistedImage(t, u, u.image.Path, resolve)
		}
		if u.err != nil {
			err = errors.Join(err, fmt.Errorf("the group log keeps writes of volume %016x, which the catalog does not supply: %w", u.id, u.err))
		}
	}
	return err
}

// completeImageBeforeAdoption returns nil once the image that spec adopts lacks no logged write of an unlisted volume. The caller holds catalogLock.
func (p *Pair) completeImageBeforeAdoption(t *task.Task, spec admin.VolumeSpec) error {
	if spec.Provisioning != admin.Adopted {
		return nil
	}
	path := p.catalog.GetSpecPath(spec)
	for _, u := range p.findUnlistedVolumes(t, p.catalog.ListVolumeIDs()) {
		info, err := p.statImage(t, path)
		if err != nil {
			return err
		}
		if !errors.Is(u.err, errUnnamedImage) && path != u.image.Path && !store.ParseImageIdentity(u.image.Identity).Matches(info) {
			continue
		}
		// The promotion has discarded any evidence of a rollback.
		if err := p.completeUnlistedImage(t, u, path, preferImage); err != nil && !errors.Is(err, errForeignImage) {
			return fmt.Errorf("%s lacks writes that the group log keeps: %w", path, err)
		}
	}
	return nil
}

func (p *Pair) statImage(t *task.Task, path string) (info store.Info, err error) {
	err = t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err })
	return info, err
}

// completeUnlistedImage replays the payloads of u into the file at path, if that has the recorded identity or matches every checksum.
func (p *Pair) completeUnlistedImage(t *task.Task, u unlistedVolume, path string, resolve replayResolver) (err error) {
	info, err := p.statImage(t, path)
	if err != nil {
		return err
	}
	isUsed := func(v *volume) bool {
		return store.ParseImageIdentity(v.entry.Identities[p.options.Self]).Matches(info)
	}
	if slices.ContainsFunc(p.volumes, isUsed) {
		return fmt.Errorf("%s: %w: another volume uses it", path, errForeignImage)
	}
	entry := catalog.Entry{ID: u.id, VolumeSpec: admin.VolumeSpec{Name: strings.TrimSuffix(filepath.Base(path), ".img"), Size: u.sizeBytes}}
	opened, imageSize, err := catalogOwner{p}.OpenFiles(t, entry, catalog.Image{Path: path, IsNamed: true, Info: info})
	if err != nil {
		return err
	}
	v := opened.(*volume)
	defer func() { err = cmp.Or(err, v.CloseReplica(t)) }()
	if err := v.OpenReplica(t, u.sizeBytes); err != nil {
		return err
	}
	match := imagecheck.Matches
	if imageSize < u.sizeBytes {
		match = imagecheck.Differs
	} else if u.image.Path == "" {
		// Only the content identifies the image. A few damaged blocks, or a volume without other data, leave it undecided.
		if match = v.runComparison(t, v.Replica.CompareOutsidePayloads); match != imagecheck.Matches && match != imagecheck.Differs {
			return fmt.Errorf("they belong to volume %016x, and the content does not show whether this is its image: adopt that image first, or remove %s.state* to give them up",
				u.id, p.getPaths(u.id, "").MetadataPrefix)
		}
	} else if !store.ParseImageIdentity(u.image.Identity).Matches(info) {
		match = v.CompareImage(t, new(atomic.Int64))
	}
	if match == imagecheck.Unproven {
		return fmt.Errorf("%s has another identity, and its content does not prove it to be a copy: put the image back, or move this file", path)
	} else if match != imagecheck.Matches {
		return fmt.Errorf("%s: %w: its content differs from the checksums", path, errForeignImage)
	}
	p.startGroupLog(t)
	return p.runOnVolume(t, v, func(t *task.Task) error {
		if err := v.Replica.Recover(t, false); err != nil {
			return err
		}
		v.Replica.EndPayloadRetention()
		resolve(t, v.Replica)
		return v.Replica.CompleteImage(t)
	})
}
