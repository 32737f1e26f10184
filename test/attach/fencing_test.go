package attach_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

const writeSuccessText = "wrote 4096/4096"

func (f fixture) reconfigureSecondary(configure func(*config.Node)) {
	settings := f.LoadConfig(nodeB)
	configure(settings)
	require.NoError(f.t, config.Save(f.GetPath(nodeB, "node.toml"), settings))
	f.RestartNodes(syscall.SIGTERM, nodeB)
}

// failOverAndBack writes pattern while node b is the primary.
func (f fixture) failOverAndBack(isPlanned bool, pattern int) {
	if isPlanned {
		f.RunCommand(nodeA, 0, "switchover", "--restart-vms")
	} else {
		f.reconfigureSecondary(pairtest.SetModerateTimeouts)
		defer f.reconfigureSecondary(pairtest.DelayTakeover)
		f.StopNodes(syscall.SIGKILL, nodeA)
		f.AwaitDegraded(nodeB)
		// Node a would keep its clients if it returned before the next check for silence.
		f.WaitUntil("node b has ended the tokens of node a", func() bool { return !f.GetStatus(nodeB).Volumes[0].Attached })
		f.StartNodes(nodeA)
	}
	require.Equal(f.t, nodeB, f.AwaitInSync())
	f.writePattern(nodeB, pattern)
	f.RunCommand(nodeB, 0, "switchover", "--restart-vms")
	require.Equal(f.t, nodeA, f.AwaitInSync())
}

func TestQEMUOnNBDSurvivesRestartsAndIsFencedByAFailover(t *testing.T) {
	for _, program := range []string{"qemu-io", "qemu-system"} {
		for _, isPlanned := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/planned=%t", program, isPlanned), func(t *testing.T) {
				f := startFixture(t)
				var client *interpreter
				format := "write -P %d 0 4k"
				if program == "qemu-io" {
					client = f.startInterpreter("qemu-io> ", "qemu-io", "-f", "raw", f.formatURI(nodeA, "vm00"))
				} else {
					client, format = f.startNBDVM("vm00"), `qemu-io disk "`+format+`"`
				}
				// QEMU notices a closed connection at its next request, and then reconnects in the background.
				tryWrite := func(pattern int) bool {
					for range 50 {
						if output := client.execute(fmt.Sprintf(format, pattern)); strings.Contains(output, writeSuccessText) {
							return true
						}
						time.Sleep(20 * time.Millisecond)
					}
					return false
				}
				for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
					f.restartPrimary(signal)
					f.WaitUntil("QEMU writes after a daemon restart", func() bool { return tryWrite(1 + index) })
					f.requirePattern(nodeA, 1+index)
				}

				f.failOverAndBack(isPlanned, 7)
				require.False(t, tryWrite(9))
				f.WaitForLogText(nodeA, "attached before the last failover")
				f.restartPrimary(syscall.SIGKILL)
				require.False(t, tryWrite(9))
				f.requirePattern(nodeA, 7)
				require.Contains(t, f.startNBDVM("vm00").execute(`qemu-io disk "write 0 4k"`), writeSuccessText)
			})
		}
	}
}

func TestOrdinaryClientsWorkAfterAFailback(t *testing.T) {
	f := startFixture(t)
	shell, uri := f.startLibnbd(nodeA), f.formatURI(nodeA, "vm00")
	f.failOverAndBack(false, 7)
	require.Contains(t, shell.execute(`h.pwrite(b"\x09" * 4096, 0)`), "nbd.Error")
	f.requirePattern(nodeA, 7)
	require.Equal(t, ">>> ", shell.execute(`connect().pwrite(b"\x08" * 4096, 0)`))
	f.requirePattern(nodeA, 8)

	f.runTool("fio", "--name=verify", "--ioengine=nbd", "--uri="+uri, "--rw=randwrite", "--size=1M", "--numjobs=4", "--offset_increment=1M",
		"--verify=crc32c", "--verify_state_save=0")
	image := filepath.Join(t.TempDir(), "image")
	f.runTool("nbdcopy", uri, image)
	f.runTool("nbdcopy", image, uri)
	f.runTool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
	f.runTool("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
}
