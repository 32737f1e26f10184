package recovery

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// addDirtyBlocks adds blocks to the dirty set of each volume of the stopped node a, as a long degraded period would.
func addDirtyBlocks(t *testing.T, p *pairtest.Pair, blocks *rangeset.Set) {
	loops, err := eventloop.NewGroup()
	require.NoError(t, err)
	defer loops.Close()
	disk, err := store.NewDisk()
	require.NoError(t, err)
	defer disk.Close()
	loop, settings := loops.NewLoop(), p.LoadConfig(nodeA)
	defer loop.Close()
	disk.ControlLoop = loop
	paths, err := filepath.Glob(p.GetPath(nodeA, "metadata/volumes/*.checkpoint"))
	require.NoError(t, err)
	edit := func(t *task.Task) error {
		superblocks, err := metadata.OpenSuperblockStore(disk, p.GetPath(nodeA, "metadata/superblock"), loop)
		if err != nil {
			return err
		}
		defer superblocks.Close()
		superblock, err := superblocks.Read(t, slog.Default(), settings.Pair, nodeA, 0)
		if err != nil {
			return err
		}
		return task.ForEach(t, paths, 1, func(t *task.Task, path string) error {
			prefix := strings.TrimSuffix(path, ".checkpoint")
			volumeID, err := strconv.ParseUint(filepath.Base(prefix), 16, 64)
			if err != nil {
				return err
			}
			state, err := volumestate.Open(t, volumestate.Options{
				FileSystem: disk, Scheduler: task.NewScheduler(loop), Cache: checksum.NewCache(16 * mib), Path: prefix,
				ID: xxh3.HashStringSeed(superblock.Membership.Disk, volumeID),
			})
			if err != nil {
				return err
			}
			state.Dirty.AddSet(blocks)
			return errors.Join(state.Store(t), state.Close(t))
		})
	}
	scheduler, result := task.NewScheduler(loop), make(chan error)
	loop.Post(func() { scheduler.Go(func(t *task.Task) { result <- edit(t) }) })
	require.NoError(t, <-result)
}

// Each volume's dirty set has 3.3 MB. With -full, the pair has 40 volumes and the default timeouts.
func TestPairRejoinsWithEverySecondBlockDirty(t *testing.T) {
	const volumeSize, dataOffset = 100 << 30, 90 << 30
	volumeCount, configure := 40, func(*config.Node) {}
	if !*isFull {
		volumeCount, configure = 2, pairtest.SetModerateTimeouts
	}
	p := pairtest.StartCluster(t, cluster.Options{Volumes: volumeCount, VolumeSize: volumeSize, Configure: configure})
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	lastVolume, data := cluster.FormatVolumeName(volumeCount-1), pairtest.GenerateData(1, 4*mib)
	p.WriteVolume(nodeA, lastVolume, dataOffset, data)
	p.StopNodes(syscall.SIGTERM, nodeA)

	var everySecond rangeset.Set
	for index := int64(0); index < volumeSize/block.Size; index += 2 {
		everySecond.Add(rangeset.Range{First: index, Count: 1})
	}
	addDirtyBlocks(t, p, &everySecond)
	p.StartNodes(nodeA)
	p.WaitUntil("node a serves its dirty volumes", func() bool {
		status := p.GetStatus(nodeA)
		return status.Serving && status.DirtyBytes >= int64(volumeCount)*volumeSize/2
	})
	guests := p.StartGuests(nodeA, volumeCount-1, "--profile", "uniform", "--rate", "1000", "--touched", "16MiB")
	guests.WaitForSeconds(1)

	countConnections := func(node block.NodeID) int {
		return strings.Count(pairtest.ReadText(p.GetPath(node, "node.log")), "connected to the peer")
	}
	countOfA, countOfB, startedAt := countConnections(nodeA), countConnections(nodeB), time.Now()
	p.StartNodes(nodeB)
	p.AwaitInSync()
	t.Logf("in sync after %v; the guests' longest stall was %v ms", time.Since(startedAt), guests.Finish().LongestStallMs)
	// A node whose state changes during the hellos repeats them, which only its peer logs as a connection.
	countOfA, countOfB = countConnections(nodeA)-countOfA, countConnections(nodeB)-countOfB
	t.Logf("the nodes have logged %d and %d connections", countOfA, countOfB)
	require.Equal(t, 1, min(countOfA, countOfB))
	require.LessOrEqual(t, max(countOfA, countOfB), 3, "a node has repeated the hellos more than twice")
	require.True(t, bytes.Equal(data, p.ReadImage(p.GetImagePath(nodeB, lastVolume), dataOffset, len(data))))
}
