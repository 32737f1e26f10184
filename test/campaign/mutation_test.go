package campaign

import (
	"context"
	"flag"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/mutant"
)

var runsPlantedFaults = flag.Bool("planted-faults", false, "run a campaign against each planted fault, with a build for each")

// maxFaultCount ends the campaign of a planted fault that goes undetected.
const maxFaultCount = 45

// plantedFault is an edit of the product that a campaign of the given kinds must expose.
type plantedFault struct {
	name  string
	edits []mutant.Edit
	kinds []string
	// expectedError is a regular expression. It keeps a crash or a timeout from counting as a detection.
	expectedError string
}

// insertAfter returns the edit that adds text after anchor in a file below internal/.
func insertAfter(file, anchor, text string) []mutant.Edit {
	return []mutant.Edit{{File: "internal/" + file, Old: anchor, New: anchor + text}}
}

var plantedFaults = []plantedFault{
	{
		// FUA writes are left correct, so that only the plain writes can expose the fault.
		"acknowledge-before-done",
		insertAfter("replication/secondary.go", "func (v *Volume) handleRequest(op *operation) {", `
			if op.changesData() && op.isOrdered() && op.header.Flags&wire.FUA == 0 {
				op.link.send(wire.Header{Type: wire.Done, Sequence: op.header.Sequence}, nil)
				op.link = &link{volume: v}
			}`),
		[]string{"kill-amid-sync-secondary"}, "lost-write on",
	},
	{
		// The process ends without a checkpoint, so the resync hides the loss from every later check.
		"drop-writes-while-stopping",
		[]mutant.Edit{
			{File: "cmd/twindisk/main.go", Old: "os.Exit(executeCommand(ctx, ", New: `
				context.AfterFunc(ctx, powerloss.DropWritesAndExit)
				os.Exit(executeCommand(context.Background(), `},
			{File: "test/campaign/powerloss/file.go", Old: "func (f *file) submitVolatile(op *store.Op) {", New: `
				var stopping = make(chan struct{})

				func DropWritesAndExit() {
					close(stopping)
					time.Sleep(50 * time.Millisecond)
					os.Exit(0)
				}

				func (f *file) submitVolatile(op *store.Op) {
					select {
					case <-stopping:
						if strings.Contains(f.prefix, ".img@") && op.Kind == store.Write {
							op.Err = nil
							f.executor.Defer(op.OnDone)
						}
						return
					default:
					}`},
		},
		[]string{"stop-late-secondary"}, `lost-(durable-)?write on \S+ \S+ the image of node`,
	},
	{
		"skip-peer-sync",
		insertAfter("replication/secondary.go", "func (v *Volume) advanceSecondary(op *operation) {",
			"if op.isFlush() && op.local == localReady { v.endLocal(op, localDone, nil); return }"),
		[]string{"kill-quick-secondary"}, "lost-durable-write on",
	},
	{
		"no-epoch-wait",
		insertAfter("replication/secondary.go", "v.diskOrder.Enter(op, op.isFlush()", " && false"),
		[]string{"kill-amid-sync-secondary"}, "epoch-order on",
	},
	{
		"no-freeze-copy",
		[]mutant.Edit{{File: "internal/vhostuser/request.go", Old: "payload.CopyTo(c.Data, offset)", New: `
			if alias := payload.SliceFrom(offset); len(alias) >= len(c.Data) {
				c.Data = alias[:len(c.Data)]
			} else {
				payload.CopyTo(c.Data, offset)
			}`}},
		[]string{"cut-link-short", "cut-witness"}, "(different-copies|unstable-data|false-divergence) on",
	},
	{
		"promote-stale-node",
		insertAfter("membership/tiebreak.go", "func (m *Machine) needsExclusion(now time.Duration) bool {", `
			if m.state.Record.Term > 0 && !m.IsPrimary() && m.session == nil && now > m.contactAt+m.config.TakeoverTimeout {
				m.complete = true
				return true
			}`),
		[]string{"start-stale-node"}, "lost-(durable-)?write on",
	},
	{
		"dropped-dirty-bit",
		insertAfter("replication/primary.go", "} else if op.changesData()", " && false"),
		[]string{"cut-link-long"}, "(different-copies|lost-(durable-)?write) on",
	},
	{
		"read-without-lease",
		insertAfter("replication/read.go", "v.policy.Alone ||", " true ||"),
		[]string{"isolate-long-timeout"}, `lost-(durable-)?write on \S+ \S+ read `,
	},
	{
		"ignored-probes",
		insertAfter("replication/sample.go", "probes []wire.Probe) (mismatchCount, unreadableCount int) {", "probes = nil"),
		[]string{"old-image-secondary"}, "(different-copies|lost-(durable-)?write) on",
	},
	{
		"equal-blocks-reported-as-old",
		insertAfter("replication/verdict.go", "case !isBad(newest) && areEqual(states)", " && (cause != divergence.OldDisk || newest.Actual == checksum.Zero)"),
		[]string{"old-disk-secondary"}, "false-divergence on .* cause old-disk",
	},
	{
		"old-disk-blames-no-node",
		insertAfter("replication/verdict.go", "blamesOther: cause == divergence.OldDisk", " && false"),
		[]string{"old-image-secondary"}, "false-divergence on .* cause old-disk",
	},
	{
		// The checksums usually expose the missing writes first, in reports that no injected damage explains.
		"ignored-write-error",
		insertAfter("replication/apply.go", "v.syncer.hasUnsynced = true\n\tblocks := op.header.Blocks", "; op.disk.Err = nil"),
		[]string{"failing-writes-secondary"}, "(different-copies|lost-(durable-)?write|false-divergence) on",
	},
	{
		"forgotten-peer-disk-failure",
		insertAfter("membership/machine.go", "func (m *Machine) RecordPeerDiskFailure() {", " if true { return };"),
		[]string{"failing-syncs-and-kill-both-primary"}, "lost-(durable-)?write on",
	},
	{
		"trusted-old-witness",
		insertAfter("membership/rollback.go", "if !snapshot.ReportCounts.Covers(m.witness.requiredCounts)", " && false"),
		[]string{"old-witness-and-stale-node"}, "lost-(durable-)?write on",
	},
	{
		"sole-node-ignores-witness",
		insertAfter("membership/rollback.go", "func (m *Machine) isSoleAuthority() bool {", "if true { return false }"),
		[]string{"old-witness"}, "(two-writers|lost-(durable-)?write) on",
	},
}

// Without -planted-faults this test checks only that each edit still matches the product's source.
func TestCampaignFindsPlantedFaults(t *testing.T) {
	if !*runsPlantedFaults {
		t.Log("only the edits are checked: run `go test ./test/campaign -run PlantedFaults -planted-faults` for the campaigns")
	}
	for _, fault := range plantedFaults {
		t.Run(fault.name, func(t *testing.T) {
			edits := slices.Concat(PowerLossEdits, fault.edits)
			if !*runsPlantedFaults {
				_, err := mutant.WriteOverlay(filepath.Join("..", ".."), t.TempDir(), edits...)
				require.NoError(t, err)
				return
			}
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var detection string
			result, err := Run(ctx, Options{
				LoadOptions: testLoad, Executable: mutant.Build(t, "./cmd/twindisk", edits...), PowerLoss: true,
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
