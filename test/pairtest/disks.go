package pairtest

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/guest/client"
)

// GenerateData returns length pseudo-random bytes, which depend only on seed.
func GenerateData(seed uint64, length int) []byte {
	data, random := make([]byte, length), rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)})
	_, _ = random.Read(data) // It cannot fail.
	return data
}

// openDirect bypasses the page cache, whose write-back could overwrite a node's writes to adjacent blocks.
func (p *Pair) openDirect(path string) *os.File {
	for _, node := range Nodes {
		if !p.SkipsWriteBack {
			p.tryAwaitWriteBack(node)
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_DIRECT, 0)
	if errors.Is(err, syscall.EINVAL) {
		file, err = os.OpenFile(path, os.O_RDWR, 0) // tmpfs before Linux 6.6.
	}
	require.NoError(p.t, err)
	return file
}

// tryAwaitWriteBack is AwaitWriteBack, but gives up on a node that is paused, is under load or awaits its peer.
func (p *Pair) tryAwaitWriteBack(node block.NodeID) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
	defer cancel()
	for {
		status, _ := p.GetService(node).GetStatus(ctx)
		if status.PayloadBytes == 0 || status.State == admin.NoQuorum {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// ReadImage reads whole blocks of a file or block device, behind the node's back.
func (p *Pair) ReadImage(path string, offset int64, length int) []byte {
	file, data := p.openDirect(path), bufferpool.AllocateAligned(length)
	defer file.Close()
	_, err := file.ReadAt(data, offset)
	require.NoError(p.t, err)
	return data
}

// WriteImage is the counterpart of ReadImage.
func (p *Pair) WriteImage(path string, offset int64, data []byte) {
	file, aligned := p.openDirect(path), bufferpool.AllocateAligned(len(data))
	defer file.Close()
	copy(aligned, data)
	_, err := file.WriteAt(aligned, offset)
	require.NoError(p.t, err)
}

// AwaitWriteBack waits until the images of nodes hold every write. No guest may write meanwhile.
func (p *Pair) AwaitWriteBack(nodes ...block.NodeID) {
	p.t.Helper()
	for _, node := range nodes {
		p.WaitUntil("the images are complete", func() bool { return p.GetStatus(node).PayloadBytes == 0 })
	}
}

// RequireIdentical compares both images of each volume with qemu-img.
func (p *Pair) RequireIdentical(volumes ...string) {
	p.t.Helper()
	p.AwaitWriteBack(A, B)
	for _, volume := range volumes {
		output, err := exec.Command("qemu-img", "compare", "-f", "raw", "-F", "raw", "-U", p.GetImagePath(A, volume), p.GetImagePath(B, volume)).CombinedOutput()
		require.NoError(p.t, err, "volume %s (`make test` installs qemu-img): %s", volume, output)
		require.NotContains(p.t, string(output), "size mismatch")
	}
}

// OpenDisk attaches to a volume on node over NBD. The caller closes the disk.
func (p *Pair) OpenDisk(node block.NodeID, volume string) *client.Disk {
	p.t.Helper()
	disk, err := client.Open(client.NodeTarget(client.NBD, p.GetPath(node, ""), volume), client.Options{})
	require.NoError(p.t, err)
	return disk
}

// WriteVolume writes and flushes data as the only guest, and waits until the images have it, unless one is offline.
func (p *Pair) WriteVolume(node block.NodeID, volume string, offset int64, data []byte) {
	p.t.Helper()
	disk := p.OpenDisk(node, volume)
	defer disk.Close()
	require.NoError(p.t, disk.Write(p.t.Context(), offset, data))
	require.NoError(p.t, disk.Flush(p.t.Context()))
	if strings.Contains(strings.Join(p.GetStatus(node).Problems, "\n"), "is offline (") {
		return // Both logs may keep payloads of that volume.
	}
	if p.AwaitWriteBack(node); p.GetStatus(node).PeerConnected {
		p.AwaitWriteBack(node.Peer())
	}
}

// ReadVolume reads as a guest.
func (p *Pair) ReadVolume(node block.NodeID, volume string, offset int64, length int) ([]byte, error) {
	p.t.Helper()
	disk, data := p.OpenDisk(node, volume), make([]byte, length)
	defer disk.Close()
	return data, disk.Read(p.t.Context(), offset, data)
}

// RequireContent requires that a guest reads expected at offset.
func (p *Pair) RequireContent(node block.NodeID, volume string, offset int64, expected []byte) {
	p.t.Helper()
	data, err := p.ReadVolume(node, volume, offset, len(expected))
	require.NoError(p.t, err)
	require.True(p.t, bytes.Equal(expected, data), "volume %s on node %s has wrong content within %d bytes at offset %d", volume, node, len(expected), offset)
}
