package replication

import (
	"twindisk/internal/eventloop"
	"twindisk/internal/workingset"
)

func init() {
	eventloop.Tune(&workingset.TunePrefetch, "prefetch", 1)
	eventloop.Tune(&minLanePayload, "minlane", 1024)
	eventloop.Tune(&deepQueueLength, "deep", 1)
}
