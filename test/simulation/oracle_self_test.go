package simulation

import (
	"strings"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// Each case makes a healthy run look as if the product had broken one rule, which the oracle must name.
func TestOracleFindsEachViolation(t *testing.T) {
	addReport := func(r *checkedRun, b *blockState, cause divergence.Cause) {
		r.reports = append(r.reports, divergence.Report{
			Volume: b.volume, Offset: b.index * block.Size, Length: block.Size, FirstBlock: b.index, BlockCount: 1, Cause: cause, DamagedNode: new(nodeA),
		})
	}
	overwrite := func(r *checkedRun, id block.NodeID, b *blockState, content []byte) {
		r.Hosts[id].Disk.SetBlock(getImagePath(b.volume), b.index, content)
		r.oracle.observeOperation(id, getImagePath(b.volume), &store.Op{Kind: store.Write, Offset: b.index * block.Size, Data: content})
	}
	for expected, misbehave := range map[string]func(r *checkedRun, b *blockState){
		"bytes to block": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			overwrite(r, nodeB, b, r.oracle.getCopy(nodeA, b))
		},
		"last intact copy": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			overwrite(r, nodeB, b, zeroContent)
		},
		"without keeping them": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			overwrite(r, nodeA, b, r.oracle.getCopy(nodeB, b))
		},
		"no record explains": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			r.inject(r.crash, nodeB)
			overwrite(r, nodeA, b, r.oracle.getCopy(nodeB, b))
		},
		"although an intact copy was": func(r *checkedRun, b *blockState) {
			for _, host := range r.Hosts {
				host.Disk.MarkUnreadable(getImagePath(b.volume), b.index)
			}
		},
		"was not reported": func(r *checkedRun, b *blockState) {
			r.markUnreadable(nodeA, b)
			overwrite(r, nodeA, b, r.oracle.getCopy(nodeB, b))
		},
		"false report of unverified": func(r *checkedRun, b *blockState) {
			r.cutBothPower()
			r.flipBit(nodeA, b)
			addReport(r, b, divergence.Unverified)
		},
		"false report of no-good-copy": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			addReport(r, b, divergence.NoGoodCopy)
		},
		"false report of checksum-mismatch": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeB, b)
			addReport(r, b, divergence.ChecksumMismatch)
		},
	} {
		_, err := runSeed(1, func(s *simulation) {
			r := startCheckedRun(s)
			r.RunFor(settleTime)
			r.isIdle = true
			misbehave(r, r.drawColdBlock())
			r.requireCorrectOutcome()
		})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected one with %q", err, expected)
		}
	}
}
