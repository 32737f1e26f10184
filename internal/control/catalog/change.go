package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/platform/store"
)

// The methods of this file run on a serving primary. A peer that is away gets the change with the next Merge.

// Create adds a volume that guests do not see until MarkReady, or returns the one whose creation it repeats.
func (c *Catalog) Create(t *task.Task, spec admin.VolumeSpec) (Entry, error) {
	ifNotExists, allowsAnyHeader := spec.IfNotExists, spec.AllowsAnyHeader
	spec.IfNotExists, spec.AllowsAnyHeader = false, false
	if existing, found := c.file.Find(spec.Name); found {
		if existing.IsImporting {
			return existing, newImportError(spec.Name)
		}
		if spec.Provisioning == admin.Adopted {
			spec.Size = existing.Size
		}
		if existing.VolumeSpec != spec {
			return existing, admin.Errorf(admin.AlreadyExists, "volume %s exists already, %s with %d bytes", spec.Name, existing.Provisioning, existing.Size)
		}
		if existing.ReadySize > 0 && !ifNotExists {
			return existing, admin.Errorf(admin.AlreadyExists, "volume %s exists already, and may hold data: choose another name, or pass --if-not-exists", spec.Name)
		}
		if !c.mayBeFinishedOnPeer(existing) {
			return existing, c.checkSpaceEverywhere(t, existing)
		}
		// With the same ID, the rejoin would overwrite the peer's volume instead of keeping its image.
		if err := c.Delete(t, spec.Name); err != nil {
			return existing, err
		}
	}
	entry, err := c.planVolume(t, spec, allowsAnyHeader)
	if err != nil {
		return entry, err
	}
	if err = c.commitEntry(t, entry); err != nil {
		err = errors.Join(err, c.disconnectOnError(c.commitTombstone(t, entry.ID)))
	}
	return entry, err
}

// mayBeFinishedOnPeer reports an unfinished creation that may precede this node's forced promotion.
func (c *Catalog) mayBeFinishedOnPeer(entry Entry) bool {
	record, _ := c.Owner.GetRecord()
	isUnfinished := entry.ReadySize == 0 && entry.Provisioning != admin.Adopted
	return record.IsForced && isUnfinished && entry.CreationTerm < record.ForcedTerm
}

// checkMayFinish refuses to finish a volume with the ID under which the peer may hold guests' data, because the rejoin would overwrite that.
func (c *Catalog) checkMayFinish(entry Entry) error {
	if !c.mayBeFinishedOnPeer(entry) {
		return nil
	}
	return fmt.Errorf("volume %s is unfinished on this promoted node, and node %s may have its data: "+
		"import its image, or repeat `twindisk volume create` for an empty volume", entry.Name, c.Self.Peer())
}

// planVolume checks spec, and measures the image of an adoption.
func (c *Catalog) planVolume(t *task.Task, spec admin.VolumeSpec, allowsAnyHeader bool) (Entry, error) {
	entry := Entry{ID: c.Random.Uint64() | 1, VolumeSpec: spec, CreationTerm: c.Owner.GetTerm(), Origin: c.Self, IsNameReused: c.file.HasDeletedName(spec.Name)}
	entry.HasDigestSerial = c.file.NeedsDigestSerial(entry)
	record, _ := c.Owner.GetRecord()
	entry.CreationIncarnation = record.Incarnation
	if spec.Provisioning == admin.Adopted {
		entry.Size = block.Size // Until the image is measured.
	}
	// A node also locks its images, but the peer may be away.
	if err := errors.Join(c.file.With(entry).Validate(), checkUnique(c.file.Catalog, entry)); err != nil {
		return entry, admin.Errorf(admin.InvalidRequest, "%w", err)
	}
	if spec.Provisioning != admin.Adopted {
		return entry, c.checkSpaceEverywhere(t, entry)
	}
	path := c.getConfiguredPath(entry)
	entry.Size = 0
	err := t.Offload(func() error { return c.checkOutsideMetadata(spec.Paths[c.Self]) })
	info, statErr := c.statFile(t, path)
	if !info.IsDevice { // A device's token also changes at a reboot, and with the other users of the devices below it.
		entry.OriginToken = info.ChangeToken
	}
	if err == nil && (!errors.Is(statErr, fs.ErrNotExist) || spec.Paths[c.Self] != "") {
		err = c.readImage(t, path, func(file store.File, size int64) error {
			entry.Size = size
			if allowsAnyHeader {
				return nil
			}
			return checkRawImage(t, path, file, size)
		})
	}
	if err != nil {
		return entry, err
	}
	if entry.Size == 0 {
		return entry, fmt.Errorf("%s is missing or empty, so there is nothing to adopt", path)
	}
	if err = entry.Validate(); err == nil {
		err = c.checkSpaceEverywhere(t, entry)
	}
	c.cancelImageRemoval(path)
	return entry, err
}

