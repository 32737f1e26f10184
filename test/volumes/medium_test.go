package volumes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// The tests in this file give node b a disk that has the identity of the one that b has used.

// mediumPair has one volume. startMediumPair puts its image on node b on an ext4 file system of its own.
type mediumPair struct {
	*pairtest.Pair
	t                                      *testing.T
	volume, diskPath, mountPath, imagePath string
	expected                               []byte
}

// startMediumPair fills a volume, and copies node b's disk at that time to the returned path.
func startMediumPair(t *testing.T, isNamed bool) (p *mediumPair, clonePath string) {
	t.Parallel()
	p = &mediumPair{t: t, volume: "vm", diskPath: filepath.Join(pairtest.CreateDirectory(t), "disk"), mountPath: t.TempDir(), expected: pairtest.GenerateData(1, imageSize)}
	runTool(t, "mkfs.ext4", "-q", "-b", "4096", "-I", "256", p.diskPath, "64M")
	runTool(t, "mount", "-o", "loop", p.diskPath, p.mountPath)
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", p.mountPath).Run()) })
	p.Pair, p.imagePath = pairtest.Start(t, 0, 0), filepath.Join(p.mountPath, "vm.img")
	arguments := []string{"volume", "adopt", "vm", "--path-a", createFile(t, p.expected)}
	if isNamed {
		require.NoError(t, os.WriteFile(p.imagePath, p.expected, 0o600))
		arguments = append(arguments, "--path-b", p.imagePath)
	} else {
		require.NoError(t, os.RemoveAll(p.GetPath(nodeB, "volumes")))
		require.NoError(t, os.Symlink(p.mountPath, p.GetPath(nodeB, "volumes")))
	}
	p.RunCommand(nodeA, 0, arguments...)
	p.StopNodes(syscall.SIGTERM, nodeB)
	runTool(t, "umount", p.mountPath)
	runTool(t, "cp", p.diskPath, p.diskPath+".clone")
	runTool(t, "mount", "-o", "loop", p.diskPath, p.mountPath)
	p.StartNodes(nodeB)
	p.AwaitProven()
	return p, p.diskPath + ".clone"
}

func (p *mediumPair) writeVolume(seed uint64, offset, length int) {
	copy(p.expected[offset:], pairtest.GenerateData(seed, length))
	for first := offset; first < offset+length; first += 16 << 20 {
		p.WriteVolume(nodeA, p.volume, int64(first), p.expected[first:min(first+16<<20, offset+length)])
	}
}

// attachCopy mounts a new copy of the disk at path. Its image has the recorded identity, as after a reboot or on a disk with the same WWID.
func (p *mediumPair) attachCopy(path string) {
	runTool(p.t, "umount", p.mountPath)
	runTool(p.t, "cp", path, p.diskPath+".new")
	require.NoError(p.t, os.Rename(p.diskPath+".new", p.diskPath))
	runTool(p.t, "mount", "-o", "loop", p.diskPath, p.mountPath)
}

// requireRefusal starts node b, and requires that it ends or stays excluded with message, and leaves the image unchanged.
func (p *mediumPair) requireRefusal(message string) {
	p.t.Helper()
	before := p.ReadImage(p.imagePath, 0, len(p.expected))
	process, err := cluster.StartNode(p.Executable, p.GetPath(nodeB, "node.toml"))
	require.NoError(p.t, err)
	p.WaitUntil("node b refuses the disk", func() bool {
		_, isInSync := p.IsInSync()
		require.False(p.t, isInSync, "node b uses the disk")
		return strings.Contains(pairtest.ReadText(process.LogPath)+strings.Join(p.GetStatus(nodeA).Problems, "\n"), message)
	})
	if strings.Contains(pairtest.ReadText(process.LogPath), "\ntwindisk: ") {
		<-process.Exited // It holds the superblock's lock until then.
	}
	requireImage(p.t, p.Pair, p.imagePath, before)
}

func (p *mediumPair) requireRecovery() {
	p.t.Helper()
	if p.GetStatus(nodeB).Pair == "" {
		p.StartNodes(nodeB)
	}
	p.AwaitProven()
	requireImage(p.t, p.Pair, p.imagePath, p.expected)
}

