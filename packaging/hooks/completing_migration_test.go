package hooks_test

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkWithCompletingMigration runs a check of a VM whose migration completes right after the first `info status`.
// marker names the VM's end of the migration. It returns the commands that the monitor has received.
func (h host) checkWithCompletingMigration(marker, statusBefore, statusAfter string) (commands []string) {
	h.writeFile("web.args", "qemu-system-x86_64\n-display\nnone\n-machine\nnone\n")
	h.runHook("promote")
	defer h.runHook("demote")
	h.run("sh", "-c", `cd vms && rm web.monitor.* && mkfifo web.monitor.in web.monitor.out && touch -d '1 hour ago' "web.$0"`, marker)
	openPipe := func(name string) *os.File {
		pipe, err := os.OpenFile(h.directory+"/vms/web.monitor."+name, os.O_RDWR, 0)
		require.NoError(h.t, err)
		h.t.Cleanup(func() { pipe.Close() })
		return pipe
	}
	input, output, done := openPipe("in"), openPipe("out"), make(chan struct{})
	go func() {
		defer close(done)
		status, migrationStatus := statusBefore, "active"
		for lines := bufio.NewScanner(input); lines.Scan() && lines.Text() != "end"; {
			commands = append(commands, lines.Text())
			switch number, isPrint := strings.CutPrefix(lines.Text(), "print /u "); {
			case isPrint:
				fmt.Fprintf(output, "%s\r\n", number)
			case lines.Text() == "info migrate":
				fmt.Fprintf(output, "Migration status: %s\r\n", migrationStatus)
			case lines.Text() == "info status":
				fmt.Fprintf(output, "VM status: %s\r\n", status)
				status, migrationStatus = statusAfter, "completed"
			}
		}
	}()
	h.runHook("check")
	fmt.Fprintln(input, "end")
	<-done
	require.Contains(h.t, commands, "info migrate")
	return commands
}

func TestDestinationWhoseLongMigrationCompletesDuringACheckRunsOn(t *testing.T) {
	require.NotContains(t, newHost(t, "qemu-vms").checkWithCompletingMigration("incoming", "paused (inmigrate)", "running"), "quit")
}

func TestSourceWhoseMigrationCompletesDuringACheckIsEnded(t *testing.T) {
	require.Contains(t, newHost(t, "qemu-vms").checkWithCompletingMigration("outgoing", "paused (finish-migrate)", "paused (postmigrate)"), "quit")
}

func TestSourceThatHasYetToRecordItsCompletionHasNotFailed(t *testing.T) {
	h := newHost(t, "qemu-vms")
	require.NotContains(t, h.checkWithCompletingMigration("outgoing", "paused (finish-migrate)", "paused (finish-migrate)"), "quit")
	require.FileExists(t, h.directory+"/vms/web.outgoing")
}
