package attachment

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ListOwnerPIDs returns the running VM processes that own a volume, and those of them that have started such a disk, sorted.
// It reads the records in the directory of a store.RunDirectory, so it also works while no Registry is open. It omits unreadable records.
func ListOwnerPIDs(volatileDirectory string) (pids, startedPIDs []int) {
	entries, _ := os.ReadDir(volatileDirectory) // It is missing until the node has started.
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ".attachment") {
			continue
		}
		content, err := os.ReadFile(filepath.Join(volatileDirectory, entry.Name()))
		if err != nil || len(content) < regionSize {
			continue
		}
		if loaded, err := recordRegion(content).load(); err == nil && loaded.Owner != nil && !loaded.Owner.HasDetached && loaded.Owner.isRunning() {
			pids = append(pids, loaded.Owner.PID)
			if !loaded.IsStarting {
				startedPIDs = append(startedPIDs, loaded.Owner.PID)
			}
		}
	}
	slices.Sort(pids)
	slices.Sort(startedPIDs)
	return slices.Compact(pids), slices.Compact(startedPIDs)
}
