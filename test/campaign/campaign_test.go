package campaign

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

var testLoad = LoadOptions{
	VolumeCount: 2, Layout: history.Layout{VolumeSize: 64 << 20, ExtentCount: 16}, WriteRate: 300, BurstLength: 10_000, Seed: 1,
}

func TestMain(m *testing.M) { pairtest.RunTests(m, program.PowerLoss) }

// createDirectory returns a path that is short enough for sockets, and remains if the test fails.
func createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "campaign")
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

func TestEveryFaultKeepsThePromises(t *testing.T) {
	t.Parallel()
	result, err := Run(t.Context(), Options{
		LoadOptions: testLoad, Executable: pairtest.GetExecutable(), PowerLoss: true, SavedVMPercent: 50,
		Directory: createDirectory(t), PairCount: min(8, runtime.NumCPU()), FaultCount: len(faults), MaxFailures: 1,
	})
	require.NoError(t, err)
	result.Print(t.Output())
	for _, failure := range result.Failures {
		require.Fail(t, failure.String())
	}
	require.Len(t, result.Stalls, len(faults))
	require.Positive(t, result.Counts.Reads)
	require.Positive(t, result.Counts.FencedRequests)
	require.Positive(t, result.LostBytes)
	require.Positive(t, result.AdmittedSaveCount)
	require.Positive(t, result.RefusedSaveCount)
}

func TestCampaignFindsADiskThatLosesWrites(t *testing.T) {
	t.Parallel()
	for kind, expectedError := range map[powerloss.FaultKind]string{
		powerloss.IgnoredSyncs:  string(history.LostDurableWrite),
		powerloss.DroppedWrites: `lost-(durable-)?write on \S+ \S+ the image of node`,
	} {
		t.Run(string(kind), func(t *testing.T) {
			result, err := Run(t.Context(), Options{
				LoadOptions: testLoad, Executable: pairtest.GetExecutable(), PowerLoss: true, secondaryDiskFault: powerloss.Fault{Kind: kind, ImagesOnly: true},
				Directory: createDirectory(t), PairCount: 1, FaultCount: 10, Kinds: []string{"kill-late-secondary"}, MaxFailures: 1,
			})
			require.NoError(t, err)
			require.Len(t, result.Failures, 1)
			require.Regexp(t, expectedError, result.Failures[0].Err.Error())
			require.FileExists(t, GetLogPath(result.Failures[0].Directory, "vm00"))
		})
	}
}

func TestRemoteCheckFollowsAFailoverAndFindsDamage(t *testing.T) {
	t.Parallel()
	executable, directory := pairtest.GetExecutable(), createDirectory(t)
	p := startPair(t.Context(), Options{LoadOptions: testLoad, Executable: executable}, filepath.Join(directory, "pair"))
	defer func() { require.NoError(t, p.stop()) }()
	require.NoError(t, context.Cause(p.ctx))

	options := DriveOptions{LoadOptions: testLoad, Directory: filepath.Join(directory, "record"), Duration: time.Hour, BurstInterval: time.Second}
	for index, server := range p.nodes {
		relay, err := StartProxy(Address{"tcp", "127.0.0.1:0"}, Address{"unix", server.config.NBDSocketPath()})
		require.NoError(t, err)
		defer relay.Close()
		options.Addresses[index] = relay.GetAddress()
	}
	ctx, stopDrive := context.WithCancel(t.Context())
	defer stopDrive()
	var driver sync.WaitGroup
	var driveErr error
	driver.Go(func() { _, driveErr = Drive(ctx, options) })
	dumpNode := func(server *node, name string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, WriteDump(server.configPath, testLoad.VolumeCount, path))
		return path
	}

	p.sleepBetween(2000, 2000)
	p.waitUntilInSync()
	faultyNode := p.primary
	p.stopNodes(syscall.SIGKILL, faultyNode)
	crash := CrashDump{Time: time.Now(), Path: dumpNode(faultyNode, "crash")}
	p.sleepBetween(5000, 5000)
	p.startNodes(faultyNode)
	p.waitUntilInSync()
	stopDrive()
	driver.Wait()
	require.NoError(t, driveErr)
	p.waitUntilInSync()
	p.stopNodes(syscall.SIGTERM, p.nodes[:]...)

	judge := JudgeOptions{
		Directory: options.Directory, Tolerance: time.Second, CrashDumps: []CrashDump{crash},
		FinalDumps: []string{dumpNode(p.nodes[0], "a"), dumpNode(p.nodes[1], "b")},
	}
	violations, err := Judge(judge)
	require.NoError(t, err)
	require.Empty(t, violations)

	require.NoError(t, damageBlock(p.nodes[1].config.ImagePath("vm00"), history.UnusedOffset, true, rand.New(rand.NewPCG(1, 1))))
	dumpNode(p.nodes[1], "b")
	violations, err = Judge(judge)
	require.NoError(t, err)
	require.Len(t, violations, 2)
	require.Equal(t, history.InventedData, violations[0].Rule)
	require.Equal(t, history.DifferentCopies, violations[1].Rule)
}

func TestEveryVolumeCountHasANamedImageToRestore(t *testing.T) {
	for volumeCount, expectedCount := range map[int]int{1: 1, 2: 1, 5: 2} {
		p := &pair{options: Options{LoadOptions: LoadOptions{VolumeCount: volumeCount}}}
		require.Len(t, p.listNamedImages(&node{config: &config.Node{}}), expectedCount)
	}
}

func TestDiskFaultIsRefusedWithoutItsBuild(t *testing.T) {
	_, err := Run(t.Context(), Options{Kinds: []string{"full-disk-primary"}})
	require.ErrorContains(t, err, "needs --power-loss")
}
