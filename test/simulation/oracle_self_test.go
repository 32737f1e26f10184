package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
)

// Each case makes a healthy run look as if the product had broken one rule, which the oracle must name.
func TestOracleFindsEachViolation(t *testing.T) {
	addReport := func(r *checkedRun, b *blockState, cause divergence.Cause) {
		r.reports = append(r.reports, divergence.Report{
			Volume: b.volume, Offset: b.index * block.Size, Length: block.Size, FirstBlock: b.index, BlockCount: 1, Cause: cause, DamagedNode: new(nodeA),
		})
	}
	for expected, misbehave := range map[string]func(r *checkedRun, b *blockState){
		"last intact copy": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			r.Hosts[nodeB].Disk.SetBlock(getImagePath(b.volume), b.index, r.oracle.getCopy(nodeA, b))
		},
		"although an intact copy was left": func(r *checkedRun, b *blockState) {
			for _, host := range r.Hosts {
				host.Disk.MarkUnreadable(getImagePath(b.volume), b.index)
			}
		},
		"was not reported": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			r.Hosts[nodeA].Disk.SetBlock(getImagePath(b.volume), b.index, r.oracle.getCopy(nodeB, b))
		},
		"false report of unclean-restart": func(r *checkedRun, b *blockState) {
			r.crashBoth()
			addReport(r, b, divergence.UncleanRestart)
		},
		"false report of old-disk": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			addReport(r, b, divergence.OldDisk)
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
			r.RunFor(time.Second)
			misbehave(r, r.drawColdBlock())
			r.requireCorrectOutcome()
		})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected one with %q", err, expected)
		}
	}
}
