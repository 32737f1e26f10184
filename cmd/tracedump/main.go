package main

import (
	"fmt"
	"slices"

	"twindisk/internal/trace"
)

func main() {
	var rows [][16]int64
	var last int64
	for v := range trace.T {
		for s := range trace.T[v] {
			if r := trace.T[v][s]; r[trace.Complete] != 0 && r[trace.LocalDone] != 0 && r[trace.ReplicaDone] != 0 && r[trace.Submitted] != 0 {
				rows = append(rows, r)
				last = max(last, r[trace.Complete])
			}
		}
	}
	*trace.T = trace.Table{}
	timeline(rows)
	rows = slices.DeleteFunc(rows, func(r [16]int64) bool { return r[trace.Submitted] < last-2800e6 })
	total := func(r [16]int64) int64 { return r[trace.Complete] - r[trace.Polled] }
	slices.SortFunc(rows, func(a, b [16]int64) int { return int(total(a) - total(b)) })
	n := len(rows)
	for _, band := range [][2]float64{{.45, .55}, {.88, .92}, {.985, .995}, {.998, 1}} {
		part := rows[int(band[0]*float64(n)):int(band[1]*float64(n))]
		d := func(a, b int) int64 {
			var sum int64
			for _, r := range part {
				sum += r[b] - r[a]
			}
			return sum / int64(len(part)) / 1000
		}
		fmt.Printf("p%.1f total %d: queue %d lock %d toReplica %d rWait %d rDisk %d doneBack %d | receivedBack %d lWait %d lDisk %d\n", (band[0]+band[1])*50, d(trace.Polled, trace.Complete),
			d(trace.Polled, trace.Submitted), d(trace.Submitted, trace.Sent), d(trace.Sent, trace.ReplicaHeader), d(trace.ReplicaHeader, trace.ReplicaSubmit), d(trace.ReplicaSubmit, trace.ReplicaDone), d(trace.ReplicaDone, trace.PeerDone),
			d(trace.ReplicaHeader, trace.Received), d(trace.Received, trace.LocalSubmit), d(trace.LocalSubmit, trace.LocalDone))
	}
}

func timeline(rows [][16]int64) {
	slices.SortFunc(rows, func(a, b [16]int64) int { return int(a[trace.Polled] - b[trace.Polled]) })
	t0, printed := rows[0][trace.Polled], int64(-1e9)
	for _, r := range rows {
		if t := r[trace.Polled] - t0; t < 200e6 && r[trace.Complete]-r[trace.Polled] > 600e3 && t-printed > 1.5e6 {
			printed = t
			fmt.Printf("%d.%d: q %d to %d rw %d rd %d back %d rest %d\n", t/1e6, t/1e5%10, (r[1]-r[0])/1e3, (r[3]-r[1])/1e3, (r[4]-r[3])/1e3, (r[5]-r[4])/1e3, (r[6]-r[5])/1e3, (r[10]-r[6])/1e3)
		}
	}
}
