package servers_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/backup"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
	"twindisk/test/servers"
)

// steppingScript continues after a reboot. Each step syncs a file, and then the counter that names it. A second
// process rewrites and discards data.
const steppingScript = `
	mount -t ext4 -o discard,errors=remount-ro /dev/vda /mnt
	cd /mnt
	step=$(cat counter || echo 0)
	echo "booted after step $step."
	head -c 300k /dev/urandom >/tmp/noise
	while :; do dd if=/tmp/noise of=bulk.new bs=64k conv=fsync status=none; mv bulk.new bulk; done &
	while :; do
		step=$((step + 1))
		seq $step $((step + 2000)) | dd of=file$step conv=fsync status=none
		echo $step | dd of=counter.new conv=fsync status=none
		mv counter.new counter
		sync .
		rm -f file$((step - 10))
		echo stepped
	done`

func runHostTool(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).Output()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return string(output)
}

// checkGuestBackup replays the journal of a copy of the image at path, checks its files, and returns its counter.
func checkGuestBackup(t *testing.T, path string) (step int) {
	rawPath := filepath.Join(t.TempDir(), "raw")
	runHostTool(t, "qemu-img", "convert", "-O", "raw", path, rawPath)
	// The replay also frees orphaned inodes, and may then exit with 1.
	output, err := exec.Command("/sbin/e2fsck", "-p", "-E", "journal_only", rawPath).CombinedOutput()
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != 1 {
		require.NoError(t, err, "%s", output)
	}
	runHostTool(t, "/sbin/e2fsck", "-f", "-n", rawPath)
	step, err = strconv.Atoi(strings.TrimSpace(runHostTool(t, "/sbin/debugfs", "-R", "cat counter", rawPath)))
	require.NoError(t, err)
	require.Equal(t, runHostTool(t, "seq", fmt.Sprint(step), fmt.Sprint(step+2000)),
		runHostTool(t, "/sbin/debugfs", "-R", fmt.Sprint("cat file", step), rawPath))
	return step
}

func TestBackupsOfAWritingGuestAcrossAMigrationAndAFailover(t *testing.T) {
	t.Parallel()
	schedule := backupSchedule{backupCount: 20, migration: 5, returnMigration: 9, powerOff: 12, boot: 15, restored: 7}
	checkBackupsOfWritingGuest(t, servers.Start(t, servers.Libvirt, 0), schedule)
}

func TestBackupsOfAWritingGuestOnSlowDisks(t *testing.T) {
	t.Parallel()
	p := servers.StartOnSimulatedDisks(t, servers.Libvirt, 0)
	p.SetDiskFault(powerloss.Fault{Kind: powerloss.SlowDisk}, pairtest.Nodes...)
	checkBackupsOfWritingGuest(t, p, backupSchedule{backupCount: 5, migration: 1, returnMigration: 2, powerOff: 3, boot: 4, restored: 1})
}

// backupSchedule has the index of the backup that follows each event, and of the one that is restored at the end.
type backupSchedule struct{ backupCount, migration, returnMigration, powerOff, boot, restored int }

func checkBackupsOfWritingGuest(t *testing.T, p *servers.Pair, schedule backupSchedule) {
	directory := t.TempDir()
	runHostTool(t, "/sbin/mkfs.ext4", "-q", "-b", "4096", directory+"/blank", "64M")
	p.Servers[nodeA].RunTwindisk("volume", "import", "vm00", directory+"/blank", "--format", "raw", "--sparse")
	p.StartVMs(servers.VM{Name: "web", Volume: "vm00", Script: steppingScript})
	waitForSteps := func(node block.NodeID) {
		expectedCount := strings.Count(p.ReadConsole(node, "web"), "stepped") + 3
		p.WaitUntil("the guest writes", func() bool {
			return strings.Count(p.ReadConsole(node, "web"), "stepped") >= expectedCount
		})
	}

	primary, host := nodeA, nodeA
	var times []string
	steps := []int{0}
	for index := range schedule.backupCount {
		switch index {
		case schedule.migration, schedule.returnMigration: // In between, the guest's writes are forwarded.
			p.RunCommand(primary, 0, "vms", "migrate", "web")
			host = host.Peer()
		case schedule.powerOff:
			p.AwaitInSync()
			p.Servers[nodeA].PowerOff()
			primary, host = nodeB, nodeB
			p.WaitForVM("web", admin.VMRunning, nodeB)
		case schedule.boot:
			p.Boot(nodeA)
		}
		waitForSteps(host)
		var result struct{ Backups []backup.Backup }
		output := p.Servers[primary].RunTwindisk("backup", "create", directory, "vm00", "--max-delay", "25s", "--json")
		require.NoError(t, json.Unmarshal([]byte(output), &result))
		require.Len(t, result.Backups[0].Volumes[0].Chain, index+1, result.Backups[0].Volumes[0].FullReason)
		times = append(times, result.Backups[0].Time)
		steps = append(steps, checkGuestBackup(t, filepath.Join(directory, "vm00", times[index]+".qcow2")))
		require.Greater(t, steps[index+1], steps[index])
	}

	p.AwaitInSync()
	p.RunCommand(nodeB, 0, "vms", "stop", "web")
	p.Servers[nodeB].RunTwindisk("backup", "restore", directory, times[schedule.restored], "--in-place")
	p.RunCommand(nodeB, 0, "vms", "start", "web")
	p.WaitUntil("the guest boots from the backup", func() bool {
		return strings.Contains(p.ReadConsole(nodeB, "web"), fmt.Sprintf("booted after step %d.", steps[schedule.restored+1]))
	})
	waitForSteps(nodeB)
	requireNoMatchingLine(t, "error|exit status|panic", p.ReadConsole(nodeA, "web")+p.ReadConsole(nodeB, "web"))
}
