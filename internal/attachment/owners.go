package attachment

import (
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// readRecords yields the name and the record of each volume in the directory of a store.RunDirectory,
// so it also works while no Registry is open. It omits unreadable records.
func readRecords(volatileDirectory string) iter.Seq2[string, record] {
	return func(yield func(string, record) bool) {
		entries, _ := os.ReadDir(volatileDirectory) // It is missing until the node has started.
		for _, entry := range entries {
			name, isRecord := strings.CutSuffix(entry.Name(), recordSuffix)
			if !isRecord {
				continue
			}
			content, err := os.ReadFile(filepath.Join(volatileDirectory, entry.Name()))
			if err != nil || len(content) < regionSize {
				continue
			}
			if loaded, err := recordRegion(content).load(); err == nil && !yield(name, loaded) {
				return
			}
		}
	}
}

func listPIDs(volatileDirectory string, matches func(record) bool) (pids []int) {
	for _, loaded := range readRecords(volatileDirectory) {
		if loaded.Owner != nil && matches(loaded) && loaded.Owner.isRunning() {
			pids = append(pids, loaded.Owner.PID)
		}
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}

// ListOwnerPIDs returns the running VM processes that own a volume, and those of them that have started such a disk, sorted.
func ListOwnerPIDs(volatileDirectory string) (pids, startedPIDs []int) {
	return listPIDs(volatileDirectory, func(r record) bool { return !r.Owner.HasDetached }),
		listPIDs(volatileDirectory, func(r record) bool { return !r.Owner.HasDetached && !r.IsStarting })
}

// ListNBDDisks returns "PID-NAME" for each volume that a running hypervisor owns over NBD.
func ListNBDDisks(volatileDirectory string) (disks []string) {
	for name, loaded := range readRecords(volatileDirectory) {
		if current := loaded.Owner; current != nil && current.UsesNBD && current.IsHypervisor && !current.HasDetached && current.isRunning() {
			disks = append(disks, fmt.Sprintf("%d-%s", current.PID, name))
		}
	}
	return disks
}

// ListStartedVhostPIDs returns the running VM processes that have started a vhost-user disk, even if they have unplugged it since, sorted.
func ListStartedVhostPIDs(volatileDirectory string) []int {
	return listPIDs(volatileDirectory, func(r record) bool { return !r.Owner.UsesNBD && !r.IsStarting })
}
