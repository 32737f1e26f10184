package writelog

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

var seedCount = flag.Uint64("seeds", 40, "the number of seeds of each seeded test")

func forEachSeed(t *testing.T, body func(f *fixture)) {
	for seed := range *seedCount {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { body(newFixture(t, seed)) }) {
			return
		}
	}
}

// fileDamages lists the ways in which one file can be damaged. old is an earlier state of the disk.
var fileDamages = []struct {
	name  string
	apply func(f *fixture, path string, old world.DiskSnapshot)
}{
	{"missing", func(f *fixture, path string, _ world.DiskSnapshot) { f.host.Disk.RemoveFile(path) }},
	{"zeroed", func(f *fixture, path string, _ world.DiskSnapshot) { f.host.Disk.ZeroFile(path) }},
	{"stale", func(f *fixture, path string, old world.DiskSnapshot) { f.host.Disk.RestoreFile(old, path) }},
	{"truncated", func(f *fixture, path string, _ world.DiskSnapshot) {
		f.host.Disk.TruncateFile(path, f.Random.Int64N(f.host.Disk.GetSize(path)+1))
	}},
	{"flipped", func(f *fixture, path string, _ world.DiskSnapshot) {
		for _, index := range f.host.Disk.ListDataBlocks(path) {
			if f.DrawBool(0.5) {
				f.host.Disk.DamageBlock(path, index)
			}
		}
	}},
	{"unreadable", func(f *fixture, path string, _ world.DiskSnapshot) {
		for _, index := range f.host.Disk.ListDataBlocks(path) {
			if f.DrawBool(0.5) {
				f.host.Disk.MarkUnreadable(path, index)
			}
		}
	}},
}

// runRandomSteps uses the log, and returns with commits in flight.
func (f *fixture) runRandomSteps() {
	for range f.Random.IntN(12) {
		switch f.Random.IntN(8) {
		case 0, 1, 2:
			f.appendWrites(1 + f.Random.IntN([]int{3, 60, 1500}[f.Random.IntN(3)]))
		case 3, 4, 5:
			f.run(func(*task.Task) {
				log, end, redundancy := f.log, f.log.GetEnd(), Redundancy(1+f.Random.IntN(3))
				f.pendingCount++
				log.Commit(end, redundancy, func(err error) {
					f.pendingCount--
					require.Equal(f.t, err == nil, log.IsCommitted(end, redundancy))
				})
			})
		case 6:
			f.trim(f.Random.IntN(f.countUpTo(f.log.GetCommittedByBoth()) + 1))
		case 7:
			f.host.Disk.Faults = []world.DiskFaults{{}, {}, {WriteErrorRate: 0.3}, {SyncErrorRate: 0.5}, {IsFull: true}}[f.Random.IntN(5)]
			f.host.Disk.Faults.PathSuffix = []string{"", testPaths[0], testPaths[1], groupPaths[f.Random.IntN(len(groupPaths))]}[f.Random.IntN(4)]
		}
		f.RunFor(time.Duration(f.Random.Int64N(int64(2 * time.Millisecond))))
	}
}

func TestCommittedEntriesSurviveRandomFaults(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		old, committed, paths := f.host.Disk.TakeSnapshot(), Offset(0), slices.Concat(testPaths[:], groupPaths)
		for range 30 {
			if f.DrawBool(0.1) {
				old = f.host.Disk.TakeSnapshot()
			}
			if f.runRandomSteps(); f.DrawBool(0.2) {
				require.True(f.t, f.RunUntil(time.Minute, func() bool { return f.pendingCount == 0 && !f.log.IsBusy() }), "a commit never ended")
			}
			if f.pendingCount = 0; f.DrawBool(0.3) {
				old = f.host.Disk.TakeSnapshot() // It may hold a commit that the power loss tears.
			}
			appended, expectedCount, mirrored := f.appended, len(f.appended), max(f.log.files[1].committed, f.log.member.committed)
			committed = max(committed, f.log.GetCommitted(), f.log.member.committed) // A new process starts with a lower bound.
			hasPowerLoss, damagedIndex := f.DrawBool(0.6), f.Random.IntN(3*len(paths))
			if f.host.Process().Crash(); hasPowerLoss {
				f.host.PowerOff()
				expectedCount = f.countUpTo(committed)
			}
			if damagedIndex >= len(paths) {
				require.Equal(f.t, !hasPowerLoss, f.requireRecovery(expectedCount).HasTail)
				requireEqualPrefix(f, appended[:expectedCount])
				continue
			}
			fileDamages[f.Random.IntN(len(fileDamages))].apply(f, paths[damagedIndex], old)
			f.host.Disk.Faults = world.DiskFaults{}
			if hasPowerLoss && damagedIndex == 0 && mirrored < committed {
				// The mirror lagged, so the log may have lost entries, but it must say so.
				if f.reopen(committed).HasGap {
					return
				}
				require.GreaterOrEqual(f.t, len(f.appended), expectedCount)
			} else {
				f.requireRecovery(expectedCount)
			}
			requireEqualPrefix(f, appended[:expectedCount])
			f.appendWrites(1)
			require.NoError(f.t, f.commit(BothFiles))
		}
	})
}

