package forwarding_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/campaign"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

const writerCount = 8

// checkedGuest rewrites writerCount blocks without end. Each must hold its latest version before and after each write.
type checkedGuest struct {
	writeCount atomic.Int64
	stop       func()
}

func generateVersion(index, version int) []byte {
	if version == 0 {
		return make([]byte, block.Size)
	}
	return pairtest.GenerateData(uint64(version*writerCount+index), block.Size)
}

func (f fixture) startCheckedGuest(target client.Target) *checkedGuest {
	disk, g := f.openDisk(target, client.Options{ReconnectTimeout: pairtest.WaitTimeout}), &checkedGuest{}
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	g.stop = func() { cancel(); writers.Wait() }
	f.t.Cleanup(g.stop)
	for index := range writerCount {
		writers.Go(func() {
			offset, data := int64(index*block.Size), make([]byte, block.Size)
			for version := 0; ctx.Err() == nil; version++ {
				err := disk.Read(f.t.Context(), offset, data)
				if err == nil && !bytes.Equal(data, generateVersion(index, version)) {
					err = fmt.Errorf("block %d of %s does not hold version %d", index, target.Export, version)
				}
				if err == nil {
					err = disk.Write(f.t.Context(), offset, generateVersion(index, version+1))
				}
				if f.t.Context().Err() != nil || !assert.NoError(f.t, err) {
					return
				}
				g.writeCount.Add(1)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return g
}

func (f fixture) waitForWrites(guests ...*checkedGuest) {
	f.t.Helper()
	for _, g := range guests {
		expectedCount := g.writeCount.Load() + 2*writerCount
		f.WaitUntil("a guest writes", func() bool { return g.writeCount.Load() >= expectedCount || f.t.Failed() })
	}
}

func (f fixture) signalNode(node block.NodeID, signal syscall.Signal) {
	require.NoError(f.t, syscall.Kill(pairtest.ReadPID(f.t, f.GetPath(node, "node.pid")), signal))
}

// waitUntilStopped follows SIGSTOP, after which the threads run until one of them has handled it.
func (f fixture) waitUntilStopped(node block.NodeID) {
	pattern := fmt.Sprintf("/proc/%d/task/*/stat", pairtest.ReadPID(f.t, f.GetPath(node, "node.pid")))
	isRunning := func(path string) bool { return !strings.Contains(pairtest.ReadText(path), ") T ") }
	f.WaitUntil("all threads of the node have stopped", func() bool {
		paths, err := filepath.Glob(pattern)
		return err == nil && len(paths) > 0 && !slices.ContainsFunc(paths, isRunning)
	})
}

func (f fixture) countLogLines(node block.NodeID, text string) int {
	return strings.Count(pairtest.ReadText(f.GetPath(node, "node.log")), text)
}

// Each step is the first line with its text in the log of the former or the new primary. Slow disks lengthen the steps.
func TestGuestsOnBothNodesOutlastAFaultAtEachStepOfARoleChange(t *testing.T) {
	const peerTimeout = time.Second
	steps := []struct {
		isOnFormer bool
		text       string
	}{
		{true, "command=switchover"}, {true, "swapping the witness record"}, {true, "this node is the secondary"},
		{false, "new term"}, {false, "connected to the peer"}, {false, "this node serves as the primary"},
	}
	kill := func(f fixture, node block.NodeID) {
		f.StopNodes(syscall.SIGKILL, node)
		f.StartNodes(node)
	}
	pause := func(f fixture, node block.NodeID) {
		f.signalNode(node, syscall.SIGSTOP)
		time.Sleep(peerTimeout * 3 / 2)
		f.signalNode(node, syscall.SIGCONT)
	}
	for name, inject := range map[string]func(f fixture, former block.NodeID, proxies []*campaign.Proxy){
		"kill former":  func(f fixture, former block.NodeID, _ []*campaign.Proxy) { kill(f, former) },
		"kill new":     func(f fixture, former block.NodeID, _ []*campaign.Proxy) { kill(f, former.Peer()) },
		"pause former": func(f fixture, former block.NodeID, _ []*campaign.Proxy) { pause(f, former) },
		"pause new":    func(f fixture, former block.NodeID, _ []*campaign.Proxy) { pause(f, former.Peer()) },
		"cut": func(_ fixture, _ block.NodeID, proxies []*campaign.Proxy) {
			for _, isBlocked := range []bool{true, false} {
				for _, proxy := range proxies {
					proxy.SetBlocked(campaign.ToTarget, isBlocked)
					proxy.SetBlocked(campaign.FromTarget, isBlocked)
				}
				if isBlocked {
					time.Sleep(peerTimeout * 3 / 2)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var proxies []*campaign.Proxy
			f := startFixture(t, 2, func(node *config.Node) {
				proxy, err := campaign.StartProxy(campaign.Address{Network: "tcp", Address: "127.0.0.1:0"}, campaign.Address{Network: "tcp", Address: node.PeerAddress})
				require.NoError(t, err)
				t.Cleanup(proxy.Close)
				proxies, node.PeerAddress, node.PeerTimeout = append(proxies, proxy), proxy.GetAddress(), peerTimeout
			})
			first := f.startCheckedGuest(f.getTarget(nodeA, client.VhostUser, "vm00"))
			f.MakePrimary(nodeB)
			second := f.startCheckedGuest(f.attachVolume(nodeB, "vm01"))
			for _, step := range steps {
				former := f.AwaitInSync()
				watched := map[bool]block.NodeID{true: former, false: former.Peer()}[step.isOnFormer]
				lineCount := f.countLogLines(watched, step.text)
				f.setDiskFault(watched, powerloss.SlowDisk)
				command, hasEnded := f.StartCommand(former, "switchover", "--role-only"), new(atomic.Bool)
				go func() { command.AwaitExitCode(); hasEnded.Store(true) }()
				f.WaitUntil(step.text, func() bool { return f.countLogLines(watched, step.text) > lineCount || hasEnded.Load() })
				inject(f, former, proxies)
				f.setDiskFault(watched, "")
				f.WaitUntil("the command has ended", hasEnded.Load)
				f.waitForWrites(first, second)
			}
			first.stop()
			second.stop()
			f.StopInSync()
			f.RequireIdentical("vm00", "vm01")
		})
	}
}

// The stale write waits in the paused node, which either forwards or has been the primary.
func TestReplacedClientNeverWritesAgain(t *testing.T) {
	for _, isForwarded := range []bool{false, true} {
		t.Run(fmt.Sprint("forwarded=", isForwarded), func(t *testing.T) {
			f := startFixture(t, 1, func(node *config.Node) { node.TakeoverTimeout = 4 * time.Second })
			stale := f.openDisk(f.getTarget(nodeA, client.VhostUser, "vm00"), client.Options{})
			if f.writeData(stale, 1); isForwarded {
				f.moveRole(nodeB)
			}
			f.signalNode(nodeA, syscall.SIGSTOP)
			f.waitUntilStopped(nodeA)
			done := make(chan error, 1)
			go func() { done <- stale.Write(t.Context(), 512, make([]byte, 4096)) }()
			var successor *client.Disk
			f.WaitUntil("node b admits another VM", func() bool {
				var err error
				successor, err = client.Open(f.getTarget(nodeB, client.VhostUser, "vm00"), client.Options{})
				return err == nil
			})
			data := f.writeData(successor, 2)
			successor.Close()
			f.signalNode(nodeA, syscall.SIGCONT)
			require.Error(t, <-done)
			f.MakePrimary(nodeA)
			require.Error(t, stale.Write(t.Context(), 512, make([]byte, 4096)))
			f.RequireContent(nodeA, "vm00", 512, data)
		})
	}
}
