package attach_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

func TestRestoredGuestSeesAResizeAndIsRefusedAfterAWrite(t *testing.T) {
	f := startFixture(t)
	options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), IsMigratable: true, Script: `
		while dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct status=none; do
			echo size=$(blockdev --getsize64 /dev/vda)
			sleep 0.1
		done`}
	vm := qemuvm.Start(t, options)
	vm.WaitForLine("size=16777216")
	options.SavePath = filepath.Join(t.TempDir(), "saved")
	vm.StartSave(options.SavePath)
	vm.FinishSave()

	f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "32M")
	f.runTool("qemu-io", "-f", "raw", "-c", "read 0 4k", f.formatURI(nodeA, "vm00"))
	f.restartPrimary(syscall.SIGKILL)
	vm = qemuvm.Start(t, options)
	vm.WaitForLine("size=33554432")
	vm.StartSave(filepath.Join(t.TempDir(), "unused"))
	vm.FinishSave()

	f.writePattern(nodeA, 7)
	qemuvm.Start(t, options)
	f.WaitUntil("the node refuses the VM", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), "restored from a save")
	})
	f.requirePattern(nodeA, 7)
}
