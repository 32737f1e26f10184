package pair

import (
	"cmp"
	"time"
	"unsafe"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
)

// This file returns the role to a node whose VMs have been forwarded since a fault of its disk.

const (
	// The back-off doubles with each such fault up to maxRoleReturnDelay, and is forgotten after twice that without one.
	defaultRoleReturnDelay, maxRoleReturnDelay = 10 * time.Minute, 24 * time.Hour
	// roleReturnRetryDelay follows a switchover that has failed.
	roleReturnRetryDelay = time.Minute
)

// Clients describes this node's clients.
type Clients struct {
	// FollowRole means that the hooks stop the VMs at a demotion.
	FollowRole bool
	// VMCount counts the processes that have a volume for themselves.
	VMCount     int
	HasSnapshot bool
}

// roleReturnState lies in the run directory, since replacing a disk restarts the daemon, and no VM outlives the boot.
type roleReturnState struct {
	// delay is the pair's back-off, which a fault has last raised at raisedAt.
	delay, raisedAt time.Duration
	isAwaited       bool
}

const roleReturnRegionSize = int(unsafe.Sizeof(roleReturnState{}))

func (r *regions) getRoleReturn() *roleReturnState {
	return (*roleReturnState)(unsafe.Pointer(&r.roleReturn[0]))
}

// roleReturn dates the start of the in-sync state, which is 0 outside it, and the next attempt.
type roleReturn struct{ inSyncAt, retryAt time.Duration }

func (p *Pair) describeClients() (clients Clients) {
	if p.options.DescribeClients != nil {
		clients = p.options.DescribeClients()
	}
	return clients
}

// awaitRoleReturn precedes the loss of the role.
func (p *Pair) awaitRoleReturn() {
	if r := p.regions.getRoleReturn(); !r.isAwaited {
		r.delay = max(min(2*r.delay, maxRoleReturnDelay), cmp.Or(p.options.RoleReturnDelay, defaultRoleReturnDelay))
		r.raisedAt, r.isAwaited, p.roleReturn.inSyncAt = p.Now(), true, 0
	}
}

func (p *Pair) describeRoleReturn() (described peer.RoleReturn) {
	r := p.regions.getRoleReturn()
	if r.isAwaited || p.session != nil && p.session.GetPeerHealth().RoleReturn.IsAwaited {
		clients := p.describeClients()
		described = peer.RoleReturn{IsAwaited: r.isAwaited, Delay: r.delay, VMCount: clients.VMCount, HasSnapshot: clients.HasSnapshot}
	}
	return described
}

// tickRoleReturn starts the switchover on the node that awaits the role.
func (p *Pair) tickRoleReturn(now time.Duration) {
	r := p.regions.getRoleReturn()
	if !p.machine.IsInSync() {
		p.roleReturn.inSyncAt = 0
		if p.machine.IsPrimary() && !p.machine.GetState().Record.Degraded && p.isDiskStalled() {
			p.awaitRoleReturn() // The peer has ended the session.
		}
		return
	}
	p.roleReturn.inSyncAt = cmp.Or(p.roleReturn.inSyncAt, now)
	other := p.session.GetPeerHealth().RoleReturn
	if other.Delay > r.delay {
		r.delay, r.raisedAt = other.Delay, now
	}
	if !r.isAwaited {
		if now > r.raisedAt+2*maxRoleReturnDelay {
			r.delay = 0
		}
		return
	}
	own := p.describeClients()
	hasWaited := now >= p.roleReturn.inSyncAt+r.delay
	r.isAwaited = !p.machine.IsPrimary() && !own.FollowRole && own.VMCount > 0 && (!hasWaited || own.VMCount > other.VMCount)
	isDue := r.isAwaited && hasWaited && now >= p.roleReturn.retryAt && !other.HasSnapshot
	if !isDue || p.stopping || !p.GetStatus().CanFailOver {
		return
	}
	p.roleReturn.retryAt = now + min(roleReturnRetryDelay, r.delay)
	p.logger.Info("taking the role back, because this node runs the VMs", "in_sync_for", now-p.roleReturn.inSyncAt)
	p.Go(func(t *task.Task) {
		if err := p.ExchangeRoles(t, admin.RoleOnly, admin.Operation{}); err != nil {
			p.logger.Warn("cannot take the role back, and will retry", "error", err)
		}
	})
}

func (p *Pair) addRoleReturn(status *admin.Status) {
	if r := p.regions.getRoleReturn(); r.isAwaited && !p.machine.IsPrimary() && p.describeClients().VMCount > 0 {
		status.Warnings = append(status.Warnings, "a fault of this node's disk has moved the role, so its VMs are forwarded: "+
			"the role returns once the pair has been in sync for "+r.delay.String()+", and no snapshot exists")
	}
}