func (p *mediumPair) requireRefusalUntilAccepted(message string) {
	p.t.Helper()
	p.requireRefusal(message)
	p.RunCommand(nodeB, 0, "volume", "accept-image", p.imagePath)
	p.requireRecovery()
}

// rebootNodeB follows a stop. It starts the node in a mount namespace in which the kernel has another boot ID.
func (p *mediumPair) rebootNodeB() {
	p.LosePower(1, nodeB)
	bootIDPath, wrapperPath := createFile(p.t, []byte("second-boot\n")), filepath.Join(p.t.TempDir(), "twindisk")
	script := fmt.Sprintf(`#!/bin/sh
exec unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' %q %q "$@"
`, bootIDPath, p.Executable)
	runTool(p.t, "install", createFile(p.t, []byte(script)), wrapperPath) // This process's forks would keep it busy.
	_, err := cluster.StartNode(wrapperPath, p.GetPath(nodeB, "node.toml"))
	require.NoError(p.t, err)
	p.WaitUntil("node b answers", func() bool { return p.GetStatus(nodeB).Pair != "" })
}

func TestCloneThatIsAttachedWithoutRebootIsRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isNamed        bool
		signal         syscall.Signal
		removedPattern string
		ownDataSize    int
	}{
		"named image, clean stop":   {true, syscall.SIGTERM, "", imageSize},
		"named image, crash":        {true, syscall.SIGKILL, "", imageSize},
		"default image, clean stop": {false, syscall.SIGTERM, "", imageSize},
		"default image, crash":      {false, syscall.SIGKILL, "", imageSize},
		"one block of its own":      {true, syscall.SIGTERM, "", block.Size},
		"without state files":       {true, syscall.SIGTERM, "metadata/volumes/*.checkpoint*", imageSize},
		"without metadata":          {true, syscall.SIGTERM, "metadata", imageSize},
	} {
		t.Run(name, func(t *testing.T) {
			p, clonePath := startMediumPair(t, test.isNamed)
			p.writeVolume(2, 0, 1<<20)
			p.StopNodes(test.signal, nodeB)
			if test.removedPattern != "" {
				paths, _ := filepath.Glob(p.GetPath(nodeB, test.removedPattern)) // The pattern is valid.
				runTool(t, "rm", append([]string{"-r"}, paths...)...)
			}
			p.attachCopy(clonePath)
			p.WriteImage(p.imagePath, int64(imageSize-test.ownDataSize), pairtest.GenerateData(3, test.ownDataSize))
			p.requireRefusalUntilAccepted("its disk was attached anew")
		})
	}
}

// After a reboot nothing tells a clone from the node's own disk. Guests never see its data, which is reported and overwritten.
func TestDiskWithRecordedIdentityNeedsNoOperatorAfterReboot(t *testing.T) {
	t.Parallel()
	const ownOffset = 11 << 20
	for name, changeImage := range map[string]func(p *mediumPair, backup []byte){
		"unchanged":       func(*mediumPair, []byte) {},
		"damaged block":   func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, 0, pairtest.GenerateData(3, block.Size)) },
		"unlisted writes": func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, 0, pairtest.GenerateData(3, 1<<20)) },
		"clone":           func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, ownOffset, pairtest.GenerateData(3, 1<<20)) },
		"restored":        func(p *mediumPair, backup []byte) { p.WriteImage(p.imagePath, 0, backup) },
		"blank":           func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, 0, make([]byte, imageSize)) },
		"empty data directory": func(p *mediumPair, _ []byte) {
			require.NoError(p.t, os.RemoveAll(p.GetPath(nodeB, "metadata")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := startMediumPair(t, true)
			backup := slices.Clone(p.expected)
			p.writeVolume(2, 0, imageSize-1<<20)
			p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...) // The logs then hold no checksum of the backup.
			p.MakePrimary(nodeA)
			p.writeVolume(4, 0, block.Size)
			p.KillNodes(nodeB)
			p.attachCopy(p.diskPath)
			changeImage(p, backup)
			p.rebootNodeB()
			p.requireRecovery()
			if name == "clone" {
				reports := p.ListReports(nodeA)
				require.Len(t, reports, 1)
				require.Equal(t, [2]int64{ownOffset, 1 << 20}, [2]int64{reports[0].Offset, reports[0].Length})
			}
			p.MakePrimary(nodeB)
			p.RequireContent(nodeB, "vm", 0, p.expected)
		})
	}
}
