package recovery

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/daemon/config"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/metadata"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// addDirtyBlocks adds blocks to the first set of a stopped node's state file, as a long degraded period would.
func addDirtyBlocks(t *testing.T, path string, blocks *rangeset.Set) {
	const magic = "TWDSTATE"
	payload, _, err := envelope.Decode(magic, readFile(t, path))
	require.NoError(t, err)
	header, summary, _ := bytes.Cut(payload, []byte{'\n'})
	var fields map[string]json.RawMessage
	var sets [][]byte
	require.NoError(t, json.Unmarshal(header, &fields))
	require.NoError(t, json.Unmarshal(fields["sets"], &sets))
	dirty, err := rangeset.Decode(sets[0])
	require.NoError(t, err)
	dirty.AddSet(blocks)
	sets[0] = dirty.Encode()
	fields["sets"], err = json.Marshal(sets)
	require.NoError(t, err)
	header, err = json.Marshal(fields)
	require.NoError(t, err)
	content := envelope.Encode(magic, append(append(header, '\n'), summary...))
	for _, suffix := range []string{"", metadata.MirrorSuffix} {
		require.NoError(t, os.WriteFile(path+suffix, content, 0o600))
	}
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
	paths, err := filepath.Glob(p.GetPath(nodeA, "metadata/volumes/*.state"))
	require.NoError(t, err)
	require.Len(t, paths, volumeCount)
	for _, path := range paths {
		addDirtyBlocks(t, path, &everySecond)
	}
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
