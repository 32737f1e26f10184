package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// In each test here, only the primary records a write, which no guest sees succeed. One copy of its block then becomes a bad sector.

// startWrite submits a write of length bytes at offset within b to the primary, and does not wait for its reply.
func (r *checkedRun) startWrite(b *blockState, offset, length int64) {
	a := r.nodes[r.primary].attachments[b.volume]
	a.Executor.Post(func() {
		r.submit(a, &block.Request{Op: block.OpWrite, Offset: b.index*block.Size + offset, Length: length}, func() {})
	})
}

// The secondary has run since before the write, so its marked regions of the earlier outage cannot hide a record of it.
func TestBadSectorUnderUnansweredWriteIsRepairedAfterEarlierOutage(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.oracle.getBlock(volumeNames[0], largeAreaIndex)
		r.writeAndFlush(b.index + 1) // That marks the region of b, and leaves no record of b.
		r.cutBothPower()
		// The delay keeps the comparison of the marked regions from ending before the write.
		r.Hosts[r.secondary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", ExtraDelay: world.Delay{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}}
		r.startBothNodes()
		r.waitUntil(recoveryTimeout, "served", func() bool { return r.getStatus(r.primary).Serving && r.nodes[r.primary].attachments[b.volume] != nil })
		r.Network.CutLinkFrom(r.primary)
		r.startWrite(b, 0, block.Size)
		r.RunFor(commitTime)
		r.cutPower(r.primary)
		r.markUnreadable(r.primary, b)
		r.heal(r.primary)
		r.start(r.primary)
		r.RunFor(15 * time.Second)
		requireNoError(r.readBlock(b))
	})
}

func TestBadSectorIsRepairedBesideWriteThatStartedWithoutPeer(t *testing.T) {
	for name, getNode := range map[string]func(r *checkedRun) block.NodeID{
		"primary":   func(r *checkedRun) block.NodeID { return r.primary },
		"secondary": func(r *checkedRun) block.NodeID { return r.secondary },
	} {
		t.Run(name, func(t *testing.T) {
			runChecked(t, 4, func(r *checkedRun) {
				r.isIdle = true
				r.RunFor(settleTime)
				b := r.oracle.getBlock(volumeNames[0], largeAreaIndex)
				r.writeAndFlush(b.index)
				r.RunFor(2 * commitTime)
				r.Witness.SetDown(true)
				r.cutPower(r.secondary)
				r.startWrite(b, 0, block.Size)
				r.RunFor(commitTime)
				r.cutPower(r.primary)
				r.markUnreadable(getNode(r), b)
				r.Witness.SetDown(false)
				r.startBothNodes()
				r.RunFor(15 * time.Second)
				requireNoError(r.readBlock(b))
			})
		})
	}
}
