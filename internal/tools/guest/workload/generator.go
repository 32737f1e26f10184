package workload

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"
)

const zipfExponent = 1.1

// peakSizes is the size distribution of peak, with a mean of 20 KiB. Length 0 stands
// for 1 to 7 sectors.
var peakSizes = []struct {
	permille  int
	length    int64
	unaligned bool
}{
	{450, 4 << 10, false}, {100, 0, true}, {50, 4 << 10, true}, {130, 8 << 10, false}, {80, 16 << 10, false},
	{60, 32 << 10, false}, {75, 64 << 10, false}, {40, 128 << 10, false}, {15, 256 << 10, false},
}

// Access is one read or write.
type Access struct {
	IsWrite bool
	// FlushAfter asks for a flush as soon as the write is acknowledged.
	FlushAfter bool
	// Gap is the time since the previous arrival, and 0 in a closed loop.
	Gap time.Duration
	// Position is the byte offset in the touched set, and Offset that on the disk.
	Position, Offset, Length int64
}

// Generator produces one guest's accesses. They stay within its touched set:
// ExtentCount extents, one at a random position in each equal part of the disk.
type Generator struct {
	Spec
	extentOffsets []int64
	random        *rand.Rand
	zipf          *rand.Zipf
	blockCount    uint64
	// rankMultiplier is coprime to blockCount, and scatters the Zipf ranks over the blocks.
	rankMultiplier, rankOffset uint64
	writeCount                 int
	// burstWriteCount selects the position of the next write of a burst.
	burstWriteCount int64
}

// NewGenerator returns the generator for the volume with index, of diskSize bytes.
func NewGenerator(options Options, index int, diskSize int64) (*Generator, error) {
	g := &Generator{Spec: options.GetSpec(index), random: rand.New(rand.NewPCG(options.Seed, uint64(index)))}
	capacity := diskSize / g.extentSize
	if capacity == 0 {
		return nil, fmt.Errorf("disk size %d is below the profile's extent size %d", diskSize, g.extentSize)
	}
	count := min(capacity, max(1, options.TouchedBytes/int64(options.VolumeCount)/g.extentSize))
	if options.Profile == "full" {
		count = capacity
	}
	g.extentOffsets = make([]int64, count)
	partSize := float64(capacity) / float64(count)
	for extent := range count {
		first, end := int64(float64(extent)*partSize), min(capacity, int64(float64(extent+1)*partSize))
		g.extentOffsets[extent] = (first + g.random.Int64N(max(1, end-first))) * g.extentSize
	}

	g.blockCount = uint64(count * g.extentSize / blockSize)
	g.zipf = rand.NewZipf(g.random, zipfExponent, 1, g.blockCount-1)
	g.rankMultiplier, g.rankOffset = g.blockCount*618/1000+1, g.random.Uint64N(g.blockCount)
	for !areCoprime(g.rankMultiplier, g.blockCount) {
		g.rankMultiplier++
	}
	g.writeCount = g.random.IntN(flushInterval)
	return g, nil
}

func areCoprime(a, b uint64) bool {
	return new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(a), new(big.Int).SetUint64(b)).Uint64() == 1
}

// ExtentCount returns the number of extents in the touched set.
func (g *Generator) ExtentCount() int { return len(g.extentOffsets) }

// TouchedBytes returns the size of the touched set.
func (g *Generator) TouchedBytes() int64 { return int64(g.blockCount) * blockSize }

// GetExtent returns a read of the whole extent with index.
func (g *Generator) GetExtent(index int) Access {
	return Access{Position: int64(index) * g.extentSize, Offset: g.extentOffsets[index], Length: g.extentSize}
}

// DrawAccess returns the next access.
func (g *Generator) DrawAccess() Access {
	access := Access{IsWrite: !g.onlyReads}
	if rate := g.WriteRate + g.ReadRate; g.Depth == 0 {
		access.Gap = time.Duration(g.random.ExpFloat64() / rate * float64(time.Second))
		access.IsWrite = g.random.Float64()*rate < g.WriteRate
	}
	if access.IsWrite {
		g.writeCount++
		access.FlushAfter = g.flushInterval > 0 && g.writeCount%g.flushInterval == 0 || g.random.Float64() < g.flushProbability
	}

	block := g.random.Uint64N(g.blockCount)
	if !g.uniform {
		block = (g.zipf.Uint64()*g.rankMultiplier + g.rankOffset) % g.blockCount
	}
	if g.Role == Burster {
		block = uint64(g.writeCount) % uint64(g.extentSize/blockSize) // The first extent is the guest's journal.
	}
	extent, start := int64(block)*blockSize/g.extentSize, int64(block)*blockSize%g.extentSize
	length, misalignment := g.drawLength()
	start = min(start+misalignment, g.extentSize-length)
	access.Position, access.Offset, access.Length = extent*g.extentSize+start, g.extentOffsets[extent]+start, length
	return access
}

// DrawBurstGap returns the time from one burst's start to the next one's.
func (g *Generator) DrawBurstGap() time.Duration {
	return burstInterval/2 + time.Duration(g.random.Int64N(int64(burstInterval)))
}

// DrawBurstWrite returns the next write of a burst. As in a page cache's write-back, no block
// repeats before all have been written. Consecutive writes go to different extents.
func (g *Generator) DrawBurstWrite() Access {
	extentCount := int64(len(g.extentOffsets))
	first := min(1, extentCount-1)
	extent := first + g.burstWriteCount%(extentCount-first)
	start := g.burstWriteCount / (extentCount - first) % (g.extentSize / g.burstBlockSize) * g.burstBlockSize
	g.burstWriteCount++
	return Access{IsWrite: true, Position: extent*g.extentSize + start, Offset: g.extentOffsets[extent] + start, Length: g.burstBlockSize}
}

func (g *Generator) drawLength() (length, misalignment int64) {
	if g.blockSize > 0 {
		return g.blockSize, 0
	}
	index := 0
	for draw := g.random.IntN(1000); draw >= peakSizes[index].permille; index++ {
		draw -= peakSizes[index].permille
	}
	if length = peakSizes[index].length; length == 0 {
		length = (1 + g.random.Int64N(7)) * sectorSize
	}
	if peakSizes[index].unaligned {
		misalignment = (1 + g.random.Int64N(7)) * sectorSize
	}
	return length, misalignment
}