func requireEqualPrefix(f *fixture, expected []appendedEntry) {
	isEqual := func(a, b appendedEntry) bool { return bytes.Equal(a.content, b.content) }
	require.True(f.t, slices.EqualFunc(expected, f.appended[:len(expected)], isEqual), "other entries have replaced committed ones")
}

func TestEitherFileRestoresTheOther(t *testing.T) {
	for _, damage := range fileDamages {
		for first := range testPaths {
			t.Run(damage.name+testPaths[first], func(t *testing.T) {
				f := newFixture(t, 1)
				f.appendPages(100)
				require.NoError(t, f.commit(BothFiles))
				f.trim(len(f.appended) - 1)
				old := f.host.Disk.TakeSnapshot()
				f.appendPages(100) // The ring wraps.
				for _, path := range []string{testPaths[first], testPaths[1-first]} {
					require.NoError(t, f.commit(BothFiles))
					f.host.PowerOff()
					damage.apply(f, path, old)
					f.requireRecovery(len(f.appended))
				}
			})
		}
	}
}

func TestRepairOfOldPagesIsDurable(t *testing.T) {
	f := newFixture(t, 1)
	f.appendPages(100)
	require.NoError(t, f.commit(BothFiles))
	for _, path := range testPaths {
		f.host.PowerOff()
		for index := range int64(20) {
			f.host.Disk.SetBlock(path, slotCount+index, nil)
		}
		f.requireRecovery(len(f.appended))
	}
}

func TestTailSurvivesCrashButNotPowerLoss(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(5)
	require.NoError(t, f.commit(FirstFile))
	f.appendPages(3)
	f.host.Process().Crash()
	require.True(t, f.requireRecovery(len(f.appended)).HasTail)
	f.host.PowerOff()
	require.False(t, f.requireRecovery(5).HasTail)
	require.Len(t, f.appended, 5)
}

func TestTailOfLaterLogExposesRollback(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(5)
	require.NoError(t, f.commit(BothFiles))
	f.host.Process().Crash()
	backup, storage := f.host.Disk.TakeSnapshot(), f.startProcess()
	f.run(func(t *task.Task) {
		later, err := Create(t, storage, PlanLayout(f.layout.ID+1, 0, f.layout.Start))
		require.NoError(f.t, err)
		later.MarkTailComplete()
	})
	f.host.Process().Crash()
	f.host.Disk.Restore(backup)
	storage = f.startProcess()
	f.run(func(t *task.Task) {
		_, recovered := Open(t, storage, f.layout, 0)
		require.True(f.t, recovered.HasGap)
	})
}

func TestDamagedTailCountsAsLost(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(5)
	require.NoError(t, f.commit(FirstFile))
	f.appendPages(3)
	f.host.Process().Crash()
	clear(getPage(f.log.tail, 2))
	require.False(t, f.requireRecovery(5).HasTail)
}

func TestLostTailIsReportedUntilItIsRecorded(t *testing.T) {
	f := newFixture(t, 1)
	f.host.PowerOff()
	for range 2 {
		storage := f.startProcess()
		f.run(func(t *task.Task) {
			_, recovered := Open(t, storage, f.layout, 0)
			require.False(f.t, recovered.HasTail)
		})
		f.host.Process().Crash()
	}
}

func TestTornCommitOfMirrorIsNoGapAfterLossOfFirstFile(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(1)
	require.NoError(t, f.commit(BothFiles))
	old := f.host.Disk.TakeSnapshot()
	f.appendPages(3)
	require.NoError(t, f.commit(FirstFile))
	f.appendPages(2)
	require.NoError(t, f.commit(BothFiles))
	f.host.PowerOff()
	f.host.Disk.SetBlock(testPaths[1], slotCount+1, nil)
	f.host.Disk.RemoveFile(testPaths[0])
	f.host.Disk.RestoreFile(old, groupPaths[0]) // The power has failed before its background commit too.
	f.requireRecovery(0)
}

