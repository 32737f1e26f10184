package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

func attachLoopDevice(t *testing.T, sectorSize string) string {
	path := filepath.Join(t.TempDir(), "backing")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 64*mib))
	device := runCommand(t, "/sbin/losetup", "--find", "--show", "--sector-size", sectorSize, path)
	t.Cleanup(func() { runCommand(t, "/sbin/losetup", "--detach", device) })
	return device
}

func TestSecondaryHasLargerSectorsThanPrimary(t *testing.T) {
	t.Parallel()
	deviceA, deviceB := attachLoopDevice(t, "512"), attachLoopDevice(t, "4096")
	p := startPair(t, cluster.Options{Configure: enableTakeover})
	p.a.runCommand("volume", "create", "vm00", "--size", "64MiB", "--path-a", deviceA, "--path-b", deviceB)
	writeSectors := func(n *node, data []byte) {
		d := n.openDisk(client.VhostUser, "vm00", client.Options{})
		defer d.Abort()
		var results []chan error
		for offset := 0; offset < len(data); offset += 512 {
			results = append(results, d.submit(client.Request{Op: client.OpWrite, Offset: int64(offset), Data: data[offset:][:512]}))
		}
		for _, result := range results {
			require.NoError(t, d.waitForResult(result))
		}
	}
	before, after := pairtest.GenerateData(1, 256*kib), pairtest.GenerateData(2, 256*kib)
	writeSectors(p.a, before)
	p.waitForSync()
	p.a.stop(syscall.SIGKILL)
	p.b.waitUntilServing()
	p.b.openNBD("vm00").requireContent(0, before)
	writeSectors(p.b, after)
	p.a.start()
	p.waitForSync()
	p.b.stop(syscall.SIGTERM)
	p.b.start()
	primary := p.waitForSync()
	primary.openNBD("vm00").requireContent(0, after)
	require.Equal(t, "512", primary.startVM("vm00", `echo "sector size $(cat /sys/block/vda/queue/logical_block_size)"`).WaitForLine("sector size "))
	p.requireIdenticalCopies()
}

