package upgrade

import (
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/pairtest"
)

func runProgram(t *testing.T, executable string, arguments ...string) {
	output, err := exec.Command(executable, arguments...).CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
}

// startExternalEtcd runs a plain etcd at address, with a certificate from authority.
func startExternalEtcd(t *testing.T, authority *pki.Authority, address string) (stop func()) {
	host, _, err := net.SplitHostPort(address)
	require.NoError(t, err)
	files, settings := pki.NewFiles(t.TempDir(), "etcd"), embed.NewConfig()
	require.NoError(t, authority.Issue(files, pki.Identity{CommonName: "etcd", Hosts: []string{host}}, pki.DefaultValidity))
	settings.Dir, settings.LogLevel, settings.EnableGRPCGateway = t.TempDir(), "fatal", false
	settings.ListenClientUrls = []url.URL{{Scheme: "https", Host: address}}
	settings.AdvertiseClientUrls = settings.ListenClientUrls
	settings.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.ClientTLSInfo = transport.TLSInfo{CertFile: files.Certificate, KeyFile: files.Key, TrustedCAFile: files.CA, ClientCertAuth: true}
	etcd, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	<-etcd.Server.ReadyNotify()
	stop = sync.OnceFunc(etcd.Close)
	t.Cleanup(stop)
	return stop
}

// startPairOnExternalEtcd follows the manual of the earlier release. The witness is to be at witnessAddress.
func startPairOnExternalEtcd(t *testing.T) (p *pairtest.Pair, witnessAddress string, stopEtcd func()) {
	p = pairtest.NewPair(t, *oldProgram)
	addresses, err := cluster.ChooseAddresses(4)
	require.NoError(t, err)
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	stopEtcd = startExternalEtcd(t, authority, addresses[2])
	runProgram(t, *oldProgram, "init", "--dir", p.Directory, "etcd", addresses[2])
	runProgram(t, *oldProgram, "init", "--dir", p.Directory, "pair", "pair0", addresses[0], addresses[1],
		"--data-directory", ".", "--run-directory", ".")
	issue := func(directory, name, commonName string) {
		files := pki.NewFiles(filepath.Join(p.Directory, directory), name)
		files.CA = filepath.Join(p.Directory, directory, "etcd-ca.crt")
		require.NoError(t, authority.Issue(files, pki.Identity{CommonName: commonName}, pki.DefaultValidity))
	}
	issue("operator", "etcd-operator", pki.OperatorCommonName)
	issue("pair0/a", "etcd-pair", pki.FormatPairCommonName("pair0"))
	issue("pair0/b", "etcd-pair", pki.FormatPairCommonName("pair0"))
	runProgram(t, *oldProgram, "fleet", "register", "pair0", "--config", provision.Fleet(p.Directory).OperatorConfigPath())
	p.StartNodes(pairtest.Nodes...)
	p.RunCommand(p.AwaitInSync(), 0, "volume", "create", "vm00", "--size", "8M")
	return p, addresses[3], stopEtcd
}

// TestReplacementOfExternalEtcd follows the runbook "Replace an external etcd cluster", and then upgrades the pair.
func TestReplacementOfExternalEtcd(t *testing.T) {
	if *oldProgram == "" {
		t.Skip("it needs -old-program, of release 0.4.0")
	}
	p, witnessAddress, stopEtcd := startPairOnExternalEtcd(t)
	data := pairtest.GenerateData(1, 1<<20)
	p.WriteVolume(nodeA, "vm00", 0, data)
	p.Executable = pairtest.GetExecutable()
	p.RequireRefusal(nodeB, "Replace an external etcd cluster", "node", "--check")

	fleet := provision.Fleet(p.Directory)
	require.NoError(t, os.Remove(fleet.OperatorConfigPath()))
	runProgram(t, p.Executable, "init", "--dir", p.Directory, "witness", witnessAddress, "--data-directory", ".", "--run-directory", ".")
	p.StartWitness()
	p.Executable = *oldProgram
	for _, node := range pairtest.Nodes {
		path := p.GetPath(node, "node.toml")
		text := regexp.MustCompile(`(?m)^witness\..*$`).ReplaceAllString(pairtest.ReadText(path), "")
		require.NoError(t, os.WriteFile(path, []byte(text+"witness.endpoints = ['"+witnessAddress+"']\n"), 0o600))
	}
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.StartNodes(nodeB)
	p.WaitUntil("both nodes are in sync", func() bool {
		return p.GetStatus(nodeA).State == "in-sync" && p.GetStatus(nodeB).State == "in-sync"
	})
	require.Equal(t, nodeA, p.RestartNodes(syscall.SIGTERM, nodeA))
	stopEtcd()

	p.Executable = pairtest.GetExecutable()
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.StartNodes(nodeB)
	require.Equal(t, nodeA, p.RestartNodes(syscall.SIGTERM, nodeA))
	p.KillNodes(nodeA)
	p.AwaitDegraded(nodeB)
	p.RequireContent(nodeB, "vm00", 0, data)
}