func TestGapIsDetected(t *testing.T) {
	restoreAll := func(f *fixture, old world.DiskSnapshot) {
		for _, path := range slices.Concat(testPaths[:], groupPaths) {
			f.host.Disk.RestoreFile(old, path)
		}
	}
	for name, damage := range map[string]func(f *fixture, old world.DiskSnapshot) (minEnd Offset){
		"by a later page": func(f *fixture, _ world.DiskSnapshot) Offset {
			f.host.PowerOff()
			for _, path := range testPaths {
				f.host.Disk.SetBlock(path, slotCount+50, nil)
			}
			return 0
		},
		"by the group": func(f *fixture, old world.DiskSnapshot) Offset {
			f.host.PowerOff()
			for _, path := range testPaths {
				f.host.Disk.RestoreFile(old, path)
			}
			return 0
		},
		"by the lower bound": func(f *fixture, old world.DiskSnapshot) Offset {
			f.host.PowerOff()
			restoreAll(f, old)
			return f.log.GetCommitted()
		},
		"by the tail": func(f *fixture, old world.DiskSnapshot) Offset {
			restoreAll(f, old)
			return 0
		},
		"by the layout's start": func(f *fixture, old world.DiskSnapshot) Offset {
			f.host.PowerOff()
			f.trim(len(f.appended))
			restoreAll(f, old)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendPages(2)
			require.NoError(t, f.commit(BothFiles))
			old := f.host.Disk.TakeSnapshot()
			f.appendPages(80)
			require.NoError(t, f.commit(BothFiles))
			f.appendWrites(1)
			require.NoError(t, f.commit(BothFiles))
			f.RunFor(commitDelay)
			f.host.Process().Crash()
			require.True(t, f.reopen(damage(f, old)).HasGap)
			require.Nil(t, f.log)
		})
	}
}

// A commit writes a closed page and the next open one at once. If only the latter is stored, the newest slot is the useless one.
func TestCommitAfterTornCommitKeepsTheUsedSlot(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(5)
	require.NoError(t, f.commit(FirstFile))
	f.appendPages(1)
	f.host.Disk.RedirectWrite = func(path string, index int64) int64 {
		if path == testPaths[0] && index >= slotCount {
			return world.DroppedWrite
		}
		return index
	}
	require.NoError(t, f.commit(FirstFile))
	f.host.PowerOff()
	f.requireRecovery(5)

	tornIndex := int64(-1)
	f.host.Disk.OnApply = func(path string, op *store.Op) {
		if path == testPaths[0] && op.Kind == store.Write {
			tornIndex = op.Offset / block.Size
		}
	}
	f.appendWrites(1)
	require.NoError(t, f.commit(FirstFile))
	f.host.PowerOff()
	f.host.Disk.SetBlock(testPaths[0], tornIndex, nil)
	f.host.Disk.RemoveFile(testPaths[1])
	f.requireRecovery(5)
}

func TestFullDiskFailsNoCommit(t *testing.T) {
	f := newFixture(t, 1)
	f.host.Disk.Faults.IsFull = true
	for !f.log.IsFull() {
		f.appendWrites(5)
		require.NoError(t, f.commit(Grouped))
	}
	require.NoError(t, f.commit(BothFiles))
}

func TestFailedCommitLosesNoEntry(t *testing.T) {
	f := newFixture(t, 1)
	f.host.Disk.Faults.WriteErrorRate = 1
	f.appendWrites(1 << 20)
	require.False(t, f.log.IsFull())
	require.True(t, f.log.HasSpareRoom())
	require.ErrorIs(t, f.commit(BothFiles), unix.EIO)
	require.ErrorIs(t, f.commit(Grouped), unix.EIO)

	f.host.Disk.Faults.WriteErrorRate = 0
	require.True(t, f.RunUntil(time.Second, func() bool { return !f.log.IsBusy() }))
	require.NoError(t, f.commit(BothFiles))
	require.True(t, f.log.HasRoom())
	f.host.PowerOff()
	f.requireRecovery(len(f.appended))
}

