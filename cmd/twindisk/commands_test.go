package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/support/rpctest"
)

// startFakeNode returns the path of a node.toml whose control socket serves service, unless that is nil.
func startFakeNode(t *testing.T, service *rpctest.Service) string {
	directory, err := os.MkdirTemp("", "cli") // TempDir can be too long for a socket.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	path := filepath.Join(directory, "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(`pair = "p"
node = "a"
run_directory = "."
data_directory = "."
listen_address = "127.0.0.1:1"
peer_address = "127.0.0.1:2"
witness.endpoints = ["127.0.0.1:3"]
`), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "volumes"), 0o700))
	if service != nil {
		server, err := rpc.Listen(filepath.Join(directory, "control.sock"), service.ListMethods())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, server.Close()) })
	}
	return path
}

func newVolume(name string, size int64) admin.Volume {
	return admin.Volume{VolumeSpec: admin.VolumeSpec{Name: name, Size: size}, QualifiedName: name + "+0000002a", ReadySize: size}
}

func TestCommands(t *testing.T) {
	healthy := admin.Status{CanFailOver: true, Volumes: []admin.Volume{newVolume("vm", 4096)}}
	degraded := admin.Status{State: admin.Degraded, Problems: []string{"node b is down"}}
	resyncing := admin.Status{Resync: admin.ResyncStatus{Running: true, CopiedBytes: 1 << 20, DoneBytes: 2 << 30, TotalBytes: 100 << 30}}
	estimated := admin.Status{Resync: admin.ResyncStatus{Running: true, CopiedBytes: 1 << 20, Rate: 4 << 20, ETASeconds: 30}}
	unchecked := admin.Status{CanFailOver: true, Unchecked: []admin.UncheckedImages{{Node: block.NodeB, VolumeCount: 2, TotalBytes: 8192, DoneBytes: 4096}}}
	importing := admin.Status{Volumes: []admin.Volume{newVolume("vm", 4096)}}
	importing.Volumes[0].IsImporting = true
	repaired := []divergence.Report{{Volume: "vm", Offset: 8192, Length: 8192, FirstBlock: 2, BlockCount: 2, DamagedNode: new(block.NodeB), Repaired: true}}
	unverifiable := []divergence.Report{{Volume: "vm", Length: 4096, Cause: divergence.Unverifiable}}
	undecided := []divergence.Report{{Volume: "vm", Cause: divergence.Undecided}}
	lost := []divergence.Report{{Volume: "vm", Cause: divergence.NoGoodCopy}}
	accepted := []divergence.Report{{Volume: "vm", Cause: divergence.AcceptedLoss}}
	for _, test := range []struct {
		line, input string
		status      admin.Status
		reports     []divergence.Report
		// output is a regular expression for standard output and error together.
		output, calls string
		exitCode      int
	}{
		{line: "status --check", status: healthy, output: `Can fail over: +yes`},
		{line: "status", status: degraded, output: `Can fail over: +no\nProblem: +node b is down`},
		{line: "status --check", status: degraded, output: `degraded`, exitCode: 1},
		{line: "status", status: admin.Status{Version: "0.2.1"}, output: `Version: +0.2.1 is running, and .* is installed`},
		{line: "status", status: resyncing, output: `Resync: +1.0 MiB copied; no estimate yet`},
		{line: "status", status: estimated, output: `Resync: +1.0 MiB copied; 30s left at 4.0 MiB/s`},
		{line: "status --json", status: admin.Status{Version: "9.9"}, output: `"version": "9.9"`},
		{line: "status --json", output: `(?s)"problems": \[\].*"warnings": \[\].*"volumes": \[\]`},
		{line: "volume create new --size 1G", output: `new is ready: 1.0 GiB, thick`, calls: `CreateVolume new 1073741824 thick ["" ""]`},
		{line: "volume create new --size 4K --sparse --json", output: `"state": "ready"`, calls: `CreateVolume new 4096 sparse ["" ""]`},
		{line: "volume create new", output: `"size" not set`, exitCode: 2},
		{line: "volume create new --size big", output: `invalid size "big"`, exitCode: 2},
		{line: "volume adopt old --path-b /b.img", output: `adopted`, calls: `CreateVolume old 0 adopted ["" "/b.img"]`},
		{line: "volume adopt old --path-a a.img", output: `must be absolute`, exitCode: 2},
		{line: "volume list --json", output: `"volumes": \[\]`},
		{line: "status --check", status: unchecked, output: `Unchecked: +2 images on node b; 4.0 KiB of 8.0 KiB`, exitCode: 1},
		{line: "status --check", status: admin.Status{CanFailOver: true, DeferredVolumeCount: 1}, output: `Deferred: +1 volumes`, exitCode: 1},
		{line: "switchover", status: unchecked, output: `node a holds the only proven copy`, calls: "Switchover"},
		{line: "switchover --role-only", output: `in term`, calls: "Switchover role-only"},
		{line: "switchover --restart-vms", output: `in term`, calls: "Switchover restart-vms"},
		{line: "switchover --role-only --restart-vms", output: `none of the others`, exitCode: 2},
		{line: "volume list", status: importing, output: `LIMITS +SERIAL\nvm +4.0 KiB +importing +no +none +-\n$`},
		{line: "volume resize vm --size 8K", status: healthy, output: `vm is ready`, calls: "ResizeVolume vm 8192"},
		{line: "volume delete vm", status: importing, output: `Deleted`, calls: "DeleteVolume vm"},
		{line: "volume delete typo", output: `does not exist`, calls: "DeleteVolume typo"},
		{line: "volume xml vm --target vdb", status: healthy, output: `(?s)vhost/vm\+0000002a.sock.*dev="vdb"`},
		{line: "volume xml vm --nbd", status: healthy, output: `(?s)protocol="nbd" name="vm\+0000002a".*nbd.sock`},
		{line: "volume xml vm --target sda", status: healthy, output: `virtio disk`, exitCode: 2},
		{line: "volume xml vm", status: importing, output: `not ready`, exitCode: 2},
		{line: "verify run --json", output: `"divergences": \[\]`, calls: "RunVerify { 0 0}"},
		{line: "verify run vm --offset 4K --length 1M", reports: repaired, output: `vm +8192 +8192 +2-3 +b +yes`, calls: "RunVerify {vm 4096 1048576}", exitCode: 1},
		{line: "verify run", reports: unverifiable, output: `0 divergent ranges, 0 not repaired, and 1 unverifiable`, calls: "RunVerify { 0 0}", exitCode: 2},
		{line: "verify run", reports: append(unverifiable, repaired...), output: `1 divergent ranges`, calls: "RunVerify { 0 0}", exitCode: 1},
		{line: "verify run --offset 4K", output: `require a VOLUME`, exitCode: 2},
		{line: "verify status --json", output: `"unrepaired_divergence_count": 0`},
		{line: "verify report --json", output: `"divergences": \[\]`, calls: "ListDivergences"},
		{line: "verify report --json", reports: undecided, output: `"damaged_node": null`, calls: "ListDivergences"},
		{line: "repair --source b vm", reports: repaired, output: `0 not repaired`, calls: "Repair {{vm 0 0} b false false false}"},
		{line: "repair --source a --dry-run", reports: undecided, output: `1 not repaired`, calls: "Repair {{ 0 0} a true false false}", exitCode: 1},
		{line: "repair --source a vm --length 4K", reports: lost, output: `Warning: .* Reads of them fail`, calls: "Repair {{vm 0 4096} a false false false}", exitCode: 1},
		{line: "repair --source a vm --length 4K --accept-loss", reports: accepted, output: `Warning: .* node a's old or damaged`, calls: "Repair {{vm 0 4096} a false true false}"},
		{line: "repair --source a vm --length 4K --accept-loss --overwrite-unreadable", output: `nothing to repair`, calls: "Repair {{vm 0 4096} a false true true}"},
		{line: "repair --source a vm --overwrite-unreadable", output: `requires --accept-loss`, exitCode: 2},
		{line: "repair --source a vm --accept-loss", output: `requires a VOLUME and --length`, exitCode: 2},
		{line: "repair --source a vm --length 0", output: `must not be 0`, exitCode: 2},
		{line: "repair --source c", output: `"a" or "b"`, exitCode: 2},
		{line: "switchover --json", output: `"role"`, calls: "Switchover"},
		{line: "promote --yes", output: `requires --force`, exitCode: 2},
		{line: "promote --force", output: `(?s)are lost.*not confirmed`, exitCode: 2},
		{line: "promote --force", input: "no\n", output: `not confirmed`, exitCode: 2},
		{line: "promote --force", input: "yes\n", status: degraded, output: `node b is down`, calls: "ForcePromote"},
		{line: "rejoin --yes", output: `requires --discard-local-writes`, exitCode: 2},
		{line: "rejoin", output: `nothing changed.*requires --discard-local-writes`, exitCode: 2},
		{line: "rejoin --discard-local-writes --yes", output: `is lost`, calls: "DiscardLocalWrites"},
	} {
		t.Run(test.line, func(t *testing.T) {
			service := &rpctest.Service{Status: test.status, Result: admin.ScanResult{Divergences: test.reports}}
			output, exitCode := runCommandLine(t, test.input, append(strings.Fields(test.line), "--config", startFakeNode(t, service))...)
			require.Equal(t, test.exitCode, exitCode, output)
			require.Regexp(t, test.output, output)
			require.Equal(t, test.calls, strings.Join(service.ListCalls(), "; "))
		})
	}
}

