package api_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func TestCommandsReachThePrimaryFromAnotherMachine(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{Pairs: 2}, pairtest.DelayTakeover)
	f.awaitReports()
	f.runAsOperator(0, "--pair", "pair0", "switchover")
	require.Equal(t, nodeB, f.AwaitInSync())
	f.runAsOperator(0, "--pair", "pair0", "volume", "create", "web", "--size", "1M")
	for node, arguments := range map[string][]string{"a": {"--node", "a"}, "b": nil} {
		output, _ := f.runAsOperator(0, append([]string{"--pair", "pair0", "volume", "xml", "web"}, arguments...)...)
		require.Contains(t, output, filepath.Join(f.Directory, "pair0", node, "vhost/web"))
	}
	output, _ := f.runAsOperator(0, "--pair", "pair1", "volume", "list", "--json")
	require.JSONEq(t, `{"volumes": []}`, output)

	for command, expected := range map[string]string{
		"--pair pair0 --node a volume delete web --json": `"code":"not-primary"`,
		"--pair pair2 status":                            `knows no pair "pair2"`,
		"--pair= volume delete web":                      "pair name",
		"--pair pair1 volume delete web --node " + f.LoadConfig(nodeB).ControlAddress: `expected a node of pair "pair1"`,
		"volume delete web": "require --pair",
		"--pair pair0 volume delete web --config " + f.GetPath(nodeB, "node.toml"): "--config excludes",
		"--pair pair0 promote --force --yes":                                       "requires --node",
		"--pair pair0 rejoin --discard-local-writes --yes":                         "requires --node",
		"--pair pair0 fleet restart":                                               "takes no --pair",
		"--pair pair0 vms stop":                                                    "its own host",
		"--pair pair0 node":                                                        "its own host",
		"--pair pair0 volume complete":                                             "its own host",
		"--pair pair0 volume import other missing.img --format raw":                "its own host",
		"--pair pair0 backup list " + t.TempDir():                                  "its own host",
	} {
		output, errorOutput := f.runAsOperator(2, strings.Fields(command)...)
		require.Contains(t, output+errorOutput, expected, command)
	}
	require.FileExists(t, f.GetImagePath(nodeB, "web"))

	f.StopWitness(syscall.SIGTERM)
	f.runAsOperator(0, "--pair", "pair0", "--node", f.LoadConfig(nodeA).ControlAddress, "status")
}

func TestClientIsAuditedRenewedAndRevoked(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{}, pairtest.DelayTakeover)
	directory, stolenDirectory := f.createClient("billing", "provisioning"), t.TempDir()
	runAs := func(directory string, exitCode int, arguments ...string) string {
		flags := []string{"--fleet", filepath.Join(directory, "fleet.toml"), "--pair", "pair0", "--node", f.LoadConfig(nodeA).ControlAddress}
		_, errorOutput := f.runProgram(exitCode, append(flags, arguments...)...)
		return errorOutput
	}
	f.runProgram(2, "init", "client", "billing", "--role", "operator", "--dir", f.Directory)
	f.runProgram(2, "init", "client", "../billing", "--role", "operator", "--dir", f.Directory)
	f.runProgram(2, "init", "client", "other", "--role", "root", "--dir", f.Directory)
	f.runProgram(0, "init", "renew", "--dir", f.Directory)
	runAs(directory, 0, "volume", "create", "web", "--size", "1M")
	require.Contains(t, runAs(directory, 2, "switchover"), "requires the role operator")
	for _, name := range []string{"", "../other", "web\nother"} {
		require.Contains(t, runAs(directory, 2, "vms", "start", name), "no VM is called")
	}
	for _, expected := range []string{
		`msg="command succeeded" pair=pair0 node=a command=create-volume`, "caller=billing role=provisioning address=127.", `msg="command refused"`,
	} {
		f.WaitUntil("the log has "+expected, func() bool { return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), expected) })
	}
	f.runProgram(2, "fleet", "register", "other", "--config", filepath.Join(directory, "fleet.toml"))

	require.NoError(t, os.CopyFS(stolenDirectory, os.DirFS(directory)))
	f.runProgram(0, "init", "rekey", "billing", "--dir", f.Directory)
	runAs(stolenDirectory, 2, "status")
	runAs(directory, 0, "status")
	identity, err := pki.ReadIdentity(pki.NewFiles(directory, "client"))
	require.NoError(t, err)
	require.Equal(t, pki.Identity{CommonName: "twindisk-provisioning", ClientName: "billing"}, identity)
}

func TestNodeWithoutControlAddressListensOnlyForItsPeer(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	process, err := procfs.NewProc(pairtest.ReadPID(t, p.GetPath(nodeA, "node.pid")))
	require.NoError(t, err)
	descriptors, err := process.FileDescriptorTargets()
	require.NoError(t, err)
	listeners := map[string]bool{} // The kernel can list a socket twice.
	for line := range strings.Lines(pairtest.ReadText("/proc/net/tcp") + pairtest.ReadText("/proc/net/tcp6")) {
		const stateIndex, inodeIndex, listenState = 3, 9, "0A"
		if fields := strings.Fields(line); fields[stateIndex] == listenState && slices.Contains(descriptors, "socket:["+fields[inodeIndex]+"]") {
			listeners[fields[inodeIndex]] = true
		}
	}
	require.LessOrEqual(t, len(listeners), 1)
	f := fixture{p, t}
	f.awaitReports()
	_, errorOutput := f.runAsOperator(2, "--pair", "pair0", "status")
	require.Contains(t, errorOutput, "no control_address")
}

func TestInitSetsTheControlAddressAndReplacesAClientsKeyWithTheCA(t *testing.T) {
	t.Parallel()
	f := fixture{&pairtest.Pair{Directory: t.TempDir(), Executable: pairtest.GetExecutable()}, t}
	runInit := func(command string) { f.runProgram(0, append(strings.Fields(command), "--dir", f.Directory)...) }
	runInit("init witness 127.0.0.1")
	runInit("init pair provisioning 127.0.0.2 b.example:8000")
	for node, expected := range map[string]string{"a": "127.0.0.2:7423", "b": "0.0.0.0:8003"} {
		require.Contains(t, pairtest.ReadText(filepath.Join(f.Directory, "provisioning", node, "node.toml")), `control_address = "`+expected+`"`)
	}
	files := pki.NewFiles(f.createClient("dashboard", "read-only"), "client")
	previousKey := pairtest.ReadText(files.Key)
	for _, step := range []string{"add", "issue", "retire"} {
		runInit("init replace-ca " + step)
	}
	require.NotEqual(t, previousKey, pairtest.ReadText(files.Key))
	identity, err := pki.ReadIdentity(files)
	require.NoError(t, err)
	require.Equal(t, pki.Identity{CommonName: "twindisk-read-only", ClientName: "dashboard"}, identity)
	runInit("init rekey provisioning a")
	require.FileExists(t, filepath.Join(filepath.Dir(files.CA), pki.RevocationFileName))
}
