package bufferpool

import "twindisk/internal/eventloop"

func init() {
	eventloop.Tune(&minClaimLimit, "window", 1)
	eventloop.Tune(&claimsPerIncrease, "increase", 1)
}
