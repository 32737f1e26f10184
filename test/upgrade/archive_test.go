package upgrade

import (
	"encoding/binary"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/block"
	"twindisk/internal/membership"
	"twindisk/test/pairtest"
)

var (
	oldProgram      = flag.String("old-program", "", "the twindisk program whose data TestWriteArchives stores")
	outputDirectory = flag.String("output", "", "the absolute path of the new directory that receives the archives")
)

// state is how the earlier release stopped.
type state struct {
	name string
	// isDegraded means that only node a has the last writes.
	isDegraded bool
	// hasCrashed means that the nodes and the witness were killed.
	hasCrashed bool
}

type volume struct {
	name       string
	blockCount int
}

// The frozen archives depend on these values and on generateBlocks. Never change them.
var (
	states = []state{{"in-sync", false, false}, {"degraded", true, false}, {"crashed", false, true}, {"degraded-crashed", true, true}}
	// vm00 has enough distinct checksums for its table to be written in pages.
	volumes       = []volume{{"vm00", 4200}, {"vm01", 64}}
	archivedPaths = []string{"pair0/a/metadata", "pair0/a/volumes", "pair0/b/metadata", "pair0/b/volumes", "witness/etcd"}
)

const (
	// repairedBlock of vm00 was damaged on node b, reported and repaired.
	repairedBlock = 2
	// damagedBlock of vm00 is damaged on node a after a clean stop, which only the stored checksums show.
	damagedBlock = 100
	// The last writes cover these blocks of each volume.
	firstLateBlock, lateBlockCount = 20, 8
)

// The versions of a block's content.
const (
	firstVersion byte = iota + 1
	lateVersion
	damagedVersion
)

// generateBlocks returns blocks that hold their index and version, and otherwise zeros, which compress.
func generateBlocks(firstIndex, count int, version byte) []byte {
	data := make([]byte, count*block.Size)
	for index := range count {
		binary.LittleEndian.PutUint16(data[index*block.Size:], uint16(firstIndex+index))
		data[index*block.Size+2] = version
	}
	return data
}

func (v volume) buildContent() []byte {
	content := generateBlocks(0, v.blockCount, firstVersion)
	copy(content[firstLateBlock*block.Size:], generateBlocks(firstLateBlock, lateBlockCount, lateVersion))
	return content
}

func runTar(t *testing.T, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), "tar", append([]string{"--gzip", "--sparse"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestWriteArchives(t *testing.T) {
	if *oldProgram == "" {
		t.Skip("it needs -old-program and -output")
	}
	require.NoError(t, os.Mkdir(*outputDirectory, 0o755), "frozen archives are never replaced")
	for _, state := range states {
		t.Run(state.name, func(t *testing.T) { writeArchive(t, state, filepath.Join(*outputDirectory, state.name+".tar.gz")) })
	}
}

// writeArchive stores the data of a pair and its witness, without configuration or keys.
func writeArchive(t *testing.T, state state, archivePath string) {
	p := pairtest.StartRelease(t, *oldProgram)
	damageBlock := func(node membership.Node, index int) {
		p.WriteImage(p.GetImagePath(node, "vm00"), int64(index)*block.Size, generateBlocks(index, 1, damagedVersion))
	}
	for _, volume := range volumes {
		p.RunCommand(nodeA, 0, "volume", "create", volume.name, "--sparse", "--size", strconv.Itoa(volume.blockCount*block.Size))
		p.WriteVolume(nodeA, volume.name, 0, generateBlocks(0, volume.blockCount, firstVersion))
	}
	damageBlock(nodeB, repairedBlock)
	p.RunScan(nodeA, 1, "verify", "run")
	p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
	p.MakePrimary(nodeA)

	runningNodes := pairtest.Nodes
	if state.isDegraded {
		p.StopNodes(syscall.SIGTERM, nodeB)
		p.AwaitDegraded(nodeA)
		runningNodes = []membership.Node{nodeA}
	}
	for _, volume := range volumes {
		p.WriteVolume(nodeA, volume.name, firstLateBlock*block.Size, generateBlocks(firstLateBlock, lateBlockCount, lateVersion))
	}
	if state.hasCrashed {
		p.KillNodes(runningNodes...)
		p.StopWitness(syscall.SIGKILL)
	} else {
		// Without the witness, neither node can exclude the other.
		p.StopWitness(syscall.SIGTERM)
		p.StopNodes(syscall.SIGTERM, runningNodes...)
		damageBlock(nodeA, damagedBlock)
	}
	runTar(t, append([]string{"--create", "--file", archivePath, "--owner=0", "--group=0", "--numeric-owner", "--sort=name", "--directory", p.Directory}, archivedPaths...)...)
}
