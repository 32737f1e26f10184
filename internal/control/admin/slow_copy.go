package admin

import "twindisk/internal/base/block"

// SlowCopy names a copy for which writes have just waited much longer than for the other one.
type SlowCopy struct {
	Node block.NodeID `json:"node"`
	// IsLink means that the delay arose on the link to Node, and not on its disk.
	IsLink bool `json:"is_link,omitzero"`
}
