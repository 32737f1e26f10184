package catalog

// HasStoredVolumes reports that the catalog file lists a volume, whether or not that is open.
func (c *Catalog) HasStoredVolumes() bool { return len(c.file.Volumes) > 0 }