func runCommandLine(t *testing.T, input string, arguments ...string) (string, int) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&output)
	exitCode := executeCommand(t.Context(), root, arguments)
	return output.String(), exitCode
}

func TestErrorsExitWith2(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"the node is not running": {"verify", "run", "--config", startFakeNode(t, nil)},
		`unknown command "rnu"`:   {"verify", "rnu"},
	} {
		output, exitCode := runCommandLine(t, "", arguments...)
		require.Equal(t, exitError, exitCode)
		require.Contains(t, output, expected)
	}
}

func TestNodeCheckNamesUnusableFile(t *testing.T) {
	fleet := provision.Fleet(t.TempDir())
	require.NoError(t, fleet.CreateWitness(provision.WitnessOptions{Addresses: []string{"127.0.0.1"}}))
	require.NoError(t, fleet.CreatePair(provision.PairOptions{Name: "p", Addresses: [2]string{"127.0.0.2", "127.0.0.3"}, DataDirectory: ".", RunDirectory: "/dev/shm"}))
	path := fleet.NodeConfigPath("p", block.NodeA)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, test := range []struct {
		text, output string
		exitCode     int
	}{
		{string(original) + "on_promote = ['true']", "are valid", 0},
		{string(original) + "on_demote = ['./missing']", "on_demote: ", exitError},
		{string(original) + "witness.tls = {ca = 'x', certificate = 'x', key = 'x'}", "external etcd clusters are not supported", exitError},
		{strings.Replace(string(original), `node = "a"`, `node = "b"`, 1), "not valid for node b", exitError},
	} {
		require.NoError(t, os.WriteFile(path, []byte(test.text), 0o600))
		output, exitCode := runCommandLine(t, "", "node", "--check", "--config", path)
		require.Equal(t, test.exitCode, exitCode, output)
		require.Contains(t, output, test.output)
	}
}

