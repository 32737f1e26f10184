package replication

import "twindisk/internal/eventloop"

func init() {
	eventloop.Tune(&minLanePayload, "minlane", 1024)
	eventloop.Tune(&deepQueueLength, "deep", 1)
}
