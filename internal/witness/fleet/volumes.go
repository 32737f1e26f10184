package fleet

import (
	"cmp"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"twindisk/internal/base/block"
	"twindisk/internal/witness"
)

// Volume says where a volume is.
type Volume struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	Pair string `json:"pair"`
	// Health, Primary and PrimaryAddress are those of the pair.
	Health         Health        `json:"health"`
	Primary        *block.NodeID `json:"primary"`
	PrimaryAddress string        `json:"primary_address"`
}

// VolumeReport lists volumes by name, and then by pair.
type VolumeReport struct {
	Volumes []Volume `json:"volumes"`
	// UnlistedPairs names the pairs that have published no list, and may also hold matching volumes.
	UnlistedPairs []string `json:"unlisted_pairs"`
}

// FindVolumes returns the volumes whose names match any of patterns, in the syntax of path.Match, or all without a pattern.
func FindVolumes(entries []witness.PairEntry, patterns []string, now time.Time) (VolumeReport, error) {
	report := VolumeReport{Volumes: []Volume{}, UnlistedPairs: []string{}}
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil {
			return report, fmt.Errorf("invalid pattern %q: %w", pattern, err)
		}
	}
	for _, entry := range entries {
		pair, volumes := assessPair(entry, now), entry.Volumes[entry.Record.Primary]
		if volumes == nil {
			volumes = entry.Volumes[entry.Record.Primary.Peer()]
		}
		if volumes == nil {
			report.UnlistedPairs = append(report.UnlistedPairs, entry.Pair)
		}
		for _, volume := range volumes {
			isMatch := func(pattern string) bool { matches, _ := path.Match(pattern, volume.Name); return matches }
			if len(patterns) == 0 || slices.ContainsFunc(patterns, isMatch) {
				report.Volumes = append(report.Volumes, Volume{volume.Name, volume.Size, pair.Name, pair.Health, pair.Primary, pair.PrimaryAddress})
			}
		}
	}
	slices.SortFunc(report.Volumes, func(a, b Volume) int { return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Pair, b.Pair)) })
	return report, nil
}

// WriteTable writes one line per volume.
func (r VolumeReport) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "VOLUME\tSIZE\tPAIR\tHEALTH\tPRIMARY\tADDRESS")
	for _, volume := range r.Volumes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", escapeCell(volume.Name), humanize.IBytes(uint64(max(0, volume.Size))), volume.Pair, volume.Health,
			formatNode(volume.Primary), escapeCell(volume.PrimaryAddress))
	}
	return table.Flush()
}
