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
	// Features and VMs are the latest result of on_check. VMs is complete if HasVMList is set.
	Features  []string `json:"features,omitzero"`
	VMs       []VM     `json:"vms"`
	HasVMList bool     `json:"has_vm_list"`
	// PeerVMs have tokens on the other node. That is known without its Host, as while its disk has failed.
	PeerVMs []string `json:"-"`
	// HookFailures describes each hook whose last attempt failed.
	HookFailures []string `json:"hook_failures,omitzero"`
	// IsPromoted means that the node has served as the primary, and so should have started the VMs.
	IsPromoted bool `json:"is_promoted,omitzero"`
	// IsRoleHookRunning means that on_promote or on_demote runs for all VMs, or has retries left.
	IsRoleHookRunning bool  `json:"is_role_hook_running,omitzero"`
	Space             Space `json:"space"`
	// LostData says what the node did not find on its disk. It is empty once that is acknowledged.
	LostData string `json:"lost_data,omitzero"`
}

// NewHostWithVMs stands for a peer of which only the names of its running VMs are known.
func NewHostWithVMs(names []string) *Host {
	host := &Host{}
	for _, name := range names {
		host.VMs = append(host.VMs, VM{Name: name, State: VMRunning})
	}
	return host
}

// The elements of Host.Features.
const (
	// PerVMFeature means that the hooks know each VM's state, and start or stop one VM. No VM then follows the role.
	PerVMFeature = "per-vm"
	// MigrateFeature means that they can move a running VM to the peer.
	MigrateFeature = "migrate"
)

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

// AddHosts adds what follows from this node's Host, the peer's unless that is nil, and the catalog's stopped VMs.
// It needs Role and HasPerVMHooks.
func (s *Status) AddHosts(own Host, peer *Host, stoppedNames []string) {
	var hosts [2]*Host
	hosts[s.Node], hosts[s.Node.Peer()] = &own, peer
	if peer == nil {
		hosts[s.Node.Peer()] = NewHostWithVMs(own.PeerVMs)
	}
	primary := peer
	if s.Role == Primary {
		primary = &own
	}
	s.Space, s.VMs = own.Space, mergeVMs(hosts, stoppedNames, primary != nil)
	s.IsStartingVMs = slices.Contains(own.Hooks, "on_promote") && (primary == nil || !primary.IsPromoted || primary.IsRoleHookRunning)
	s.addHost(s.Node, own)
	if peer != nil {
		s.addHost(s.Node.Peer(), *peer)
		for _, failure := range peer.HookFailures {
			s.AddVMProblem(fmt.Sprintf("on node %s, %s", s.Node.Peer(), failure))
		}
		s.compareHosts(block.NodeA, hosts[block.NodeA], hosts[block.NodeB])
		s.compareHosts(block.NodeB, hosts[block.NodeB], hosts[block.NodeA])
	}
	s.addVMProblems(primary, stoppedNames)
	if changed := formatVMNames(s.VMs, func(vm VMStatus) bool {
		ownDigest, peerDigest := own.FindVM(vm.Name).Digest, peer.FindVM(vm.Name).Digest
		return ownDigest != "" && peerDigest != "" && ownDigest != peerDigest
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
}

// compareHosts names what host lacks.
func (s *Status) compareHosts(node block.NodeID, host, other *Host) {
	if missing := slices.DeleteFunc(slices.Clone(other.Hooks), func(key string) bool { return slices.Contains(host.Hooks, key) }); len(missing) > 0 {
		s.AddVMProblem(fmt.Sprintf("node %s lacks the hook %s, which its peer has: add it to node.toml, and restart that node", node, strings.Join(missing, ", ")))
	}
	missing := formatVMNames(s.VMs, func(vm VMStatus) bool { return vm.IsDefined && host.FindVM(vm.Name).Digest == "" })
	if missing != "" && host.HasVMList {
		s.AddVMProblem(fmt.Sprintf("VM %s is not defined on node %s, so it cannot run there: copy the definition from node %s", missing, node, node.Peer()))
	}
}
