package metadata

import (
	"cmp"
	"os"
	"strconv"
)

var tuneShards = func() uint64 {
	count, _ := strconv.ParseUint(os.Getenv("TUNE_SHARDS"), 10, 64)
	return cmp.Or(count, ShardCount)
}()
