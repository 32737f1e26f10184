package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"twindisk/internal/base/block"
)

// Host describes a node's server. Each node sends it to its peer.
type Host struct {
	// Hooks lists the configured hooks that run VMs, by their keys in node.toml.
	Hooks []string `json:"hooks"`
	// VMs is the latest result of on_check, if HasVMList is set.
	VMs       []VM `json:"vms"`
	HasVMList bool `json:"has_vm_list"`
	// HookFailures describes each hook whose last attempt failed.
	HookFailures []string `json:"hook_failures,omitzero"`
	// HasFinishedPromotion means that the node is promoted, and that on_promote has succeeded or used up its retries.
	HasFinishedPromotion bool  `json:"has_finished_promotion,omitzero"`
	Space                Space `json:"space"`
	// LostData says what the node did not find on its disk. It is empty once that is acknowledged.
	LostData string `json:"lost_data,omitzero"`
}

// VM is one definition of a virtual machine.
type VM struct {
	Name string `json:"name"`
	// Digest is equal for equal definitions.
	Digest string `json:"digest"`
	// IsDown means that on_promote has finished, and that the VM neither runs nor has powered off.
	IsDown bool `json:"is_down,omitzero"`
	// IsWaiting means that on_promote has finished, and that the VM has a process, but has started no disk of this node.
	IsWaiting bool `json:"is_waiting,omitzero"`
}

// Space describes the file system of a node's data directory. All fields are 0 until it has been measured.
type Space struct {
	TotalBytes int64 `json:"total_bytes"`
	FreeBytes  int64 `json:"free_bytes"`
	// AllocatedBytes is what the images in that directory occupy, and UnallocatedBytes what they can still grow by.
	AllocatedBytes   int64 `json:"allocated_bytes"`
	UnallocatedBytes int64 `json:"unallocated_bytes"`
	// LacksInodes means that too few inodes are free for new volumes, reports and the quarantine.
	LacksInodes bool `json:"lacks_inodes,omitzero"`
}

// IsLow reports that under a tenth is free, and that the images or their metadata could fill it.
func (s Space) IsLow() bool {
	const metadataBytes = 256 << 20
	return s.FreeBytes < s.TotalBytes/10 && s.FreeBytes < s.UnallocatedBytes+metadataBytes
}

// AddHosts adds what follows from this node's Host and, unless that is nil, the peer's.
func (s *Status) AddHosts(own Host, peer *Host) {
	s.Space = own.Space
	s.addHost(s.Node, own)
	primary := peer
	if s.Role == Primary {
		primary = &own
	}
	s.IsStartingVMs = slices.Contains(own.Hooks, "on_promote") && (primary == nil || !primary.HasFinishedPromotion)
	if peer == nil {
		return
	}
	s.addHost(s.Node.Peer(), *peer)
	for _, failure := range peer.HookFailures {
		s.AddVMProblem(fmt.Sprintf("on node %s, %s", s.Node.Peer(), failure))
	}
	var hosts [2]Host
	hosts[s.Node], hosts[s.Node.Peer()] = own, *peer
	for index, host := range hosts {
		s.compareHosts(block.NodeID(index), host, hosts[1-index])
	}
	if changed := listVMNames(own.VMs, func(vm VM) bool {
		return slices.ContainsFunc(peer.VMs, func(other VM) bool { return other.Name == vm.Name && other.Digest != vm.Digest })
	}); changed != "" {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the nodes have different definitions of VM %s, so a failover changes it: copy the newer file to the other node", changed))
	}
}

// AddVMProblem adds a problem that keeps a VM from running now, or after a failover.
func (s *Status) AddVMProblem(problem string) {
	s.Problems, s.HasVMProblem = append(s.Problems, problem), true
}

func (s *Status) addHost(node block.NodeID, host Host) {
	if space := host.Space; space.IsLow() {
		s.Warnings = append(s.Warnings, fmt.Sprintf("node %s's data directory has only %s of %s free: grow its file system, or delete or move a volume",
			node, humanize.IBytes(uint64(space.FreeBytes)), humanize.IBytes(uint64(space.TotalBytes))))
	}
	if host.Space.LacksInodes {
		s.Warnings = append(s.Warnings, fmt.Sprintf("node %s's data directory has almost no free inode: remove other files, or grow its file system", node))
	}
	switch text := fmt.Sprintf("node %s %s", node, host.LostData); {
	case host.LostData == "":
	case s.State == Resyncing:
		s.Problems = slices.Insert(s.Problems, 0, text+", and is copying it from its peer: wait for the resync, and check that the right disk is mounted")
	default:
		s.Warnings = append(s.Warnings, text+": check that the right disk is mounted, and then run `twindisk acknowledge`")
	}
	if down := listVMNames(host.VMs, func(vm VM) bool { return vm.IsDown }); down != "" {
		s.AddVMProblem(fmt.Sprintf("VM %s is defined but does not run: run `twindisk vms start NAME` on node %s, or remove the definition", down, node))
	}
	if waiting := listVMNames(host.VMs, func(vm VM) bool { return vm.IsWaiting }); waiting != "" {
		s.AddVMProblem(fmt.Sprintf("VM %s has a process on node %s, but has started no disk: compare its definition with `twindisk volume xml`, end the process, and run `twindisk vms start NAME`", waiting, node))
	}
}

// compareHosts names what host lacks.
func (s *Status) compareHosts(node block.NodeID, host, other Host) {
	if missing := slices.DeleteFunc(slices.Clone(other.Hooks), func(key string) bool { return slices.Contains(host.Hooks, key) }); len(missing) > 0 {
		s.AddVMProblem(fmt.Sprintf("node %s lacks the hook %s, which its peer has: add it to node.toml, and restart that node", node, strings.Join(missing, ", ")))
	}
	missing := listVMNames(other.VMs, func(vm VM) bool {
		return !slices.ContainsFunc(host.VMs, func(own VM) bool { return own.Name == vm.Name })
	})
	if missing != "" && host.HasVMList {
		s.AddVMProblem(fmt.Sprintf("VM %s is not defined on node %s, so it cannot run there: copy the definition from node %s", missing, node, node.Peer()))
	}
}

// listVMNames returns the first few names of the VMs that match, or "" if none does.
func listVMNames(vms []VM, matches func(VM) bool) string {
	const maxNameCount = 5
	var names []string
	for _, vm := range vms {
		if matches(vm) {
			names = append(names, vm.Name)
		}
	}
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}
