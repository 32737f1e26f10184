package pair

import (
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/statefile"
)

func (o catalogOwner) ReadImageLocation(t *task.Task, id uint64) (_ statefile.ImageLocation, sizeBytes int64, err error) {
	return replica.ReadImageLocation(t, o.pair.shared.Replicas, id, o.pair.getPaths(id, "").MetadataPrefix)
}
