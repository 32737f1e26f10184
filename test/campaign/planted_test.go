package campaign

import (
	"context"
	"flag"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/program"
)

var runsPlantedFaults = flag.Bool("planted-faults", false, "run a campaign against each planted fault")

// maxFaultCount ends the campaign of a planted fault that goes undetected.
const maxFaultCount = 45

// plantedFault is a fault point of the product that a campaign of the given kinds must expose.
type plantedFault struct {
	name  string
	kinds []string
	// expectedError is a regular expression. It keeps a crash or a timeout from counting as a detection.
	expectedError string
}

var plantedFaults = []plantedFault{
	{"acknowledge-before-done", []string{"kill-amid-sync-secondary", "slow-disk-secondary"}, "lost-write on"},
	{"image-write-not-durable", []string{"kill-quick-secondary", "power-loss-degraded"}, "lost-(durable-)?write on"},
	{"promote-stale-node", []string{"start-stale-node"}, "lost-(durable-)?write on"},
	{"sole-write-not-dirty", []string{"cut-link-long"}, "(different-copies|lost-(durable-)?write) on"},
	{"read-without-lease", []string{"isolate-long-timeout"}, `lost-(durable-)?write on \S+ \S+ read `},
	// Verify usually repairs the old blocks before the images are read, but after the pair has claimed to have checked them.
	{"skip-image-check", []string{"old-image-idle-secondary"}, "(different-copies|lost-(durable-)?write|false-divergence) on"},
	{"write-keeps-save-id", []string{"kill-late-primary"}, "stale-save"},
	{"promotion-keeps-attachment", []string{"promote-equal-copy"}, "stale-save"},
	// The checksums usually expose the missing writes first, in reports that no injected damage explains.
	{"ignored-write-error", []string{"failing-writes-secondary"}, "(different-copies|lost-(durable-)?write|false-divergence) on"},
	{"trust-restored-witness", []string{"old-witness-and-stale-node"}, "lost-(durable-)?write on"},
	{"no-freeze-copy", []string{"cut-link-short", "cut-witness"}, "(different-copies|unstable-data|false-divergence) on"},
}

func TestCampaignFindsPlantedFaults(t *testing.T) {
	if !*runsPlantedFaults {
		t.Skip("the campaigns take minutes: run `go test ./test/campaign -run PlantedFaults -planted-faults`")
	}
	executable := program.Build(t, "twindisk", program.PowerLoss, program.FaultPoints)
	for _, fault := range plantedFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var detection string
			result, err := Run(ctx, Options{
				LoadOptions: testLoad, Executable: program.ActivateFaultPoint(t, executable, fault.name), PowerLoss: true, SavedVMPercent: 100,
				Directory: createDirectory(t), PairCount: 3, FaultCount: maxFaultCount, Kinds: fault.kinds, MaxFailures: maxFaultCount,
				OnFailure: func(failure Failure) {
					if detection == "" {
						if detection = regexp.MustCompile(fault.expectedError + ".*").FindString(failure.Err.Error()); detection != "" {
							cancel()
						}
					}
				},
			})
			result.Print(t.Output())
			require.NotEmpty(t, detection, "no failure matches %q: error %v, failures %v", fault.expectedError, err, result.Failures)
			t.Logf("%.300s", detection)
		})
	}
}
