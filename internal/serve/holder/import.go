package holder

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
)

// importRetryInterval separates the attempts to get the token of an imported client.
const importRetryInterval = 100 * time.Millisecond

// Import is a client that a release without tokens has admitted to a volume.
type Import struct {
	Identity Identity
	Target   Target
	// Term is the promotion in which the client had the volume, or 0 if it has been fenced.
	Term  uint64
	Stamp block.Token
}

// IsNew reports that no daemon of this boot has called ImportClients or had a client.
func (r *Registry) IsNew() bool { return r.region.getLength() == 0 }

// ImportClients precedes any other change. A VM needs no Load, even if it was once restored.
func (r *Registry) ImportClients(imports []Import) {
	for _, entry := range imports {
		c := r.findClient(entry.Identity.Process)
		if c == nil {
			c = &client{Identity: entry.Identity}
			c.IsIncoming, r.clients = false, append(r.clients, c)
		}
		if c.findGrant(entry.Target.VolumeID) != nil {
			continue
		}
		g := r.newGrant(c, entry.Target)
		g.ImportedTerm, g.Stamp, g.AcceptsAnyIndex, c.Grants = entry.Term, entry.Stamp, true, append(c.Grants, g)
		if g.UsesNBD {
			g.OpenCount = 1
		}
		switch {
		case entry.Term != 0:
			g.setState(imported)
		case c.Kind == VM && g.UsesNBD: // It may have unplugged that disk, and run on with others. No claim can succeed.
			g.setState(detached)
		default:
			g.setState(lost)
		}
	}
	r.storeRecord()
}

// ResolveImports follows each promotion, with its term, and each demotion, with 0. It gets tokens for the imported
// clients of that promotion, and fences the others.
func (r *Registry) ResolveImports(term uint64) {
	for _, c := range r.clients {
		for _, g := range c.listGrants(imported) {
			if g.ImportedTerm == term {
				r.options.Scheduler.Go(func(t *task.Task) { r.openImportedGrant(t, c, g) })
			} else {
				r.loseGrant(c, g, errDemoted)
			}
		}
	}
}

func (r *Registry) openImportedGrant(t *task.Task, c *client, g *grant) {
	defer r.changed.Notify()
	for g.State == imported && !c.isRemoved {
		switch err := r.acquireToken(t, c, g); {
		case err == nil:
			g.disconnectedAt = r.options.Scheduler.Now()
			r.storeRecord()
		case isRefusal(err):
			r.loseGrant(c, g, err)
		default:
			t.Sleep(importRetryInterval)
		}
	}
}

func (r *Registry) hasImportedGrant(volumeID uint64) bool {
	return slices.ContainsFunc(r.clients, func(c *client) bool {
		g := c.findGrant(volumeID)
		return g != nil && g.State == imported
	})
}
