package attachment

import (
	"fmt"
	"iter"
	"maps"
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

// Processes describes the running clients of all volumes. Each list of process IDs is sorted.
type Processes struct {
	// Owners lists the VMs that own a volume.
	Owners []int
	// Attached lists those, the hypervisors that read a volume, and the clients that may reconnect or are fenced.
	Attached []int
	// Detached lists the hypervisors that have had a volume, and are not in Attached.
	Detached []int
	// Started lists the Owners that have started their disk, and the hypervisors that read a volume.
	Started []int
	// StartedVhost lists the VMs that have started a vhost-user disk, even if they have unplugged it since.
	StartedVhost []int
	// NBDDisks has "PID-NAME@TIME" for each volume that a hypervisor owns or reads over NBD. TIME changes if it detaches and attaches again.
	NBDDisks []string
}

// ListProcesses reads the directory of a store.RunDirectory.
func ListProcesses(volatileDirectory string) (p Processes) {
	addIf := func(pids *[]int, process Process, condition bool) {
		if index, exists := slices.BinarySearch(*pids, process.PID); condition && !exists {
			*pids = slices.Insert(*pids, index, process.PID)
		}
	}
	users := listRunningUsers(volatileDirectory)
	for _, u := range slices.Concat(slices.Collect(maps.Values(users))...) {
		addIf(&p.Attached, u.Process, !u.HasDetached)
		addIf(&p.Detached, u.Process, u.HasDetached)
		addIf(&p.Started, u.Process, u.IsReader && !u.HasDetached)
		addIf(&p.StartedVhost, u.Process, u.HasStartedVhost)
	}
	for name, loaded := range readRecords(volatileDirectory) {
		for _, process := range slices.Concat(loaded.Writers, loaded.Fenced, loaded.FencedVhost) {
			addIf(&p.Attached, process, !slices.Contains(p.Detached, process.PID) && process.IsRunning())
		}
		current := loaded.Owner
		if current == nil || !current.IsRunning() {
			continue
		}
		addIf(&p.Owners, current.Process, !current.HasDetached)
		addIf(&p.Attached, current.Process, !current.HasDetached)
		addIf(&p.Detached, current.Process, current.HasDetached && current.IsHypervisor)
		addIf(&p.Started, current.Process, !current.HasDetached && !loaded.IsStarting)
		addIf(&p.StartedVhost, current.Process, !current.UsesNBD && !loaded.IsStarting)
		if current.UsesNBD && current.IsHypervisor && !current.HasDetached {
			p.NBDDisks = append(p.NBDDisks, fmt.Sprintf("%d-%s@%d", current.PID, name, current.AttachTime))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(users)) {
		for _, u := range users[name] {
			prefix := fmt.Sprintf("%d-%s@", u.PID, name)
			if u.IsReader && !u.HasDetached && !slices.ContainsFunc(p.NBDDisks, func(disk string) bool { return strings.HasPrefix(disk, prefix) }) {
				p.NBDDisks = append(p.NBDDisks, fmt.Sprintf("%s%d", prefix, u.AttachTime))
			}
		}
	}
	p.Detached = slices.DeleteFunc(p.Detached, func(pid int) bool { return slices.Contains(p.Attached, pid) })
	return p
}
