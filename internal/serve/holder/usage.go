package holder

import (
	"maps"
	"slices"
)

// expectsConnection reports that the client counts on the volume of g, even while it has no connection to it.
func (r *Registry) expectsConnection(c *client, g *grant) bool {
	switch {
	case g.State == opening || g.isOpening:
		return true
	case !c.hasProcess() || g.State == detached || g.State == lost:
		return false
	case g.State == refused && c.Kind != VM:
		return r.options.Scheduler.Now() <= g.disconnectedAt+reconnectTimeout
	default:
		return true
	}
}

// ListUsers returns the clients that expect a connection to the volume, whether they write or only read.
func (r *Registry) ListUsers(volumeID uint64) (users []Identity) {
	for _, c := range r.clients {
		if g := c.findGrant(volumeID); g != nil && r.expectsConnection(c, g) {
			users = append(users, c.Identity)
		}
	}
	return users
}

// listUsedVolumes returns the sorted IDs of the volumes that have a session, or a result of ListUsers.
func (r *Registry) listUsedVolumes() []uint64 {
	ids := slices.Collect(maps.Keys(r.sessionCounts))
	for _, c := range r.clients {
		for _, g := range c.Grants {
			if r.expectsConnection(c, g) {
				ids = append(ids, g.VolumeID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
