package replication

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/cpu"
)

var isTracing = os.Getenv("TUNE_STAGES") != ""

type stamps struct {
	t    [5]time.Duration
	size int64
}

var samples = make([]stamps, 1<<20)
var sampleCount atomic.Int64

func (s *stamps) mark(index int) {
	if !isTracing || s.t[index] != 0 {
		return
	}
	if s.t[index] = cpu.ReadClock(); index == 4 && s.t[2] != 0 {
		n := sampleCount.Add(1)
		samples[n%(1<<20)] = *s
		if n == 75000 {
			go func() {
				all := slices.Clone(samples[30000:74000])
				slices.SortFunc(all, func(a, b stamps) int { return int(a.t[4] - a.t[0] - b.t[4] + b.t[0]) })
				f, _ := os.Create("/tmp/turns-stages")
				for _, r := range [][2]int{{400, 600}, {880, 920}, {980, 990}, {990, 998}} {
					part := all[len(all)*r[0]/1000 : len(all)*r[1]/1000]
					var sum [5]time.Duration
					var size int64
					for _, s := range part {
						for i := range 4 {
							sum[i] += s.t[i+1] - s.t[i]
						}
						size += s.size
					}
					n := time.Duration(len(part)) * 1000
					fmt.Fprintf(f, "q%d %dK wait %d received %d written %d done %d\n", r[0], size/int64(len(part))>>10, sum[0]/n, sum[1]/n, sum[2]/n, sum[3]/n)
				}
			}()
		}
	}
}
