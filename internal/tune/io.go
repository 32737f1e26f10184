package tune

import "sync/atomic"

var IOSince atomic.Int64
