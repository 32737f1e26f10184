package verify

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/workload"
	"twindisk/test/pairtest"
)

const loadSeed = 7

// address is one block of one copy.
type address struct {
	node   block.NodeID
	volume string
	index  int64
}

// injection holds the content that each of its blocks had before the damage.
type injection struct {
	kind   string
	before map[address][]byte
}

// injector damages the images under load. The guests' generators tell it where data is, and which is hot.
type injector struct {
	*pairtest.Pair
	t          *testing.T
	random     *rand.Rand
	volumeSize int64
	generators map[string]*workload.Generator
	// pending holds the injections of this round, and isPending their blocks, under node a for either copy.
	pending   []injection
	isPending map[address]bool
	// wasDamaged holds the blocks of all rounds, and truncatedAt the lowest truncation of each image.
	wasDamaged  map[address]bool
	truncatedAt map[address]int64
	// The counts are by kind.
	reportedCounts, overwrittenCounts map[string]int
}

func TestInjectionsUnderLoad(t *testing.T) {
	volumeCount, injectionCount, roundSize := chooseSize(4, 40), chooseSize(400, 10_000), chooseSize(70, 400)
	options := workload.Options{Profile: "peak", VolumeCount: volumeCount, TouchedBytes: chooseSize[int64](16<<20, 640<<20), Seed: loadSeed}
	in := &injector{
		t: t, random: rand.New(rand.NewPCG(1, 2)), volumeSize: chooseSize[int64](1<<30, 100<<30), generators: map[string]*workload.Generator{},
		wasDamaged: map[address]bool{}, truncatedAt: map[address]int64{}, reportedCounts: map[string]int{}, overwrittenCounts: map[string]int{},
	}
	in.Pair = pairtest.Start(t, volumeCount, in.volumeSize)
	in.SkipsWriteBack = true
	for index := range volumeCount {
		generator, err := workload.NewGenerator(options, index, in.volumeSize)
		require.NoError(t, err)
		in.generators[cluster.FormatVolumeName(index)] = generator
	}
	volumes := slices.Sorted(maps.Keys(in.generators))
	stopLoad := in.StartLoad(volumeCount, "--prefill", "--seed", strconv.Itoa(loadSeed),
		"--touched", strconv.FormatInt(options.TouchedBytes, 10), "--rate", chooseSize("1000", "20000"))
	for _, volume := range volumes {
		last := in.generators[volume].GetExtent(in.generators[volume].ExtentCount() - 1)
		in.WaitUntil("the prefill has ended", func() bool {
			return slices.Max(in.readBlock(address{nodeB, volume, (last.Offset+last.Length)/block.Size - 1})) > 0
		})
	}
	for round, total := 0, 0; total < injectionCount || round < 4; round++ {
		in.pending, in.isPending = nil, map[address]bool{}
		// One image is damaged as a whole, and the other volumes in single places.
		whole := address{node: block.NodeID(round / 2 % 2), volume: volumes[round%len(volumes)]}
		others := slices.DeleteFunc(slices.Clone(volumes), func(volume string) bool { return volume == whole.volume })
		snapshot, startedAt := in.takeSnapshot(whole), time.Now()
		for range roundSize {
			in.injectRandom(address{node: block.NodeID(in.random.IntN(2)), volume: others[in.random.IntN(len(others))]})
		}
		if round%2 == 0 {
			in.rollBack(snapshot)
		} else {
			in.truncate(whole, snapshot)
		}
		// Guests' reads may have repaired everything already.
		command := in.StartCommand(block.NodeID(round%2), "verify", "run")
		require.Less(t, command.AwaitExitCode(), 2, command.ErrorOutput.String())
		total += in.checkRound(startedAt)
	}
	requireFindings(t, in.Pair, nodeA)
	result := stopLoad()
	in.RequireIdentical(volumes...)
	require.Len(t, in.reportedCounts, 8, "every kind must have been reported")
	t.Logf("%.0f writes/s; reported: %v; overwritten first: %v", result.WritesPerSecond, in.reportedCounts, in.overwrittenCounts)
}

func (in *injector) readBlock(at address) []byte {
	return in.ReadImage(in.GetImagePath(at.node, at.volume), at.index*block.Size, block.Size)
}

func (in *injector) drawDataBlock(image address) address {
	generator := in.generators[image.volume]
	extent := generator.GetExtent(in.random.IntN(generator.ExtentCount()))
	image.index = (extent.Offset + in.random.Int64N(extent.Length)) / block.Size
	return image
}

func (in *injector) takeSnapshot(image address) map[address][]byte {
	snapshot, generator := map[address][]byte{}, in.generators[image.volume]
	for index := range generator.ExtentCount() {
		extent := generator.GetExtent(index)
		image.index = extent.Offset / block.Size
		for content := range slices.Chunk(in.ReadImage(in.GetImagePath(image.node, image.volume), extent.Offset, int(extent.Length)), block.Size) {
			snapshot[image] = content
			image.index++
		}
	}
	return snapshot
}

