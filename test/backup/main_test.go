// Package backup_test takes snapshots of running volumes, and reads them with real clients.
package backup_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

const nodeA, nodeB = pairtest.A, pairtest.B

func TestMain(m *testing.M) { pairtest.RunTests(m) }

type fixture struct {
	*pairtest.Pair
	t *testing.T
}

func startFixture(t *testing.T, volumeCount int, volumeSize int64, configure ...func(*config.Node)) fixture {
	t.Parallel()
	return fixture{pairtest.Start(t, volumeCount, volumeSize, configure...), t}
}

func (f fixture) formatURI(exportName string) string {
	return "nbd+unix:///" + exportName + "?socket=" + f.GetPath(nodeA, "nbd.sock")
}

// createSnapshot returns the URIs that the command prints. A busy machine does not reach its --max-delay.
func (f fixture) createSnapshot(arguments ...string) (uris []string) {
	f.t.Helper()
	var result struct{ Snapshots []struct{ URI string } }
	require.NoError(f.t, json.Unmarshal(f.RunCommand(nodeA, 0, append([]string{"volume", "snapshot", "create", "--json", "--max-delay", "25s"}, arguments...)...), &result))
	for _, created := range result.Snapshots {
		uris = append(uris, created.URI)
	}
	return uris
}

func (f fixture) runTool(name string, arguments ...string) []byte {
	f.t.Helper()
	command := exec.CommandContext(f.t.Context(), name, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(f.t, err, "%s %q: %.2000s%s", name, arguments, output, &errorOutput)
	return output
}

func (f fixture) requireToolFails(message, name string, arguments ...string) {
	f.t.Helper()
	output, err := exec.CommandContext(f.t.Context(), name, arguments...).CombinedOutput()
	require.Error(f.t, err, "%s", output)
	require.Contains(f.t, string(output), message)
}

// copyTools copy the export uri to the raw file path.
var copyTools = []func(f fixture, uri, path string){
	func(f fixture, uri, path string) {
		f.runTool("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, path)
	},
	func(f fixture, uri, path string) { f.runTool("nbdcopy", uri, path) },
}

func (f fixture) requireBackup(uri string, expected []byte) {
	f.t.Helper()
	for index, copyExport := range copyTools {
		path := filepath.Join(f.t.TempDir(), "backup")
		copyExport(f, uri, path)
		actual, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(expected, actual), "tool %d copied wrong content from %s", index, uri)
	}
}

// session is a qemu-io that keeps an export open, and reconnects by itself.
type session struct {
	t      *testing.T
	input  io.Writer
	output *bufio.Reader
}

func (f fixture) startSession(exportName string) *session {
	command := exec.CommandContext(f.t.Context(), "qemu-io", "-r", "--image-opts",
		fmt.Sprintf("driver=nbd,server.type=unix,server.path=%s,export=%s,reconnect-delay=1", f.GetPath(nodeA, "nbd.sock"), exportName))
	input, err := command.StdinPipe()
	require.NoError(f.t, err)
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	command.Stderr = command.Stdout
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	s := &session{f.t, input, bufio.NewReader(output)}
	s.readUntilPrompt()
	return s
}

func (s *session) readUntilPrompt() (text string) {
	for !strings.HasSuffix(text, "qemu-io> ") {
		part, err := s.output.ReadString(' ')
		require.NoError(s.t, err, "qemu-io ended after printing %q", text+part)
		text += part
	}
	return text
}

func (s *session) readFirstBlock() string {
	_, err := fmt.Fprintln(s.input, "read 0 4k")
	require.NoError(s.t, err)
	return s.readUntilPrompt()
}
