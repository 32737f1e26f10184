package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
)

// maxUnlockedApplyCount is how often one Merge lets commands change the catalog while an excluded peer applies it.
// Each application has only the changes made during the previous one, so the next one, which holds Lock, is short.
const maxUnlockedApplyCount = 4

// The primary calls these procedures.
var (
	readProcedure = peer.Procedure[readRequest, replica]{Name: "catalog.read", IsLarge: true}
	// applyProcedure describes each of the secondary's images, by volume ID.
	applyProcedure          = peer.Procedure[applyRequest, map[uint64]imageState]{Name: "catalog.apply", IsLarge: true}
	checkSpaceProcedure     = peer.Procedure[Entry, peer.Empty]{Name: "catalog.check-space"}
	confirmRemovalProcedure = peer.Procedure[string, peer.Empty]{Name: "catalog.confirm-removal"}
	interruptNotification   = peer.Notification[peer.Empty]{Name: "catalog.interrupt-growth-check"}
)

type readRequest struct {
	// NamedVolumes holds the primary's volumes that have a named image on the secondary.
	NamedVolumes []Entry `json:"named_volumes,omitempty"`
}

type applyRequest struct {
	Catalog metadata.Catalog `json:"catalog"`
	// Listed holds, for a merge, whether the witness record lists each node. It is nil for a command's change.
	Listed *[2]bool `json:"listed,omitempty"`
	// CurrentIDs is, for a merge with an excluded secondary, the result of the primary's listCurrentVolumes.
	CurrentIDs []uint64 `json:"current_ids,omitempty"`
}

// imageState holds the fields of an Entry that a node changes when it opens its image.
type imageState struct {
	Identity         string `json:"identity"`
	IsOriginReplaced bool   `json:"is_origin_replaced,omitzero"`
	// DeletedName is the only field of a deleted volume whose files remain.
	DeletedName string `json:"deleted_name,omitempty"`
}

func (c *Catalog) registerHandlers() {
	interruptNotification.Handle(c.Registry, func(*peer.Connection, peer.Empty) { c.interruptionCount++ })
	handleWithLock(c, readProcedure, func(t *task.Task, request readRequest) (replica, error) {
		return c.getReplica(t, request.NamedVolumes)
	})
	handleWithLock(c, checkSpaceProcedure, func(t *task.Task, entry Entry) (peer.Empty, error) { return peer.Empty{}, c.checkSpace(t, entry) })
	handleWithLock(c, confirmRemovalProcedure, func(_ *task.Task, name string) (peer.Empty, error) { c.confirmRemoval(name); return peer.Empty{}, nil })
	handleWithLock(c, applyProcedure, func(t *task.Task, request applyRequest) (map[uint64]imageState, error) {
		err := c.applyRequest(t, request)
		images := map[uint64]imageState{}
		for _, entry := range c.file.Volumes {
			images[entry.ID] = imageState{Identity: entry.Identities[c.Self], IsOriginReplaced: entry.IsOriginReplaced}
		}
		for _, entry := range c.file.Removals {
			images[entry.ID] = imageState{DeletedName: entry.Name}
		}
		return images, err
	})
}

func handleWithLock[Request, Reply any](c *Catalog, procedure peer.Procedure[Request, Reply], handler func(*task.Task, Request) (Reply, error)) {
	procedure.Handle(c.Registry, func(t *task.Task, connection *peer.Connection, request Request) (reply Reply, err error) {
		if err := connection.Lock(t, c.Lock); err != nil {
			return reply, err
		}
		defer c.Lock.Unlock()
		return handler(t, request)
	})
}

// getReplica returns this node's input to a merge. peerVolumes is the result of listNamedVolumes for the peer's catalog.
func (c *Catalog) getReplica(t *task.Task, peerVolumes []Entry) (replica, error) {
	owners, err := c.findImageOwners(t, peerVolumes)
	return replica{Catalog: c.file.Catalog, IsTrusted: c.IsTrusted(), MinGeneration: c.reference.MinGeneration, ImageOwners: owners}, err
}

func listNamedVolumes(catalog metadata.Catalog, node block.NodeID) []Entry {
	return slices.DeleteFunc(slices.Clone(catalog.Volumes), func(entry Entry) bool { return entry.Paths[node] == "" })
}

