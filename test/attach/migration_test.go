package attach_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/qemuvm"
)

func TestGuestIsSavedAndRestoredDuringCheckedIO(t *testing.T) {
	f := startFixture(t)
	options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), VMStatePath: f.GetPath(nodeA, "vmstate.sock"), IsMigratable: true, Script: `
		check() {
			until [ -e /tmp/stop ]; do
				head -c 256k /dev/urandom >/tmp/expected$1
				dd if=/tmp/expected$1 of=/dev/vda bs=256k seek=$1 oflag=direct conv=fsync status=none
				dd if=/dev/vda of=/tmp/actual$1 bs=256k skip=$1 count=1 iflag=direct status=none
				cmp /tmp/expected$1 /tmp/actual$1
				echo "checked $1"
			done
		}
		check 0 & first=$!
		check 1 & second=$!
		read line
		touch /tmp/stop
		wait $first
		wait $second`}
	vm := qemuvm.Start(t, options)
	for round := range 4 {
		vm.WaitForLine("checked 0")
		vm.WaitForLine("checked 1")
		options.SavePath = filepath.Join(t.TempDir(), fmt.Sprint(round))
		if round == 2 { // The daemon restarts while it logs.
			vm.RunMonitorCommand("migrate_set_parameter max-bandwidth 1M")
			vm.StartSave(options.SavePath)
			f.restartPrimary(syscall.SIGKILL)
			checkCount := strings.Count(strings.Join(vm.Lines(), ""), "checked")
			f.WaitUntil("the guest goes on", func() bool { return strings.Count(strings.Join(vm.Lines(), ""), "checked") > checkCount+4 })
			require.Contains(t, vm.RunMonitorCommand("info migrate"), "active")
			vm.RunMonitorCommand("migrate_set_parameter max-bandwidth 1G")
		} else {
			vm.StartSave(options.SavePath)
		}
		vm.FinishSave()
		vm = qemuvm.Start(t, options)
	}
	vm.WaitForLine("checked")
	vm.SendLine("")
	vm.RequireSuccess()
	f.RequireIdentical("vm00")
}
