package simulation

import (
	"strings"
	"testing"
)

// requireSeedError runs a random history beside an outdated replica, with three storage faults.
func requireSeedError(t *testing.T, seed uint64, hasBackups bool, expectedError string) {
	t.Helper()
	_, err := runSeed(seed, func(s *simulation) {
		r, steps := drawOutdatedRunWithStorageFaults(s, 3)
		if hasBackups {
			startBackupJob(r)
		}
		r.runSteps(steps)
	})
	if err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("seed %d returned %v, expected %q: either the bug is fixed, or the seed's schedule has changed", seed, err, expectedError)
	}
}

// The outdated image of node a fails every sync, and the current image of node b is truncated.
func TestExpectedFailureS514(t *testing.T) {
	requireSeedError(t, 2000638056, true, "a read of 1 blocks from block 16356 of vm01 has failed on node a, although an intact copy was available")
}

// The image of node a is restored under a failed write, which has reached the outdated replica of node b.
func TestExpectedFailureS515(t *testing.T) {
	requireSeedError(t, 2000882065, false, "false report of checksum-mismatch for block 3003 of vm01 on [b]")
}
