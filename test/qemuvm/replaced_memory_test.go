package qemuvm_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/test/qemuvm"
)

func TestModuleThatIsReplacedWhileTheDeviceIsReset(t *testing.T) {
	t.Parallel()
	const length = 1 << 20
	b := startBackend(t)
	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, Script: `
		wait_for_module() { until grep -qs ^Movable /sys/devices/system/memory/memory*/valid_zones; do sleep 0.1; done; }
		cd /sys/bus/virtio/drivers/virtio_blk
		echo started
		wait_for_module
		echo virtio0 >unbind
		echo unbound
		read line
		wait_for_module
		echo virtio0 >bind
		head -c 1048576 /dev/zero | tr '\0' x | dd of=/dev/vda bs=1M iflag=fullblock oflag=direct conv=fsync`})
	plugModule := func() {
		require.Eventually(t, func() bool {
			return vm.RunMonitorCommand("object_add memory-backend-memfd,id=extra,size=128M,share=on") == ""
		}, qemuvm.Timeout, 100*time.Millisecond)
		require.Empty(t, vm.RunMonitorCommand("device_add pc-dimm,id=dimm,memdev=extra"))
	}
	vm.WaitForLine("started")
	plugModule()
	vm.WaitForLine("unbound")
	require.Eventually(t, func() bool {
		vm.RunMonitorCommand("device_del dimm") // The guest declines while pages are pinned.
		return !strings.Contains(vm.RunMonitorCommand("info memory-devices"), "dimm")
	}, qemuvm.Timeout, 500*time.Millisecond)
	require.Empty(t, vm.RunMonitorCommand("object_del extra"))
	time.Sleep(500 * time.Millisecond) // Once QEMU has unmapped the module, the next one gets its address.
	plugModule()
	vm.SendLine("")
	vm.RequireSuccess()
	require.Equal(t, length, bytes.Count(b.disk.ReadBytes(0, length), []byte("x")))
}