// Merge runs on the primary of a new connection, before any volume is linked. listed says which nodes the
// witness record lists, and isAuthority which of those have no known defect.
// When it returns nil, both nodes have opened the same volumes, with the same sizes. It releases Lock while an excluded peer opens its images, which can take hours.
func (c *Catalog) Merge(t *task.Task, connection *peer.Connection, listed, isAuthority [2]bool) error {
	remote, err := readProcedure.Call(t, connection, readRequest{NamedVolumes: listNamedVolumes(c.file.Catalog, c.Self.Peer())})
	if err == nil {
		err = remote.Catalog.Validate()
	}
	if err != nil {
		return err
	}
	local, err := c.getReplica(t, listNamedVolumes(remote.Catalog, c.Self))
	if err != nil {
		return err
	}
	var replicas [2]replica
	replicas[c.Self], replicas[c.Self.Peer()] = local, remote
	for node := range replicas {
		replicas[node].isListed, replicas[node].hasDefect = listed[node], !isAuthority[node]
	}
	for id, volume := range c.volumes {
		if volume.IsIncomplete() {
			replicas[c.Self].incompleteIDs = append(replicas[c.Self].incompleteIDs, id)
		}
	}
	err = c.applyMerge(t, connection, replicas, listed)
	isUnknownAdoption := func(entry Entry) bool { return entry.IsBeingAdopted() && !c.HasVolume(entry.ID) }
	if err != nil && slices.ContainsFunc(remote.Catalog.Volumes, isUnknownAdoption) {
		replicas[c.Self].Catalog, replicas[c.Self].refusesAdoptions = c.file.Catalog, true
		err = c.applyMerge(t, connection, replicas, listed)
	}
	// A command may change the catalog while an excluded peer applies it.
	for applyCount, isCurrent := 0, false; err == nil && !isCurrent; applyCount++ {
		generation := c.file.Generation
		err = c.applyOnPeer(t, connection, &listed, !listed[c.Self.Peer()] && applyCount < maxUnlockedApplyCount)
		isCurrent = c.file.Generation == generation
	}
	return err
}

func (c *Catalog) applyMerge(t *task.Task, connection *peer.Connection, replicas [2]replica, listed [2]bool) error {
	record, _ := c.Owner.GetRecord()
	merged, err := mergeCatalogs(replicas, record)
	if err != nil {
		return err
	}
	return connection.Run(t, func(t *task.Task) error { return c.applyRequest(t, applyRequest{Catalog: merged, Listed: &listed}) })
}

func (c *Catalog) applyRequest(t *task.Task, request applyRequest) error {
	listed, previous := request.Listed, c.reference
	c.isSoleReplica = listed != nil && listed[c.Self] && !listed[c.Self.Peer()]
	c.peerCurrentIDs = request.CurrentIDs
	err := c.converge(t, request.Catalog, listed == nil || listed[c.Self])
	c.peerCurrentIDs = nil
	if listed != nil {
		c.mergeErr = err
	}
	if err != nil || c.reference.Equal(previous) {
		return err
	}
	return c.Owner.StoreSuperblock(t)
}

// listCurrentVolumes returns the IDs of the volumes of which this node provably has the latest entry and every acknowledged write.
// Only a new witness incarnation or a forced promotion lets a restored node hold the lease.
func (c *Catalog) listCurrentVolumes() (ids []uint64) {
	record, holdsLease := c.Owner.GetRecord()
	for _, entry := range c.file.Volumes {
		if holdsLease && entry.CreationIncarnation != "" && entry.CreationIncarnation == record.Incarnation && record.ForcedTerm <= entry.CreationTerm {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// applyOnPeer sends the current catalog, and records the identities of the peer's images, which it needs if it loses its metadata.
func (c *Catalog) applyOnPeer(t *task.Task, connection *peer.Connection, listed *[2]bool, releasesLock bool) error {
	request := applyRequest{Catalog: c.file.Catalog, Listed: listed}
	if listed != nil && !listed[c.Self.Peer()] {
		request.CurrentIDs = c.listCurrentVolumes()
	}
	if releasesLock {
		c.Lock.Unlock()
	}
	images, err := applyProcedure.Call(t, connection, request)
	if releasesLock {
		c.Lock.Lock(t)
		err = cmp.Or(err, connection.Err())
	}
	if err != nil {
		return err
	}
	c.peerRemovals = nil
	for _, image := range images {
		if image.DeletedName != "" {
			c.peerRemovals = append(c.peerRemovals, image.DeletedName)
		}
	}
	for _, entry := range c.file.Volumes {
		next, image := entry, images[entry.ID]
		next.Identities[c.Self.Peer()], next.IsOriginReplaced = image.Identity, entry.IsOriginReplaced || image.IsOriginReplaced
		if next == entry {
			continue
		}
		c.file.Catalog, c.isStoreDue = c.file.With(next), true
		if volume := c.volumes[entry.ID]; volume != nil {
			volume.Publish(next)
		}
	}
	if listed != nil { // The second change of a creation stores them.
		c.storeIfDue(t)
	}
	return nil
}

// findImageOwners returns replica.ImageOwners for peerVolumes. Only this node can tell that two of its paths lead to one image.
func (c *Catalog) findImageOwners(t *task.Task, peerVolumes []Entry) (map[uint64]string, error) {
	unknown := slices.DeleteFunc(slices.Clone(peerVolumes), func(entry Entry) bool {
		_, isDeleted := c.file.FindTombstone(entry.ID)
		return isDeleted || c.HasVolume(entry.ID)
	})
	if len(unknown) == 0 {
		return nil, nil
	}
	images, owners := c.locateImages(t, c.file.Catalog, unknown...), map[uint64]string{}
	for _, entry := range unknown {
		image := images[entry.ID]
		for _, own := range c.file.Volumes {
			ownImage := images[own.ID]
			if err := cmp.Or(image.LookupErr, ownImage.LookupErr); err != nil {
				c.mergeErr = fmt.Errorf("volume %s on node %s: %w", entry.Name, c.Self, err)
				return nil, c.mergeErr
			}
			if image.exists && ownImage.exists && image.Instance == ownImage.Instance {
				owners[entry.ID] = own.Name
			}
		}
	}
	return owners, nil
}
