package api_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

func TestDefinitionsReachANodeThatWasAway(t *testing.T) {
	t.Parallel()
	f := startFixtureWithTemplate(t)
	directory := f.LoadConfig(nodeB).VMDirectory
	define := func(name, volume string) []string {
		return []string{"vms", "define", name, "small.args", volume, "--set", "mac=52:54:00:00:00:01"}
	}
	f.RunCommand(nodeA, 0, "volume", "create", "root", "--size", "1M")
	f.RequireRefusal(nodeA, `volume "missing" does not exist`, define("old", "missing")...)
	f.RequireRefusal(nodeA, "takes [{{mac}} {{name}} {{volume0}}]", "vms", "define", "old", "small.args", "root")
	f.RequireRefusal(nodeB, "is the secondary", define("old", "root")...)
	f.RunCommand(nodeA, 0, define("old", "root")...)
	f.RequireRefusal(nodeA, "has another definition", "vms", "define", "old", "small.args", "root", "--set", "mac=52:54:00:00:00:02")
	f.WaitUntil("node b has the definition", func() bool {
		return strings.Contains(pairtest.ReadText(directory+"/old.args"), f.GetStatus(nodeA).Volumes[0].QualifiedName+".sock")
	})

	f.StopNodes(syscall.SIGTERM, nodeB)
	f.AwaitDegraded(nodeA)
	f.RunCommand(nodeA, 0, "vms", "undefine", "old")
	f.RunCommand(nodeA, 0, define("web", "root")...)
	f.RestartSoleNode(nodeA)
	f.StartNodes(nodeB)
	f.MakePrimary(nodeB)
	f.WaitUntil("both nodes have only the new VM, which is stopped", func() bool {
		vms := f.GetStatus(nodeB).VMs
		return len(vms) == 1 && vms[0] == admin.VMStatus{Name: "web", State: admin.VMStopped, IsDefined: true}
	})
	f.RunCommand(nodeB, 0, "vms", "start", "web")
	f.RequireRefusal(nodeB, "run `twindisk vms stop` for it first", "vms", "undefine", "web")
	require.NoFileExists(t, directory+"/old.args")

	f.RunCommand(nodeB, 0, "vms", "stop", "web")
	for _, node := range pairtest.Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(f.LoadConfig(node).VMDirectory, "own.args"), []byte("false"), 0o600))
	}
	f.RunCommand(nodeB, 0, "vms", "stop", "own")
	f.RequireRefusal(nodeB, "remove its file on both nodes first", "vms", "undefine", "own")
	for _, node := range pairtest.Nodes {
		require.NoError(t, os.Remove(filepath.Join(f.LoadConfig(node).VMDirectory, "own.args")))
	}
	require.Contains(t, pairtest.ReadText(f.GetPath(nodeB, "metadata/catalog")), `"stopped_vms":["own","web"]`)
	f.RunCommand(nodeB, 0, "vms", "undefine", "own")
	require.Contains(t, pairtest.ReadText(f.GetPath(nodeB, "metadata/catalog")), `"stopped_vms":["web"]`)

	require.NoError(t, os.Remove(filepath.Join(f.LoadConfig(nodeA).VMDirectory, "templates/small.args")))
	f.WaitUntil("the status names the missing template", func() bool {
		return strings.Contains(strings.Join(f.GetStatus(nodeB).Problems, "\n"), "on node a, a stored definition is not installed: read the template of VM web")
	})
}