// A backup holds entries that a power loss then takes, and a later process puts others at their offsets.
func TestFirstFileRestoredFromLostCommitIsNotContinued(t *testing.T) {
	for name, restartCount := range map[string]int{"commit of an earlier process": 0, "only commit of a process": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendWrites(1)
			require.NoError(t, f.commit(BothFiles))
			for range restartCount {
				f.host.PowerOff()
				f.requireRecovery(1)
			}
			durable := f.host.Disk.TakeSnapshot()
			f.appendPages(1)
			require.NoError(t, f.commit(FirstFile))
			backup := f.host.Disk.TakeSnapshot()
			f.host.PowerOff()
			for _, path := range testPaths {
				f.host.Disk.RestoreFile(durable, path)
			}
			f.requireRecovery(1)
			f.appendWrites(2)
			require.NoError(t, f.commit(FirstFile))
			f.host.PowerOff()
			f.host.Disk.RestoreFile(backup, testPaths[0])
			f.requireRecovery(3)
			require.Len(t, f.appended, 3)
		})
	}
}

func TestFullLogNeedsTrim(t *testing.T) {
	f := newFixture(t, 1)
	for !f.log.IsFull() {
		f.appendWrites(100)
		require.NoError(t, f.commit(BothFiles))
	}
	require.False(t, f.log.HasRoom())
	require.True(t, f.log.HasSpareRoom())
	f.trim(len(f.appended) / 2)
	require.True(t, f.log.HasRoom())
}

func TestFailingMirrorDoesNotFailCommitOfFirstFile(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(1)
	require.NoError(t, f.commit(BothFiles))
	f.host.Disk.Faults = world.DiskFaults{PathSuffix: testPaths[1], WriteErrorRate: 1}
	f.appendPages(commitLag + 1) // That also commits the mirror in the background.
	require.NoError(t, f.commit(FirstFile))
	require.ErrorIs(t, f.commit(BothFiles), unix.EIO)
}

// A power loss can leave any page of a commit. No later process may take such a page for its own.
func TestPageOfTornCommitIsNeverContinued(t *testing.T) {
	f := newFixture(t, 1)
	const strayIndex = 30
	storeOnly := func(isStored func(index int64) bool) {
		f.host.Disk.RedirectWrite = func(path string, index int64) int64 {
			if isStored(index) || !slices.Contains(testPaths[:], path) {
				return index
			}
			return world.DroppedWrite
		}
		f.host.Disk.SetHung(true) // All pages are in one commit, with no committed offset that would show a gap.
		f.appendPages(strayIndex)
		f.host.Disk.SetHung(false)
		require.NoError(t, f.commit(BothFiles))
		f.host.PowerOff()
		f.requireRecovery(0)
	}
	storeOnly(func(index int64) bool { return index == slotCount+strayIndex })
	storeOnly(func(index int64) bool { return index >= slotCount && index < slotCount+strayIndex })
}

func TestReadErrorsInBothFilesLoseNoEntry(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(5)
	require.NoError(t, f.commit(BothFiles))
	f.host.PowerOff()
	f.host.Disk.Faults.ReadErrorRate = 1
	require.ErrorIs(t, f.reopen(0).ReadErr, unix.EIO)
	f.host.PowerOff()
	f.host.Disk.Faults.ReadErrorRate = 0
	f.requireRecovery(5)
}

func TestTransientReadErrorKeepsEntriesThatMirrorLacks(t *testing.T) {
	f := newFixture(t, 1)
	f.appendWrites(1)
	require.NoError(t, f.commit(BothFiles))
	f.appendWrites(4)
	require.NoError(t, f.commit(FirstFile))
	f.host.PowerOff()
	disk, errorCount := f.host.Disk, 0
	disk.Faults.PathSuffix, disk.Faults.ReadErrorRate = testPaths[0], 1
	disk.OnApply = func(_ string, op *store.Op) {
		if op.Err != nil {
			if errorCount++; errorCount == 1+slotCount {
				disk.Faults.ReadErrorRate = 0
			}
		}
	}
	f.requireRecovery(5)
}

func TestTailOfRunOnEarlierBackupIsGap(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(1)
	old := f.host.Disk.TakeSnapshot()
	f.commitWrites(3)
	f.host.PowerOff()
	later := f.host.Disk.TakeSnapshot()
	f.host.Disk.Restore(old)
	f.requireRecovery(1)
	f.log.Append(&Entry{Kind: Rebooted})
	f.log.MarkTailComplete()
	f.host.Process().Crash()
	f.host.Disk.Restore(later)
	require.True(t, f.reopen(0).HasGap)
}
