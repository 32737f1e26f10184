package attach_test

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// getDefinition returns the socket path and the export name that `volume xml` prints.
func (f fixture) getDefinition() (socket, exportName string) {
	return string(regexp.MustCompile(`path="(.*?)"`).FindSubmatch(f.RunCommand(nodeA, 0, "volume", "xml", "vm00"))[1]),
		string(regexp.MustCompile(`"nbd" name="(.*?)"`).FindSubmatch(f.RunCommand(nodeA, 0, "volume", "xml", "vm00", "--nbd"))[1])
}

func (f fixture) requireVMsStart(socket, exportName string) {
	f.t.Helper()
	f.startInterpreter("(qemu) ", "qemu-system-x86_64", append(f.listVhostVMArguments(socket), "-monitor", "stdio")...).kill()
	f.startNBDVM(exportName).kill()
}

func TestOldDefinitionsNeverAttachAVolumeThatReusesTheName(t *testing.T) {
	f := startFixture(t)
	plainSocket := f.GetPath(nodeA, "vhost/vm00.sock")
	oldSocket, oldExportName := f.getDefinition()
	f.requireVMsStart(plainSocket, "vm00")
	f.requireVMsStart(oldSocket, oldExportName)

	// Node b misses the deletion, and is the primary when the name is reused.
	f.StopNodes(syscall.SIGTERM, nodeB)
	f.AwaitDegraded(nodeA)
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	f.StartNodes(nodeB)
	f.AwaitInSync()
	f.RunCommand(nodeA, 0, "switchover")
	f.AwaitInSync()
	f.RunCommand(nodeB, 0, "volume", "create", "vm00", "--size=16M")
	f.RunCommand(nodeB, 0, "switchover")
	f.AwaitInSync()
	f.restartPrimary(syscall.SIGKILL)

	newSocket, newExportName := f.getDefinition()
	f.requireVMFailsToStart(f.listVhostVMArguments(oldSocket), "No such file")
	f.requireVMFailsToStart(f.listNBDVMArguments(oldExportName), "another volume now has its name")
	f.requireVMFailsToStart(f.listVhostVMArguments(plainSocket), "vhost")
	f.WaitForLogText(nodeA, "a VM must attach this one as "+newExportName)
	f.requireVMFailsToStart(f.listNBDVMArguments("vm00"), "a VM must attach this one as "+newExportName)

	require.Equal(t, newSocket, f.GetStatus(nodeA).Volumes[0].VhostSocket)
	f.requireVMsStart(newSocket, newExportName)
	f.writePattern(nodeA, 1) // Tools keep the plain name.
}

func TestRepeatedImportDoesNotReuseTheName(t *testing.T) {
	f := startFixture(t)
	image := filepath.Join(t.TempDir(), "image")
	require.NoError(t, os.WriteFile(image, pairtest.GenerateData(1, 1<<20), 0o600))
	f.beginImport(t, "imported")
	f.requireVMFailsToStart(f.listNBDVMArguments("imported"), "is unfinished")
	f.RunCommand(nodeA, 0, "volume", "import", "imported", image, "--format=raw")
	f.requireVMsStart(f.GetPath(nodeA, "vhost/imported.sock"), "imported")
}
