package operations

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/provision"
	"twindisk/internal/witness/fleet"
	"twindisk/test/pairtest"
)

func TestMain(m *testing.M) { pairtest.RunTests(m) }

// startWithFullLogPipe starts a daemon whose standard error is a full pipe, and returns the pipe's read end.
func startWithFullLogPipe(t *testing.T, p *pairtest.Pair, arguments ...string) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = writer.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	command := exec.Command(p.Executable, arguments...)
	command.Stderr = writer
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() { _ = command.Wait(); close(exited) }()
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have been stopped.
		<-exited
		_ = reader.Close() // The test may have closed it.
	})
	return reader
}

func TestBlockedOrClosedLogStopsNeitherNodeNorWitness(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	witnessPath := provision.Fleet(p.Directory).WitnessConfigPath("witness")
	p.StopWitness(syscall.SIGTERM)
	witnessLog := startWithFullLogPipe(t, p, "witness", "--config", witnessPath)
	p.StopNodes(syscall.SIGTERM, pairtest.A)
	nodeLog := startWithFullLogPipe(t, p, "node", "--config", p.GetPath(pairtest.A, "node.toml"))
	p.WaitUntil("node a answers", func() bool { return p.GetStatus(pairtest.A).Pair != "" })
	p.MakePrimary(pairtest.A)

	p.KillNodes(pairtest.B)
	p.AwaitDegraded(pairtest.A)
	data := pairtest.GenerateData(1, 4096)
	p.WriteVolume(pairtest.A, "vm00", 0, data)

	require.NoError(t, witnessLog.Close())
	require.NoError(t, nodeLog.Close())
	p.StartNodes(pairtest.B)
	require.Equal(t, pairtest.A, p.AwaitInSync())
	p.RequireContent(pairtest.A, "vm00", 0, data)
}

func TestCommandsThatChangeThePairAreAudited(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	p.RunCommand(pairtest.A, 0, "volume", "create", "disk", "--size", "1MiB")
	p.RunCommand(pairtest.A, 0, "volume", "resize", "disk", "--size", "2MiB")
	p.RunCommand(pairtest.A, 2, "volume", "resize", "disk", "--size", "1MiB")
	p.RunCommand(pairtest.A, 0, "volume", "delete", "disk")
	p.RunCommand(pairtest.A, 0, "switchover")
	p.StopNodes(syscall.SIGTERM, pairtest.A)
	log := pairtest.ReadText(p.GetPath(pairtest.A, "node.log"))
	for _, expected := range []string{
		fmt.Sprintf(`started" .*command=create-volume .*disk.*1048576.* uid=%d pid=[1-9]`, os.Getuid()), `succeeded" .*command=create-volume`,
		`succeeded" .*command=resize-volume .*2097152`, `failed" .*command=resize-volume .*1048576.* error=`,
		`succeeded" .*command=delete-volume .*disk`, `succeeded" .*command=switchover`,
	} {
		require.Regexp(t, `level=AUDIT msg="command `+expected, log)
	}
	require.NotContains(t, log, "get-status")
}

// getFleetProblems returns the problems of the only pair in `fleet status`, and that command's standard error.
func getFleetProblems(t *testing.T, p *pairtest.Pair) (problems, errorOutput string) {
	var errorText strings.Builder
	command := exec.Command(p.Executable, "fleet", "status", "--json", "--config", provision.Fleet(p.Directory).OperatorConfigPath())
	command.Stderr = &errorText
	output, _ := command.Output() // A problem is exit code 1.
	var report fleet.Report
	require.NoError(t, json.Unmarshal(output, &report))
	require.Len(t, report.Pairs, 1, "%s", output)
	return strings.Join(report.Pairs[0].Problems, "\n"), errorText.String()
}

func renewCertificate(t *testing.T, p *pairtest.Pair, files pki.Files, validity time.Duration) {
	authority, err := pki.LoadAuthority(filepath.Join(p.Directory, "ca"))
	require.NoError(t, err)
	require.NoError(t, authority.Renew(files, validity))
}

func TestExpiringCertificatesAreReportedUntilRenewed(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	p := pairtest.Start(t, 0, 0)
	renewCertificate(t, p, pki.NewFiles(filepath.Join(p.Directory, "witness"), "witness"), 20*day)
	renewCertificate(t, p, pki.NewFiles(filepath.Join(p.Directory, "operator"), "operator"), 20*day)
	p.RestartNodes(syscall.SIGTERM, pairtest.B)
	expected := "the certificate of witness " + p.LoadConfig(pairtest.B).Witness.ListAddresses()[0] + " expires on"
	p.WaitUntil("status and fleet status warn of the witness's certificate", func() bool {
		problems, _ := getFleetProblems(t, p)
		return strings.Contains(problems, expected) && strings.Contains(strings.Join(p.GetStatus(pairtest.B).Warnings, "\n"), expected)
	})
	_, errorOutput := getFleetProblems(t, p)
	require.Contains(t, errorOutput, "the certificate of the operator expires on")

	renewCertificate(t, p, p.LoadConfig(pairtest.B).TLS, 2*day)
	require.Contains(t, string(p.RunCommand(pairtest.B, 1, "status", "--check")), "the certificate of node b expires on")
	p.WaitUntil("node a reports its peer's certificate", func() bool {
		return strings.Contains(strings.Join(p.GetStatus(pairtest.A).Problems, "\n"), "the certificate of node b expires on")
	})

	_, err := provision.Fleet(p.Directory).Renew(pki.DefaultValidity)
	require.NoError(t, err)
	p.WaitUntil("the renewal ends every report", func() bool {
		problems, errorOutput := getFleetProblems(t, p)
		return problems+errorOutput == "" && len(p.GetStatus(pairtest.B).Warnings) == 0
	})
}

func TestPairFollowsTheWitnessToANewAddress(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	directory := provision.Fleet(p.Directory)
	settings, err := config.LoadWitness(directory.WitnessConfigPath("witness"))
	require.NoError(t, err)
	member := settings.GetOwnMember()
	oldHost, port, err := net.SplitHostPort(member.ClientAddress)
	require.NoError(t, err)
	address := net.ParseIP(oldHost).To4()
	address[2] ^= 1 // Another loopback address.
	newAddress := net.JoinHostPort(address.String(), port)
	replacer := strings.NewReplacer(member.ClientAddress, newAddress, member.PeerAddress, strings.Replace(member.PeerAddress, oldHost, address.String(), 1))

	p.StopWitness(syscall.SIGTERM)
	for _, path := range []string{directory.WitnessConfigPath("witness"), directory.OperatorConfigPath(), p.GetPath(pairtest.A, "node.toml"), p.GetPath(pairtest.B, "node.toml")} {
		require.NoError(t, os.WriteFile(path, []byte(replacer.Replace(pairtest.ReadText(path))), 0o600))
	}
	output, err := exec.Command(p.Executable, "init", "witness", newAddress, "--dir", p.Directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	p.StartWitness()
	p.RestartNodes(syscall.SIGTERM, pairtest.A, pairtest.B)
	p.WaitUntil("the pair can fail over", func() bool { return p.GetStatus(pairtest.A).CanFailOver })
}
