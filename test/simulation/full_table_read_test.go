package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// Both images hold an interrupted write, whose checksum the primary cannot add to its table.
func TestReadOfEqualGoodCopiesSurvivesFailedChecksumUpdate(t *testing.T) {
	forEachSeed(t, 24, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.Checksums = checksum.NewCache(0) }
		r := startCheckedRun(s)
		r.isIdle = true
		b := r.drawColdBlock()
		r.writeAndFlush(b.index)
		r.executeAll(block.OpWrite, r.listMainBlocks(r.warmBlocks...), func(*blockState, error) {})
		previous := bytes.Clone(r.oracle.getCopy(r.primary, b))
		r.startRequest(b.volume, &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size})
		r.RunUntil(time.Second, func() bool { return !bytes.Equal(r.oracle.getCopy(r.primary, b), previous) })
		r.crash(r.primary)
		r.Witness.SetDown(true)
		r.RunFor(commitTime)
		for _, host := range r.Hosts {
			host.Disk.Faults = world.DiskFaults{IsFull: true}
		}
		r.start(r.primary)
		if r.RunUntil(5*time.Second, func() bool { return r.nodes[r.primary].attachments[b.volume] != nil }) {
			_ = r.readBlock(b) // The oracle decides whether it may fail.
		}
		r.requireCorrectOutcome()
	})
}
