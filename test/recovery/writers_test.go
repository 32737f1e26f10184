package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/tools/cluster"
	"twindisk/test/campaign"
	"twindisk/test/pairtest"
)

// The tests in this file are the incidents that could give a volume two writers.

const smallVolumeSize = 8 * mib

// proxiedPair is a pair whose nodes dial their peer and the witness through proxies.
type proxiedPair struct {
	*pairtest.Pair
	peerProxies, witnessProxies [2]*campaign.Proxy
}

func startProxiedPair(t *testing.T) *proxiedPair {
	p := &proxiedPair{}
	// The proxy has the IP address of its target, which the witness's certificate names.
	startProxy := func(target string) *campaign.Proxy {
		host, _, _ := strings.Cut(target, ":")
		proxy, err := campaign.StartProxy(campaign.Address{Network: "tcp", Address: host + ":0"}, campaign.Address{Network: "tcp", Address: target})
		require.NoError(t, err)
		t.Cleanup(proxy.Close)
		return proxy
	}
	p.Pair = pairtest.Start(t, 1, smallVolumeSize, func(settings *config.Node) {
		node := settings.Node
		p.peerProxies[node], p.witnessProxies[node] = startProxy(settings.PeerAddress), startProxy(settings.Witness.ListAddresses()[0])
		settings.PeerAddress, settings.Witness.Endpoints = p.peerProxies[node].GetAddress(), []string{p.witnessProxies[node].GetAddress()}
	})
	return p
}

// setCut silently drops what the proxies receive, or ends that.
func setCut(isCut bool, proxies ...*campaign.Proxy) {
	for _, proxy := range proxies {
		if !isCut {
			proxy.Reset()
		}
		proxy.SetBlocked(campaign.ToTarget, isCut)
		proxy.SetBlocked(campaign.FromTarget, isCut)
	}
}

// writeVersion writes and flushes blocks of vm00, and returns them.
func writeVersion(p *pairtest.Pair, node block.NodeID, firstIndex, count int, version string) []byte {
	data := generateBlocks("vm00", firstIndex, count, version)
	p.WriteVolume(node, "vm00", int64(firstIndex)*block.Size, data)
	return data
}

func TestCloneOfSurvivorIsRefused(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, smallVolumeSize)
	p.StopNodes(syscall.SIGTERM, nodeB)
	writeVersion(p, nodeA, 0, 100, "before")

	// The copy includes the volatile directory, by which a restarted daemon proves itself.
	directory := filepath.Join(pairtest.CreateDirectory(t), "clone")
	processID := pairtest.ReadPID(t, p.GetPath(nodeA, "node.pid"))
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	runProgram(t, "cp", "-a", p.GetPath(nodeA, ""), directory)
	require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	configPath := filepath.Join(directory, "node.toml")
	settings, err := config.LoadNode(configPath)
	require.NoError(t, err)
	addresses, err := cluster.ChooseAddresses(1)
	require.NoError(t, err)
	settings.ListenAddress = addresses[0]
	require.NoError(t, config.Save(configPath, settings))
	clone, err := cluster.StartNode(p.Executable, configPath)
	require.NoError(t, err)
	stopClone := func() { _ = clone.Kill(); <-clone.Exited } // Kill fails only if the process has ended.
	defer stopClone()

	service, answerCount := rpc.NewClient(settings.ControlSocketPath()), 0
	var expected []byte
	require.False(t, pollUntil(refusalDuration, func() bool {
		expected = writeVersion(p, nodeA, 0, 1, "after")
		status, err := service.GetStatus(t.Context())
		if err == nil && status.WitnessReachable {
			answerCount++
		}
		return status.Serving
	}), "the clone serves beside the original")
	require.Positive(t, answerCount, "the clone never reached the witness: %s", pairtest.ReadText(clone.LogPath))

	stopClone()
	p.StartNodes(nodeB)
	p.MakePrimary(nodeB)
	p.RequireContent(nodeB, "vm00", 0, expected)
}

