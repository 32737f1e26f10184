package chains_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

var seedCount = flag.Uint64("seeds", 1, "the `number` of seeds of TestChainsUnderFaults")

// fault happens between two backups.
type fault struct {
	name string
	// mayNeedFull permits a full backup. After any other fault, the pair must still know the changes.
	mayNeedFull bool
	inject      func(f *fixture)
}

var faults = []fault{
	{"growth", false, (*fixture).growVolume},
	{"growth while degraded", false, func(f *fixture) {
		f.excludeSecondary()
		f.growVolume()
		f.changeVolumes()
		f.StartNodes(f.primary.Peer())
		f.switchOver()
	}},
	{"backup while degraded", false, func(f *fixture) {
		f.excludeSecondary()
		f.changeVolumes()
		f.createBackup()
		f.changeVolumes()
		f.StartNodes(f.primary.Peer())
		f.switchOver()
	}},
	{"kill of the primary", false, func(f *fixture) { f.RestartNodes(syscall.SIGKILL, f.primary) }},
	{"power loss of both", false, func(f *fixture) {
		f.KillNodes(nodeA, nodeB)
		f.LosePower(f.random.Uint64(), nodeA, nodeB)
		f.StartNodes(nodeA, nodeB)
	}},
	{"failover during a backup", false, func(f *fixture) {
		command := f.startSlowBackup()
		f.KillNodes(f.primary)
		f.LosePower(f.random.Uint64(), f.primary)
		require.NoError(f.t, command.Process.Signal(syscall.SIGTERM))
		require.Equal(f.t, 2, command.AwaitExitCode())
		f.primary = f.primary.Peer()
		f.AwaitDegraded(f.primary)
		f.changeVolumes()
		f.StartNodes(f.primary.Peer())
		f.switchOver()
	}},
	{"killed backup", false, func(f *fixture) {
		command := f.startSlowBackup()
		f.changeVolumes()
		require.NoError(f.t, command.Process.Kill())
		command.AwaitExitCode()
	}},
	{"rollback", false, func(f *fixture) {
		contents, backupTime := f.copyContents(), f.createBackup().Time
		f.changeVolumes()
		f.createBackup()
		f.restore(backupTime, "--in-place")
		f.contents = contents
	}},
	{"replaced disk", false, func(f *fixture) {
		f.excludeSecondary()
		f.LosePower(0, f.primary.Peer())
		for _, name := range []string{"volumes", "metadata"} {
			require.NoError(f.t, os.RemoveAll(f.GetPath(f.primary.Peer(), name)))
		}
		f.StartNodes(f.primary.Peer())
		f.switchOver()
	}},
	// The promoted node has the bitmap of a backup, and lacks the writes that the next one holds.
	{"forced promotion", true, func(f *fixture) {
		f.excludeSecondary()
		contents := f.copyContents()
		f.changeVolumes()
		f.createBackup()
		f.StopNodes(syscall.SIGTERM, f.primary)
		f.primary, f.contents = f.primary.Peer(), contents
		f.StartNodes(f.primary)
		f.WaitUntil("the node is promoted", func() bool {
			return f.tryCommand(f.primary, "promote", "--force", "--yes")
		})
		f.StartNodes(f.primary.Peer())
		f.WaitUntil("its peer rejoins", func() bool {
			_, isInSync := f.IsInSync()
			return isInSync || f.tryCommand(f.primary.Peer(), "rejoin", "--discard-local-writes", "--yes")
		})
	}},
	{"recreated volume", true, func(f *fixture) {
		f.RunCommand(f.primary, 0, "volume", "delete", "vm01")
		f.RunCommand(f.primary, 0, "volume", "create", "vm01", "--size", "512K")
		f.contents["vm01"] = make([]byte, 512<<10)
	}},
}

func (f *fixture) tryCommand(node block.NodeID, arguments ...string) bool {
	return f.StartCommand(node, arguments...).AwaitExitCode() == 0
}

func (f *fixture) growVolume() {
	for _, name := range []string{"vm00", "vm01"} {
		f.contents[name] = append(f.contents[name], make([]byte, (1+f.random.IntN(100))*block.Size)...)
		f.RunCommand(f.primary, 0, "volume", "resize", name, "--size", fmt.Sprint(len(f.contents[name])))
	}
}

func (f *fixture) excludeSecondary() {
	f.StopNodes(syscall.SIGTERM, f.primary.Peer())
	f.AwaitDegraded(f.primary)
}

func (f *fixture) switchOver() {
	f.primary = f.primary.Peer()
	f.MakePrimary(f.primary)
}

// Each seed has all faults in a random order, in three chains that run in parallel.
func TestChainsUnderFaults(t *testing.T) {
	t.Parallel()
	const chainCount = 3
	for seed := range *seedCount {
		order := rand.New(rand.NewPCG(seed, 1)).Perm(len(faults))
		for chain := range chainCount {
			t.Run(fmt.Sprintf("%d-%d", seed, chain), func(t *testing.T) {
				f := startFixture(t, seed*chainCount+uint64(chain))
				f.createBackup()
				for index := chain; index < len(order); index += chainCount {
					f.runFault(faults[order[index]])
				}
				f.restore("--suffix", "-restored")
				f.requireVolumes("-restored", f.contents)
				f.RunCommand(f.primary, 0, "backup", "verify", f.directory)
			})
		}
	}
}

func (f *fixture) runFault(next fault) {
	f.t.Log(next.name)
	f.changeVolumes()
	next.inject(f)
	f.primary = f.AwaitInSync()
	f.changeVolumes()
	f.requireVolumes("", f.contents)
	for _, volume := range f.createBackup().Volumes {
		require.True(f.t, next.mayNeedFull || volume.FullReason == "", "a full backup: %s", volume.FullReason)
	}
	f.requireNoLeftovers()
}
