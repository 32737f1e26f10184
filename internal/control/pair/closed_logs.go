package pair

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// This file finds the evidence of rollback.go on a node whose catalog opens no volume.

// inspectClosedLogs is inspectLogs for each volume that has a metadata file or a log offset in the superblock. An error means that evidence may be lost.
func (p *Pair) inspectClosedLogs(t *task.Task) error {
	var files map[string]int64
	if err := t.Offload(func() (err error) { files, err = p.options.Files.ListFiles(p.getMetadataPath("volumes")); return err }); err != nil {
		return err
	}
	ids := slices.Collect(maps.Keys(p.stored.LogOffsets))
	for name := range files {
		prefix, _, _ := strings.Cut(name, ".")
		if id, err := strconv.ParseUint(prefix, 16, 64); err == nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return task.ForEach(t, slices.Compact(ids), volumeParallelism, p.inspectClosedLog)
}

func (p *Pair) inspectClosedLog(t *task.Task, id uint64) (err error) {
	image, sizeBytes, err := replica.ReadImageLocation(t, p.shared.Replicas, id, p.getPaths(id, "").MetadataPrefix)
	if err != nil {
		return err
	}
	if image.Path == "" {
		return errors.New("the state file names no image")
	}
	entry := catalog.Entry{ID: id, VolumeSpec: admin.VolumeSpec{Name: strconv.FormatUint(id, 16), Size: sizeBytes}}
	opened, _, err := catalogOwner{p}.OpenFiles(t, entry, catalog.Image{Path: image.Path, IsNamed: true})
	if err != nil {
		return err
	}
	v := opened.(*volume)
	defer func() { err = cmp.Or(err, v.CloseReplica(t)) }()
	if err := v.OpenReplica(t, sizeBytes); err != nil {
		return err
	}
	var hasServedAlone bool
	var position writelog.Position
	err = p.runOnVolume(t, v, func(*task.Task) error {
		if !v.Replica.HasLoadedLog() || v.Replica.GetHealth().IsOutdated {
			return errors.New("the volume's metadata is unusable or outdated")
		}
		hasServedAlone, position = v.Replica.HasServedAlone(), v.Replica.GetPosition()
		return nil
	})
	if hasServedAlone {
		p.machine.ReportUnmirroredWrites()
	}
	if err == nil {
		p.startPositions[id] = position
	}
	return err
}
