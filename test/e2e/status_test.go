package e2e_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

// waitForFirstProblem waits until `status --check` exits with 1, and its first problem starts with prefix.
func (n *node) waitForFirstProblem(prefix string) {
	n.t.Helper()
	pairtest.WaitUntil(n.t, "the first problem of node "+n.id.String()+" starts with "+prefix, func() bool {
		command, status := n.pair.StartCommand(n.id, "status", "--check", "--json"), admin.Status{}
		exitCode := command.AwaitExitCode()
		require.NotEqual(n.t, 2, exitCode, "%s", &command.Output)
		require.NoError(n.t, json.Unmarshal(command.Output.Bytes(), &status))
		return exitCode == 1 && len(status.Problems) > 0 && strings.HasPrefix(status.Problems[0], prefix)
	})
}

// waitUntilHealthy waits until `status --check` exits with 0 on both nodes.
func (p *pair) waitUntilHealthy() {
	p.t.Helper()
	for _, n := range p.getNodes() {
		p.WaitUntil("node "+n.id.String()+" has no problem", func() bool { return p.StartCommand(n.id, "status", "--check").AwaitExitCode() == 0 })
	}
}

// runForEachRole passes the node of each role as faulty, on a pair whose data directories are small ext4 file systems.
func runForEachRole(t *testing.T, run func(t *testing.T, p *pair, faulty, healthy *node)) {
	for index, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Options{Volumes: 1, Configure: func(settings *config.Node) {
				enableTakeover(settings)
				settings.DataDirectory, settings.DiskTimeout = mountSmallFileSystem(t, "ext4"), 5*time.Second
			}})
			p.MakePrimary(p.a.id)
			run(t, p, p.getNodes()[index], p.getNodes()[1-index])
		})
	}
}

func TestStatusNamesFrozenDisk(t *testing.T) {
	t.Parallel()
	runForEachRole(t, func(t *testing.T, p *pair, faulty, healthy *node) {
		d := p.a.openNBD("vm00")
		runCommand(t, "/sbin/fsfreeze", "--freeze", faulty.settings.DataDirectory)
		unfreeze := sync.OnceFunc(func() { runCommand(t, "/sbin/fsfreeze", "--unfreeze", faulty.settings.DataDirectory) })
		defer unfreeze()
		d.submit(client.Request{Op: client.OpWrite, Data: pairtest.GenerateData(1, 4*kib)})
		p.AwaitDegraded(healthy.id)
		// The faulty node then tries to store the new term.
		term := fmt.Sprintf(", term %d\n", healthy.getStatus().Term)
		p.WaitUntil("the faulty node learns of its exclusion", func() bool { return strings.Contains(faulty.runCommand("status"), term) })
		faulty.waitForFirstProblem("this node's disk has made no progress")
		healthy.waitForFirstProblem("node " + faulty.id.String() + "'s disk has stopped responding")
		unfreeze()
		p.waitUntilHealthy()
	})
}

func TestStatusNamesFullDisk(t *testing.T) {
	t.Parallel()
	runForEachRole(t, func(t *testing.T, p *pair, faulty, healthy *node) {
		faulty.fillDisk()
		data := pairtest.GenerateData(1, 8*mib)
		d := p.a.openNBD("vm00")
		d.writeAndFlush(0, data)
		p.AwaitDegraded(healthy.id)
		faulty.waitForFirstProblem("this node's disk is full")
		healthy.waitForFirstProblem("node " + faulty.id.String() + "'s disk is full")
		// The guest frees the space, although the file system of the faulty node stays full.
		require.NoError(t, d.Discard(t.Context(), 0, 64*mib))
		p.waitForSync()
		p.requireIdenticalCopies()
	})
}

func TestStatusNamesUnrepairedDivergence(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	p.WriteVolume(p.a.id, "vm00", 0, pairtest.GenerateData(1, 4*kib))
	for _, n := range p.getNodes() {
		p.WriteImage(n.settings.ImagePath("vm00"), 0, pairtest.GenerateData(2+uint64(n.id), 4*kib))
	}
	p.RunCommand(p.a.id, 1, "verify", "run")
	for _, n := range p.getNodes() {
		n.waitForFirstProblem("the copies differ")
	}
}

func TestThickVolumeStaysAllocatedAfterDiscard(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{})
	p.a.runCommand("volume", "create", "thick", "--size", "16M")
	d := p.a.openNBD("thick")
	d.writeAndFlush(0, pairtest.GenerateData(1, 4*mib))
	require.NoError(t, d.Discard(t.Context(), 0, 16*mib))
	d.requireContent(0, make([]byte, 4*mib))
	for _, n := range p.getNodes() {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(filepath.Join(n.settings.VolumeDirectory(), "thick.img"), &status))
		require.GreaterOrEqual(t, status.Blocks*512, int64(16*mib))
	}
	p.requireIdenticalCopies()
}