func TestVolumeNamesAreCompleted(t *testing.T) {
	path := startFakeNode(t, &rpctest.Service{Status: admin.Status{Volumes: []admin.Volume{newVolume("vm07", 4096)}}})
	output, _ := runCommandLine(t, "", "__complete", "volume", "delete", "--config", path, "")
	require.Regexp(t, "^vm07\n", output)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestWatchContinuesWhileTheNodeIsDown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lines []string
	root := newRootCommand()
	root.SetOut(writerFunc(func(data []byte) (int, error) {
		if lines = append(lines, string(data)); len(lines) == 2 {
			cancel()
		}
		return len(data), nil
	}))
	require.Zero(t, executeCommand(ctx, root, []string{"status", "--watch", "--json", "--config", startFakeNode(t, nil)}))
	require.Equal(t, 2, strings.Count(fmt.Sprint(lines), `{"error":"the node is not running`))
}

func TestErrorsAreJSONWithTheJSONFlag(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"the node is not running":  {"status", "--json", "--config", startFakeNode(t, nil)},
		"no such file":             {"--json=true", "fleet", "status", "--config", filepath.Join(t.TempDir(), "absent")},
		`unknown command "stauts"`: {"stauts", "--json"},
		"unknown flag: --typo":     {"status", "--typo", "--json"},
		`"size" not set`:           {"volume", "create", "vm", "--json"},
	} {
		output, exitCode := runCommandLine(t, "", arguments...)
		require.Equal(t, exitError, exitCode)
		var result map[string]string
		require.NoError(t, json.Unmarshal([]byte(output), &result), output)
		require.Contains(t, result["error"], expected)
	}
	output, _ := runCommandLine(t, "", "stauts", "--json=false")
	require.Regexp(t, "^twindisk: ", output)
}

