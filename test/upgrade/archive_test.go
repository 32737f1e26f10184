package upgrade

import (
	"bytes"
	"encoding/binary"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

var (
	oldProgram      = flag.String("old-program", "", "the twindisk program whose data TestWriteArchives stores")
	outputDirectory = flag.String("output", "", "the absolute path of the directory that receives the archives")
)

// state is how the earlier release stopped.
type state struct {
	name string
	// isDegraded means that only node a has the last writes.
	isDegraded bool
	// hasCrashed means that the nodes and the witness were killed.
	hasCrashed bool
	// isUnflushed means that no flush followed the last writes.
	isUnflushed bool
	// isResyncing means that the last writes cover all of vm00, and that node b has copied a part of them.
	isResyncing bool
}

type volume struct {
	name       string
	blockCount int
}

// The frozen archives depend on these values and on generateBlocks. Never change them.
var (
	inSync          = state{name: "in-sync"}
	degraded        = state{name: "degraded", isDegraded: true}
	crashed         = state{name: "crashed", hasCrashed: true}
	degradedCrashed = state{name: "degraded-crashed", isDegraded: true, hasCrashed: true}
	unflushed       = state{name: "unflushed", hasCrashed: true, isUnflushed: true}
	resyncing       = state{name: "resyncing", isDegraded: true, hasCrashed: true, isResyncing: true}
	states          = []state{inSync, degraded, crashed, degradedCrashed, unflushed, resyncing}

	// vm00 has enough distinct checksums for its table to be written in pages.
	volumes = []volume{{"vm00", 4200}, {"vm01", 64}}
	// Release 0.2.1 has no volatile directory.
	archivedPaths = []string{
		"pair0/a/metadata", "pair0/a/volumes", "pair0/a/volatile", "pair0/b/metadata", "pair0/b/volumes", "pair0/b/volatile", "witness/etcd",
	}
)

const (
	// repairedBlock of vm00 was damaged on node b, reported and repaired.
	repairedBlock = 2
	// damagedBlock of vm00 is damaged on node a after a clean stop, which only the stored checksums show.
	damagedBlock = 100
	// The last writes cover these blocks of each volume, unless the state isResyncing.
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

func (v volume) getLateBlocks(state state) (firstIndex, count int) {
	if state.isResyncing {
		return 0, v.blockCount
	}
	return firstLateBlock, lateBlockCount
}

func (v volume) buildContent(state state) []byte {
	content := generateBlocks(0, v.blockCount, firstVersion)
	firstIndex, count := v.getLateBlocks(state)
	copy(content[firstIndex*block.Size:], generateBlocks(firstIndex, count, lateVersion))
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
	require.NoError(t, os.MkdirAll(*outputDirectory, 0o755))
	for _, state := range states {
		t.Run(state.name, func(t *testing.T) {
			path := filepath.Join(*outputDirectory, state.name+".tar.gz")
			if _, err := os.Stat(path); err == nil {
				t.Skip("a frozen archive is never replaced")
			}
			writeArchive(t, state, path)
		})
	}
}

// writeArchive stores the data of a pair and its witness, without configuration or keys.
func writeArchive(t *testing.T, state state, archivePath string) {
	p := pairtest.StartRelease(t, *oldProgram)
	damageBlock := func(node block.NodeID, index int) {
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
		runningNodes = []block.NodeID{nodeA}
	}
	for _, volume := range volumes {
		firstIndex, count := volume.getLateBlocks(state)
		disk := p.OpenDisk(nodeA, volume.name)
		require.NoError(t, disk.Write(t.Context(), int64(firstIndex)*block.Size, generateBlocks(firstIndex, count, lateVersion)))
		if !state.isUnflushed {
			require.NoError(t, disk.Flush(t.Context()))
		}
		disk.Close()
	}
	if state.isResyncing {
		interruptResync(t, p)
		p.StopWitness(syscall.SIGKILL)
	} else if state.hasCrashed {
		p.KillNodes(runningNodes...)
		p.StopWitness(syscall.SIGKILL)
	} else {
		// Without the witness, neither node can exclude the other.
		p.StopWitness(syscall.SIGTERM)
		p.StopNodes(syscall.SIGTERM, runningNodes...)
		damageBlock(nodeA, damagedBlock)
	}
	arguments := []string{"--create", "--file", archivePath, "--owner=0", "--group=0", "--numeric-owner", "--sort=name", "--ignore-failed-read"}
	runTar(t, slices.Concat(arguments, []string{"--directory", p.Directory}, archivedPaths)...)
}

// interruptResync starts node b, and kills both nodes when it has copied a part of vm00.
func interruptResync(t *testing.T, p *pairtest.Pair) {
	hasCopied := func(index int) bool {
		return bytes.Equal(generateBlocks(index, 1, lateVersion), p.ReadImage(p.GetImagePath(nodeB, "vm00"), int64(index)*block.Size, block.Size))
	}
	_, err := cluster.StartNode(p.Executable, p.GetPath(nodeB, "node.toml"))
	require.NoError(t, err)
	for deadline := time.Now().Add(pairtest.WaitTimeout); !hasCopied(0); {
		require.True(t, time.Now().Before(deadline), "the resync has not started")
	}
	p.KillNodes(pairtest.Nodes...)
	require.False(t, hasCopied(volumes[0].blockCount-1), "the resync ended too early")
}
