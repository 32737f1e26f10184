package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestPackageKeepsLastProgramOfEarlierFormat(t *testing.T) {
	t.Parallel()
	root, previous := t.TempDir(), pairtest.BuildRelease(t, 4)
	installedPath := filepath.Join(root, "usr/bin/twindisk")
	keptPath := filepath.Join(root, "usr/lib/twindisk/twindisk-previous")
	runPreinst := func(action string) {
		command := exec.CommandContext(t.Context(), "sh", "../../packaging/debian/preinst", action)
		command.Env = append(os.Environ(), "DPKG_ROOT="+root)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runPreinst("install")
	require.NoFileExists(t, keptPath)
	for _, installed := range []string{previous, pairtest.GetExecutable()} {
		require.NoError(t, exec.Command("install", "-D", installed, installedPath).Run())
		runPreinst("upgrade")
		require.NoError(t, exec.Command("cmp", previous, keptPath).Run(), "after an upgrade from %s", installed)
	}
}
