package e2e_test

import (
	"flag"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

var oldProgram = flag.String("old-program", "", "the twindisk program of the earlier release, for TestUpgradeFromEarlierRelease")

// TestUpgradeFromEarlierRelease follows the changelog's steps under a Linux guest and simulated guests, which never restart.
func TestUpgradeFromEarlierRelease(t *testing.T) {
	if *oldProgram == "" {
		t.Skip("it needs -old-program")
	}
	for name, test := range map[string]struct {
		// isDegraded keeps node b stopped until node a has been upgraded.
		isDegraded bool
		signal     syscall.Signal
	}{
		"in sync":                 {false, syscall.SIGTERM},
		"degraded":                {true, syscall.SIGTERM},
		"after a crash":           {false, syscall.SIGKILL},
		"degraded, after a crash": {true, syscall.SIGKILL},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startEarlierRelease(t)
			vm := p.a.startVM("linux", writerScript)
			waitForWrite(t, vm)
			guests := p.a.startLoad(2, "--reconnect")
			waitForProgress := func() {
				waitForWrite(t, vm)
				guests.WaitForSeconds(1)
			}

			p.Executable = pairtest.GetExecutable()
			p.StopWitness(test.signal)
			p.StartWitness()
			waitForProgress()
			p.b.stop(test.signal)
			p.AwaitDegraded(pairtest.A)
			if !test.isDegraded {
				p.b.start()
			}
			waitForProgress()
			p.a.stop(test.signal)
			p.a.start()
			waitForProgress()
			if test.isDegraded {
				p.b.start()
			}
			require.Same(t, p.a, p.waitForSync(), "the VMs' node changed")
			waitForProgress()

			result := guests.Finish()
			require.Zero(t, result.Restarts)
			t.Logf("longest stall: %.0f ms for the simulated guests, %v for Linux in QEMU", result.LongestStallMs, stopWriter(t, vm))
			p.requireIdenticalCopies()
			p.b.checkExt4("linux")
		})
	}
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
	require.Same(t, p.a, p.waitForSync())
	return p
}
