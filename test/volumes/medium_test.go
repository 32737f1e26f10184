package volumes

import (
	"bytes"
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

// The tests in this file give node b a disk that only its content tells from the one that b has used.

// mediumPair has the volume vm, whose image on node b is on an ext4 file system of its own.
type mediumPair struct {
	*pairtest.Pair
	t                              *testing.T
	diskPath, mountPath, imagePath string
	expected                       []byte
}

// startMediumPair fills a volume of size bytes, and copies node b's disk at that time to the returned path.
func startMediumPair(t *testing.T, isNamed bool, size int) (p *mediumPair, clonePath string) {
	t.Parallel()
	p = &mediumPair{t: t, diskPath: filepath.Join(pairtest.CreateDirectory(t), "disk"), mountPath: t.TempDir(), expected: pairtest.GenerateData(1, size)}
	runTool(t, "mkfs.ext4", "-q", "-b", "4096", "-I", "256", p.diskPath, "512M")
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
		p.WriteVolume(nodeA, "vm", int64(first), p.expected[first:min(first+16<<20, offset+length)])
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

func (p *mediumPair) readQuarantine() (content []byte) {
	paths, _ := filepath.Glob(p.GetPath(nodeB, "metadata/quarantine/*")) // The pattern is valid.
	for _, path := range paths {
		content = append(content, pairtest.ReadText(path)...)
	}
	return content
}

func TestUnrelatedDiskWithRecordedIdentityIsRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isNamed bool
		signal  syscall.Signal
	}{
		"named image, clean stop":   {true, syscall.SIGTERM},
		"named image, power loss":   {true, syscall.SIGKILL},
		"default image, clean stop": {false, syscall.SIGTERM},
		"default image, power loss": {false, syscall.SIGKILL},
	} {
		t.Run(name, func(t *testing.T) {
			p, clonePath := startMediumPair(t, test.isNamed, imageSize)
			p.writeVolume(2, 0, 1<<20)
			p.StopNodes(test.signal, nodeB)
			p.LosePower(1, nodeB)
			p.attachCopy(clonePath)
			p.WriteImage(p.imagePath, 0, pairtest.GenerateData(3, imageSize))
			p.requireRefusal("none of its data matches")
			p.RunCommand(nodeB, 0, "volume", "accept-image", p.imagePath)
			p.requireRecovery()
		})
	}
}

func TestNodeWithoutChecksumsRefusesDiskThatWasAttachedAnew(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"state files": "metadata/volumes/*.state*", "metadata": "metadata"} {
		t.Run(name, func(t *testing.T) {
			p, clonePath := startMediumPair(t, true, imageSize)
			p.StopNodes(syscall.SIGTERM, nodeB)
			paths, _ := filepath.Glob(p.GetPath(nodeB, pattern)) // The pattern is valid.
			for _, path := range paths {
				require.NoError(t, os.RemoveAll(path))
			}
			p.attachCopy(clonePath)
			p.WriteImage(p.imagePath, 0, pairtest.GenerateData(3, imageSize))
			p.requireRefusal("attached after the node last used it")
			p.RunCommand(nodeB, 0, "volume", "accept-image", p.imagePath)
			p.requireRecovery()
		})
	}
}

// The clone is a backup as far as any content can tell, and the guest overwrites its own block before a scan reads that.
func TestWritesOfCloneAreKeptBeforeItIsUsed(t *testing.T) {
	p, clonePath := startMediumPair(t, true, imageSize)
	p.writeVolume(2, 0, 1<<20)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.attachCopy(clonePath)
	const ownOffset = 11<<20 + 600<<10
	ownData := pairtest.GenerateData(3, block.Size)
	p.WriteImage(p.imagePath, ownOffset, ownData)
	p.StartNodes(nodeB)
	p.writeVolume(4, ownOffset, block.Size)
	p.AwaitProven()
	requireImage(t, p.Pair, p.imagePath, p.expected)
	require.True(t, bytes.Contains(p.readQuarantine(), ownData), "the clone's block is not in the quarantine")
}

func TestCloneWithMoreWritesThanQuarantineKeepsIsRefused(t *testing.T) {
	p, clonePath := startMediumPair(t, true, 256<<20)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.attachCopy(clonePath)
	p.WriteImage(p.imagePath, 32<<20, pairtest.GenerateData(3, 200<<20))
	p.requireRefusal("the quarantine cannot keep")
	require.Empty(t, p.readQuarantine())
}

func TestOwnDiskThatIsAttachedAnewNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, changeImage := range map[string]func(p *mediumPair, backup []byte){
		"unchanged":       func(*mediumPair, []byte) {},
		"damaged block":   func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, 0, pairtest.GenerateData(3, block.Size)) },
		"unlisted writes": func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, 0, pairtest.GenerateData(3, 1<<20)) },
		"restored":        func(p *mediumPair, backup []byte) { p.WriteImage(p.imagePath, 0, backup) },
		"blank":           func(p *mediumPair, _ []byte) { p.WriteImage(p.imagePath, 0, make([]byte, imageSize)) },
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := startMediumPair(t, true, imageSize)
			backup := slices.Clone(p.expected)
			p.writeVolume(2, 0, imageSize-1<<20)
			p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...) // The logs then hold no checksum of the backup.
			p.MakePrimary(nodeA)
			p.writeVolume(4, 0, block.Size)
			p.KillNodes(nodeB)
			p.LosePower(1, nodeB)
			p.attachCopy(p.diskPath)
			changeImage(p, backup)
			p.requireRecovery()
			require.Equal(t, name == "restored", len(p.readQuarantine()) > 0, "only a restored image is read before the start")
		})
	}
}

func TestUnrelatedFileWithNameOfDefaultImageIsRefused(t *testing.T) {
	t.Parallel()
	p := &mediumPair{Pair: pairtest.Start(t, 1, imageSize), t: t, expected: pairtest.GenerateData(1, imageSize)}
	p.imagePath = p.GetImagePath(nodeB, "vm00")
	p.WriteVolume(nodeA, "vm00", 0, p.expected)
	p.StopNodes(syscall.SIGTERM, nodeB)
	require.NoError(t, os.WriteFile(p.imagePath+".new", pairtest.GenerateData(2, imageSize), 0o600))
	require.NoError(t, os.Rename(p.imagePath+".new", p.imagePath))
	p.requireRefusal("none of its data matches")
	p.RunCommand(nodeB, 0, "volume", "accept-image", p.imagePath)
	p.requireRecovery()
}

func TestNodeWithoutMetadataRefusesLargeFileWithNameOfDefaultImage(t *testing.T) {
	t.Parallel()
	const size = 200 << 20
	p := &mediumPair{Pair: pairtest.Start(t, 1, size), t: t, expected: make([]byte, size)}
	p.imagePath = p.GetImagePath(nodeB, "vm00")
	p.StopNodes(syscall.SIGTERM, nodeB)
	require.NoError(t, os.RemoveAll(p.GetPath(nodeB, "metadata")))
	require.NoError(t, os.WriteFile(p.imagePath+".new", pairtest.GenerateData(1, size), 0o600))
	require.NoError(t, os.Rename(p.imagePath+".new", p.imagePath))
	p.requireRefusal("the volume's metadata is lost")
}
