package attach_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
