package holder

import "errors"

var errMigrationEnded = errors.New("its migration has ended")

// Standing is what the processes of one VM on this node have of its volumes.
type Standing uint8

// The values of Standing.
const (
	// NoToken also describes a VM that only reads, or has no volume.
	NoToken Standing = iota
	// AwaitsState is a migration's destination or a restore, before its Load.
	AwaitsState
	// MustClaim has been saved or loaded, and has not run since.
	MustClaim
	HasToken
)

// GetStanding returns the highest Standing among the processes of the VM called name.
func (r *Registry) GetStanding(name string) (standing Standing) {
	for _, c := range r.clients {
		switch {
		case c.VMName != name:
		case c.hasState(held):
			return HasToken
		case c.hasState(saved) || c.hasState(loaded):
			standing = MustClaim
		case c.IsIncoming:
			standing = max(standing, AwaitsState)
		}
	}
	return standing
}

// IsKnown reports that process has been admitted, by this daemon or an earlier one.
func (r *Registry) IsKnown(process Process) bool { return r.findClient(process) != nil }

// IsSuperseded reports that the VM called name has last run on the other node, or that this one has fenced it.
// The reason for which it has ended here then keeps it off no longer.
func (r *Registry) IsSuperseded(name string) bool { return r.vms.isSuperseded(name) }

// HasLease reports that a serving primary, which may be this node, has answered within PeerTimeout.
func (r *Registry) HasLease() bool { return r.options.Scheduler.Now() < r.region.getLeaseExpiry() }

// ListPeerVMs returns the VMs that have tokens on the other node. It needs no control connection, but a lease.
func (r *Registry) ListPeerVMs() []string {
	if !r.HasLease() {
		return nil
	}
	return r.vms.peerNames
}

// Supersede makes IsSuperseded true until the VM called name gets a token on this node.
func (r *Registry) Supersede(name string) {
	if r.vms.supersede(name) {
		r.storeRecord()
	}
}

// DiscardDestination fences the processes of the VM called name that await their state. The Supervisor then kills them.
// Load fails from now on, so the source resumes.
func (r *Registry) DiscardDestination(name string) {
	for _, c := range r.clients {
		if c.VMName == name && c.IsIncoming && len(c.Grants) > 0 {
			r.loseGrant(c, c.Grants[0], errMigrationEnded)
		}
	}
}
