package wal

import (
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	volatileRegionName = "log-position"
	volatileRegionSize = 16
)

// volatilePosition is the durable position in the run directory. It exposes a loss of batches during one boot.
type volatilePosition struct {
	regions store.VolatileStore
	// region holds the run and the offset.
	region []byte
}

// open maps the region. Without regions, the position lasts only as long as the process.
func (v *volatilePosition) open(t *task.Task, regions store.VolatileStore) error {
	if regions == nil {
		v.region = make([]byte, volatileRegionSize)
		return nil
	}
	return t.Offload(func() (err error) {
		if v.region, err = regions.Map(volatileRegionName, volatileRegionSize); err == nil {
			v.regions = regions
		}
		return err
	})
}

func (v *volatilePosition) close(t *task.Task) error {
	regions, region := v.regions, v.region
	*v = volatilePosition{}
	if regions == nil {
		return nil
	}
	return t.Offload(func() error { return regions.Unmap(region) })
}

func (v *volatilePosition) get() Position {
	return Position{Run: littleEndian.Uint64(v.region), Offset: Offset(littleEndian.Uint64(v.region[8:]))}
}

// setRun precedes setOffset. A crash between them leaves a position that the log contains.
func (v *volatilePosition) setRun(id uint64) {
	v.setOffset(0)
	littleEndian.PutUint64(v.region, id)
}

func (v *volatilePosition) setOffset(offset Offset) {
	littleEndian.PutUint64(v.region[8:], uint64(offset))
}