// Resize grows a volume by a range that guests do not see until MarkReady.
func (c *Catalog) Resize(t *task.Task, name string, size int64) (Entry, error) {
	previous, found := c.file.Find(name)
	switch {
	case !found:
		return previous, admin.Errorf(admin.NotFound, "volume %q does not exist", name)
	case previous.IsImporting:
		return previous, newImportError(name)
	case size < previous.Size:
		return previous, admin.Errorf(admin.InvalidRequest, "volume %s has %d bytes, and cannot shrink to %d", name, previous.Size, size)
	case size > previous.Size && previous.ReadySize == 0:
		return previous, fmt.Errorf("volume %s is not ready: repeat the command that creates it first", name)
	}
	entry := previous
	entry.Size = size
	if err := errors.Join(entry.Validate(), c.checkMayFinish(previous)); err != nil {
		return entry, admin.Errorf(admin.InvalidRequest, "%w", err)
	}
	if err := c.checkSpaceEverywhere(t, entry); err != nil || entry == previous {
		return entry, err
	}
	return entry, c.updateEntry(t, previous, entry)
}

// MarkReady shows guests the first initialized.Size bytes of a volume. initialized is a result of Create or Resize.
func (c *Catalog) MarkReady(t *task.Task, initialized Entry) error {
	previous, found := c.file.FindByID(initialized.ID)
	if !found || previous.Size < initialized.Size {
		return fmt.Errorf("volume %s was changed or deleted meanwhile", initialized.Name)
	}
	if previous.ReadySize >= initialized.Size {
		return nil
	}
	if err := c.checkMayFinish(previous); err != nil {
		return err
	}
	entry := previous
	entry.ReadySize, entry.OriginToken = initialized.Size, ""
	return c.updateEntry(t, previous, entry)
}

// SetImporting reserves the volume with id for the importer, or shows it to all clients.
func (c *Catalog) SetImporting(t *task.Task, id uint64, isImporting bool) error {
	previous, found := c.file.FindByID(id)
	if !found || previous.ReadySize == 0 {
		return fmt.Errorf("the volume with ID %016x is deleted or not initialized", id)
	}
	if previous.IsImporting == isImporting {
		return nil
	}
	entry := previous
	entry.IsImporting, entry.IsRollingBack = isImporting, isImporting
	return c.updateEntry(t, previous, entry)
}

func newImportError(name string) error {
	return fmt.Errorf("the import or restore of volume %s is unfinished: repeat it, or delete the volume", name)
}

// SetLimits applies change to the limits of its volume.
func (c *Catalog) SetLimits(t *task.Task, change admin.LimitChange) (err error) {
	previous, found := c.file.Find(change.Name)
	if !found {
		return admin.Errorf(admin.NotFound, "volume %q does not exist", change.Name)
	}
	if previous.IsImporting {
		return newImportError(change.Name)
	}
	entry := previous
	if entry.Limits, err = change.Apply(previous.Limits); err != nil || entry == previous && !c.isStoreDue {
		return err
	}
	if entry == previous { // The stored file may have the limits of a command that has failed.
		return c.storeFile(t, c.file)
	}
	return c.updateEntry(t, previous, entry)
}

// Delete deletes a volume that no client can use any more. A missing volume is no error, unless its files remain.
func (c *Catalog) Delete(t *task.Task, name string) error {
	if err := c.deleteByName(t, name); err != nil {
		return err
	}
	return c.checkRemoved(name)
}

func (c *Catalog) deleteByName(t *task.Task, name string) error {
	if entry, found := c.file.Find(name); found {
		if err := c.keepSerials(t, entry); err != nil {
			return err
		}
		return c.disconnectOnError(c.commitTombstone(t, entry.ID))
	}
	if connection := c.Owner.GetConnection(); connection.IsReady() && slices.Contains(c.peerRemovals, name) {
		if _, err := confirmRemovalProcedure.Call(t, connection, name); err != nil {
			return err
		}
		if err := c.disconnectOnError(c.applyOnPeer(t, connection, nil, false)); err != nil {
			return err
		}
	}
	c.confirmRemoval(name)
	// After a failed write, the stored catalog may list a volume whose creation was undone, or lack a tombstone.
	for _, id := range slices.Sorted(maps.Keys(c.abandoned)) {
		if c.abandoned[id].Name == name {
			if err := c.disconnectOnError(c.commitTombstone(t, id)); err != nil {
				return err
			}
		}
	}
	err := c.deleteVolumes(t, c.file.Catalog)
	if err == nil {
		c.storeIfDue(t)
	}
	return err
}

