package attach_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

func TestImportFromNBDClonesAndMovesAVolume(t *testing.T) {
	f := startFixture(t)
	data := pairtest.GenerateData(1, 3<<20)
	f.WriteVolume(nodeA, "vm00", 5<<20, data)
	expected := append(make([]byte, 5<<20), data...)
	for _, target := range []*pairtest.Pair{f.Pair, pairtest.Start(t, 0, 1<<20)} {
		command := target.StartCommand(nodeA, "volume", "import", "copy", f.formatURI(nodeA, "vm00"), "--sparse")
		require.Zero(t, command.AwaitExitCode(), "%s", &command.ErrorOutput)
		require.Regexp(t, `(?s)copying: 100% of 16 MiB\n.*comparing: 100% of 16 MiB\n$`, command.ErrorOutput.String())
		target.RequireContent(nodeA, "copy", 0, expected)
		target.RequireIdentical("copy")
	}
	f.RequireRefusal(nodeA, "node b is the secondary", "volume", "import", "other", f.formatURI(nodeB, "vm00"))
	f.RequireRefusal(nodeA, `"format" not set`, "volume", "import", "other", "image.raw")
}

// beginImport leaves the volume with name as an interrupted import does.
func (f *fixture) beginImport(t *testing.T, name string) {
	spec := admin.VolumeSpec{Name: name, Size: block.Size, Provisioning: admin.Sparse, IsImporting: true}
	require.NoError(t, f.GetService(nodeA).CreateVolume(t.Context(), spec, func(admin.Progress) {}))
}

func TestUnfinishedImportIsNotExported(t *testing.T) {
	f := startFixture(t)
	f.RequireRefusal(nodeA, "has no unfinished import", "volume", "import", "copy", f.formatURI(nodeA, "vm00"+admin.ImportExportSuffix))
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	f.beginImport(t, "vm00")
	qualifiedName := f.GetStatus(nodeA).Volumes[0].QualifiedName
	for _, primary := range pairtest.Nodes {
		f.MakePrimary(primary)
		for _, name := range []string{"vm00", qualifiedName} {
			f.RequireRefusal(primary, "is unfinished", "volume", "import", "copy", f.formatURI(primary, name))
			output, err := exec.CommandContext(t.Context(), "qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", f.formatURI(primary, name)).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "is unfinished")
		}
		f.RequireRefusal(primary, "is unfinished", "volume", "snapshot", "create", "vm00", "backup")
		f.RequireRefusal(primary, "is unfinished", "volume", "create", "vm00", "--size", "4K", "--sparse", "--if-not-exists")
		f.RequireRefusal(primary, "is unfinished", "volume", "resize", "vm00", "--size", "8K")
	}
}
