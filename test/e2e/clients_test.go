package e2e_test

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// disk is a client whose requests time out after pairtest.WaitTimeout.
type disk struct {
	*client.Disk
	t *testing.T
}

func (n *node) openDisk(protocol client.Protocol, volume string, options client.Options) disk {
	n.t.Helper()
	opened, err := client.Open(client.NodeTarget(protocol, n.directory, volume), options)
	require.NoError(n.t, err)
	n.t.Cleanup(opened.Close)
	return disk{opened, n.t}
}

func (n *node) openNBD(volume string) disk { return n.openDisk(client.NBD, volume, client.Options{}) }

func (n *node) formatNBDURI(volume string) string {
	return "nbd+unix:///" + volume + "?socket=" + n.settings.NBDSocketPath()
}

func (d disk) runRequest(request client.Request) error {
	ctx, cancel := context.WithTimeout(d.t.Context(), pairtest.WaitTimeout)
	defer cancel()
	return d.Do(ctx, request)
}

func (d disk) tryWrite(offset int64, data []byte) error {
	return d.runRequest(client.Request{Op: client.OpWrite, Offset: offset, Data: data})
}

func (d disk) writeAndFlush(offset int64, data []byte) {
	d.t.Helper()
	require.NoError(d.t, d.tryWrite(offset, data))
	require.NoError(d.t, d.runRequest(client.Request{Op: client.OpFlush}))
}

func (d disk) requireContent(offset int64, expected []byte) {
	d.t.Helper()
	actual := make([]byte, len(expected))
	require.NoError(d.t, d.runRequest(client.Request{Op: client.OpRead, Offset: offset, Data: actual}))
	require.True(d.t, bytes.Equal(expected, actual), "the %d bytes at offset %d are wrong", len(expected), offset)
}

// submit returns a channel that receives the result of each completion of request.
func (d disk) submit(request client.Request) chan error {
	results := make(chan error, 2)
	request.OnDone = func(done *client.Request) { results <- done.Err }
	d.Submit(&request)
	return results
}

func (d disk) waitForResult(results chan error) error {
	d.t.Helper()
	pairtest.WaitUntil(d.t, "the request completes", func() bool { return len(results) > 0 })
	return <-results
}

// startLoad runs `peak`, or what flags select, on the first volumeCount volumes. It returns
// once the measured time has begun.
func (n *node) startLoad(volumeCount int, flags ...string) *pairtest.Load {
	n.t.Helper()
	load := n.pair.StartGuests(n.id, volumeCount, append([]string{
		"--rate", selectSize("500", "20000"), "--touched", selectSize("32MiB", "1GiB"), "--threads", selectSize("1", "4"),
	}, flags...)...)
	load.WaitForSeconds(1)
	return load
}

func (n *node) startVM(volume, script string) *qemuvm.VM {
	return qemuvm.Start(n.t, qemuvm.Options{Socket: n.settings.VhostSocketPath(volume), Script: script})
}

// formatExt4 puts an empty file system on a volume of 64 MiB.
func (n *node) formatExt4(volume string) {
	path := filepath.Join(n.t.TempDir(), "ext4.img")
	runCommand(n.t, "/sbin/mkfs.ext4", "-q", path, "64M")
	runCommand(n.t, "nbdcopy", "--flush", path, n.formatNBDURI(volume))
}

// checkExt4 runs e2fsck on the node's image, and returns the image's path.
func (n *node) checkExt4(volume string) string {
	n.t.Helper()
	n.pair.AwaitWriteBack(n.id)
	path := n.settings.ImagePath(volume)
	runCommand(n.t, "/sbin/e2fsck", "-f", "-n", path)
	return path
}
