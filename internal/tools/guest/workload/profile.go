// Package workload generates the requests of the benchmark profiles. It does no I/O,
// and the same Options always give the same requests.
package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Profiles lists the profile names.
var Profiles = []string{"peak", "peak-4k", "uniform", "commit", "neighbor", "burst", "full", "saturate", "saturate-read"}

const (
	sectorSize = 512
	blockSize  = 4096
	// extentSize is the unit in which the touched set is spread over a disk.
	extentSize   = 256 << 10
	maxBlockSize = 32 << 20

	defaultWriteRate = 20000
	// The peak profile's reads and flushes for each write.
	peakReadRatio  = 0.5
	peakFlushRatio = 0.03
	flushInterval  = 32
	closedDepth    = 32
	maxDepth       = 100000

	// A bursting guest submits burstLength writes of burstBlockSize about every burstInterval, and commits at commitRate.
	burstLength, burstBlockSize, burstInterval, commitRate = 2000, 8 << 10, time.Second, 200
)

// Options selects a profile. A zero WriteRate, BlockSize or Depth keeps the profile's own.
type Options struct {
	Profile     string `json:"profile"`
	VolumeCount int    `json:"volume_count"`
	// WriteRate is the open-loop writes per second over all volumes.
	WriteRate float64 `json:"write_rate"`
	// BlockSize is the length of every request, or in neighbor and burst of the noisy or bursting writes.
	BlockSize int64 `json:"block_size"`
	// Depth is the outstanding writes over all closed-loop guests, or the length of a burst.
	Depth int `json:"depth"`
	// TouchedBytes bounds the distinct bytes over all volumes.
	TouchedBytes int64  `json:"touched_bytes"`
	Seed         uint64 `json:"seed"`
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	switch {
	case !slices.Contains(Profiles, o.Profile):
		return fmt.Errorf("unknown profile %q: expected one of %s", o.Profile, strings.Join(Profiles, ", "))
	case o.VolumeCount < 1 || o.VolumeCount > 10000:
		return fmt.Errorf("volume count %d is outside 1 to 10000", o.VolumeCount)
	case o.WriteRate != 0 && (o.WriteRate < 1 || o.WriteRate > 1e7):
		return fmt.Errorf("write rate %g is outside 1 to 10000000", o.WriteRate)
	case o.BlockSize < 0 || o.BlockSize > maxBlockSize || o.BlockSize%sectorSize != 0:
		return fmt.Errorf("block size %d is not a multiple of %d up to %d", o.BlockSize, sectorSize, maxBlockSize)
	case o.Depth < 0 || o.Depth > maxDepth:
		return fmt.Errorf("depth %d is outside 1 to %d", o.Depth, maxDepth)
	case strings.HasPrefix(o.Profile, "saturate") && o.Depth != 0 && o.Depth < o.VolumeCount:
		return fmt.Errorf("depth %d is below the volume count %d", o.Depth, o.VolumeCount)
	case o.TouchedBytes < 1 || o.TouchedBytes > 1<<40:
		return fmt.Errorf("touched bytes %d is outside 1 to %d", o.TouchedBytes, int64(1)<<40)
	}
	return nil
}

// Role is a guest's part in a profile.
type Role uint8

// The roles of a guest.
const (
	Ordinary Role = iota
	// Committer flushes after every write.
	Committer
	// Noisy writes large blocks as fast as it can.
	Noisy
	// Burster submits bursts of writes, and commits on another queue or connection meanwhile.
	Burster
)

// Spec is one guest's load.
type Spec struct {
	Role Role
	// Depth is the outstanding writes of a closed-loop guest, and 0 for an open-loop one.
	Depth int
	// WriteRate and ReadRate are per second.
	WriteRate, ReadRate float64
	// BurstLength is the number of writes in each burst of a Burster.
	BurstLength int

	// blockSize is 0 for the mixed sizes of peak.
	blockSize, extentSize, burstBlockSize int64
	uniform, onlyReads                    bool
	flushInterval                         int
	flushProbability                      float64
}

// GetSpec returns the load of the guest on the volume with index.
func (o Options) GetSpec(index int) Spec {
	count, tenth := o.VolumeCount, (o.VolumeCount+9)/10
	rate := cmp.Or(o.WriteRate, defaultWriteRate)
	spec := Spec{WriteRate: rate / float64(count), blockSize: cmp.Or(o.BlockSize, blockSize), extentSize: extentSize, flushInterval: flushInterval}
	switch o.Profile {
	case "peak", "full":
		if index >= tenth {
			spec.WriteRate = rate / 2 / float64(count-tenth)
		} else if count > 1 {
			spec.WriteRate = rate / 2 / float64(tenth)
		}
		spec.ReadRate, spec.blockSize = spec.WriteRate*peakReadRatio, o.BlockSize
		spec.flushInterval, spec.flushProbability = 0, peakFlushRatio
	case "uniform":
		spec.uniform, spec.extentSize = true, blockSize
	case "commit":
		if index < tenth {
			spec.Role, spec.WriteRate, spec.Depth, spec.flushInterval = Committer, 0, max(1, shareDepth(o.Depth, tenth, index)), 1
		}
	case "neighbor":
		spec.blockSize = blockSize
		if index == 0 {
			spec = Spec{Role: Noisy, Depth: cmp.Or(o.Depth, closedDepth), blockSize: cmp.Or(o.BlockSize, extentSize), extentSize: extentSize, uniform: true}
		}
	case "burst":
		spec.blockSize = blockSize
		if index < tenth {
			spec.Role, spec.WriteRate, spec.flushInterval = Burster, commitRate, 1
			spec.BurstLength, spec.burstBlockSize = cmp.Or(o.Depth, burstLength), cmp.Or(o.BlockSize, burstBlockSize)
		}
	case "saturate", "saturate-read":
		spec.WriteRate, spec.flushInterval, spec.uniform, spec.onlyReads = 0, 0, true, o.Profile == "saturate-read"
		spec.Depth = cmp.Or(shareDepth(o.Depth, count, index), closedDepth)
	}
	spec.extentSize = max(spec.extentSize, (max(spec.blockSize, spec.burstBlockSize)+blockSize-1)/blockSize*blockSize)
	return spec
}

func shareDepth(depth, guestCount, index int) int {
	return (depth + guestCount - 1 - index) / guestCount
}
