package recovery

import (
	"bytes"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

var (
	matrixSeed = flag.Uint64("seed", 1, "seed of the sample of cells, and of the damage")
	sampleSize = flag.Int("cells", 4, "number of random cells that run without -full")
	shardCount = flag.Int("shards", 1, "number of machines that share the cells of -full")
	shardIndex = flag.Int("shard", 0, "index of this machine among -shards")
)

// outcome is how a cell ended that returned no wrong data and destroyed no good copy.
type outcome string

const (
	servedEverything   outcome = "served every block"
	failedLostBlocks   outcome = "failed only the reads of blocks with no good copy"
	failedIntactBlocks outcome = "failed reads of blocks with a good copy"
	neededOperator     outcome = "needed an operator"
)

// pinnedCells always run. Each has exposed a fault.
var pinnedCells = []cell{
	{situations[0], powerLoss, "metadata/volumes/ID.checksums+mirror", missing, true},
	{situations[1], powerLoss, "metadata/catalog", missing, true},
	{situations[2], powerLoss, "metadata/catalog", flipped, true},
	{situations[3], powerLoss, "metadata/volumes/ID.checkpoint+mirror", stale, true},
	{situations[3], powerLoss, "metadata/superblock+mirror", missing, true},
	{situations[4], kill, "metadata/volumes/ID.checksums+mirror", missing, true},
	{situations[4], powerLoss, "metadata/volumes/ID.checkpoint+mirror", lagging, false},
	{situations[4], powerLoss, "metadata/log+mirror", lagging, true},
	{situations[4], powerLoss, namedImageTarget, lagging, false},
}

// listCells returns the cells in a seeded random order.
func listCells(targets []string) (cells []cell) {
	for _, situation := range situations {
		for _, stop := range stopMethods {
			for _, target := range targets {
				for _, damage := range damages {
					cells = append(cells, cell{situation, stop, target, damage, false}, cell{situation, stop, target, damage, true})
				}
			}
		}
	}
	rand.New(rand.NewPCG(*matrixSeed, 0)).Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
	return cells
}

// TestMatrix damages one file of a stopped node, or a file and its mirror. This runs one cell:
//
//	go test ./test/recovery -full -run 'Matrix/survivor,kill,metadata:catalog,stale,damaged-data=true'
func TestMatrix(t *testing.T) {
	t.Parallel()
	targets := prepareScenario(t, cell{situation: situations[2], stop: cleanStop, target: defaultImageTarget}).listTargets()
	cells := listCells(targets)
	t.Logf("%d cells over the targets %q", len(cells), targets)
	if *isFull {
		cells = cells[*shardIndex*len(cells) / *shardCount : (*shardIndex+1)*len(cells) / *shardCount]
	} else {
		cells = slices.Concat(pinnedCells, cells[:min(len(cells), *sampleSize)])
	}
	var mutex sync.Mutex
	cellCounts := map[outcome]int{}
	t.Cleanup(func() {
		for _, result := range slices.Sorted(maps.Keys(cellCounts)) {
			t.Logf("%5d cells %s", cellCounts[result], result)
		}
	})
	for _, c := range cells {
		t.Run(strings.ReplaceAll(c.String(), "/", ":"), func(t *testing.T) {
			t.Parallel()
			result := prepareScenario(t, c).damageAndRecover()
			t.Logf("%s: %s", c, result)
			mutex.Lock()
			defer mutex.Unlock()
			cellCounts[result]++
		})
	}
}

// mayNeedOperator reports that the pair may stay out of sync, or fail reads of intact blocks.
func (c cell) mayNeedOperator() bool {
	isDeviceMissing := c.target == namedImageTarget && c.damage == missing
	// The survivor is the only replica that the witness lists. So is a node whose clean stop comes just after its peer's.
	// The checkpoint or the peer has each checksum that the table's files lose.
	isReplaceable := strings.Contains(c.target, ".checksums")
	isOnlyEvidenceLost := strings.HasSuffix(c.target, bothCopies) && !isReplaceable && (c.isDegraded || c.stopsPeer && c.stop == cleanStop)
	// A node does not start with another node's superblock, or with every copy of its own invalid.
	isSuperblockRefused := strings.HasPrefix(c.target, "metadata/superblock") && (c.damage == exchanged || c.damage == flipped && strings.HasSuffix(c.target, bothCopies))
	return isDeviceMissing || isOnlyEvidenceLost || isSuperblockRefused
}

// startNode returns a function that reports the end of the process. A node may refuse to start on damaged files.
func (s *scenario) startNode(node block.NodeID) (hasExited func() bool) {
	process, err := cluster.StartNode(s.Executable, s.GetPath(node, "node.toml"))
	require.NoError(s.t, err)
	return func() bool {
		select {
		case <-process.Exited:
			require.NotContains(s.t, pairtest.ReadText(process.LogPath), "panic: ")
			return true
		default:
			return false
		}
	}
}

// restartNodes reads from whichever node serves first, and reports that the pair has returned to in-sync.
func (s *scenario) restartNodes(before [2]images) (isInSync bool) {
	hasExited := s.startNode(s.faultyNode)
	if s.isDegraded && pollUntil(refusalDuration, func() bool { return s.GetStatus(nodeA).Serving || hasExited() }) {
		failedBlocks := slices.DeleteFunc(s.readVolumes(nodeA), func(id blockID) bool { return !s.isCorrect(id, getBlock(before[nodeA][id.volume], id.index)) })
		if !isImage(s.target) && !strings.HasSuffix(s.target, bothCopies) && !hasExited() {
			s.requireNoBlocks(failedBlocks, "the survivor fails reads of its intact blocks")
		}
	}
	if s.isDegraded || s.stopsPeer {
		s.StartNodes(s.faultyNode.Peer())
	}
	timeout, hasRead := pairtest.WaitTimeout, [2]bool{}
	if s.mayNeedOperator() {
		timeout = refusalDuration
	}
	return pollUntil(timeout, func() bool {
		for _, node := range pairtest.Nodes {
			if !hasRead[node] && s.GetStatus(node).Serving {
				s.readVolumes(node)
				hasRead[node] = true
			}
		}
		_, isInSync = s.IsInSync()
		return isInSync
	}) && !hasExited()
}

// promoteFaultyNode runs the operator's commands for a sole node whose log or checkpoint is lost or old.
// No read may return wrong data before `repair --accept-loss`, and afterwards the node must serve its image.
func (s *scenario) promoteFaultyNode(before [2]images) {
	node := s.faultyNode
	s.StopNodes(syscall.SIGTERM, node.Peer())
	promoteNode(s.Pair, node)
	s.readVolumes(node)
	rejoinNode(s.Pair, node.Peer())
	s.MakePrimary(node)
	s.readVolumes(node)
	for _, volume := range volumes {
		repair := s.StartCommand(node, "repair", volume, "--source", node.String(), "--accept-loss",
			"--offset", "0", "--length", strconv.Itoa(finalBlockCount*block.Size))
		require.Contains(s.t, []int{0, 1}, repair.AwaitExitCode(), "%s", &repair.ErrorOutput)
		data, err := s.ReadVolume(node, volume, 0, finalBlockCount*block.Size)
		require.NoError(s.t, err)
		s.requireNoBlocks(listBlocks(func(id blockID) bool {
			served := getBlock(data, id.index)
			return id.volume == volume && !s.isCorrect(id, served) && !bytes.Equal(served, getBlock(before[node][volume], id.index))
		}), "the accepted blocks are neither correct nor those of the promoted image")
	}
}

func (s *scenario) damageAndRecover() outcome {
	if s.hasDamagedData {
		for _, id := range damagedBlocks {
			s.flipDataBit(s.faultyNode, id)
		}
	}
	s.damageTarget()
	before := s.readImages()

	var failedBlocks []blockID
	isInSync := s.restartNodes(before)
	if isInSync {
		primary := s.AwaitInSync()
		failedBlocks = s.readVolumes(primary)
		require.Contains(s.t, []int{0, 1}, s.StartCommand(primary, "verify", "run").AwaitExitCode())
		s.MakePrimary(primary.Peer())
		failedBlocks = append(failedBlocks, s.readVolumes(primary.Peer())...)
	}
	after := s.readImages()
	overwrittenBlocks := listBlocks(func(id blockID) bool { return s.isStored(before, id) && !s.isStored(after, id) })
	s.requireNoBlocks(overwrittenBlocks, "the only good copy was destroyed")
	if !isInSync {
		require.True(s.t, s.mayNeedOperator(), "the pair does not return to in-sync")
		if isLostEvidence := strings.Contains(s.target, ".checkpoint") || strings.HasPrefix(s.target, "metadata/log"); isLostEvidence {
			s.promoteFaultyNode(before)
		}
		return neededOperator
	}
	s.checkReports(before)
	intactBlocks := slices.DeleteFunc(slices.Clone(failedBlocks), func(id blockID) bool { return !s.hasGoodCopy(before, id) })
	if !s.mayNeedOperator() {
		s.requireNoBlocks(intactBlocks, "reads fail although a good copy existed")
	}
	switch {
	case len(intactBlocks) > 0:
		return failedIntactBlocks
	case len(failedBlocks) > 0:
		return failedLostBlocks
	}
	s.WaitUntil("every report is marked as repaired", func() bool {
		return s.GetStatus(nodeA).UnrepairedDivergences+s.GetStatus(nodeB).UnrepairedDivergences == 0
	})
	s.RequireIdentical("vm00")
	require.True(s.t, bytes.Equal(after[nodeA]["vm01"], after[nodeB]["vm01"]), "the copies of vm01 differ")
	return servedEverything
}
