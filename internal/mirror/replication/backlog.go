package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/mirror/lag"
	"twindisk/internal/mirror/wire"
)

// MeasureBacklog returns the mirrored writes that each copy has yet to finish, and the requests since the last call.
func (v *Volume) MeasureBacklog() (sample lag.Sample) {
	now := v.Now()
	for _, op := range v.primary.started {
		if op.header.Type == wire.Zero {
			sample.ZeroCost += lag.GetCost(op.header.Blocks.Count * block.Size)
		}
		if !op.isMirrored || op.header.Type != wire.Write || v.primary.isRestarting {
			continue
		}
		pending := lag.Backlog{Age: now - op.beganAt, Count: 1, Cost: lag.GetCost(int64(len(op.data)))}
		if op.step == stepWriting {
			sample.Backlogs[lag.Local].Add(pending)
		}
		if !op.call.isDone {
			sample.Backlogs[lag.Remote].Add(pending)
		}
	}
	sample.ReadCost, sample.WriteCost = v.completedCosts[block.OpRead], v.completedCosts[block.OpWrite]
	sample.ZeroCost += v.completedCosts[block.OpZero]
	clear(v.completedCosts[:])
	return sample
}

// CountAppliedWrites returns the number of the primary's writes that have arrived whole, and wait for this node's disk.
// Any goroutine may call it.
func (v *Volume) CountAppliedWrites() int { return int(v.appliedCount.Load()) }
