package verify

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func requireReadFailure(t *testing.T, p *pairtest.Pair, node block.NodeID, index int64) {
	t.Helper()
	_, err := p.ReadVolume(node, "vm00", index*block.Size, block.Size)
	require.ErrorIs(t, err, syscall.EIO)
}

// forceCheckpoints ends the doubt about recent writes, so that no resync visits them. That takes
// two checkpoints, and a whole `verify run` ends with one. The third run follows their frames.
func forceCheckpoints(t *testing.T, p *pairtest.Pair) {
	for range 3 {
		requireFindings(t, p, nodeA)
	}
}

// startBetweenWindows returns a pair with one volume, in which continuous verify finds no damage before
// `verify run` does: its first window has ended, and the second is a minute away.
func startBetweenWindows(t *testing.T, configure ...func(*config.Node)) *pairtest.Pair {
	p := pairtest.Start(t, 1, volumeSize, append(configure, setPeriod(30*24*time.Hour))...)
	p.WaitUntil("continuous verify has finished its first window", func() bool { return p.GetStatus(nodeA).Verify.CycleDoneBytes > 0 })
	return p
}

func TestReadsAreChecked(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	data := writeData(p)
	damageBlocks(p, nodeA, 3, 2)
	p.RequireContent(nodeA, "vm00", 0, data)

	// A partial write must not merge damaged bytes into its block.
	damageBlocks(p, nodeA, 8, 1)
	p.WriteVolume(nodeA, "vm00", 8*block.Size+512, data[8*block.Size+512:][:512])
	p.RequireContent(nodeA, "vm00", 0, data)
	awaitReports(t, p, "3+2 checksum-mismatch a repaired", "8+1 checksum-mismatch a repaired")

	p.AwaitProven() // A running image check could repair one copy before the other is damaged.
	damageBlocks(p, nodeA, 20, 1)
	damageBlocks(p, nodeB, 20, 1)
	requireReadFailure(t, p, nodeA, 20)
	requireFindings(t, p, nodeA, "20+1 no-good-copy ? open")
	p.RunCommand(nodeA, 1, "status", "--check")
	p.WriteVolume(nodeA, "vm00", 20*block.Size, data[20*block.Size:][:block.Size])
	p.RequireContent(nodeA, "vm00", 0, data)
	requireFindings(t, p, nodeA)
	p.AwaitProven() // The damage has made both images unchecked.
	p.RunCommand(nodeA, 0, "status", "--check")
	p.RequireIdentical("vm00")
}

func TestDamageWhileDegraded(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	data := writeData(p)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RequireRefusal(nodeA, "in sync", "verify", "run")
	damageBlocks(p, nodeA, 5, 1)
	damageBlocks(p, nodeA, 9, 1)
	requireReadFailure(t, p, nodeA, 5)
	requireReadFailure(t, p, nodeA, 9)
	copy(data[9*block.Size:], pairtest.GenerateData(3, block.Size))
	p.WriteVolume(nodeA, "vm00", 9*block.Size, data[9*block.Size:][:block.Size])
	p.RequireContent(nodeA, "vm00", 6*block.Size, data[6*block.Size:])

	// The peer's return repairs block 5, without a read and long before the cycle gets there.
	p.StartNodes(nodeB)
	p.AwaitInSync()
	p.WaitUntil("no report is open", func() bool {
		return p.GetStatus(nodeA).UnrepairedDivergences+p.GetStatus(nodeB).UnrepairedDivergences == 0
	})
	p.RequireIdentical("vm00")
	p.RequireContent(nodeA, "vm00", 0, data)
}

func TestOldDataNeverReplacesADamagedDegradedWrite(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	writeData(p)
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.AwaitDegraded(nodeA)
	latest := pairtest.GenerateData(3, 3*block.Size)
	p.WriteVolume(nodeA, "vm00", 10*block.Size, latest)
	p.RestartSoleNode(nodeA) // Otherwise the logged payload could replace the damage.
	damageBlocks(p, nodeA, 11, 1)
	p.StartNodes(nodeB)
	p.AwaitInSync()
	requireFindings(t, p, nodeA, "11+1 no-good-copy ? open")
	p.RunScan(nodeA, 1, "repair", "--source", "b")
	requireReadFailure(t, p, nodeA, 11)
	p.RunCommand(nodeA, 0, "switchover")
	requireReadFailure(t, p, p.AwaitInSync(), 11)
	primary := p.RestartNodes(syscall.SIGKILL, nodeA, nodeB)
	requireFindings(t, p, primary, "11+1 no-good-copy ? open")
	requireReadFailure(t, p, primary, 11)

	p.WriteVolume(primary, "vm00", 11*block.Size, latest[block.Size:][:block.Size])
	p.RequireContent(primary, "vm00", 10*block.Size, latest)
	requireFindings(t, p, primary)
	p.RequireIdentical("vm00")
}

