package attachmentmodel

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var checksLargeBounds = flag.Bool("large", false, "also search the bounds that take minutes")

func TestDesignHolds(t *testing.T) {
	models := []Model{
		{VolumeCount: 1, FaultCount: 1, CommandCount: 2, WriteCount: 2, BootNode: 1},
		{VolumeCount: 2, FaultCount: 1, CommandCount: 1, WriteCount: 1},
	}
	if *checksLargeBounds {
		models = append(models,
			Model{VolumeCount: 1, FaultCount: 2, CommandCount: 2, WriteCount: 2},
			Model{VolumeCount: 1, FaultCount: 2, CommandCount: 2, WriteCount: 2, BootNode: 1},
			Model{VolumeCount: 1, FaultCount: 2, CommandCount: 2, WriteCount: 2, HasLongDaemonOutage: true},
			Model{VolumeCount: 1, FaultCount: 1, CommandCount: 3, WriteCount: 2},
			Model{VolumeCount: 1, FaultCount: 3, CommandCount: 1, WriteCount: 2, BootNode: 1},
			Model{VolumeCount: 1, FaultCount: 4, WriteCount: 3, BootNode: 1},
			Model{VolumeCount: 2, FaultCount: 1, CommandCount: 2, WriteCount: 2},
			Model{VolumeCount: 2, FaultCount: 2, CommandCount: 2, WriteCount: 1},
		)
	}
	for _, m := range models {
		t.Run(fmt.Sprint(m), func(t *testing.T) {
			result := m.Search()
			t.Logf("%+v: %d states", m, result.StateCount)
			require.Empty(t, result.Traces)
		})
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	expectedViolations := map[Rule]violation{
		TokenAtOpen: replacedVMServed, CheckReads: replacedVMServed, SingleOwner: needlessRestart,
		SaveID: validSaveRefused, AtomicClaim: validSaveRefused, ResendOnReconnect: noRecovery,
		FenceConnections: writeUndone, CheckBeforeResume: twoInstances, HooksFollowVMs: needlessRestart,
		RestartFromTable: noRecovery, RestartChecksPeer: needlessRestart, ResyncAttachments: staleSaveRestored,
		JoinTakesLaterEntry: needlessRestart, StopInCatalog: stoppedVMStarted, StoredRunningQueue: brokenQueueSaved,
	}
	for rule := NoRule + 1; rule < ruleCount; rule++ {
		expected := expectedViolations[rule].String()
		t.Run(fmt.Sprintf("%d-%s", rule, expected), func(t *testing.T) {
			t.Parallel()
			m := Model{OmittedRule: rule, VolumeCount: 1, FaultCount: 1, CommandCount: 2, WriteCount: 2, BootNode: 1}
			switch rule {
			case AtomicClaim:
				m.VolumeCount, m.FaultCount = 2, 0
			case ResendOnReconnect, RestartFromTable: // These searches cannot end early.
				m.CommandCount = 1
			}
			trace := m.Search(expected).Traces[expected]
			require.NotEmpty(t, trace)
			t.Log(trace)
		})
	}
}
