package operations

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func TestCommandsThatNeedNoDaemonAreAudited(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20, pairtest.DelayTakeover, func(node *config.Node) { node.OnDemote = []string{"true"} })
	p.StopNodes(syscall.SIGTERM, pairtest.A)
	// `volume complete` fails after a takeover, and after `volume accept-image`.
	for _, test := range []struct {
		expected  string
		arguments []string
	}{
		{`succeeded" .*command=stop-vms`, []string{"vms", "stop"}},
		{`succeeded" .*command=complete-images`, []string{"volume", "complete"}},
		{`succeeded" .*command=accept-image .*vm00.img`, []string{"volume", "accept-image", p.GetImagePath(pairtest.A, "vm00")}},
		{`failed" .*command=accept-image .*missing.* error=`, []string{"volume", "accept-image", p.GetPath(pairtest.A, "missing")}},
	} {
		command := p.StartCommand(pairtest.A, test.arguments...)
		command.AwaitExitCode()
		require.Regexp(t, `level=AUDIT msg="command started" .*uid=\d+ pid=[1-9].*\n(.*\n)*.*level=AUDIT msg="command `+test.expected, command.ErrorOutput.String())
	}
}

func TestCompleteAsRootLeavesOnlyFilesOfNodeUser(t *testing.T) {
	t.Parallel()
	const userID = 65534
	p := pairtest.Start(t, 1, 1<<20)
	p.StopNodes(syscall.SIGKILL, pairtest.B)
	p.AwaitDegraded(pairtest.A)
	p.WriteVolume(pairtest.A, "vm00", 0, pairtest.GenerateData(1, 4096))
	p.StopNodes(syscall.SIGKILL, pairtest.A)
	require.NoError(t, os.RemoveAll(p.LoadConfig(pairtest.A).VolatileDirectory()))
	visitFiles := func(visit func(path string, owner uint32)) {
		require.NoError(t, filepath.Walk(p.Directory, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				visit(path, info.Sys().(*syscall.Stat_t).Uid)
			}
			return err
		}))
	}
	p.StopWitness(syscall.SIGKILL) // It would create further files as root.
	visitFiles(func(path string, _ uint32) {
		require.NoError(t, os.Lchown(path, userID, userID), "the test needs root")
	})
	p.RunCommand(pairtest.A, 0, "volume", "complete")
	visitFiles(func(path string, owner uint32) { require.EqualValues(t, userID, owner, path) })
}