// damage replaces a block by the result of change, as a part of the latest injection.
func (in *injector) damage(at address, change func(content []byte) []byte) {
	either := address{nodeA, at.volume, at.index}
	if in.isPending[either] || at.index >= in.volumeSize/block.Size {
		return
	}
	before := in.readBlock(at)
	if after := change(slices.Clone(before)); !bytes.Equal(before, after) {
		in.WriteImage(in.GetImagePath(at.node, at.volume), at.index*block.Size, after)
		in.pending[len(in.pending)-1].before[at], in.isPending[either], in.wasDamaged[at] = before, true, true
	}
}

func (in *injector) beginInjection(kind string) {
	in.pending = append(in.pending, injection{kind, map[address][]byte{}})
}

func (in *injector) injectRandom(image address) {
	at, count := in.drawDataBlock(image), int64(1)
	change := func(content []byte) []byte {
		content[in.random.IntN(block.Size)] ^= 1 << in.random.IntN(8)
		return content
	}
	kind := []string{"bit flip", "lost write", "misdirected write", "torn sectors", "data in a hole", "among hot blocks"}[in.random.IntN(6)]
	switch kind {
	case "lost write": // The first write of these blocks. rollBack loses later ones.
		count, change = 1+in.random.Int64N(8), func([]byte) []byte { return make([]byte, block.Size) }
	case "misdirected write":
		count, change = 1+in.random.Int64N(8), func([]byte) []byte { return in.readBlock(in.drawDataBlock(image)) }
	case "torn sectors":
		change = func(content []byte) []byte {
			clear(content[(1+in.random.IntN(7))*block.SectorSize:])
			return content
		}
	case "data in a hole":
		at.index, count = in.random.Int64N(in.volumeSize/block.Size), 1+in.random.Int64N(40)
	case "among hot blocks":
		at.index = in.generators[image.volume].DrawAccess().Offset / block.Size
	}
	in.beginInjection(kind)
	for end := at.index + count; at.index < end; at.index++ {
		in.damage(at, change)
	}
}

func (in *injector) rollBack(snapshot map[address][]byte) {
	in.beginInjection("rolled-back image")
	for len(in.pending[len(in.pending)-1].before) == 0 { // Until the guest has written since the snapshot.
		for at, content := range snapshot {
			in.damage(at, func([]byte) []byte { return content })
		}
	}
}

func (in *injector) truncate(image address, snapshot map[address][]byte) {
	in.beginInjection("truncated image")
	end := in.drawDataBlock(image).index
	for at, content := range snapshot {
		if at.index >= end {
			in.pending[len(in.pending)-1].before[at], in.wasDamaged[at] = content, true
		}
	}
	if earlier, found := in.truncatedAt[image]; !found || end < earlier {
		in.truncatedAt[image] = end
	}
	require.NoError(in.t, os.Truncate(in.GetImagePath(image.node, image.volume), end*block.Size))
}

// hasSuccessor reports that another report of the same image covers the block after report.
func hasSuccessor(reports []divergence.Report, report divergence.Report) bool {
	end := report.Offset + report.Length
	return slices.ContainsFunc(reports, func(other divergence.Report) bool {
		isSameImage := other.Volume == report.Volume && other.DamagedNode != nil && *other.DamagedNode == *report.DamagedNode
		return isSameImage && other.Offset <= end && end < other.Offset+other.Length
	})
}

// checkRound requires that every reported block was damaged on the named node, and that every block of this
// round is reported as repaired unless a guest has overwritten it. It returns the number of reported injections.
func (in *injector) checkRound(startedAt time.Time) (reportedCount int) {
	isReported := map[address]bool{}
	reports := in.ListReports(nodeA)
	for _, report := range reports {
		require.True(in.t, report.Repaired && !report.Coarse && report.DamagedNode != nil, "%+v", report)
		at := address{node: *report.DamagedNode, volume: report.Volume}
		if report.Cause == divergence.SizeMismatch {
			end, found := in.truncatedAt[at]
			require.True(in.t, found && report.FirstBlock >= end, "false alarm %+v", report)
			// The repair of a block replaces that part of the report by one with another cause.
			require.True(in.t, report.Offset+report.Length == in.volumeSize || hasSuccessor(reports, report), "%+v ends early", report)
			continue
		}
		for at.index = report.FirstBlock; at.index < report.FirstBlock+report.BlockCount; at.index++ {
			if !in.wasDamaged[at] {
				in.t.Fatalf("false alarm for %+v in %+v", at, report)
			}
			isReported[at] = report.Time.After(startedAt)
		}
	}
	for _, injected := range in.pending {
		hasReport := false
		for at, before := range injected.before {
			hasReport = hasReport || isReported[at]
			if !isReported[at] {
				content, other := in.readBlock(at), address{at.node.Peer(), at.volume, at.index}
				require.False(in.t, bytes.Equal(before, content), "%s: %+v was repaired without a report", injected.kind, at)
				in.WaitUntil("an unreported block is equal on both nodes", func() bool { return bytes.Equal(in.readBlock(at), in.readBlock(other)) })
			}
		}
		if hasReport {
			in.reportedCounts[injected.kind]++
			reportedCount++
		} else if len(injected.before) > 0 {
			in.overwrittenCounts[injected.kind]++
		}
	}
	return reportedCount
}
