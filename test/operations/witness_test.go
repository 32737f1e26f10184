package operations_test

import (
	"crypto/tls"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/provision"
	"twindisk/internal/witness"
	"twindisk/test/pairtest"
)

// runFleetCommand returns the standard output and error of `twindisk fleet`, and its exit code.
func runFleetCommand(p *pairtest.Pair, arguments ...string) (output string, exitCode int) {
	command := exec.Command(p.Executable, append([]string{"fleet", "--config", provision.Fleet(p.Directory).OperatorConfigPath()}, arguments...)...)
	text, _ := command.CombinedOutput() // The exit code holds the result.
	return string(text), command.ProcessState.ExitCode()
}

func TestFullWitnessIsReportedAndCleared(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20, pairtest.SetModerateTimeouts)
	settings, err := config.LoadFleet(provision.Fleet(p.Directory).OperatorConfigPath())
	require.NoError(t, err)
	operatorTLS, err := pki.NewClientConfig(settings.Witness.TLS)
	require.NoError(t, err)
	connection, err := grpc.NewClient(settings.Witness.ListAddresses()[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(operatorTLS)))
	require.NoError(t, err)
	defer connection.Close()
	maintenance := pb.NewMaintenanceClient(connection)
	member, err := maintenance.Status(t.Context(), &pb.StatusRequest{})
	require.NoError(t, err)
	// The witness clears the alarm by itself after a delay.
	raiseAlarm := func() {
		_, err = maintenance.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: member.Header.MemberId, Alarm: pb.AlarmType_NOSPACE})
		require.NoError(t, err)
	}

	p.WaitUntil("node a names the full witness", func() bool {
		raiseAlarm()
		status := p.GetStatus(pairtest.A)
		return !status.WouldTakeOver && strings.Contains(strings.Join(status.Problems, "\n"), "fleet reclaim-space")
	})
	p.WaitUntil("the fleet's status names it", func() bool {
		raiseAlarm()
		output, exitCode := runFleetCommand(p, "status")
		return exitCode == 1 && strings.Contains(output, witness.FullWitnessProblem)
	})

	output, exitCode := runFleetCommand(p, "reclaim-space")
	require.Zero(t, exitCode, output)
	p.WaitUntil("both nodes can fail over", func() bool { return p.GetStatus(pairtest.A).WouldTakeOver && p.GetStatus(pairtest.B).WouldTakeOver })
	p.KillNodes(pairtest.A)
	p.AwaitDegraded(pairtest.B)
}

// The cluster runs in its fleet directory, so `init rekey` also distributes the files.
func TestRekeyedNodeKeepsServingAndOldKeyIsRefused(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20, pairtest.DelayTakeover)
	own, peer := p.LoadConfig(pairtest.A), p.LoadConfig(pairtest.B)
	oldFiles := pki.NewFiles(t.TempDir(), "node")
	for source, target := range map[string]string{own.TLS.CA: oldFiles.CA, own.TLS.Certificate: oldFiles.Certificate, own.TLS.Key: oldFiles.Key} {
		require.NoError(t, os.WriteFile(target, []byte(pairtest.ReadText(source)), 0o600))
	}
	oldSettings := own.Witness
	oldSettings.TLS = oldFiles
	oldClient, err := witness.Dial(oldSettings, own.Pair)
	require.NoError(t, err)
	defer oldClient.Close()
	p.WaitUntil("the old key reaches the witness", func() bool { _, err := oldClient.Read(); return err == nil })
	disk, data := p.OpenDisk(pairtest.A, "vm00"), pairtest.GenerateData(1, 4096)
	defer disk.Close()
	reconnectCount := p.GetStatus(pairtest.B).Counters.Reconnects

	output, err := exec.Command(p.Executable, "init", "rekey", own.Pair, "a", "--dir", p.Directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.FileExists(t, filepath.Join(filepath.Dir(peer.TLS.CA), pki.RevocationFileName))
	p.WaitUntil("the witness refuses the old key", func() bool {
		_, err := oldClient.Read()
		return err != nil && strings.Contains(err.Error(), pki.ErrRevoked.Error())
	})
	for _, node := range pairtest.Nodes {
		p.WaitUntil("the node has read the list", func() bool {
			return strings.Contains(pairtest.ReadText(p.GetPath(node, "node.log")), "revoked keys has grown")
		})
	}
	p.WaitUntil("the connection of the old key has ended", func() bool { return p.GetStatus(pairtest.B).Counters.Reconnects > reconnectCount })

	_, oldTLS, err := pki.NewReplicationConfigs(oldFiles, own.Pair, own.Node)
	require.NoError(t, err)
	connection, err := (&tls.Dialer{Config: oldTLS}).DialContext(t.Context(), "tcp", own.PeerAddress)
	if err == nil { // In TLS 1.3 the client learns of the refusal at its first read.
		defer connection.Close()
		_, err = io.ReadAll(connection)
	}
	require.ErrorContains(t, err, "bad certificate")

	require.Equal(t, pairtest.A, p.AwaitInSync())
	require.NoError(t, disk.Write(t.Context(), 0, data), "the guest's connection has ended")
	p.MakePrimary(pairtest.B) // A switchover needs node a to reach the witness.
	p.RequireContent(pairtest.B, "vm00", 0, data)
}

func TestNodesReplaceTheWitnessKeyWithoutARestart(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	directory := p.ListWitnessDirectories()[0]
	readCredentials := func() map[string]string {
		files := pki.NewFiles(directory, "witness")
		return map[string]string{files.Certificate: pairtest.ReadText(files.Certificate), files.Key: pairtest.ReadText(files.Key)}
	}
	writeCredentials := func(contents map[string]string) {
		for path, content := range contents {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	oldCredentials := readCredentials()
	output, err := exec.Command(p.Executable, "init", "rekey", "witness", "--dir", p.Directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	newCredentials := readCredentials()

	// The member keeps its old key, as a stolen one would. A further revocation then ends every connection.
	writeCredentials(oldCredentials)
	output, err = exec.Command(p.Executable, "init", "rekey", "metrics", "--dir", p.Directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, node := range pairtest.Nodes {
		p.WaitUntil("the node refuses the member", func() bool {
			status := p.GetStatus(node)
			return !status.WitnessReachable && strings.Contains(strings.Join(status.Problems, "\n"), pki.ErrRevoked.Error())
		})
	}
	writeCredentials(newCredentials)
	p.MakePrimary(pairtest.B)
}

func TestEmptiedWitnessRefusesRemovedPair(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	p.StopInSync()
	output, exitCode := runFleetCommand(p, "remove", "pair0", "--force")
	require.Zero(t, exitCode, output)
	require.NotContains(t, output, "Warning")
	p.StopWitness(syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(p.ListWitnessDirectories()[0], "etcd")))
	p.StartWitness()
	p.StartNodes(pairtest.Nodes...)
	p.WaitUntil("the witness refuses node a", func() bool {
		return strings.Contains(strings.Join(p.GetStatus(pairtest.A).Problems, "\n"), "the pair is removed")
	})
	output, _ = runFleetCommand(p, "status")
	require.Contains(t, output, "0 of 0 pairs")

	output, exitCode = runFleetCommand(p, "register", "pair0")
	require.Zero(t, exitCode, output)
	p.MakePrimary(pairtest.B)
}
