package e2e_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

var oldProgram = flag.String("old-program", "",
	"the program from which TestUpgradeFromEarlierRelease upgrades, in all its cases (default: some cases from 0.4.0 and 0.5.0)")

// upgradeCase is the state in which an upgrade finds a pair.
type upgradeCase struct {
	// signal first stops each process of the earlier release.
	signal syscall.Signal
	// isDegraded keeps the secondary stopped until the primary has been upgraded.
	isDegraded bool
	// powerLossNodes lose power under load, before the upgrade.
	powerLossNodes []block.NodeID
	// protocol is that of all guests, unless it is empty.
	protocol client.Protocol
	// formats are those from which the case runs without -old-program.
	formats []int
}

// TestUpgradeFromEarlierRelease follows the runbook under a Linux guest and simulated guests, which never restart.
func TestUpgradeFromEarlierRelease(t *testing.T) {
	const stop, kill = syscall.SIGTERM, syscall.SIGKILL
	primary, secondary := []block.NodeID{pairtest.A}, []block.NodeID{pairtest.B}
	for name, test := range map[string]upgradeCase{
		"in sync":                 {signal: stop, formats: []int{4, 5}},
		"on NBD":                  {signal: stop, protocol: client.NBD, formats: []int{4, 5}},
		"degraded":                {signal: stop, isDegraded: true},
		"after a crash":           {signal: kill},
		"on NBD, after a crash":   {signal: kill, protocol: client.NBD},
		"degraded, after a crash": {signal: kill, isDegraded: true, formats: []int{4, 5}},

		"after a power loss of the secondary":           {signal: stop, powerLossNodes: secondary},
		"after a power loss of the primary":             {signal: stop, powerLossNodes: primary, formats: []int{5}},
		"degraded, after a power loss of the secondary": {signal: kill, isDegraded: true, powerLossNodes: secondary},
		"degraded, after a power loss of the primary":   {signal: kill, isDegraded: true, powerLossNodes: primary},
	} {
		if *oldProgram != "" {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				checkUpgrade(t, test, *oldProgram)
			})
			continue
		}
		for _, format := range test.formats {
			t.Run(fmt.Sprintf("%s, format %d", name, format), func(t *testing.T) {
				t.Parallel()
				checkUpgrade(t, test, pairtest.BuildRelease(t, format))
			})
		}
	}
}

// losePowerUnderLoad returns the survivor once it serves alone.
func (p *pair) losePowerUnderLoad(id block.NodeID) *node {
	guests := p.a.startLoad(2, "--failover-dir", p.b.directory)
	p.KillNodes(id)
	p.LosePower(0, id)
	p.AwaitDegraded(id.Peer())
	guests.WaitForSeconds(1)
	guests.Finish()
	return p.getNodes()[id.Peer()]
}

