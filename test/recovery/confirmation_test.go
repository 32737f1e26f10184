package recovery

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/pairtest"
)

// The tests in this file are the incidents after which a pair waits for an operator's statement.

// requireWait requires that the status of node names command, and that no node serves.
func requireWait(t *testing.T, p *pairtest.Pair, node block.NodeID, command string) {
	p.WaitUntil("the status names "+command, func() bool { return strings.Contains(strings.Join(p.GetStatus(node).Problems, "\n"), command) })
	require.False(t, pollUntil(refusalDuration, func() bool { return p.GetStatus(nodeA).Serving || p.GetStatus(nodeB).Serving }))
}

// confirmWitness returns the standard output and error, without the two audit records.
func confirmWitness(t *testing.T, p *pairtest.Pair) (output string) {
	text, err := exec.Command(p.Executable, "fleet", "confirm-witness", "--config", provision.Fleet(p.Directory).OperatorConfigPath()).CombinedOutput()
	require.NoError(t, err, "%s", text)
	auditRecord := regexp.MustCompile(`.* level=AUDIT .*\n`)
	require.Len(t, auditRecord.FindAll(text, -1), 2, "%s", text)
	return auditRecord.ReplaceAllString(string(text), "")
}

func TestSoleNodeServesOnceRebootedWitnessIsConfirmed(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, smallVolumeSize)
	p.KillNodes(nodeB)
	p.AwaitDegraded(nodeA)
	expected := writeVersion(p, nodeA, 0, 100, "new")
	p.StopWitness(syscall.SIGTERM)
	p.KillNodes(nodeA)
	p.StartNodes(nodeA)
	p.StartWitness()
	requireWait(t, p, nodeA, "twindisk fleet confirm-witness")

	require.Equal(t, "Records confirmed: 1.\n", confirmWitness(t, p))
	p.AwaitDegraded(nodeA)
	p.RequireContent(nodeA, "vm00", 0, expected)
}

func TestPairWithEmptyDiskServesOnceRebootedWitnessIsConfirmed(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, smallVolumeSize)
	expected := writeVersion(p, nodeA, 0, 300, "new")
	p.KillNodes(pairtest.Nodes...)
	p.StopWitness(syscall.SIGKILL)
	p.LosePower(0, pairtest.Nodes...)
	for _, name := range []string{"metadata", "volumes"} {
		require.NoError(t, os.RemoveAll(p.GetPath(nodeB, name)))
	}
	p.StartWitness()
	p.StartNodes(pairtest.Nodes...)
	requireWait(t, p, nodeA, "twindisk fleet confirm-witness")

	confirmWitness(t, p)
	p.RequireContent(p.AwaitInSync(), "vm00", 0, expected)
	p.RequireIdentical("vm00")
}

// To both nodes and the witness, this is also the start of two block-level copies beside a pair that is cut off.
func TestPairOnOtherServersWaitsForConfirmation(t *testing.T) {
	t.Parallel()
	for name, movesToOtherAddresses := range map[string]bool{"other addresses": true, "other hardware": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, smallVolumeSize, pairtest.DelayTakeover)
			program, credentials := p.Executable, t.TempDir()
			p.Executable = filepath.Join(credentials, "twindisk")
			script := "#!/bin/sh\nCREDENTIALS_DIRECTORY='" + credentials + "' exec '" + program + "' \"$@\"\n"
			runProgram(t, "sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, p.Executable, script)
			setHardwareID := func(id string) {
				require.NoError(t, os.WriteFile(filepath.Join(credentials, "product_uuid"), []byte(id+"\n"), 0o600))
			}
			setHardwareID("original")
			p.RestartNodes(syscall.SIGTERM, nodeA)
			p.StopNodes(syscall.SIGTERM, nodeB)
			p.AwaitDegraded(nodeA)
			p.StartNodes(nodeB) // Its readmission records both hardware IDs.
			p.AwaitInSync()
			expected := writeVersion(p, nodeA, 0, 100, "old")
			p.StopInSync()
			p.LosePower(0, pairtest.Nodes...)

			if movesToOtherAddresses {
				addresses, err := cluster.ChooseAddresses(2)
				require.NoError(t, err)
				for _, node := range pairtest.Nodes {
					settings := p.LoadConfig(node)
					settings.ListenAddress, settings.PeerAddress = addresses[node], addresses[node.Peer()]
					require.NoError(t, config.Save(p.GetPath(node, "node.toml"), settings))
				}
			} else {
				setHardwareID("copy")
			}
			p.StartNodes(pairtest.Nodes...)
			requireWait(t, p, nodeA, "twindisk confirm-pair")
			p.RequireRefusal(nodeB, "no primary that waits", "confirm-pair")
			p.RunCommand(nodeA, 0, "confirm-pair")
			p.RequireContent(p.AwaitInSync(), "vm00", 0, expected)
		})
	}
}

func TestDegradedPairWaitsForConfirmationAtEmptiedWitness(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, smallVolumeSize)
	p.StopNodes(syscall.SIGTERM, nodeB)
	expected := writeVersion(p, nodeA, 0, 100, "new")
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.StopWitness(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(p.ListWitnessDirectories()[0], "etcd")))
	p.LosePower(0, nodeA)
	p.StartWitness()
	p.StartNodes(pairtest.Nodes...)
	p.WaitUntil("node a reaches the witness", func() bool { return p.GetStatus(nodeA).WitnessReachable })
	require.Contains(t, confirmWitness(t, p), "the witness has lost the records of these pairs")
	requireWait(t, p, nodeA, "twindisk confirm-pair")

	p.RunCommand(nodeA, 0, "confirm-pair")
	p.RequireContent(p.AwaitInSync(), "vm00", 0, expected)
	p.RequireIdentical("vm00")
}