func TestWitnessIsRestoredToBeforeAnExclusion(t *testing.T) {
	t.Parallel()
	for name, isSurvivorKilled := range map[string]bool{"survivor is cut off": false, "survivor is down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startProxiedPair(t)
			writeVersion(p.Pair, nodeA, 0, 100, "old")
			p.AwaitInSync()
			// Node b sees no state of the witness that is newer than the backup.
			setCut(true, p.witnessProxies[nodeB])
			directory, backupDirectory := p.ListWitnessDirectories()[0], filepath.Join(t.TempDir(), "backup")
			processID := pairtest.ReadPID(t, filepath.Join(directory, "witness.pid"))
			require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
			runProgram(t, "cp", "-a", "--sparse=always", directory, backupDirectory)
			require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
			setCut(true, p.peerProxies[:]...)
			p.AwaitDegraded(nodeA)
			expected := writeVersion(p.Pair, nodeA, 0, 100, "new")

			if setCut(true, p.witnessProxies[nodeA]); isSurvivorKilled {
				p.KillNodes(nodeA)
			}
			p.StopWitness(syscall.SIGKILL)
			require.NoError(t, os.RemoveAll(directory))
			runProgram(t, "mv", backupDirectory, directory)
			p.StartWitness()
			setCut(false, p.witnessProxies[nodeB])
			p.WaitUntil("node b reaches the witness", func() bool { return p.GetStatus(nodeB).WitnessReachable })
			require.False(t, pollUntil(refusalDuration, func() bool { return p.GetStatus(nodeB).Serving }), "node b serves without the newest writes")

			if setCut(false, p.witnessProxies[nodeA], p.peerProxies[nodeA], p.peerProxies[nodeB]); isSurvivorKilled {
				p.StartNodes(nodeA)
			}
			requireWait(t, p.Pair, nodeA, "twindisk confirm-pair") // The lease has expired during the refusal.
			p.RunCommand(nodeA, 0, "confirm-pair")
			p.RequireContent(p.AwaitInSync(), "vm00", 0, expected)
			p.RequireIdentical("vm00")
		})
	}
}

func TestPromotionIsRefusedWhilePrimaryReportsToWitness(t *testing.T) {
	t.Parallel()
	p := startProxiedPair(t)
	setCut(true, p.peerProxies[:]...)
	p.AwaitDegraded(nodeA)
	writeVersion(p.Pair, nodeA, 0, 100, "before")
	var problems string
	p.WaitUntil("node b says that node a serves", func() bool {
		problems = strings.Join(p.GetStatus(nodeB).Problems, "\n")
		return strings.Contains(problems, "node a serves")
	})
	require.NotContains(t, problems, "promote --force")
	p.RequireRefusal(nodeB, "node a", "promote", "--force", "--yes")
	require.False(t, p.GetStatus(nodeB).Serving)

	expected := writeVersion(p.Pair, nodeA, 0, 100, "after")
	setCut(false, p.peerProxies[:]...)
	require.Equal(t, nodeA, p.AwaitInSync())
	p.RequireContent(nodeA, "vm00", 0, expected)
	p.RequireIdentical("vm00")
}

func TestForcedPromotionReportsEveryBlockThatRejoinDiscards(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isEmpty bool
		signal  syscall.Signal
	}{
		"stale node after a crash": {false, syscall.SIGKILL},
		"stale node after a stop":  {false, syscall.SIGTERM},
		"empty node after a stop":  {true, syscall.SIGTERM},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, smallVolumeSize)
			writeVersion(p, nodeA, 0, 1000, "mirrored")
			time.Sleep(6 * time.Second) // After two checkpoints, no list of recent writes has these blocks.
			p.StopNodes(syscall.SIGTERM, nodeB)
			writeVersion(p, nodeA, 1500, 100, "only-a")
			p.WaitUntil("the image of node a has the logged writes", func() bool {
				return bytes.Contains(readFile(t, p.GetImagePath(nodeA, "vm00")), generateBlocks("vm00", 1500, 100, "only-a"))
			})
			p.StopNodes(test.signal, nodeA)
			before := readFile(t, p.GetImagePath(nodeA, "vm00"))
			if test.isEmpty {
				p.LosePower(0, nodeB)
				runProgram(t, "rm", "-r", p.GetPath(nodeB, "metadata"), p.GetPath(nodeB, "volumes"))
			}
			p.StartNodes(nodeB)
			require.True(t, pollUntil(pairtest.WaitTimeout, func() bool {
				return p.StartCommand(nodeB, "promote", "--force", "--yes").AwaitExitCode() == 0
			}), "the promotion is still refused after the lease of node a has expired")
			if !test.isEmpty {
				writeVersion(p, nodeB, 10, 10, "only-b")
			}

			p.StartNodes(nodeA)
			p.WaitUntil("node a advises a rejoin and has reports", func() bool {
				return strings.Contains(strings.Join(p.GetStatus(nodeA).Problems, "\n"), "rejoin") && len(p.ListReports(nodeA)) > 0
			})
			reported := listReportedBlocks(p.ListReports(nodeA))
			require.True(t, bytes.Equal(before, readFile(t, p.GetImagePath(nodeA, "vm00"))), "node a's image changed before the rejoin")
			p.RunCommand(nodeA, 0, "rejoin", "--discard-local-writes", "--yes")
			require.Equal(t, nodeB, p.AwaitInSync())

			after := append(readFile(t, p.GetImagePath(nodeA, "vm00")), make([]byte, smallVolumeSize)...)
			for index := range smallVolumeSize / block.Size {
				// Node b's own guests have replaced blocks 10 to 19, which both nodes held.
				if (test.isEmpty || index < 10 || index >= 20) && !bytes.Equal(getBlock(before, index), getBlock(after, index)) {
					require.True(t, reported[blockID{"vm00", index}], "rejoin discarded block %d, which no report listed", index)
				}
			}
			require.True(t, reported[blockID{"vm00", 1500}])
			t.Logf("%d blocks were reported", len(reported))
		})
	}
}
