package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// requireRecoveredBlock requires that the image holds stamp at index, and that a sole node serves it without a report.
func (f *fixture) requireRecoveredBlock(index int64, stamp uint64) {
	f.requireInImage(index, stamp)
	evidence := recovery.Evidence{Copy: f.examine(index), VolumeEvidence: recovery.VolumeEvidence{IsListed: true, ListsAllWrites: true}}
	decision, sum := recovery.Decide(&recovery.Block{Sides: [2]recovery.Evidence{evidence}, IsAlone: true})
	require.Equal(f.t, recovery.Decision{}, decision)
	require.Equal(f.t, computeSum(stamp), sum)
}

func (f *fixture) markAll(kinds blockset.Kinds) {
	f.requireSuccess(func(t *task.Task) error { return f.replica.MarkAll(t, kinds) })
}

func (f *fixture) promoteWithDefects(defects blockset.Kinds) {
	f.markAll(defects)
	f.requireSuccess(func(t *task.Task) error { return f.replica.AcceptContent(t, false) })
}

// withholdPayload leaves a replay that has yet to keep the payload of block 1.
func (f *fixture) withholdPayload() {
	f.writeAlone(getBlock(1))
	f.reboot()
}

func TestWriteOverStaleChecksumSurvivesPowerLoss(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture){
		"unconfirmed checksum":             func(f *fixture) { f.replica.state.UnconfirmedSums.Add(getBlock(1)) },
		"rejected block":                   func(f *fixture) { f.write(soleFlags|writelog.Repair|writelog.ChecksumsOnly|writelog.Rejects, 1) },
		"unresolved region":                func(f *fixture) { f.markAll(blockset.Unresolved) },
		"promoted with a restored image":   func(f *fixture) { f.promoteWithDefects(blockset.Restored); f.reboot() },
		"promoted with outdated checksums": func(f *fixture) { f.promoteWithDefects(blockset.Outdated) },
		"promoted after a rollback":        func(f *fixture) { f.promoteWithDefects(blockset.Defects) },
		"withheld payload": func(f *fixture) {
			f.withholdPayload()
			f.requireSuccess(func(*task.Task) error { f.replica.ConfirmLog(); return nil })
		},
		"withheld and released payload": func(f *fixture) { f.withholdPayload(); f.confirmLog(); f.reboot() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			f.writeAlone(getBlock(1))
			f.requireSuccess(f.replica.CompleteImage)
			f.disk.SetBlock(testPaths.Image, 1, makeContent(99, 1))
			prepare(f)
			stamp := f.writeAlone(getBlock(1))
			f.reboot()
			f.confirmLog()
			f.requireRecoveredBlock(1, stamp)
		})
	}
}

func TestReplayWithholdsAgainAfterResyncOfPromotedReplica(t *testing.T) {
	f := newSoleFixture(t)
	f.promoteWithDefects(blockset.Restored)
	f.connect()
	f.replica.state.Sets.Remove(blockset.Dirty, f.replica.GetBlocks())
	f.requireSuccess(f.replica.FinishMerge)
	f.requireSuccess(f.replica.Disconnect)
	f.writeAlone(getBlock(1))
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, 1, makeContent(99, 1))
	f.restart()
	f.confirmLog()
	f.requireInImage(1, 99)
}

func TestRepairThatSurvivesPowerLossIsReadable(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		f.create()
		f.writeDurably(1)
		f.interruptWrite(writelog.Repair, 1)
		f.host.PowerOff()
		f.disk.SetBlock(testPaths.Image, 1, makeContent(f.lastStamp, 1))
		f.restart()
		f.requireRecoveredBlock(1, f.lastStamp)
	})
}
