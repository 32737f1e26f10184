package catalog

import "twindisk/internal/control/admin"

// GetSpecPath returns the path at which this node would open the image of a volume with spec.
func (c *Catalog) GetSpecPath(spec admin.VolumeSpec) string {
	return c.getConfiguredPath(Entry{VolumeSpec: spec})
}
