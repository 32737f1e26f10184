package operations_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
	"twindisk/test/pairtest"
)

// The cluster runs in its fleet directory, so each step also distributes the files.
func TestAuthorityIsReplacedWhileGuestWrites(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20, pairtest.DelayTakeover)
	own := p.LoadConfig(pairtest.A)
	stolen := own.Witness
	stolen.TLS = pki.NewFiles(t.TempDir(), "node")
	for source, target := range map[string]string{own.TLS.Certificate: stolen.TLS.Certificate, own.TLS.Key: stolen.TLS.Key} {
		require.NoError(t, os.WriteFile(target, []byte(pairtest.ReadText(source)), 0o600))
	}
	stolen.TLS.CA = filepath.Join(p.Directory, "ca", "ca.crt")
	readWithOldKey := func() error {
		client, err := witness.Dial(stolen, own.Pair)
		require.NoError(t, err)
		defer client.Close()
		_, err = client.Read()
		return err
	}
	stopLoad := p.StartLoad(1)
	runStep := func(name string) {
		output, err := exec.Command(p.Executable, "init", "replace-ca", name, "--dir", p.Directory).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	restartHosts := func() {
		p.StopWitness(syscall.SIGTERM)
		p.StartWitness()
		for _, node := range pairtest.Nodes {
			p.WaitUntil("the node asks for a restart", func() bool {
				return strings.Contains(strings.Join(p.GetStatus(node).Problems, "\n"), "previous ca.crt")
			})
			p.RestartNodes(syscall.SIGTERM, node)
		}
		p.WaitUntil("the fleet is healthy", func() bool { _, exitCode := runFleetCommand(p, "status"); return exitCode == 0 })
	}

	runStep("add")
	restartHosts()
	runStep("issue")
	p.WaitUntil("the old key still reaches the witness", func() bool { return readWithOldKey() == nil })
	runStep("retire")
	restartHosts()
	require.Error(t, readWithOldKey())
	stopLoad()
	p.MakePrimary(pairtest.B)
	p.RequireIdentical("vm00")
}
