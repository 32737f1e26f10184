package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
)

// volumeSet makes the node's open volumes and their files match a catalog, and stores that catalog.
type volumeSet struct {
	imageSet
	isStoreDue bool
	reference  metadata.CatalogReference
	// distrust is why file may lack changes that this node had stored. It keeps the stored file unchanged.
	distrust error
	// hasMissingImage means that distrust is the result of AwaitPeer.
	hasMissingImage bool
	volumes         map[uint64]Volume
	// abandoned holds the volumes that were created and closed again, which the stored file may list.
	abandoned map[uint64]Entry
	// peerCurrentIDs is applyRequest.CurrentIDs while that request is applied.
	peerCurrentIDs []uint64
	// interruptionCount counts both nodes' calls of InterruptGrowthCheck.
	interruptionCount int
}

func (c *volumeSet) getFilePath() string { return filepath.Join(c.MetadataDirectory, "catalog") }

// storeFile makes next current, and durable if the catalog is trusted.
func (c *volumeSet) storeFile(t *task.Task, next metadata.CatalogFile) error {
	if !c.IsTrusted() {
		c.file, c.isStoreDue = next, true
		return nil
	}
	return c.writeFile(t, next)
}

// writeFile makes next durable and current. After an error, either copy may hold it.
func (c *volumeSet) writeFile(t *task.Task, next metadata.CatalogFile) error {
	defer c.Stall.End(c.Stall.Begin())
	c.file.Sequence++
	next.Sequence, c.isStoreDue = c.file.Sequence, true
	if err := t.Offload(func() error { return next.Write(c.Files, c.getFilePath()) }); err != nil {
		return fmt.Errorf("write the volume catalog: %w", err)
	}
	c.file, c.isStoreDue = next, false
	c.reference = metadata.CatalogReference{StoreID: next.StoreID, MinGeneration: next.Generation}
	return nil
}

// storeIfDue stores changes that must not fail on a full disk.
func (c *volumeSet) storeIfDue(t *task.Task) {
	if !c.isStoreDue {
		return
	}
	if err := c.storeFile(t, c.file); err != nil {
		c.Logger.Warn("cannot rewrite the catalog; the next change, connection or start retries", "error", err)
	}
}

// IsTrusted reports that the catalog has every change that this node has stored. Otherwise the node must neither
// serve nor exclude its peer, because it has not opened its volumes. Merge or ForceTrust ends that.
func (c *volumeSet) IsTrusted() bool { return c.distrust == nil }

// consumeAcceptances follows the storing of the volumes' identities. The next call repeats what fails.
func (c *volumeSet) consumeAcceptances(t *task.Task, volumes []*openedVolume) {
	for _, v := range volumes {
		if !v.IsOffline() {
			c.usedAcceptances = append(c.usedAcceptances, GetAcceptancePath(c.MetadataDirectory, v.image.Info))
		}
	}
	paths := slices.Clone(c.usedAcceptances)
	if c.isStoreDue || len(paths) == 0 {
		return
	}
	_ = t.Offload(func() error {
		paths = slices.DeleteFunc(paths, func(path string) bool {
			if _, err := c.Files.Stat(path); errors.Is(err, fs.ErrNotExist) {
				return true
			}
			err := c.Files.Remove(path)
			if err != nil {
				c.Logger.Warn("cannot remove the marker of an accepted image", "error", err)
			}
			return err == nil
		})
		return nil
	})
	c.usedAcceptances = paths
}
