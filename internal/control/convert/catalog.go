package convert

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/envelope"
)

const (
	catalogName, catalogMagic = "catalog", "TWDCATLG"
	// Before format 4, a volume of one block with this suffix marked an unfinished import.
	importMarkerSuffix = ".importing"
)

// oldCatalog is a catalog file of any format, with the content of format 5.
type oldCatalog struct {
	metadata.CatalogFile
	// Deleting is the only removal of format 1.
	Deleting *metadata.CatalogEntry `json:"deleting"`
	format   uint32
}

// readCatalog blocks.
func (c *converter) readCatalog() (*oldCatalog, error) {
	catalog, _, err := metadata.ReadMirrored(c.Files, &metadata.ReadErrors{}, discardLogger, c.getPath(catalogName),
		func(content []byte) (*oldCatalog, uint64, error) {
			catalog, err := decodeCatalog(content)
			if storeID := c.superblock.Catalog.StoreID; err == nil && storeID != 0 && catalog.StoreID != 0 &&
				catalog.StoreID != storeID {
				err = fmt.Errorf("it has store ID %x, expected %x", catalog.StoreID, storeID)
			}
			return catalog, catalog.Sequence, err
		})
	return catalog, err
}

func decodeCatalog(content []byte) (*oldCatalog, error) {
	c := &oldCatalog{}
	payload, format, err := envelope.Decode(catalogMagic, content)
	if err == nil {
		err = json.Unmarshal(payload, c)
	}
	c.format, c.IsMigrated = format, c.IsMigrated || format == 1
	if c.Deleting != nil {
		c.Catalog = c.WithTombstone(newFormat1Tombstone(c.Deleting.ID))
		c.Removals = []metadata.CatalogEntry{*c.Deleting}
	}
	if format < 4 {
		c.replaceImportMarkers()
	}
	return c, cmp.Or(err, c.Validate())
}

// replaceImportMarkers deletes each marker, and sets IsImporting of the marked volume.
func (c *oldCatalog) replaceImportMarkers() {
	for _, marker := range c.Volumes {
		name, isMarker := strings.CutSuffix(marker.Name, importMarkerSuffix)
		if !isMarker || marker.Size != block.Size {
			continue
		}
		if entry, isFound := c.Find(name); isFound {
			entry.IsImporting = true
			c.Catalog = c.With(entry)
		}
		generation := metadata.Generation{Term: marker.Generation.Term, Counter: marker.Generation.Counter + 1}
		c.Catalog = c.WithTombstone(metadata.Tombstone{ID: marker.ID, Generation: generation})
		c.Removals = append(c.Removals, marker)
	}
}

// newFormat1Tombstone returns a tombstone that follows every entry of format 1.
func newFormat1Tombstone(id uint64) metadata.Tombstone {
	return metadata.Tombstone{ID: id, Generation: metadata.Generation{Counter: 1}}
}

// listVolumes returns the volumes of the catalog, apart from those that the superblock deletes.
func (c *converter) listVolumes(t *task.Task) (volumes []*oldVolume, err error) {
	var catalog *oldCatalog
	err = t.Offload(func() (err error) {
		catalog, err = c.readCatalog()
		return err
	})
	if errors.Is(err, fs.ErrNotExist) && len(c.superblock.LogOffsets) == 0 {
		catalog, err = &oldCatalog{}, nil // The node has never had a volume.
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrDamaged) {
		return nil, refuseCrashed("the catalog is lost (%v), and only the peer can replace it", err)
	} else if err != nil {
		return nil, err
	}
	reference := c.superblock.Catalog
	if catalog.Generation.Compare(reference.MinGeneration) < 0 {
		return nil, refuseCrashed("the catalog has generation %s, expected %s",
			catalog.Generation, reference.MinGeneration)
	}
	for _, entry := range catalog.Volumes {
		isDeleted := slices.Contains(c.superblock.DeletedIDs, entry.ID) ||
			slices.ContainsFunc(reference.Tombstones, func(deleted metadata.Tombstone) bool {
				return deleted.ID == entry.ID && deleted.Generation.Compare(entry.Generation) >= 0
			})
		if isDeleted {
			continue
		}
		defaultPath := filepath.Join(c.VolumeDirectory, entry.Name+".img")
		volumes = append(volumes, &oldVolume{
			entry: entry, prefix: c.getPath(fmt.Sprintf("%s/%016x", volumesName, entry.ID)),
			imagePath: cmp.Or(catalog.ImagePaths[entry.ID], entry.Paths[c.Node], defaultPath),
		})
	}
	return volumes, nil
}

// rewriteCatalog blocks. The daemon handles a catalog that is lost.
func (c *converter) rewriteCatalog() error {
	catalog, err := c.readCatalog()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrDamaged) {
		return nil
	} else if err != nil || catalog.format >= envelope.MinFormatVersion {
		return err
	}
	catalog.Sequence++
	return catalog.Write(c.Files, c.getPath(catalogName))
}
