package pair

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/statefile"
)

// This file replays the payloads of the volumes that a lost or stale catalog does not open.
// Their images must be complete before an adoption gives them new IDs. Only a state file or an operator names such an image,
// since two images can have equal data, and a damaged one differs from its checksums.

const (
	// assignmentSuffix follows a volume's metadata prefix in the name of the file to which an operator writes the path of its image.
	assignmentSuffix = ".image"
	// noImage in that file means that the volume's image no longer exists.
	noImage = "none"
)

var errForeignImage = errors.New("the file is not the image of that volume")

// unlistedVolume is a closed volume that has payloads.
type unlistedVolume struct {
	id uint64
	// image is empty if the state files are unusable or of format 3. sizeBytes is 0 in the first case.
	image     statefile.ImageLocation
	sizeBytes int64
	// assignedPath is the content of the file with assignmentSuffix, or empty. It overrides image.
	assignedPath string
	// err is why that file is unreadable.
	err error
}

// findUnlistedVolumes returns the volumes with payloads that are neither open, deleted nor in skippedIDs.
func (p *Pair) findUnlistedVolumes(t *task.Task, skippedIDs []uint64) (volumes []unlistedVolume) {
	for _, id := range p.shared.Replicas.GroupLog.ListVolumesWithPayloads(t) {
		if p.findVolume(id) != nil || slices.Contains(skippedIDs, id) || slices.Contains(p.catalog.ListDeletedIDs(), id) {
			continue
		}
		u := unlistedVolume{id: id}
		// The opening of the replica reports why the state files are unusable.
		u.image, u.sizeBytes, _ = replica.ReadImageLocation(t, p.shared.Replicas, id, p.getPaths(id, "").MetadataPrefix)
		u.assignedPath, u.err = p.readAssignedPath(t, id)
		volumes = append(volumes, u)
	}
	return volumes
}

func (p *Pair) getAssignmentPath(id uint64) string {
	return p.getPaths(id, "").MetadataPrefix + assignmentSuffix
}

func (p *Pair) readAssignedPath(t *task.Task, id uint64) (string, error) {
	var content []byte
	err := t.Offload(func() (err error) { content, err = p.options.Files.ReadFile(p.getAssignmentPath(id)); return err })
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	path := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if err == nil && path != noImage && !filepath.IsAbs(path) {
		err = fmt.Errorf("%s holds %q, expected an absolute path or %q", p.getAssignmentPath(id), path, noImage)
	}
	return path, err
}

// describeAssignment tells an operator how to name the image of u.
func (p *Pair) describeAssignment(u unlistedVolume) string {
	return fmt.Sprintf("write the path of its image to %s, or %q if that no longer exists", p.getAssignmentPath(u.id), noImage)
}

// completeUnlistedImages replays the payloads of findUnlistedVolumes into the named images. resolve decides their conflicts on the volume's loop.
func (p *Pair) completeUnlistedImages(t *task.Task, skippedIDs []uint64, resolve replayResolver) (err error) {
	for _, u := range p.findUnlistedVolumes(t, skippedIDs) {
		switch path := cmp.Or(u.assignedPath, u.image.Path); {
		case u.err != nil:
		case path == noImage:
			u.err = p.discardUnlistedPayloads(t, u)
		case path == "":
			u.err = errors.New("nothing names its image: " + p.describeAssignment(u))
		default:
			u.err = p.completeUnlistedImage(t, u, path, resolve)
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
	var refusals error
	for _, u := range p.findUnlistedVolumes(t, p.catalog.ListVolumeIDs()) {
		switch {
		case u.err != nil:
		case u.assignedPath == noImage:
			u.err = p.discardUnlistedPayloads(t, u)
		default:
			// The promotion has discarded any evidence of a rollback.
			u.err = p.completeUnlistedImage(t, u, path, preferImage)
		}
		if u.err != nil && !errors.Is(u.err, errForeignImage) {
			refusals = errors.Join(refusals, fmt.Errorf("%s lacks writes that the group log keeps, if it is the image of volume %016x: %w", path, u.id, u.err))
		}
	}
	return refusals
}

func (p *Pair) statImage(t *task.Task, path string) (info store.Info, err error) {
	err = t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err })
	return info, err
}

// completeUnlistedImage replays the payloads of u into the file at path, if identifyImage accepts that.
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
	if u.assignedPath != "" {
		if assigned, err := p.statImage(t, u.assignedPath); err != nil {
			return fmt.Errorf("%w: %s", err, p.describeAssignment(u))
		} else if assigned.Instance != info.Instance {
			return errForeignImage
		}
	}
	entry := catalog.Entry{ID: u.id, VolumeSpec: admin.VolumeSpec{Name: strings.TrimSuffix(filepath.Base(path), ".img"), Size: u.sizeBytes}}
	opened, imageSize, err := catalogOwner{p}.OpenFiles(t, entry, catalog.Image{Path: path, IsNamed: true, Info: info})
	if err != nil {
		return err
	}
	v := opened.(*volume)
	defer func() { err = cmp.Or(err, v.CloseReplica(t)) }()
	u.sizeBytes = cmp.Or(u.sizeBytes, imageSize/block.Size*block.Size)
	if err := v.OpenReplica(t, u.sizeBytes); err != nil {
		return err
	}
	if err := p.identifyImage(t, u, v, info, imageSize); err != nil {
		return err
	}
	p.startGroupLog(t)
	err = p.runOnVolume(t, v, func(t *task.Task) error {
		v.Replica.RequireQuarantine() // No later process opens this volume's state file.
		if err := v.Replica.Recover(t, false); err != nil {
			return err
		}
		v.Replica.EndPayloadRetention()
		resolve(t, v.Replica)
		return cmp.Or(v.Replica.CompleteImage(t), v.Replica.GetWithheldError())
	})
	if err != nil {
		return err
	}
	return p.removeAssignment(t, u)
}

// discardUnlistedPayloads releases the payloads of u, whose assignedPath is noImage.
func (p *Pair) discardUnlistedPayloads(t *task.Task, u unlistedVolume) error {
	p.logger.Warn("discarding the logged writes of a volume whose image no longer exists", "assignment", p.getAssignmentPath(u.id))
	p.startGroupLog(t)
	if err := p.shared.Replicas.GroupLog.DiscardPayloads(t, u.id); err != nil {
		return err
	}
	return p.removeAssignment(t, u)
}

func (p *Pair) removeAssignment(t *task.Task, u unlistedVolume) error {
	return t.Offload(func() error { return p.options.Files.Remove(p.getAssignmentPath(u.id)) })
}

// identifyImage returns nil if the file that v has loaded is the image of u, errForeignImage if it is not, and another error if that is undecided.
func (p *Pair) identifyImage(t *task.Task, u unlistedVolume, v *volume, info store.Info, imageSize int64) error {
	for _, payload := range p.shared.Replicas.GroupLog.LoadPayloads(t, u.id) {
		u.sizeBytes = max(u.sizeBytes, payload.Blocks.End()*block.Size)
	}
	isNamed := u.assignedPath != "" || store.ParseImageIdentity(u.image.Identity).Matches(info)
	hasRecordedPath := v.imagePath == u.image.Path
	switch isShort := imageSize < u.sizeBytes; {
	case isShort && (isNamed || hasRecordedPath):
		return fmt.Errorf("%s has %d bytes, expected at least %d: %s", v.imagePath, imageSize, u.sizeBytes, p.describeAssignment(u))
	case isShort:
		return errForeignImage
	case isNamed:
		return nil
	}
	return fmt.Errorf("nothing proves whether this is its image: %s", p.describeAssignment(u))
}
