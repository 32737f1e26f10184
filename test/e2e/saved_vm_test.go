package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

func TestSaveOnFullDisksIsStaleAfterAWriteAndAReboot(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Configure: func(settings *config.Node) {
		settings.DataDirectory = mountSmallFileSystem(t, "ext4")
	}})
	p.a.runCommand("volume", "create", "vm00", "--size", "8MiB")
	for _, n := range p.getNodes() {
		n.fillDisk()
	}
	options := qemuvm.Options{
		Socket: p.a.settings.VhostSocketPath("vm00"), VMStatePath: p.a.settings.VMStateSocketPath(), IsMigratable: true,
		Script: "while dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct status=none; do echo written; sleep 0.1; done",
	}
	vm := qemuvm.Start(t, options)
	vm.WaitForLine("written")
	options.SavePath = filepath.Join(t.TempDir(), "saved")
	vm.StartSave(options.SavePath)
	vm.FinishSave()
	data := pairtest.GenerateData(1, 4*kib)
	p.WriteVolume(p.a.id, "vm00", 0, data)
	p.StopInSync()
	p.LosePower(1, pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	p.MakePrimary(p.a.id)

	qemuvm.Start(t, options)
	p.WaitUntil("the node refuses the VM", func() bool { return strings.Contains(p.a.readLog(), "has changed since the VM was saved") })
	p.RequireContent(p.a.id, "vm00", 0, data)
}