func (c *Catalog) updateEntry(t *task.Task, previous, entry Entry) error {
	err := c.commitEntry(t, entry)
	if err != nil {
		err = errors.Join(err, c.disconnectOnError(c.commitEntry(t, previous)))
	}
	return err
}

// disconnectOnError ends the connection after a change that cannot be undone has failed. The next merge completes it.
func (c *Catalog) disconnectOnError(err error) error {
	if connection := c.Owner.GetConnection(); err != nil && connection != nil {
		connection.Close(err)
	}
	return err
}

func (c *Catalog) commitEntry(t *task.Task, entry Entry) error {
	entry.Generation = c.file.GetNextGeneration(c.Owner.GetTerm())
	return c.commitChange(t, c.file.With(entry), entry.Generation)
}

func (c *Catalog) commitTombstone(t *task.Task, id uint64) error {
	entry, _ := c.file.FindByID(id)
	generation := c.file.GetNextGeneration(c.Owner.GetTerm())
	tombstone := metadata.Tombstone{ID: id, Generation: generation}
	if entry.WasFinished() {
		record, _ := c.Owner.GetRecord()
		tombstone.NameDigest = metadata.DigestName(entry.Name)
		tombstone.KeepsImage = record.IsForced && c.volumes[id] != nil && c.volumes[id].IsIncomplete()
	}
	return c.commitChange(t, c.file.WithTombstone(tombstone), generation)
}

// commitChange applies next on this node, and then on a connected peer. The end of the connection is no error.
func (c *Catalog) commitChange(t *task.Task, next metadata.Catalog, generation metadata.Generation) error {
	next.Generation, c.isSoleReplica = generation, false
	if err := c.converge(t, next, true); err != nil {
		return err
	}
	if connection := c.Owner.GetConnection(); connection.IsReady() {
		if err := c.applyOnPeer(t, connection, nil, false); err != nil && connection.Err() == nil {
			return err
		}
	}
	return c.Owner.FinishChange(t)
}

// MarkOriginReplaced runs on the origin of the volume with id, as a serving primary, and keeps its adoption from finishing.
func (c *Catalog) MarkOriginReplaced(t *task.Task, id uint64) error {
	entry, found := c.file.FindByID(id)
	if !found || entry.IsOriginReplaced {
		return nil
	}
	entry.IsOriginReplaced = true
	return c.disconnectOnError(c.commitEntry(t, entry))
}

// keepSerials precedes the deletion of deleted. Without it, a volume whose name begins alike would get the serial number that both once had.
func (c *Catalog) keepSerials(t *task.Task, deleted Entry) error {
	// With two or more others, each stays ambiguous.
	others := c.file.ListAmbiguous(deleted)
	if len(others) != 1 {
		return nil
	}
	kept := others[0]
	kept.HasDigestSerial = true
	return c.updateEntry(t, others[0], kept)
}

// checkSpaceEverywhere checks entry on this node and on a connected peer, before either changes a file.
func (c *Catalog) checkSpaceEverywhere(t *task.Task, entry Entry) error {
	connection := c.Owner.GetConnection()
	if err := c.checkSpace(t, entry); err != nil || !connection.IsReady() {
		return err
	}
	// The end of the connection does not prevent the change.
	var refusal *peer.RemoteError
	if _, err := checkSpaceProcedure.Call(t, connection, entry); errors.As(err, &refusal) {
		return admin.Errorf(admin.NoSpace, "%s", refusal.Message)
	}
	return nil
}

// checkRemoved returns an error if this node or a connected peer still has files of a deleted volume with name.
func (c *Catalog) checkRemoved(name string) (err error) {
	if slices.ContainsFunc(c.file.Removals, func(entry Entry) bool { return entry.Name == name }) {
		err = newRemovalError(name, c.Self)
	}
	if c.Owner.GetConnection().IsReady() && slices.Contains(c.peerRemovals, name) {
		err = errors.Join(err, newRemovalError(name, c.Self.Peer()))
	}
	return err
}

// confirmRemoval follows a repeated deletion of name, and permits the removal of an image whose token is unknown.
func (c *Catalog) confirmRemoval(name string) {
	tokens := maps.Clone(c.file.RemovalTokens)
	for _, entry := range c.file.Removals {
		if entry.Name == name && tokens[entry.ID] == "" {
			delete(tokens, entry.ID)
		}
	}
	c.file.RemovalTokens = tokens
}

// cancelImageRemoval keeps the unfinished deletions from removing the file at path.
func (c *Catalog) cancelImageRemoval(path string) {
	tokens := map[uint64]string{}
	maps.Copy(tokens, c.file.RemovalTokens)
	for _, entry := range c.file.Removals {
		if c.getImagePath(entry) == filepath.Clean(path) {
			tokens[entry.ID] = noImageToken
		}
	}
	c.file.RemovalTokens = tokens
}
