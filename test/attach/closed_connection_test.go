package attach_test

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
)

func (f fixture) openDisk(protocol client.Protocol) *client.Disk {
	f.t.Helper()
	disk, err := client.Open(client.NodeTarget(protocol, f.GetPath(nodeA, ""), "vm00"), client.Options{})
	require.NoError(f.t, err)
	f.t.Cleanup(disk.Close)
	return disk
}

func TestKilledToolDoesNotOverwriteLaterWrite(t *testing.T) {
	f := startFixture(t)
	later, data := f.openDisk(client.NBD), bytes.Repeat([]byte{7}, block.Size)
	f.RunCommand(nodeA, 0, "volume", "set", "vm00", "--iops", "10")
	shell := f.startLibnbd(nodeA)
	shell.execute("cookies = [h.aio_zero(4096, 0) for index in range(100)]")
	shell.kill()
	require.NoError(t, later.Write(t.Context(), 0, data))
	require.NoError(t, later.Flush(t.Context()))
	later.Close()
	f.RunCommand(nodeA, 0, "volume", "set", "vm00", "--iops", "0")
	f.WaitUntil("no client is attached", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
	f.requirePattern(nodeA, 7)
}

func TestHeldWriteOfEndedSessionPrecedesLaterRead(t *testing.T) {
	const writeCommand, readCommand = `qemu-io disk "aio_write -P 7 0 4k"`, `qemu-io disk "read 4k 4k"`
	// A connection submits in order, so the reply to a read shows that the write before it is held.
	holdWriteOfNBDVM := func(f fixture) {
		vm := f.startNBDVM("vm00")
		vm.execute(writeCommand)
		vm.execute(readCommand)
		vm.kill()
	}
	holdWrite := func(f fixture, protocol client.Protocol) *client.Disk {
		disk := f.openDisk(protocol)
		disk.Submit(&client.Request{Op: client.OpWrite, Data: bytes.Repeat([]byte{7}, block.Size), OnDone: func(*client.Request) {}})
		require.NoError(f.t, disk.Read(f.t.Context(), block.Size, make([]byte, block.Size)))
		return disk
	}
	for name, startReader := range map[string]func(fixture) *client.Disk{
		"tool after killed NBD VM":          func(f fixture) *client.Disk { holdWriteOfNBDVM(f); return f.openDisk(client.NBD) },
		"vhost-user VM after killed NBD VM": func(f fixture) *client.Disk { holdWriteOfNBDVM(f); return f.openDisk(client.VhostUser) },
		"vhost-user VM beside revoked tool": func(f fixture) *client.Disk { holdWrite(f, client.NBD); return f.openDisk(client.VhostUser) },
		"open tool after vhost-user VM": func(f fixture) *client.Disk {
			reader := f.openDisk(client.NBD)
			holdWrite(f, client.VhostUser).Abort()
			return reader
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, func(node *config.Node) { node.DegradedWrites = config.RefuseDegradedWrites })
			f.StopNodes(syscall.SIGKILL, nodeB)
			f.AwaitDegraded(nodeA)
			reader, data, result := startReader(f), make([]byte, block.Size), make(chan error, 1)
			reader.Submit(&client.Request{Op: client.OpRead, Data: data, OnDone: func(request *client.Request) { result <- request.Err }})
			f.StartNodes(nodeB)
			require.NoError(t, <-result)
			require.EqualValues(t, 7, data[0])
		})
	}
}
