package recovery

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// situation says which node has the damage, and what its peer does.
type situation struct {
	name       string
	faultyNode block.NodeID
	// stopsPeer makes the peer stop at the same time, and in the same way.
	stopsPeer bool
	// isDegraded makes the peer stop before the last writes, and return after the faulty node.
	isDegraded bool
}

var situations = []situation{
	{name: "primary", faultyNode: nodeA},
	{name: "secondary", faultyNode: nodeB},
	{name: "primary-and-peer", faultyNode: nodeA, stopsPeer: true},
	{name: "secondary-and-peer", faultyNode: nodeB, stopsPeer: true},
	{name: "survivor", faultyNode: nodeA, isDegraded: true},
}

type stopMethod string

const (
	cleanStop stopMethod = "stop"
	kill      stopMethod = "kill"
	powerLoss stopMethod = "power-loss"
)

var stopMethods = []stopMethod{cleanStop, kill, powerLoss}

// cell is one case of the matrix.
type cell struct {
	situation
	stop   stopMethod
	target string
	damage damage
	// hasDamagedData adds a flipped bit to each of damagedBlocks on the faulty node.
	hasDamagedData bool
}

func (c cell) String() string {
	return fmt.Sprintf("%s,%s,%s,%s,damaged-data=%t", c.name, c.stop, c.target, c.damage, c.hasDamagedData)
}

// The layout of both volumes, in blocks.
const (
	initialBlockCount, finalBlockCount = 4352, 4608
	// coldBlockCount gives enough distinct checksums for a table to be written in pages.
	coldBlockCount = 4200
	// Each of these ranges has rangeLength blocks. They are written in this order, after the cold blocks.
	overwrittenIndex, grownIndex, lastFlushedIndex, unflushedIndex = 1000, 4400, 2000, 3000
	rangeLength                                                    = 64
	// repairedIndex is damaged and repaired early, so that the nodes store a report.
	repairedIndex = 7
)

var (
	volumes       = []string{"vm00", "vm01"}
	imageTargets  = map[string]string{"vm00": defaultImageTarget, "vm01": namedImageTarget}
	damagedBlocks = []blockID{{"vm00", 500}, {"vm00", lastFlushedIndex + 9}}
)

// scenario runs one cell on a pair of its own.
type scenario struct {
	cell
	*pairtest.Pair
	t         *testing.T
	random    *rand.Rand
	volumeIDs []string
	// expected holds each volume's acknowledged content.
	expected map[string][]byte
	// backup holds the stale or lagging content of the target.
	backup        [][]byte
	hasFailedRead map[blockID]bool
}

// prepareScenario returns a pair whose nodes have stopped as c says, before any damage.
func prepareScenario(t *testing.T, c cell) *scenario {
	s := &scenario{cell: c, Pair: pairtest.Start(t, 0, 0), t: t, expected: map[string][]byte{}, hasFailedRead: map[blockID]bool{}}
	s.random = rand.New(rand.NewPCG(*matrixSeed, uint64(crc32.ChecksumIEEE([]byte(c.String())))))
	s.createVolumes()
	s.writeBlocks(0, coldBlockCount, "cold", true)
	s.flipDataBit(nodeB, blockID{"vm00", repairedIndex})
	s.RunScan(nodeA, 1, "verify", "run")

	s.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
	s.backup = s.readTarget(s.faultyNode)
	s.StartNodes(pairtest.Nodes...)
	s.MakePrimary(nodeA)
	for _, volume := range volumes {
		s.RunCommand(nodeA, 0, "volume", "resize", volume, "--size", strconv.Itoa(finalBlockCount*block.Size))
	}
	s.writeBlocks(overwrittenIndex, rangeLength, "overwritten", true)
	s.writeBlocks(grownIndex, rangeLength, "grown", true)
	require.Equal(t, nodeA, s.AwaitInSync())

	if s.isDegraded {
		s.StopNodes(syscall.SIGTERM, nodeB)
		s.AwaitDegraded(nodeA)
	}
	if s.damage == lagging {
		s.backup = s.readTarget(s.faultyNode)
	}
	s.writeBlocks(lastFlushedIndex, rangeLength, "last-flushed", true)
	s.writeBlocks(unflushedIndex, rangeLength, "unflushed", false)
	s.stopNodes()
	return s
}

func (s *scenario) createVolumes() {
	size := strconv.Itoa(initialBlockCount * block.Size)
	for _, node := range pairtest.Nodes {
		require.NoError(s.t, os.WriteFile(s.GetPath(node, namedImageTarget), nil, 0o600))
	}
	for index, flags := range [][]string{{"--sparse"}, {"--path-a", s.GetPath(nodeA, namedImageTarget), "--path-b", s.GetPath(nodeB, namedImageTarget)}} {
		s.RunCommand(nodeA, 0, append([]string{"volume", "create", volumes[index], "--size", size}, flags...)...)
		s.volumeIDs = append(s.volumeIDs, s.findNewVolumeID())
		s.expected[volumes[index]] = make([]byte, finalBlockCount*block.Size)
	}
	require.Equal(s.t, nodeA, s.AwaitInSync())
}

// writeBlocks writes to both volumes.
func (s *scenario) writeBlocks(firstIndex, count int, version string, isFlushed bool) {
	requestLength := max(16, count/8) * block.Size
	if !isFlushed {
		requestLength = 8 * block.Size
	}
	for _, volume := range volumes {
		disk, data := s.OpenDisk(nodeA, volume), generateBlocks(volume, firstIndex, count, version)
		copy(s.expected[volume][firstIndex*block.Size:], data)
		for offset := 0; offset < len(data); offset += requestLength {
			require.NoError(s.t, disk.Write(s.t.Context(), int64(firstIndex*block.Size+offset), data[offset:][:requestLength]))
		}
		if isFlushed {
			require.NoError(s.t, disk.Flush(s.t.Context()))
		}
		disk.Close()
	}
}

func (s *scenario) flipDataBit(node block.NodeID, id blockID) {
	path, offset := s.GetPath(node, imageTargets[id.volume]), int64(id.index)*block.Size
	data := s.ReadImage(path, offset, block.Size)
	data[s.random.IntN(block.Size)] ^= 1 << s.random.IntN(8)
	s.WriteImage(path, offset, data)
}

func (c cell) listStoppedNodes() []block.NodeID {
	if c.stopsPeer {
		return pairtest.Nodes
	}
	return []block.NodeID{c.faultyNode}
}

func (s *scenario) stopNodes() {
	nodes := s.listStoppedNodes()
	if s.stop == cleanStop {
		s.StopNodes(syscall.SIGTERM, nodes...)
		return
	}
	s.KillNodes(nodes...)
	if s.stop == powerLoss {
		s.LosePower(s.random.Uint64(), nodes...)
	}
}