// mountSmallFileSystem returns the root of an empty ext4 of 64 MiB, or of a tmpfs with that much beside the log.
func mountSmallFileSystem(t *testing.T, kind string) string {
	directory, source, options := pairtest.CreateDirectory(t), "tmpfs", "size=80m"
	if kind == "ext4" {
		source, options = attachLoopDevice(t, "512"), ""
		runCommand(t, "/sbin/mkfs.ext4", "-q", "-m", "0", "-b", "4096", source)
	}
	require.NoError(t, unix.Mount(source, directory, kind, 0, options), "mounting needs root")
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

func (n *node) getFillerPath() string { return filepath.Join(n.settings.DataDirectory, "filler") }

// fillDisk allocates every free block of the file system that holds the images and the metadata.
func (n *node) fillDisk() {
	file, err := os.OpenFile(n.getFillerPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(n.t, err)
	defer file.Close()
	for offset, length := int64(0), int64(16*mib); length >= 4*kib; {
		if err := unix.Fallocate(int(file.Fd()), 0, offset, length); err == nil {
			offset += length
		} else {
			require.ErrorIs(n.t, err, unix.ENOSPC)
			length /= 2
		}
	}
}

func (n *node) freeDisk() { require.NoError(n.t, os.Remove(n.getFillerPath())) }

func TestDiskFillsUp(t *testing.T) {
	t.Parallel()
	oldData, newData := pairtest.GenerateData(1, mib), pairtest.GenerateData(2, mib)
	// The write at newOffset needs new blocks of the sparse image.
	const newOffset = 8 * mib
	requireAlert := func(t *testing.T, p *pair, survivor, full *node) {
		pairtest.WaitUntil(t, "the pair is degraded", func() bool { return survivor.pollStatus().State != admin.InSync })
		require.False(t, survivor.getStatus().CanFailOver)
		require.NotEmpty(t, survivor.getStatus().Problems)
		require.Positive(t, full.getStatus().Counters.DiskErrors)
		pairtest.WaitUntil(t, "a problem names the full disk", func() bool {
			return slices.ContainsFunc(slices.Concat(p.a.getStatus().Problems, p.b.getStatus().Problems), func(problem string) bool {
				return strings.Contains(problem, "space")
			})
		})
	}
	incidents := map[string]func(*testing.T, *pair, disk){
		"secondary": func(t *testing.T, p *pair, d disk) {
			p.b.fillDisk()
			d.writeAndFlush(newOffset, newData)
			requireAlert(t, p, p.a, p.b)
			p.b.freeDisk()
		},
		"primary": func(t *testing.T, p *pair, d disk) {
			p.a.fillDisk()
			d.writeAndFlush(newOffset, newData)
			p.b.waitUntilServing()
			requireAlert(t, p, p.b, p.a)
			d.requireContent(newOffset, newData)
			p.a.freeDisk()
		},
		"primary, and then secondary": func(t *testing.T, p *pair, d disk) {
			p.a.fillDisk()
			d.writeAndFlush(newOffset, newData)
			p.b.waitUntilServing()
			term := p.b.getStatus().Term
			p.b.fillDisk()
			require.ErrorIs(t, d.tryWrite(2*newOffset, pairtest.GenerateData(3, 4*mib)), client.ErrServer)
			d.writeAndFlush(0, oldData)
			d.requireContent(newOffset, newData)
			require.Equal(t, term, p.b.getStatus().Term)
			p.a.freeDisk()
			p.b.freeDisk()
		},
		"secondary, until the guest discards beside its writes": func(t *testing.T, p *pair, d disk) {
			const discardedOffset, discardedLength = 2 * newOffset, 8 * mib
			d.writeAndFlush(discardedOffset, pairtest.GenerateData(3, discardedLength))
			p.b.stop(syscall.SIGTERM)
			p.b.fillDisk()
			d.writeAndFlush(newOffset, newData)
			require.NoError(t, d.Discard(t.Context(), discardedOffset, discardedLength))
			p.b.start()
			p.WaitUntil("the pair is in sync", func() bool {
				d.writeAndFlush(newOffset, newData)
				_, isInSync := p.IsInSync()
				return isInSync
			})
		},
		"both": func(t *testing.T, p *pair, d disk) {
			p.a.fillDisk()
			p.b.fillDisk()
			for range 3 {
				require.ErrorIs(t, d.tryWrite(newOffset, newData), client.ErrServer)
				d.requireContent(0, oldData)
			}
			require.Error(t, d.tryWrite(2*newOffset, newData))
			p.a.freeDisk()
			p.b.freeDisk()
			pairtest.WaitUntil(t, "a write succeeds again", func() bool { return d.tryWrite(newOffset, newData) == nil })
		},
		"secondary, until the guest discards": func(t *testing.T, p *pair, d disk) {
			const discardedOffset, discardedLength = 2 * newOffset, 8 * mib
			d.writeAndFlush(discardedOffset, pairtest.GenerateData(3, discardedLength))
			p.b.fillDisk()
			d.writeAndFlush(newOffset, newData)
			requireAlert(t, p, p.a, p.b)
			require.NoError(t, d.runRequest(client.Request{Op: client.OpDiscard, Offset: discardedOffset, Length: discardedLength}))
		},
		"secondary, restarted under load": func(t *testing.T, p *pair, d disk) {
			p.b.fillDisk()
			guests := p.a.startLoad(1, "--rate", "500", "--touched", "8MiB")
			d.writeAndFlush(newOffset, newData)
			for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
				p.b.stop(signal)
				p.b.start()
				guests.WaitForSeconds(selectSize(1, 10))
				require.False(t, p.a.getStatus().WouldTakeOver)
			}
			p.b.freeDisk()
			p.waitForSync()
			t.Logf("longest stall: %.0f ms", guests.Finish().LongestStallMs)
		},
		"both, restarted": func(t *testing.T, p *pair, d disk) {
			p.a.fillDisk()
			p.b.fillDisk()
			require.ErrorIs(t, d.tryWrite(newOffset, newData), client.ErrServer)
			for _, n := range []*node{p.b, p.a} {
				n.stop(syscall.SIGTERM)
				n.start()
			}
			p.a.waitUntilServing()
			p.a.openNBD("vm01").requireContent(0, oldData)
			p.a.freeDisk()
			p.b.freeDisk()
			p.waitForSync().openNBD("vm01").writeAndFlush(newOffset, newData)
		},
		"survivor": func(t *testing.T, p *pair, d disk) {
			p.b.stop(syscall.SIGKILL)
			d.writeAndFlush(0, oldData)
			p.a.fillDisk()
			require.ErrorIs(t, d.tryWrite(newOffset, newData), client.ErrServer)
			d.requireContent(0, oldData)
			p.a.freeDisk()
			pairtest.WaitUntil(t, "a write succeeds again", func() bool { return d.tryWrite(newOffset, newData) == nil })
			p.b.start()
		},
		"secondary, during volume creation": func(t *testing.T, p *pair, d disk) {
			p.b.fillDisk()
			spec := admin.VolumeSpec{Name: "thick", Size: 8 * mib, Provisioning: admin.Thick}
			require.ErrorContains(t, p.a.service.CreateVolume(t.Context(), spec, nil), "space")
			d.writeAndFlush(0, oldData)
			p.b.freeDisk()
			p.waitForSync()
			require.NoError(t, p.a.service.CreateVolume(t.Context(), spec, nil))
			d.writeAndFlush(newOffset, newData)
		},
	}
	for _, kind := range []string{"tmpfs", "ext4"} {
		for name, runIncident := range incidents {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				p := startPair(t, cluster.Options{Volumes: 2, Configure: func(settings *config.Node) {
					enableTakeover(settings)
					settings.DataDirectory = mountSmallFileSystem(t, kind)
				}})
				d := p.a.openNBD("vm01")
				d.writeAndFlush(0, oldData)
				runIncident(t, p, d)
				d = p.waitForSync().openNBD("vm01")
				d.requireContent(0, oldData)
				d.requireContent(newOffset, newData)
				p.requireIdenticalCopies()
			})
		}
	}
}
