// Package convert turns a cleanly stopped data directory of formats 1 to 4 into the current one. It is the only package that
// reads those formats. It never changes an image.
//
// A conversion has four steps:
//
//  1. Inspect the directory, without a write. Refuse one that has crashed, or that has an open question.
//  2. Write the log and each volume's state under names that the earlier release ignores.
//  3. Write the superblock. From then on the earlier release refuses the directory.
//  4. Rename the new checksum tables, rewrite the catalog, and remove the old files.
//
// After an interruption before step 3 either release can start, and a conversion begins again. After step 3,
// the next call finishes step 4.
package convert

import (
	"errors"
	"fmt"
	"path/filepath"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/replica"
)

// volumeParallelism bounds the volumes that are read or written at once.
const volumeParallelism = 8

var (
	// ErrNotConverted accompanies each error after which the earlier release can still use the directory.
	ErrNotConverted = errors.New("it was not converted")
	// ErrCrashed means that the earlier release must first recover the directory.
	ErrCrashed = errors.New("start the previous release of twindisk, and stop it cleanly")
	// ErrUnresolved means that the earlier release may do better than a conversion with Options.AllowsUnresolved.
	ErrUnresolved = errors.New("run the previous release of twindisk until the pair is in sync and has no unrepaired " +
		"block; if that is impossible, run `twindisk convert --allow-unresolved`")
)

// Options describes a node.
type Options struct {
	// Options describes the new log. Its DiskID is ignored.
	replica.Options
	MetadataDirectory, VolumeDirectory string
	Pair                               string
	Node                               block.NodeID
	// AllowsUnresolved replaces each ErrUnresolved by the safe outcome: reads of the blocks concerned fail.
	AllowsUnresolved bool
}

// converter is one conversion.
type converter struct {
	Options
	scheduler  *task.Scheduler
	superblock *oldSuperblock
}

// Convert runs on scheduler, and needs the directory's lock. It returns the format that it has converted,
// or 0 if the directory is new or current.
func Convert(t *task.Task, scheduler *task.Scheduler, options Options) (format uint32, err error) {
	c := &converter{Options: options, scheduler: scheduler}
	if c.superblock, err = c.readSuperblock(t); err != nil {
		return 0, c.wrapError(err)
	}
	if c.superblock == nil {
		return 0, c.wrapError(c.requireNoOldFiles(t))
	}
	if c.superblock.format < envelope.MinFormatVersion {
		format, c.DiskID = c.superblock.format, c.superblock.Membership.Disk
		if err := c.prepare(t); err != nil {
			return format, fmt.Errorf("%s has format %d, and %w: %w", c.MetadataDirectory, format, ErrNotConverted, err)
		}
		if err := c.writeSuperblock(t); err != nil {
			return format, c.wrapError(err)
		}
	}
	return format, c.wrapError(t.Offload(c.finish))
}

func (c *converter) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("convert %s: %w", c.MetadataDirectory, err)
}

// prepare is steps 1 and 2.
func (c *converter) prepare(t *task.Task) error {
	volumes, err := c.inspect(t)
	if err != nil {
		return err
	}
	c.Logger.Info("converting the data directory", "format", c.superblock.format, "volume_count", len(volumes))
	if err = t.Offload(c.removeNewFiles); err == nil {
		err = c.writeVolumes(t, volumes)
	}
	if err != nil {
		return errors.Join(err, t.Offload(c.removeNewFiles))
	}
	return nil
}

// inspect is step 1.
func (c *converter) inspect(t *task.Task) ([]*oldVolume, error) {
	if reason := c.superblock.findOpenQuestion(); reason != "" && !c.AllowsUnresolved {
		return nil, fmt.Errorf("%s: %w", reason, ErrUnresolved)
	}
	volumes, err := c.listVolumes(t)
	if err != nil {
		return nil, err
	}
	var group groupLog
	if c.superblock.format > 1 {
		if group, err = c.readGroupLog(t); err != nil {
			return nil, err
		}
	}
	return volumes, c.forEachVolume(t, volumes, func(t *task.Task, v *oldVolume) error {
		return c.inspectVolume(t, v, group)
	})
}

func (c *converter) forEachVolume(t *task.Task, volumes []*oldVolume, body func(*task.Task, *oldVolume) error) error {
	return task.ForEach(t, volumes, volumeParallelism, func(t *task.Task, v *oldVolume) error {
		if err := body(t, v); err != nil {
			return fmt.Errorf("volume %s: %w", v.entry.Name, err)
		}
		return nil
	})
}

// refuseUnresolved returns ErrUnresolved with a reason, unless the options allow that, or a resync will overwrite
// this node.
func (c *converter) refuseUnresolved(format string, arguments ...any) error {
	if c.AllowsUnresolved || !c.superblock.isListed() {
		return nil
	}
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), ErrUnresolved)
}

func refuseCrashed(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), ErrCrashed)
}

func (c *converter) getPath(name string) string { return filepath.Join(c.MetadataDirectory, name) }
