package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"twindisk/internal/control/admin"
	"twindisk/internal/witness"
)

// Usage describes the capacity and the load of a pair, from the nodes that are not silent.
type Usage struct {
	// Versions has each version once. A node before 0.5.0 counts as "unknown".
	Versions []string `json:"versions"`
	// FreeBytes and PromisedBytes, by which the sparse images can still grow, are those of the node with the smaller difference.
	FreeBytes     int64 `json:"free_bytes"`
	PromisedBytes int64 `json:"promised_bytes"`
	VMCount       int   `json:"vm_count"`
	// Load has the sum of the nodes' rates, and the higher latency.
	Load admin.Load `json:"load"`
}

func sumUsage(summaries []*witness.Summary) Usage {
	usage := Usage{Versions: []string{}}
	for index, summary := range summaries {
		usage.Versions = slices.Compact(append(usage.Versions, cmp.Or(summary.Version, "unknown")))
		if space := summary.Space; index == 0 || space.FreeBytes-space.UnallocatedBytes < usage.getAvailableBytes() {
			usage.FreeBytes, usage.PromisedBytes = space.FreeBytes, space.UnallocatedBytes
		}
		usage.VMCount = max(usage.VMCount, summary.VMCount)
		usage.Load.RequestsPerSecond += summary.Load.RequestsPerSecond
		usage.Load.BytesPerSecond += summary.Load.BytesPerSecond
		usage.Load.WriteP99Microseconds = max(usage.Load.WriteP99Microseconds, summary.Load.WriteP99Microseconds)
	}
	return usage
}

func (u Usage) getAvailableBytes() int64 { return u.FreeBytes - u.PromisedBytes }

func (u Usage) formatCells() string {
	versions := escapeCell(strings.Join(u.Versions, ","))
	if u.FreeBytes == 0 && (len(u.Versions) == 0 || slices.Contains(u.Versions, "unknown")) {
		return versions + strings.Repeat("\t-", 5)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%.2f ms", versions, humanize.IBytes(uint64(u.FreeBytes)), humanize.IBytes(uint64(u.PromisedBytes)),
		u.VMCount, u.Load.RequestsPerSecond, float64(u.Load.WriteP99Microseconds)/1000)
}

// Orders has the values of Selection.Order. A numeric one puts the largest value first.
var Orders = map[string]func(left, right Pair) int{
	"health":  func(l, r Pair) int { return compareHealth(l.Health, r.Health) },
	"name":    func(l, r Pair) int { return strings.Compare(l.Name, r.Name) },
	"version": func(l, r Pair) int { return slices.Compare(l.Versions, r.Versions) },
	"space":   func(l, r Pair) int { return cmp.Compare(r.getAvailableBytes(), l.getAvailableBytes()) },
	"vms":     func(l, r Pair) int { return cmp.Compare(r.VMCount, l.VMCount) },
	"iops":    func(l, r Pair) int { return cmp.Compare(r.Load.RequestsPerSecond, l.Load.RequestsPerSecond) },
	"latency": func(l, r Pair) int { return cmp.Compare(r.Load.WriteP99Microseconds, l.Load.WriteP99Microseconds) },
}

// Selection filters and sorts a Report.
type Selection struct {
	Order string
	// FitBytes, unless it is 0, selects the healthy pairs with that much unpromised space, and a tenth more for the metadata and the reserve.
	FitBytes int64
	// IsUnhealthy selects the pairs that are not healthy, or have a warning.
	IsUnhealthy bool
}

// Select applies selection to r.Pairs.
func (r *Report) Select(selection Selection) error {
	compare := Orders[selection.Order]
	if compare == nil {
		return fmt.Errorf("cannot sort by %.40q: see --help for the keys", selection.Order)
	}
	r.Pairs = slices.DeleteFunc(r.Pairs, func(pair Pair) bool {
		fits := pair.Health == Healthy && pair.getAvailableBytes()-selection.FitBytes/10 >= selection.FitBytes
		return selection.FitBytes > 0 && !fits || selection.IsUnhealthy && pair.Health == Healthy && len(pair.Warnings) == 0
	})
	slices.SortStableFunc(r.Pairs, compare)
	return nil
}
