package convert

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file is step 2.

// writeBackPollInterval separates the checks of a congested table.
const writeBackPollInterval = time.Millisecond

// firstPosition is the write position of a converted replica that has not served alone. At 0 it would count as unused.
const firstPosition replica.Position = 1

func (c *converter) writeVolumes(t *task.Task, volumes []*oldVolume) error {
	log, err := replica.OpenStore(t, c.scheduler, c.Options.Options)
	if err != nil {
		return err
	}
	if err = log.Start(t); err == nil {
		err = c.forEachVolume(t, volumes, func(t *task.Task, v *oldVolume) error { return c.writeVolume(t, log, v) })
	}
	return errors.Join(err, log.Close(t))
}

// writeVolume keeps a table of format 4 in its files. It builds any other one beside them.
func (c *converter) writeVolume(t *task.Task, log *replica.Store, v *oldVolume) error {
	if v.state == nil {
		return nil
	}
	initial := volumestate.Initial{BlockCount: v.blocks.Count, IsSparse: v.entry.Provisioning == admin.Sparse}
	prefix, fillTable := v.prefix, c.correctTable
	if v.legacy.IsEmpty() {
		initial.Summary = v.state.summary
	} else {
		initial.TableID, prefix, fillTable = c.Random(), v.prefix+stagedInfix, c.rebuildTable
	}
	state, err := volumestate.Create(t, log.GetStateOptions(c.scheduler, v.entry.ID, prefix), initial)
	if err != nil {
		return err
	}
	state.Header = log.NewHeader()
	state.Position, state.Condition, state.Stage = uint64(firstPosition), v.condition, v.state.Stage
	if v.state.HasServedAlone || c.superblock.isListedAlone() {
		state.Position = uint64(firstPosition.GetNextSeries())
	}
	state.NewestWrites = v.state.NewestWrites
	if image := v.state.Image; image.Path != "" && v.entry.Paths[c.Node] == "" {
		state.Image = volumestate.ImageFile{Name: filepath.Base(image.Path), Identity: image.Identity}
	}
	if err = fillTable(t, v, state); err == nil {
		state.Dirty.AddSet(&v.dirty)
		state.Bad.AddSet(&v.bad)
		if replica.NeedsFullComparison(v.condition) {
			state.Dirty.Add(v.blocks)
		}
		err = state.Store(t)
	}
	return errors.Join(err, state.Close(t))
}

func (c *converter) correctTable(t *task.Task, v *oldVolume, state *volumestate.State) error {
	for _, index := range slices.Sorted(maps.Keys(v.corrections)) {
		if err := storeSums(t, state, index, []checksum.Sum{v.corrections[index]}); err != nil {
			return err
		}
	}
	state.CleanStop = volumestate.CleanStop{
		ChangeToken: v.state.ChangeToken, Position: state.Position, Unchecked: v.unchecked,
	}
	return waitForWriteBack(t, state.Table)
}

func (c *converter) rebuildTable(t *task.Task, v *oldVolume, state *volumestate.State) error {
	if v.condition != volumestate.Current { // The image cannot confirm a checksum.
		state.Table.Fill(0, v.blocks.Count, checksum.Unknown)
		if v.condition != volumestate.NeverCopied {
			v.bad.Add(v.blocks)
		}
		return nil
	}
	var blocks rangeset.Set
	blocks.Add(v.blocks)
	return c.compareImage(t, v, &blocks, func(first int64, _, converted []checksum.Sum) error {
		if slices.Max(converted) == checksum.Zero {
			return nil
		}
		return storeSums(t, state, first, converted)
	})
}

func storeSums(t *task.Task, state *volumestate.State, first int64, sums []checksum.Sum) error {
	state.Table.Set(first, sums)
	return waitForWriteBack(t, state.Table)
}

// waitForWriteBack returns once the table's summary fits into its memory and into the state files.
func waitForWriteBack(t *task.Task, table *checksum.Table) error {
	for table.IsCongested() {
		if err := table.GetWriteBackError(); err != nil {
			return err
		}
		t.Sleep(writeBackPollInterval)
	}
	return nil
}
