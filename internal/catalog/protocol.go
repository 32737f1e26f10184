package catalog

import (
	"twindisk/internal/metadata"
	"twindisk/internal/peer"
	"twindisk/internal/task"
)

// The primary calls these procedures.
var (
	readProcedure = peer.Procedure[peer.Empty, replica]{Name: "catalog.read", IsLarge: true}
	// applyProcedure returns the identity of each of the secondary's images, by volume ID.
	applyProcedure      = peer.Procedure[applyRequest, map[uint64]string]{Name: "catalog.apply", IsLarge: true}
	checkSpaceProcedure = peer.Procedure[Entry, peer.Empty]{Name: "catalog.check-space"}
)

type applyRequest struct {
	Catalog metadata.Catalog `json:"catalog"`
	// Listed holds, for a merge, whether the witness record lists each node. It is nil for a command's change.
	Listed *[2]bool `json:"listed,omitempty"`
}

func (c *Catalog) registerHandlers() {
	handleWithLock(c, readProcedure, func(*task.Task, peer.Empty) (replica, error) { return c.getReplica(), nil })
	handleWithLock(c, checkSpaceProcedure, func(t *task.Task, entry Entry) (peer.Empty, error) { return peer.Empty{}, c.checkSpace(t, entry) })
	handleWithLock(c, applyProcedure, func(t *task.Task, request applyRequest) (map[uint64]string, error) {
		err := c.applyRequest(t, request)
		identities := map[uint64]string{}
		for _, entry := range c.file.Volumes {
			identities[entry.ID] = entry.Identities[c.Self]
		}
		return identities, err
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

func (c *Catalog) getReplica() replica {
	return replica{Catalog: c.file.Catalog, IsTrusted: c.IsTrusted(), MinGeneration: c.reference.MinGeneration}
}

// Merge runs on the primary of a new connection, before any volume is linked. listed says which nodes the
// witness record lists, and isAuthority which of those have no known defect.
// When it returns nil, both nodes have opened the same volumes, with the same sizes.
func (c *Catalog) Merge(t *task.Task, connection *peer.Connection, listed, isAuthority [2]bool) error {
	remote, err := readProcedure.Call(t, connection, peer.Empty{})
	if err == nil {
		err = remote.Catalog.Validate()
	}
	if err != nil {
		return err
	}
	var replicas [2]replica
	replicas[c.Self], replicas[c.Self.Peer()] = c.getReplica(), remote
	for node := range replicas {
		replicas[node].isListed, replicas[node].hasDefect = listed[node], !isAuthority[node]
	}
	merged, err := mergeCatalogs(replicas, c.Owner.GetTerm())
	if err == nil {
		err = connection.Run(t, func(t *task.Task) error { return c.applyRequest(t, applyRequest{Catalog: merged, Listed: &listed}) })
	}
	if err != nil {
		return err
	}
	return c.applyOnPeer(t, connection, &listed)
}

func (c *Catalog) applyRequest(t *task.Task, request applyRequest) error {
	listed, previous := request.Listed, c.reference
	c.isSoleReplica = listed != nil && listed[c.Self] && !listed[c.Self.Peer()]
	err := c.converge(t, request.Catalog, listed == nil || listed[c.Self])
	if listed != nil {
		c.mergeErr = err
	}
	if err != nil || c.reference.Equal(previous) {
		return err
	}
	return c.Owner.StoreSuperblock(t)
}

// applyOnPeer sends the current catalog, and records the identities of the peer's images, which it needs if it loses its metadata.
func (c *Catalog) applyOnPeer(t *task.Task, connection *peer.Connection, listed *[2]bool) error {
	identities, err := applyProcedure.Call(t, connection, applyRequest{Catalog: c.file.Catalog, Listed: listed})
	if err != nil {
		return err
	}
	for _, entry := range c.file.Volumes {
		if identity := identities[entry.ID]; identity != entry.Identities[c.Self.Peer()] {
			entry.Identities[c.Self.Peer()] = identity
			c.file.Catalog, c.isStoreDue = c.file.With(entry), true
		}
	}
	if listed != nil { // The second change of a creation stores them.
		c.storeIfDue(t)
	}
	return nil
}
