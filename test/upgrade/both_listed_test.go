package upgrade

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// The primary may apply a write that the stopping secondary has rejected. No witness excludes either node.
func TestListedNodesStopUnderLoad(t *testing.T) {
	t.Parallel()
	for _, first := range pairtest.Nodes {
		t.Run("node "+first.String()+" first", func(t *testing.T) {
			t.Parallel()
			previous := pairtest.BuildRelease(t, 4)
			p := pairtest.StartRelease(t, previous)
			p.RunCommand(pairtest.A, 0, "volume", "create", "vm", "--size", "4MiB")
			p.MakePrimary(pairtest.A)
			disk := p.OpenDisk(pairtest.A, "vm")
			defer disk.Close()
			for index := range int64(8) {
				go func() {
					var err error
					for seed := uint64(0); err == nil; seed++ {
						err = disk.Write(t.Context(), index*block.Size, pairtest.GenerateData(seed, block.Size))
					}
				}()
			}
			p.StopWitness(syscall.SIGTERM)
			p.StopNodes(syscall.SIGTERM, first)
			p.StopNodes(syscall.SIGTERM, first.Peer())

			p.Executable = pairtest.GetExecutable()
			p.StartWitness()
			p.SetSmallLog(true, pairtest.Nodes...)
			if command := p.StartCommand(pairtest.A, "convert"); command.AwaitExitCode() != 0 {
				require.Contains(t, command.ErrorOutput.String(), "the peer may lack its last writes")
				p.Executable = previous
				p.SetSmallLog(false, pairtest.Nodes...)
				p.StartNodes(pairtest.Nodes...)
				p.MakePrimary(pairtest.A)
				p.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
				p.Executable = pairtest.GetExecutable()
				p.SetSmallLog(true, pairtest.Nodes...)
			}
			p.StartNodes(pairtest.Nodes...)
			p.RunScan(p.AwaitInSync(), 0, "verify", "run")
			p.RequireIdentical("vm")
			require.Empty(t, p.ListReports(pairtest.A))
		})
	}
}