func TestOperatorAcceptsALostBlock(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	damageBlocks(p, nodeA, 1, 1)
	damageBlocks(p, nodeB, 1, 1)
	chosen := p.ReadImage(p.GetImagePath(nodeB, "vm00"), block.Size, block.Size)
	p.RunScan(nodeA, 1, "repair", "--source", "b", "vm00", "--offset", "4K", "--length", "4K")
	requireReadFailure(t, p, nodeA, 1)
	p.RunScan(nodeA, 0, "repair", "--source", "b", "vm00", "--offset", "4K", "--length", "4K", "--accept-loss")
	p.RequireContent(nodeA, "vm00", block.Size, chosen)
	requireFindings(t, p, nodeA)
}

func TestDamageAfterKill(t *testing.T) {
	t.Parallel()
	for name, killed := range map[string][]block.NodeID{"primary": {nodeA}, "secondary": {nodeB}, "both": {nodeA, nodeB}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, volumeSize)
			writeData(p)
			primary := p.RestartNodes(syscall.SIGKILL, killed...)
			damageBlocks(p, nodeA, 200, 1)
			damageBlocks(p, nodeB, 250, 1)
			damageBlocks(p, nodeA, 9000, 1)
			require.Less(t, p.StartCommand(primary, "verify", "run").AwaitExitCode(), 2) // The node may have been first.
			awaitReports(t, p, "200+1 checksum-mismatch a repaired", "250+1 checksum-mismatch b repaired", "9000+1 checksum-mismatch a repaired")
			p.RequireIdentical("vm00")
		})
	}
}

// A killed primary has lost its checksums, and it learns them again slowly. Its peer still has them.
func TestReadAfterKillIsChecked(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	data := pairtest.GenerateData(1, 32<<20)
	for _, offset := range []int64{0, 32 << 20} {
		p.WriteVolume(nodeA, "vm00", offset, data)
	}
	forceCheckpoints(t, p)
	p.StopNodes(syscall.SIGKILL, nodeA)
	damageBlocks(p, nodeA, volumeSize/block.Size-1, 1)
	p.StartNodes(nodeA)
	p.RequireContent(p.AwaitInSync(), "vm00", volumeSize-block.Size, data[len(data)-block.Size:])
}

func TestImageDamagedWhileStopped(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	data := writeData(p)
	old := p.ReadImage(p.GetImagePath(nodeB, "vm00"), 0, len(data))
	copy(data[40*block.Size:], pairtest.GenerateData(3, 2*block.Size))
	p.WriteVolume(nodeA, "vm00", 0, data)
	p.StopInSync()
	p.WriteImage(p.GetImagePath(nodeB, "vm00"), 0, old)
	p.StartNodes(nodeA, nodeB)
	primary := p.AwaitInSync()
	require.Less(t, p.StartCommand(primary, "verify", "run").AwaitExitCode(), 2)
	awaitReports(t, p, "40+2 checksum-mismatch b repaired")
	p.RequireContent(primary, "vm00", 0, data)
	p.RequireIdentical("vm00")

	p.StopNodes(syscall.SIGTERM, primary)
	require.NoError(t, os.Truncate(p.GetImagePath(primary, "vm00"), 100*block.Size))
	p.StartNodes(primary)
	primary = p.AwaitInSync()
	p.RequireContent(primary, "vm00", 0, data)
	p.RequireIdentical("vm00")
	p.RunCommand(p.AwaitProven(), 0, "status", "--check")
}

func TestTruncationIsRepairedByOneScan(t *testing.T) {
	t.Parallel()
	p := startBetweenWindows(t)
	writeData(p)
	require.NoError(t, os.Truncate(p.GetImagePath(nodeB, "vm00"), 200*block.Size))
	// The range ends before the last data, which the scan must restore all the same.
	result := p.RunScan(nodeA, 1, "verify", "run", "vm00", "--length", "900K")
	require.Contains(t, formatReports(result.Divergences), "200+16184 size-mismatch b repaired")
	p.RequireIdentical("vm00")
	p.RunCommand(p.AwaitProven(), 0, "status", "--check")
	// The recheck of the open size-mismatch report may repair some blocks first, which are then not in the result.
	awaitReports(t, p, "200+56 checksum-mismatch b repaired", "200+16184 size-mismatch b repaired")
}

