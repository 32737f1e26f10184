package recovery

import (
	"encoding/json"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestCommandCompletesImagesOfCrashedSoleNode(t *testing.T) {
	p := startPairWithPayloads(t)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RequireRefusal(nodeA, "another twindisk node", "volume", "complete")
	completeImages := func() int {
		var result struct {
			WriteCount int `json:"write_count"`
		}
		require.NoError(t, json.Unmarshal(p.RunCommand(nodeA, 0, "volume", "complete", "--json"), &result))
		return result.WriteCount
	}

	// The kill must come before the write-back, so a slow machine needs further attempts.
	var data []byte
	seed := uint64(0)
	p.WaitUntil("a write is only in the group log", func() bool {
		seed++
		data = pairtest.GenerateData(seed, 2*block.Size)
		disk := p.OpenDisk(nodeA, "vm00")
		require.NoError(t, disk.Write(t.Context(), block.Size, data))
		p.KillNodes(nodeA)
		disk.Abort()
		disk.Close()
		writeCount := completeImages()
		require.Equal(t, data, p.ReadImage(p.GetImagePath(nodeA, "vm00"), block.Size, len(data)))
		require.Zero(t, completeImages())
		p.StartNodes(nodeA)
		p.AwaitDegraded(nodeA)
		return writeCount > 0
	})
	p.RequireContent(nodeA, "vm00", block.Size, data)
	p.StartNodes(nodeB)
	p.AwaitInSync()
	p.RequireIdentical("vm00")
}
