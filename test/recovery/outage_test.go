package recovery

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// The tests in this file check recovery under the profile `peak`. The campaign injects the
// same outages, and also checks the content of each block.

const peakVolumeSize = 32 * mib

type peakPair struct {
	*pairtest.Pair
	t       *testing.T
	volumes []string
	guests  *pairtest.Load
}

func startPeakLoad(t *testing.T, witnessMemberCount int) *peakPair {
	volumeCount, writeRate := 2, 1000
	if *isFull {
		volumeCount, writeRate = 40, 20_000
	}
	p := &peakPair{t: t, Pair: pairtest.StartCluster(t, cluster.Options{
		Volumes: volumeCount, VolumeSize: peakVolumeSize, WitnessMembers: witnessMemberCount,
		Configure: func(node *config.Node) {
			pairtest.SetModerateTimeouts(node)
			pairtest.DelayTakeover(node)
		},
	})}
	for index := range volumeCount {
		p.volumes = append(p.volumes, cluster.FormatVolumeName(index))
	}
	p.guests = p.StartGuests(nodeA, volumeCount, "--rate", fmt.Sprint(writeRate), "--touched", fmt.Sprint(volumeCount*8*mib), "--reconnect")
	p.guests.WaitForSeconds(2)
	return p
}

// requireRecovery requires an in-sync pair with identical, readable volumes, and returns its reports.
func (p *peakPair) requireRecovery() []divergence.Report {
	primary := p.AwaitProven()
	p.RequireIdentical(p.volumes...)
	for _, volume := range p.volumes {
		_, err := p.ReadVolume(primary, volume, 0, peakVolumeSize)
		require.NoError(p.t, err, volume)
	}
	p.RunScan(primary, 0, "verify", "run")
	return append(p.ListReports(nodeA), p.ListReports(nodeB)...)
}

func (p *peakPair) readImages(node block.NodeID) images {
	all := images{}
	for _, volume := range p.volumes {
		all[volume] = readFile(p.t, p.GetImagePath(node, volume))
	}
	return all
}

func listDifferentBlocks(first, second images) map[blockID]bool {
	different := map[blockID]bool{}
	for volume, a := range first {
		b := second[volume]
		for index := range peakVolumeSize / block.Size {
			if !bytes.Equal(getBlock(a, index), getBlock(b, index)) {
				different[blockID{volume, index}] = true
			}
		}
	}
	return different
}

func TestBothNodesAndWholeWitnessLosePowerAtPeak(t *testing.T) {
	t.Parallel()
	p := startPeakLoad(t, 3)
	p.KillNodes(pairtest.Nodes...)
	p.StopWitness(syscall.SIGKILL)
	p.guests.Kill()
	before := p.readImages(nodeA)
	loss := p.LosePower(*matrixSeed, pairtest.Nodes...)
	different := listDifferentBlocks(p.readImages(nodeA), p.readImages(nodeB))
	undone := listDifferentBlocks(before, p.readImages(nodeA))

	p.StartNodes(pairtest.Nodes...)
	p.StartWitness()
	reports := p.requireRecovery()
	for _, report := range reports {
		require.Contains(t, []divergence.Cause{divergence.Unverified, divergence.ChecksumMismatch}, report.Cause, "%+v", report)
		require.Equal(t, report.Cause == divergence.ChecksumMismatch, report.Repaired, "%+v", report)
		for id := range listReportedBlocks([]divergence.Report{report}) {
			isPlausible := different[id] || report.Cause == divergence.Unverified && undone[id]
			require.True(t, isPlausible, "%v is reported as %s, but was equal on both nodes", id, report.Cause)
		}
	}
	t.Logf("%d unsynced bytes lost, %d blocks differed, %d reported", loss.Bytes, len(different), len(listReportedBlocks(reports)))
}

func TestDaemonsRestartAtPeak(t *testing.T) {
	t.Parallel()
	p := startPeakLoad(t, 1)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		require.Equal(t, nodeA, p.RestartNodes(signal, nodeB))
		require.Equal(t, nodeA, p.RestartNodes(signal, pairtest.Nodes...))
		p.guests.WaitForSeconds(1)
	}
	p.guests.Finish()
	require.Empty(t, p.requireRecovery())
}

func TestSurvivorLosesPowerAtPeak(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		losesWitness bool
		seed         uint64
	}{"alone": {false, 1}, "with the witness": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPeakLoad(t, 1)
			p.KillNodes(nodeB)
			p.LosePower(*matrixSeed, nodeB)
			p.AwaitDegraded(nodeA)
			p.guests.WaitForSeconds(1)
			p.KillNodes(nodeA)
			p.guests.Kill()
			loss := p.LosePower(test.seed, nodeA)
			if test.losesWitness {
				p.StopWitness(syscall.SIGKILL)
				p.StartWitness()
			}
			if p.StartNodes(nodeA); !test.losesWitness {
				p.AwaitDegraded(nodeA)
			}
			p.StartNodes(nodeB)
			// A block that was torn in flight matches no record on either node, and only that may be reported.
			for _, report := range p.requireRecovery() {
				require.True(t, loss.TearsBlocks && report.Cause == divergence.Unverified && !report.Repaired, "%+v after %+v", report, loss)
			}
			t.Logf("%+v", loss)
		})
	}
}
