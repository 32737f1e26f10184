package attach_test

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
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

func refuseDegradedWrites(node *config.Node) { node.DegradedWrites = config.RefuseDegradedWrites }

// holdWrites follows refuseDegradedWrites. It also holds each new token, until node b starts again.
func (f fixture) holdWrites() {
	f.StopNodes(syscall.SIGKILL, nodeB)
	f.AwaitDegraded(nodeA)
}

func TestHeldWriteOfEndedSessionPrecedesLaterRead(t *testing.T) {
	const writeCommand, readCommand = `qemu-io disk "aio_write -P 7 0 4k"`, `qemu-io disk "read 4k 4k"`
	type openFunc = func() (*client.Disk, error)
	// A connection submits in order, so the reply to a read shows that the write before it is held.
	holdWriteOfNBDVM := func(f fixture) {
		vm := f.startNBDVM("vm00")
		vm.execute(readCommand)
		f.holdWrites()
		vm.execute(writeCommand)
		vm.execute(readCommand)
		vm.kill()
	}
	holdWrite := func(f fixture, protocol client.Protocol) *client.Disk {
		disk := f.openDisk(protocol)
		f.holdWrites()
		disk.Submit(&client.Request{Op: client.OpWrite, Data: bytes.Repeat([]byte{7}, block.Size), OnDone: func(*client.Request) {}})
		require.NoError(f.t, disk.Read(f.t.Context(), block.Size, make([]byte, block.Size)))
		return disk
	}
	openLater := func(f fixture, protocol client.Protocol) openFunc {
		target := client.NodeTarget(protocol, f.GetPath(nodeA, ""), "vm00")
		return func() (*client.Disk, error) {
			return client.Open(target, client.Options{HandshakeTimeout: pairtest.WaitTimeout})
		}
	}
	for name, prepareReader := range map[string]func(fixture) openFunc{
		"tool after killed NBD VM":          func(f fixture) openFunc { holdWriteOfNBDVM(f); return openLater(f, client.NBD) },
		"vhost-user VM after killed NBD VM": func(f fixture) openFunc { holdWriteOfNBDVM(f); return openLater(f, client.VhostUser) },
		"vhost-user VM beside revoked tool": func(f fixture) openFunc { holdWrite(f, client.NBD); return openLater(f, client.VhostUser) },
		"open tool after vhost-user VM": func(f fixture) openFunc {
			reader := f.openDisk(client.NBD)
			holdWrite(f, client.VhostUser).Abort()
			return func() (*client.Disk, error) { return reader, nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refuseDegradedWrites)
			openReader, data, result := prepareReader(f), make([]byte, block.Size), make(chan error, 1)
			go func() {
				reader, err := openReader()
				if err == nil {
					err = reader.Read(t.Context(), 0, data)
					reader.Close()
				}
				result <- err
			}()
			require.Never(t, func() bool { return len(result) > 0 }, time.Second, 10*time.Millisecond, "the read has not waited")
			f.StartNodes(nodeB)
			require.NoError(t, <-result)
			require.EqualValues(t, 7, data[0])
		})
	}
}

func TestToolReadsAVolumeThatCannotStoreItsToken(t *testing.T) {
	f := startFixture(t, refuseDegradedWrites, func(node *config.Node) {
		node.PeerTimeout, node.TakeoverTimeout, node.IOHoldTimeout = time.Second, 6*time.Second, 8*time.Second
	})
	f.writePattern(nodeA, 7)
	f.holdWrites()
	f.requirePattern(nodeA, 7)
	output, err := f.tryTool("qemu-io", "-f", "raw", "-c", "write 0 4k", f.formatURI(nodeA, "vm00"))
	require.Error(t, err, output)
	f.StartNodes(nodeB)
	f.AwaitInSync()
	f.writePattern(nodeA, 8)
}