func TestDamagedChecksumTable(t *testing.T) {
	t.Parallel()
	// Each pattern matches one file, or both copies if it ends with a star. The last is damaged once the others were repaired.
	for _, patterns := range [][]string{
		{"*.checksums", "*.checksums.mirror"}, {"*.checksums.mirror", "*.checksums"}, {"*.checkpoint", "*.checkpoint.mirror"},
		{"*.checksums*"}, {"*.checkpoint*"},
	} {
		t.Run(patterns[0], func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, volumeSize)
			data := pairtest.GenerateData(1, 32<<20) // Enough for the table to write pages.
			p.WriteVolume(nodeA, "vm00", 0, data)
			for index, pattern := range patterns {
				p.StopInSync()
				damageMetadata(t, p, nodeA, pattern)
				p.StartNodes(nodeA, nodeB)
				primary := p.AwaitInSync()
				if index == 0 {
					requireFindings(t, p, primary)
					p.RequireContent(primary, "vm00", 0, data)
				}
				if primary != nodeA {
					p.RunCommand(primary, 0, "switchover")
					p.AwaitInSync()
				}
			}

			// The table is whole: alone, node a notices damage.
			awaitReports(t, p)
			p.StopNodes(syscall.SIGKILL, nodeB)
			p.AwaitDegraded(nodeA)
			damageBlocks(p, nodeA, 7, 1)
			requireReadFailure(t, p, nodeA, 7)
		})
	}
}

