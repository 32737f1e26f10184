package e2e_test

import (
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

var oldProgram = flag.String("old-program", "", "the twindisk program of the earlier release, for TestUpgradeFromEarlierRelease")

// upgradeCase is the state in which an upgrade finds a pair.
type upgradeCase struct {
	// signal stops each process of the earlier release.
	signal syscall.Signal
	// isDegraded keeps the secondary stopped until the primary has been upgraded.
	isDegraded bool
	// powerLossNodes lose power under load, before the upgrade.
	powerLossNodes []block.NodeID
	// protocol is that of the simulated guests, unless it is empty.
	protocol client.Protocol
}

// TestUpgradeFromEarlierRelease follows the changelog's steps under a Linux guest and simulated guests, which never restart.
func TestUpgradeFromEarlierRelease(t *testing.T) {
	if *oldProgram == "" {
		t.Skip("it needs -old-program")
	}
	for name, test := range map[string]upgradeCase{
		"in sync":                             {signal: syscall.SIGTERM},
		"degraded":                            {signal: syscall.SIGTERM, isDegraded: true},
		"after a crash":                       {signal: syscall.SIGKILL},
		"degraded, after a crash":             {signal: syscall.SIGKILL, isDegraded: true},
		"on NBD":                              {signal: syscall.SIGKILL, protocol: client.NBD},
		"after a power loss of the secondary": {signal: syscall.SIGTERM, powerLossNodes: []block.NodeID{pairtest.B}},
		"after a power loss of the primary":   {signal: syscall.SIGTERM, powerLossNodes: []block.NodeID{pairtest.A}},
		"degraded, after a power loss of the secondary": {signal: syscall.SIGKILL, isDegraded: true, powerLossNodes: []block.NodeID{pairtest.B}},
		"degraded, after a power loss of the primary":   {signal: syscall.SIGKILL, isDegraded: true, powerLossNodes: []block.NodeID{pairtest.A}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkUpgrade(t, test)
		})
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

func checkUpgrade(t *testing.T, test upgradeCase) {
	p := startEarlierRelease(t)
	intentPaths, err := filepath.Glob(p.GetPath(pairtest.A, "metadata/volumes/*.intent"))
	require.NoError(t, err)
	volumes := p.a.getStatus().Volumes
	storedImages := p.storeChecksums(volumes)
	primary := p.a
	for _, id := range test.powerLossNodes {
		primary = p.losePowerUnderLoad(id)
	}
	secondary := p.getNodes()[primary.id.Peer()]
	vm := primary.startVM("linux", writerScript)
	waitForWrite(t, vm)
	guests := primary.startLoad(2, "--reconnect", "--any-initial-data", "--protocol", string(cmp.Or(test.protocol, client.VhostUser)))
	waitForProgress := func() {
		waitForWrite(t, vm)
		guests.WaitForSeconds(1)
	}

	p.Executable = pairtest.GetExecutable()
	p.StopWitness(test.signal)
	p.StartWitness()
	waitForProgress()
	if len(test.powerLossNodes) == 0 {
		// After a restart of the whole witness, the primary needs its peer to confirm the record.
		p.waitForSync()
		secondary.stop(test.signal)
	}
	p.AwaitDegraded(primary.id)
	if !test.isDegraded {
		secondary.start()
		requireMixedVersions(t, p, secondary)
	}
	waitForProgress()
	primary.stop(test.signal)
	if len(intentPaths) > 0 && test.signal == syscall.SIGKILL {
		p.unverifiedBlocks = p.collectChangedBlocks(volumes, storedImages) // A crash of format 1 leaves no checksum of the last writes.
	}
	primary.start()
	waitForProgress()
	if test.isDegraded {
		secondary.start()
	}
	require.Same(t, primary, p.waitForSync(), "the VMs' node changed")
	waitForProgress()

	result := guests.Finish()
	require.Zero(t, result.Restarts)
	t.Logf("longest stall: %.0f ms for the simulated guests, %v for Linux in QEMU", result.LongestStallMs, stopWriter(t, vm))
	p.requireIdenticalCopies()
	secondary.checkExt4("linux")
	requireNoDowngrade(t, p, secondary)
}

// storeChecksums restarts both nodes cleanly, and returns the content of each volume that their stored checksums describe.
func (p *pair) storeChecksums(volumes []admin.Volume) map[string]string {
	p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
	p.MakePrimary(pairtest.A)
	images := map[string]string{}
	for _, volume := range volumes {
		images[volume.Name] = pairtest.ReadText(p.a.getImagePath(volume))
	}
	return images
}

// collectChangedBlocks returns the blocks of each volume in which either node's image differs from storedImages.
func (p *pair) collectChangedBlocks(volumes []admin.Volume, storedImages map[string]string) map[string]*rangeset.Set {
	changed := map[string]*rangeset.Set{}
	for _, volume := range volumes {
		changed[volume.Name] = &rangeset.Set{}
		for _, n := range p.getNodes() {
			image := pairtest.ReadText(n.getImagePath(volume))
			for offset := 0; offset < len(image); offset += block.Size {
				if image[offset:][:block.Size] != storedImages[volume.Name][offset:][:block.Size] {
					changed[volume.Name].Add(rangeset.Range{First: int64(offset / block.Size), Count: 1})
				}
			}
		}
	}
	return changed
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
func requireNoDowngrade(t *testing.T, p *pair, n *node) {
	n.stop(syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(t.Context(), pairtest.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, *oldProgram, "node", "--config", p.GetPath(n.id, "node.toml")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "written by a newer twindisk")
	n.start()
	p.requireIdenticalCopies()
}

// startEarlierRelease returns a pair with the sparse volumes vm00 and linux, and with vm01 on named files.
func startEarlierRelease(t *testing.T) *pair {
	p := &pair{Pair: pairtest.StartRelease(t, *oldProgram), t: t}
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
	// The file system has not allocated these blocks. Their data gets stored checksums, and so excuses no report.
	p.WriteVolume(pairtest.A, "linux", 49*mib, pairtest.GenerateData(1, 4*mib))
	require.Same(t, p.a, p.waitForSync())
	return p
}
