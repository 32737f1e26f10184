package operations_test

import (
	"encoding/json"
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/provision"
	"twindisk/internal/witness/fleet"
	"twindisk/test/pairtest"
)

func TestFleetVolumesFollowsTheCatalogAndThePrimary(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	findVolumes := func(pattern string) (volumes []fleet.Volume, exitCode int) {
		command := exec.Command(p.Executable, "fleet", "volumes", pattern, "--json", "--config", provision.Fleet(p.Directory).OperatorConfigPath())
		output, _ := command.Output() // The exit code holds the result.
		var report fleet.VolumeReport
		require.NoError(t, json.Unmarshal(output, &report))
		return report.Volumes, command.ProcessState.ExitCode()
	}
	p.RunCommand(pairtest.A, 0, "volume", "create", "web", "--size", "2M", "--sparse")
	p.MakePrimary(pairtest.B)
	host, _, err := net.SplitHostPort(p.GetStatus(pairtest.A).PeerAddress)
	require.NoError(t, err)
	p.WaitUntil("the volume is listed", func() bool {
		volumes, exitCode := findVolumes("w*")
		return exitCode == 0 && len(volumes) == 1 && volumes[0].Pair == "pair0" && volumes[0].Size == 2<<20 &&
			*volumes[0].Primary == pairtest.B && volumes[0].PrimaryAddress == host
	})
	p.RunCommand(pairtest.B, 0, "volume", "delete", "web")
	p.WaitUntil("the volume is no longer listed", func() bool {
		_, exitCode := findVolumes("web")
		return exitCode == 1
	})
}