func TestOperatorChoosesTheSource(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	data := pairtest.GenerateData(1, 32<<20)
	p.WriteVolume(nodeA, "vm00", 0, data)
	forceCheckpoints(t, p)
	p.StopInSync()
	for _, node := range pairtest.Nodes {
		damageMetadata(t, p, node, "*.checksums")
		damageMetadata(t, p, node, "*.checksums.mirror")
	}
	damageBlocks(p, nodeA, 100, 2)
	damageBlocks(p, nodeB, 200, 1)
	damaged := p.ReadImage(p.GetImagePath(nodeA, "vm00"), 100*block.Size, 2*block.Size)
	p.StartNodes(nodeA, nodeB)
	primary := p.AwaitInSync()
	p.RunScan(primary, 1, "verify", "run")
	for _, index := range []int64{0, 100, 200} { // Equal copies without a checksum prove nothing either.
		requireReadFailure(t, p, primary, index)
	}
	repairFromB := []string{"repair", "--source", "b", "vm00", "--offset", "0", "--length", "600K"}
	p.RunCommand(primary, 1, repairFromB...)
	p.StartCommand(primary, append(repairFromB, "--accept-loss", "--dry-run")...).AwaitExitCode()
	requireReadFailure(t, p, primary, 100)
	require.Equal(t, damaged, p.ReadImage(p.GetImagePath(nodeA, "vm00"), 100*block.Size, 2*block.Size))
	p.RequireRefusal(primary.Peer(), "is the secondary", repairFromB...)

	p.RunScan(primary, 0, append(repairFromB, "--accept-loss")...)
	paths, err := filepath.Glob(p.GetPath(primary, "metadata/quarantine/vm00.offset-409600.*.bin"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	kept, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, damaged, kept)

	p.RunScan(primary, 0, "repair", "--source", "a", "vm00", "--offset", "600K", "--length", "32M", "--accept-loss")
	requireFindings(t, p, primary)
	for _, node := range pairtest.Nodes {
		p.WaitUntil("no report is open", func() bool { return p.GetStatus(node).UnrepairedDivergences == 0 })
	}
	p.RequireContent(primary, "vm00", 0, data)
	p.RequireIdentical("vm00")
}

// Release 0.2.1 kept at most 4,096 ranges.
func TestRepairKeepsThousandsOfSmallRanges(t *testing.T) {
	t.Parallel()
	const rangeCount = 6000
	p := pairtest.Start(t, 1, volumeSize)
	data, other := pairtest.GenerateData(1, 2*rangeCount*block.Size), pairtest.GenerateData(2, 2*rangeCount*block.Size)
	p.WriteVolume(nodeA, "vm00", 0, data[:len(data)/2])
	p.WriteVolume(nodeA, "vm00", int64(len(data)/2), data[len(data)/2:])
	p.StopInSync()
	for offset := 0; offset < len(data); offset += 2 * block.Size {
		copy(other[offset:offset+block.Size], data[offset:])
	}
	p.WriteImage(p.GetImagePath(nodeB, "vm00"), 0, other)
	// Node b's even blocks replace those of node a, whose bytes are kept too.
	own := pairtest.GenerateData(3, len(data))
	p.WriteImage(p.GetImagePath(nodeA, "vm00"), 0, own)
	p.StartNodes(nodeA, nodeB)
	primary := p.AwaitProven()
	p.RunScan(primary, 0, "repair", "--source", "a", "vm00", "--length", strconv.Itoa(len(data)), "--accept-loss")
	p.RequireIdentical("vm00")

	usage := p.GetStatus(primary).Verify.Quarantine
	require.Zero(t, usage.RefusedBytes)
	paths, err := filepath.Glob(p.GetPath(primary, "metadata/quarantine/*"))
	require.NoError(t, err)
	require.LessOrEqual(t, len(paths), 2*len(data)/block.MaxChunkSize, "a chunk takes at most one file for each node")
	directory := t.TempDir()
	for _, path := range paths {
		command := exec.CommandContext(t.Context(), "tar", "-xf", path, "-C", directory)
		if filepath.Ext(path) == ".bin" {
			command = exec.CommandContext(t.Context(), "cp", path, directory)
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	paths, err = filepath.Glob(filepath.Join(directory, "vm00.offset-*.bin"))
	require.NoError(t, err)
	require.Len(t, paths, 2*rangeCount)
	for _, path := range paths {
		var offset int
		_, err := fmt.Sscanf(filepath.Base(path), "vm00.offset-%d.", &offset)
		require.NoError(t, err)
		overwritten := [][]byte{own, other}[offset/block.Size%2][offset:][:block.Size]
		require.True(t, pairtest.ReadText(path) == string(overwritten), "%s does not hold the overwritten bytes", path)
	}
}

func TestWhollyDifferentDisk(t *testing.T) {
	t.Parallel()
	hookOutput := filepath.Join(t.TempDir(), "hook")
	p := startBetweenWindows(t, func(node *config.Node) {
		node.OnDivergence = []string{"sh", "-c", `{ cat; echo; } >> "$0.$TWINDISK_NODE"`, hookOutput}
	})
	data := writeData(p)
	damageBlocks(p, nodeA, 0, volumeSize/block.Size)
	expected := "0+16384 checksum-mismatch a repaired"
	requireFindings(t, p, nodeB, expected)
	p.RequireContent(nodeA, "vm00", 0, data)
	p.RequireIdentical("vm00")

	for _, node := range pairtest.Nodes {
		p.WaitUntil("the hook has received every block", func() bool {
			var total int64
			for line := range strings.Lines(pairtest.ReadText(hookOutput + "." + node.String())) {
				var input admin.ScanResult
				if json.Unmarshal([]byte(line), &input) == nil {
					for _, report := range input.Divergences {
						total += report.Length
					}
				}
			}
			return total == volumeSize
		})
		p.WaitForLogText(node, "damaged_node=a repaired=true")
		log, err := os.ReadFile(p.GetPath(node, "node.log"))
		require.NoError(t, err)
		require.Regexp(t, "msg=divergence .*volume=vm00 .*damaged_node=a repaired=true", string(log))
		require.LessOrEqual(t, strings.Count(string(log), "msg=divergence"), 100, "adjacent ranges must share a line")
	}
	p.RestartNodes(syscall.SIGKILL, nodeA, nodeB)
	awaitReports(t, p, expected)
	require.Regexp(t, `vm00 +0 +67108864 +0-16383 +checksum-mismatch +a +yes`, string(p.RunCommand(nodeB, 0, "verify", "report")))
}

func TestDeletingAVolumeClosesItsReports(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	damageBlocks(p, nodeA, 1, 1)
	damageBlocks(p, nodeB, 1, 1)
	requireFindings(t, p, nodeA, "1+1 no-good-copy ? open")
	p.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	awaitReports(t, p, "1+1 no-good-copy ? repaired")
}