func TestErrorAfterAJSONResultGoesToStandardError(t *testing.T) {
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.AddCommand(&cobra.Command{Use: "partial", RunE: func(cmd *cobra.Command, _ []string) error {
		return errors.Join(printJSON(cmd, map[string]int{"count": 1}), errors.New("late failure"))
	}})
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	require.Equal(t, exitError, executeCommand(t.Context(), root, []string{"partial", "--json"}))
	require.JSONEq(t, `{"count": 1}`, output.String())
	require.JSONEq(t, `{"error": "late failure"}`, errorOutput.String())
}

func TestUnreachableWitnessIsOneSentence(t *testing.T) {
	addresses, err := cluster.ChooseAddresses(3)
	require.NoError(t, err)
	fleet := provision.Fleet(t.TempDir())
	require.NoError(t, fleet.CreateWitness(provision.WitnessOptions{Addresses: addresses}))
	slices.Sort(addresses)
	for _, arguments := range [][]string{{"status"}, {"register", "p"}, {"remove", "p", "--force"}, {"replace-member", addresses[0]}} {
		output, exitCode := runCommandLine(t, "", slices.Concat([]string{"fleet", "--config", fleet.OperatorConfigPath()}, arguments)...)
		require.Equal(t, exitError, exitCode)
		if arguments[0] != "status" { // The others can change something, so they have audit records.
			lines := strings.SplitN(output, "\n", 3)
			require.Regexp(t, `AUDIT msg="command started" .*command=fleet-`+arguments[0], lines[0])
			require.Regexp(t, `AUDIT msg="command failed" .*command=fleet-`+arguments[0], lines[1])
			output = lines[2]
		}
		require.Equal(t, "twindisk: cannot read from the witness at "+strings.Join(addresses, ", ")+" (connection refused)\n", output)
	}
}

func TestWitnessRefusesCertificateOfAnotherAddress(t *testing.T) {
	fleet := provision.Fleet(t.TempDir())
	require.NoError(t, fleet.CreateWitness(provision.WitnessOptions{Addresses: []string{"127.0.0.4"}, DataDirectory: "data", RunDirectory: "."}))
	path := fleet.WitnessConfigPath("witness")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte("127.0.0.4"), []byte("127.0.0.5")), 0o600))
	output, exitCode := runCommandLine(t, "", "witness", "--config", path)
	require.Equal(t, exitError, exitCode)
	require.Contains(t, output, "is not valid for 127.0.0.5")
}
