package verify

import (
	"log/slog"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/scan"
)

const fixedRate, resetInterval = 16 << 20, 30 * time.Second

// flappingNode reads at the scan's rate, and loses its connection at each multiple of resetInterval.
type flappingNode struct {
	*fakeNode
	// data holds the blocks of each volume that are no holes.
	data rangeset.Range
}

func (n flappingNode) ScanVolume(t *task.Task, c *peer.Connection, id uint64, spec scan.Spec, statistics *scan.Statistics) error {
	if c == nil { // Only the comparison of both copies may find the damage.
		for n.Connection() == nil {
			t.Sleep(time.Millisecond)
		}
		return errPeerConnected
	}
	nextReset := n.fixture.Now().Truncate(resetInterval) + resetInterval
	for remainingBytes := spec.Blocks.Intersect(n.data).Count * block.Size; remainingBytes > 0; remainingBytes -= fixedRate {
		stepBytes := min(remainingBytes, fixedRate)
		if t.Sleep(time.Duration(stepBytes) * time.Second / fixedRate); n.fixture.Now() >= nextReset {
			c.Close(errInjected)
			return errInjected
		}
		statistics.ReadBytes.Add(stepBytes)
		statistics.CoveredBytes.Add(stepBytes)
	}
	return n.fakeNode.ScanVolume(t, c, id, spec, statistics)
}

func TestCycleAtFixedRateOutlastsReconnections(t *testing.T) {
	f := newFixture(t)
	node := flappingNode{f.primary, rangeset.Between(volumeBlockCount/2, volumeBlockCount*3/4)}
	f.volumes[2].damaged.Add(makeRange(node.data.End()-1, 1))
	scheduler := NewScheduler(Options{
		Period: testPeriod, Rate: fixedRate, Node: node, Reporter: node.Reporter, Tasks: node.Scheduler, Registry: &peer.Registry{},
		Logger: slog.New(slog.DiscardHandler), Random: f.Random, WallClock: f.getWallTime,
	})
	node.runOnLoop(scheduler.Start)
	// The holes are three times as large, and must take no time.
	readDuration := time.Duration(int64(len(f.volumes))*node.data.Count*block.Size/fixedRate) * time.Second
	f.RunFor(2 * readDuration)
	f.requireReports("vm2 1572863+1 checksum-mismatch repaired")
}
