package attach_test

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startProxy forwards connections to the NBD socket of node a, and returns a function that gives the URI of an export behind it.
func (f fixture) startProxy() func(exportName string) string {
	path := f.GetPath(nodeA, "proxy.sock")
	listener, err := net.Listen("unix", path)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	forwardStream := func(target, source net.Conn) {
		_, _ = io.Copy(target, source)
		_, _ = target.Close(), source.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("unix", f.GetPath(nodeA, "nbd.sock"))
			if err != nil {
				_ = client.Close()
				continue
			}
			go forwardStream(client, server)
			go forwardStream(server, client)
		}
	}()
	return func(exportName string) string { return "nbd+unix:///" + exportName + "?socket=" + path }
}

// tryCommand repeats command, since QEMU reconnects in the background, and reports whether its output had successText.
func (i *interpreter) tryCommand(command, successText string) bool {
	for range 50 {
		if strings.Contains(i.execute(command), successText) {
			return true
		}
		time.Sleep(20 * time.Millisecond)
	}
	return false
}

// attachVolume returns an export name of vm00 with a new token.
func (f fixture) attachVolume() string {
	return regexp.MustCompile(`vm00~\w+`).FindString(string(f.RunCommand(nodeA, 0, "volume", "attach", "vm00")))
}

func TestQEMUBehindAProxyIsFencedByAFailover(t *testing.T) {
	f := startFixture(t)
	formatURI := f.startProxy()
	output, err := f.tryTool("qemu-io", "-f", "raw", "-c", "write 0 4k", formatURI("vm00"))
	require.Error(t, err, output)

	for pattern := 2; pattern < 4; pattern++ {
		client := f.startInterpreter("qemu-io> ", "qemu-io", "-f", "raw", formatURI(f.attachVolume()))
		f.restartPrimary(syscall.SIGKILL)
		f.WaitUntil("QEMU writes after a daemon restart", func() bool { return client.tryCommand("write 0 4k", writeSuccessText) })
		f.failOverAndBack(true, pattern)
		require.False(t, client.tryCommand("write -P 9 0 4k", writeSuccessText))
		f.runTool("qemu-io", "-r", "-f", "raw", "-c", fmt.Sprintf("read -P %d 0 4k", pattern), formatURI("vm00"))
		client.kill()
	}
	f.runTool("qemu-io", "-f", "raw", "-c", "write 0 4k", formatURI(f.attachVolume()))
	f.writePattern(nodeA, 5)
}

func TestCopyBehindAProxyDoesNotContinueWithALaterSnapshot(t *testing.T) {
	f := startFixture(t)
	formatURI := f.startProxy()
	replaceSnapshot := func(pattern int) {
		f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "nightly")
		f.writePattern(nodeA, pattern)
		f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "nightly")
	}
	readSnapshot := func(exportName string, pattern int) (string, error) {
		return f.tryTool("qemu-io", "-r", "-f", "raw", "-c", fmt.Sprintf("read -P %d 0 4k", pattern), formatURI(exportName))
	}
	getExportName := func() string {
		refusal, err := readSnapshot("vm00@nightly", 0)
		require.Error(t, err)
		return regexp.MustCompile(`vm00@nightly~\w+`).FindString(refusal)
	}
	replaceSnapshot(1)
	client := f.startInterpreter("qemu-io> ", "qemu-io", "-r", "-f", "raw", formatURI(getExportName()))
	replaceSnapshot(2)
	require.False(t, client.tryCommand("read 0 4k", "read 4096/4096"))

	exportName := getExportName()
	_, err := readSnapshot(exportName, 2)
	require.NoError(t, err)
	replaceSnapshot(3)
	refusal, _ := readSnapshot(exportName, 3)
	require.Contains(t, refusal, "names an earlier snapshot")
	f.runTool("qemu-io", "-r", "-f", "raw", "-c", "read -P 3 0 4k", f.formatURI(nodeA, "vm00@nightly"))
}
