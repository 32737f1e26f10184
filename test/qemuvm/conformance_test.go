package qemuvm_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/qemuvm"
)

const writeAndCompare = `
	dd if=/dev/urandom of=/tmp/data bs=1M count=8
	dd if=/tmp/data of=/dev/vda bs=4M oflag=direct conv=fsync
	dd if=/dev/vda bs=4M count=2 iflag=direct | cmp - /tmp/data`

// Linux writes that byte only if the device offers CONFIG_WCE, so the guest uses the device's I/O port.
func TestGuestWritesTheWritebackByte(t *testing.T) {
	t.Parallel()
	b := startBackend(t)
	vm := qemuvm.Start(t, qemuvm.Options{Socket: b.socket, Script: `
		# The legacy header has 24 bytes with MSI-X, and the byte is at offset 32 of the configuration.
		port=$(($(head -n 1 /sys/block/vda/device/../resource | cut -d ' ' -f 1) + 24 + 32))
		echo "before:" $(dd if=/dev/port bs=1 skip=$port count=1 | od -A n -t u1)
		dd if=/dev/zero of=/dev/port bs=1 seek=$port count=1 conv=notrunc` + writeAndCompare})
	require.Equal(t, "1", vm.WaitForLine("before: "))
	vm.RequireSuccess()
	require.NotContains(t, b.getLog(), "disconnected")
}

// Linux then needs indirect descriptors for the advertised number of segments.
func TestQueueIsShorterThanARequest(t *testing.T) {
	t.Parallel()
	qemuvm.Start(t, qemuvm.Options{Socket: startBackend(t).socket, QueueSize: 16, Script: writeAndCompare}).RequireSuccess()
}
