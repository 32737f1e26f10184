package metadata

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/membership"
	"twindisk/internal/store"
)

const (
	catalogMagic = "TWDCATLG"
	// MaxVolumeCount bounds the volumes of a pair.
	MaxVolumeCount = 1024
)

var volumeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)

// Catalog lists a pair's volumes by ascending ID. It is treated as immutable.
type Catalog struct {
	Volumes []CatalogEntry `json:"volumes"`
	// Deleting is set only in the file, while a deleted volume's files are being removed.
	Deleting *CatalogEntry `json:"deleting,omitempty"`
}

// CatalogEntry describes one volume.
type CatalogEntry struct {
	// ID is random, so a volume is never mistaken for an earlier one of its name.
	ID uint64 `json:"id"`
	admin.VolumeSpec
	// ReadySize is the initialized part of Size.
	ReadySize int64 `json:"ready_size"`
	// Origin is the node whose image an adopted volume keeps.
	Origin membership.Node `json:"origin"`
}

// Validate checks what becomes a path or a size.
func (e CatalogEntry) Validate() error {
	if !volumeNamePattern.MatchString(e.Name) {
		return fmt.Errorf("volume name %.60q must have 1 to 48 letters, digits, dots, hyphens or underscores, and start with a letter or digit", e.Name)
	}
	if e.Size <= 0 || e.Size > MaxVolumeSize || e.Size%block.Size != 0 || e.ReadySize < 0 || e.ReadySize > e.Size {
		return fmt.Errorf("the size of volume %s must be a multiple of 4 KiB from 4 KiB to 15 TiB, got %d bytes", e.Name, e.Size)
	}
	if !slices.Contains([]admin.Provisioning{admin.Thick, admin.Sparse, admin.Adopted}, e.Provisioning) {
		return fmt.Errorf("provisioning must be thick, sparse or adopted, got %q", e.Provisioning)
	}
	for _, path := range e.Paths {
		if path != "" && (!filepath.IsAbs(path) || e.Provisioning == admin.Sparse) {
			return fmt.Errorf("image path %q must be absolute, and its volume thick or adopted", path)
		}
	}
	return nil
}

// Validate checks every entry.
func (c Catalog) Validate() error {
	if len(c.Volumes) > MaxVolumeCount {
		return fmt.Errorf("a pair has at most %d volumes", MaxVolumeCount)
	}
	for _, entry := range c.Volumes {
		if err := entry.Validate(); err != nil {
			return err
		}
	}
	if c.Deleting != nil {
		return c.Deleting.Validate()
	}
	return nil
}

// Find returns the entry of the volume with name.
func (c Catalog) Find(name string) (CatalogEntry, bool) {
	if index := slices.IndexFunc(c.Volumes, func(entry CatalogEntry) bool { return entry.Name == name }); index >= 0 {
		return c.Volumes[index], true
	}
	return CatalogEntry{}, false
}

// Without returns the catalog without the volume with name.
func (c Catalog) Without(name string) Catalog {
	return Catalog{Volumes: slices.DeleteFunc(slices.Clone(c.Volumes), func(entry CatalogEntry) bool { return entry.Name == name })}
}

// With returns the catalog with entry in place of any volume of its name.
func (c Catalog) With(entry CatalogEntry) Catalog {
	volumes := append(c.Without(entry.Name).Volumes, entry)
	slices.SortFunc(volumes, func(a, b CatalogEntry) int { return cmp.Compare(a.ID, b.ID) })
	return Catalog{Volumes: volumes}
}

// Equal reports whether the catalogs have the same entries.
func (c Catalog) Equal(other Catalog) bool { return slices.Equal(c.Volumes, other.Volumes) }

// ReadCatalog reads the file at path.
func ReadCatalog(files store.FileSystem, path string) (catalog Catalog, err error) {
	content, err := files.ReadFile(path)
	if err == nil {
		err = decodeJSON(catalogMagic, content, &catalog)
	}
	if err == nil {
		err = catalog.Validate()
	}
	return catalog, err
}

// Write atomically replaces the file at path.
func (c Catalog) Write(files store.FileSystem, path string) error {
	return files.WriteFile(path, encodeJSON(catalogMagic, c))
}

// IsBeingAdopted reports that the volume's adoption is unfinished, so only the image on Origin has its content.
func (e CatalogEntry) IsBeingAdopted() bool {
	return e.Provisioning == admin.Adopted && e.ReadySize == 0
}