func checkUpgrade(t *testing.T, test upgradeCase, previous string) {
	p := startEarlierRelease(t, previous)
	primary := p.a
	for _, id := range test.powerLossNodes {
		primary = p.losePowerUnderLoad(id)
	}
	secondary := p.getNodes()[primary.id.Peer()]
	vmOptions := qemuvm.Options{Socket: primary.settings.VhostSocketPath("linux"), Script: writerScript}
	if test.protocol == client.NBD {
		vmOptions.Socket, vmOptions.NBDExport = p.GetPath(primary.id, "nbd.sock"), "linux"
	}
	vm := qemuvm.Start(t, vmOptions)
	waitForWrite(t, vm)
	protocol := string(cmp.Or(test.protocol, client.VhostUser))
	guests := primary.startLoad(2, "--reconnect", "--any-initial-data", "--protocol", protocol)
	waitForProgress := func() {
		waitForWrite(t, vm)
		guests.WaitForSeconds(1)
	}
	// startConverted starts a node. One that has crashed and needs a conversion first runs the previous release, until awaitRecovery returns.
	startConverted := func(n *node, hasCrashed bool, awaitRecovery func()) {
		if hasCrashed && !p.IsConverted(n.id) {
			p.StartPrevious(n.id)
			awaitRecovery()
			n.stop(syscall.SIGTERM)
		}
		p.SetSmallLog(true, n.id)
		n.start()
		require.True(t, p.IsConverted(n.id))
	}

	p.InstallOver(previous)
	p.StopWitness(test.signal)
	p.WaitUntil("the primary has lost the witness", func() bool { return !primary.getStatus().WitnessReachable })
	p.StartWitness()
	p.WaitUntil("the primary has reached the witness", func() bool { return primary.getStatus().WitnessReachable })
	waitForProgress()
	if len(test.powerLossNodes) == 0 {
		// After a restart of the whole witness, the primary needs its peer to confirm the record.
		p.waitForSync()
		secondary.stop(test.signal)
	}
	hasSecondaryCrashed := test.signal == syscall.SIGKILL || len(test.powerLossNodes) > 0
	p.AwaitDegraded(primary.id)
	if !test.isDegraded {
		startConverted(secondary, hasSecondaryCrashed, func() { p.waitForSync() })
		p.AwaitDegraded(primary.id)
		requireMixedVersions(t, p, secondary)
	}
	waitForProgress()
	primary.stop(test.signal)
	startConverted(primary, test.signal == syscall.SIGKILL, waitForProgress)
	waitForProgress()
	if test.isDegraded {
		startConverted(secondary, hasSecondaryCrashed, func() {
			p.WaitUntil("the secondary has read its exclusion", func() bool {
				return secondary.getStatus().Term == primary.getStatus().Term
			})
		})
	}
	require.Same(t, primary, p.waitForSync(), "the VMs' node changed")
	waitForProgress()

	result := guests.Finish()
	require.Zero(t, result.Restarts)
	t.Logf("longest stall: %.0f ms for the simulated guests, %v for Linux in QEMU", result.LongestStallMs, stopWriter(t, vm))
	p.requireIdenticalCopies()
	secondary.checkExt4("linux")
	requireNoDowngrade(t, p, secondary, previous)
}

// requireMixedVersions requires that both nodes name the versions, and that the upgraded secondary cannot be promoted.
func requireMixedVersions(t *testing.T, p *pair, secondary *node) {
	const mismatch = "the peer has wire protocol version"
	for _, n := range p.getNodes() {
		p.WaitUntil("a node names the versions", func() bool { return strings.Contains(strings.Join(n.pollStatus().Problems, "\n"), mismatch) })
	}
	require.Contains(t, secondary.getStatus().Problems[0], mismatch)
	p.RequireRefusal(secondary.id, mismatch, "promote", "--force", "--yes")
}

// requireNoDowngrade requires that the earlier release refuses the data directory of n, and leaves it usable.
func requireNoDowngrade(t *testing.T, p *pair, n *node, previous string) {
	n.stop(syscall.SIGTERM)
	p.SetSmallLog(false, n.id)
	ctx, cancel := context.WithTimeout(t.Context(), pairtest.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, previous, "node", "--config", p.GetPath(n.id, "node.toml")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "written by a newer twindisk")
	n.start()
	p.requireIdenticalCopies()
}

// startEarlierRelease returns a pair with the sparse volumes vm00 and linux, and with vm01 on named files.
func startEarlierRelease(t *testing.T, previous string) *pair {
	p := &pair{Pair: pairtest.StartRelease(t, previous), t: t}
	p.a, p.b = p.loadNode(pairtest.A), p.loadNode(pairtest.B)
	var paths [2]string
	for _, n := range p.getNodes() {
		paths[n.id] = p.GetPath(n.id, "named.img")
		require.NoError(t, os.WriteFile(paths[n.id], nil, 0o600))
	}
	p.a.runCommand("volume", "create", "vm00", "--size", "64MiB", "--sparse")
	p.a.runCommand("volume", "create", "vm01", "--size", "64MiB", "--path-a", paths[0], "--path-b", paths[1])
	p.a.runCommand("volume", "create", "linux", "--size", "64MiB", "--sparse")
	p.a.formatExt4("linux")
	// The file system has not allocated these blocks, so they keep the checksums of the earlier release.
	p.WriteVolume(pairtest.A, "linux", 49*mib, pairtest.GenerateData(1, 4*mib))
	require.Same(t, p.a, p.waitForSync())
	return p
}
