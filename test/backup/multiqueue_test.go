package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Sixteen writes of 128 KiB, one from each queue, take all the buffers that one volume may have.
func TestSnapshotOfGuestThatWritesOnManyQueues(t *testing.T) {
	f := startFixture(t, 1, volumeSize)
	load := f.StartGuests(nodeA, 1, "--profile", "saturate", "--touched", "16MiB", "--block-size", "131072", "--depth", "64", "--queues", "32")
	load.WaitForSeconds(1)
	for range 3 {
		uri := f.createSnapshot("vm00", "backup")[0]
		load.WaitForSeconds(1)
		require.Contains(t, string(f.runTool("qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", uri)), readResult)
		f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "backup")
	}
	require.Less(t, load.Finish().LongestStallMs, 20_000.0)
}
