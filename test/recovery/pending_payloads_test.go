package recovery

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

// The tests in this file start with an acknowledged write that only a survivor's group log holds.

const pendingIndex, pendingCount = 200, 8

// startPayloadCluster returns a pair whose sole node logs payloads, as releases 0.3.0 and 0.4.0 did.
func startPayloadCluster(t *testing.T, volumeCount int) *pairtest.Pair {
	return pairtest.StartCluster(t, cluster.Options{
		Executable: program.ActivateFaultPoint(t, pairtest.GetExecutable(), "log-payloads"),
		Volumes:    volumeCount, VolumeSize: smallVolumeSize, Configure: pairtest.SetModerateTimeouts,
	})
}

func startPairWithPayloads(t *testing.T) *filledPair {
	t.Parallel()
	return fillPair(t, startPayloadCluster(t, 1))
}

// writePendingPayload makes the image of node a fail as kind says, so the write-back of the next write cannot end.
func (p *filledPair) writePendingPayload(kind powerloss.FaultKind) {
	p.setDiskFault(nodeA, kind)
	p.writeUnflushed(pendingIndex, pendingCount, "pending")
}

func (p *filledPair) writeUnflushed(firstIndex, count int, version string) {
	disk, data := p.OpenDisk(nodeA, "vm00"), generateBlocks("vm00", firstIndex, count, version)
	defer disk.Close()
	require.NoError(p.t, disk.Write(p.t.Context(), int64(firstIndex)*block.Size, data))
	copy(p.expected[firstIndex*block.Size:], data)
}

// restartOnHealthyDisk requires that node a then serves every block by itself.
func (p *filledPair) restartOnHealthyDisk() {
	p.setDiskFault(nodeA, "")
	p.StartNodes(nodeA)
	p.AwaitDegraded(nodeA)
	p.RequireContent(nodeA, "vm00", 0, p.expected)
}

func TestPendingPayloadSurvives(t *testing.T) {
	t.Parallel()
	kinds := []powerloss.FaultKind{powerloss.FailingSyncs}
	if *isFull {
		kinds = append(kinds, powerloss.FailingWrites)
	}
	for name, stopSurvivor := range map[string]func(p *filledPair){
		"a clean stop": func(p *filledPair) {
			p.StopNodes(syscall.SIGTERM, nodeA)
			p.LosePower(*matrixSeed, nodeA)
		},
		"a failed replay": func(p *filledPair) {
			p.cutPower(nodeA)
			p.StartNodes(nodeA)
			p.cutPower(nodeA)
		},
		"a failed volume complete": func(p *filledPair) {
			p.cutPower(nodeA)
			p.RunCommand(nodeA, 2, "volume", "complete")
			p.LosePower(*matrixSeed, nodeA)
		},
		"the loss of each group log file in turn": func(p *filledPair) {
			for _, suffix := range []string{"", ".mirror", ".mirror2"} {
				p.cutPower(nodeA)
				require.NoError(p.t, os.Remove(p.GetPath(nodeA, "metadata/group-log"+suffix)))
				p.StartNodes(nodeA)
			}
			p.cutPower(nodeA)
		},
		"a start without the image": func(p *filledPair) {
			p.cutPower(nodeA)
			p.setDiskFault(nodeA, "")
			imagePath, directory := p.GetImagePath(nodeA, "vm00"), p.GetPath(nodeA, "directory")
			require.NoError(p.t, os.Mkdir(directory, 0o700))
			exchangeFiles(p.t, imagePath, directory)
			p.StartNodes(nodeA)
			p.StopNodes(syscall.SIGTERM, nodeA)
			exchangeFiles(p.t, imagePath, directory)
		},
		"a resize": func(p *filledPair) {
			p.StartCommand(nodeA, "volume", "resize", "vm00", "--size", strconv.Itoa(2*smallVolumeSize)).AwaitExitCode()
			p.cutPower(nodeA)
		},
	} {
		for _, kind := range kinds {
			t.Run(name+","+string(kind), func(t *testing.T) {
				p := startPairWithPayloads(t)
				p.degrade()
				p.writePendingPayload(kind)
				stopSurvivor(p)
				p.restartOnHealthyDisk()
				p.StartNodes(nodeB)
				p.requireBlocks(0, 0)
				for _, report := range append(p.ListReports(nodeA), p.ListReports(nodeB)...) {
					// A failed write may take effect, and the power loss may then tear it.
					isPending := report.FirstBlock >= pendingIndex && report.FirstBlock+report.BlockCount <= pendingIndex+pendingCount
					require.True(t, kind == powerloss.FailingWrites && isPending && report.Cause == divergence.Unverified, "false report %+v", report)
				}
			})
		}
	}
}

func TestSnapshotHoldsPendingPayload(t *testing.T) {
	p := startPairWithPayloads(t)
	p.degrade()
	p.writePendingPayload(powerloss.FailingSyncs)
	p.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "first")
	first := bytes.Clone(p.expected)
	p.RequireContent(nodeA, "vm00@first", 0, first)

	p.setDiskFault(nodeA, powerloss.SlowSyncs)
	p.writeUnflushed(pendingIndex+2, pendingCount, "second")
	p.writeUnflushed(pendingIndex+4, pendingCount, "third")
	p.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "third")
	third := bytes.Clone(p.expected)
	p.writeUnflushed(pendingIndex+3, pendingCount, "fourth")
	for export, expected := range map[string][]byte{"vm00@first": first, "vm00@third": third, "vm00": p.expected} {
		p.RequireContent(nodeA, export, 0, expected)
	}
}

func TestPendingPayloadSurvivesUnmountedVolumesDirectory(t *testing.T) {
	t.Parallel()
	for name, openVolumes := range map[string]func(p *filledPair){
		"node": func(p *filledPair) {
			p.StartNodes(nodeA)
			p.StopNodes(syscall.SIGTERM, nodeA)
		},
		"volume complete": func(p *filledPair) { p.RequireRefusal(nodeA, "stay in the group log", "volume", "complete") },
	} {
		t.Run(name, func(t *testing.T) {
			p := startPairWithPayloads(t)
			p.degrade()
			p.writePendingPayload(powerloss.FailingSyncs)
			p.cutPower(nodeA)
			p.setDiskFault(nodeA, "")
			p.WriteImage(p.GetImagePath(nodeA, "vm00"), pendingIndex*block.Size, generateBlocks("vm00", pendingIndex, pendingCount, "cold"))

			mounted, unmounted := p.GetPath(nodeA, "volumes"), p.GetPath(nodeA, "mount-point")
			require.NoError(t, os.Mkdir(unmounted, 0o700))
			exchangeFiles(t, mounted, unmounted)
			openVolumes(p)
			openVolumes(p)
			exchangeFiles(t, mounted, unmounted)
			p.RunCommand(nodeA, 0, "volume", "accept-image", p.GetImagePath(nodeA, "vm00")) // The node has recorded its substitute.
			p.StartNodes(pairtest.Nodes...)
			require.Empty(t, p.requireBlocks(0, 0))
		})
	}
}
