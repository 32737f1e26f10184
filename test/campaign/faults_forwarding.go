package campaign

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"twindisk/internal/control/admin"
)

// This file puts guests on the secondary, which forwards their requests.

// moveRole changes the primary beneath the guests. Unless a node is excluded meanwhile, no writer may notice that.
func moveRole(p *pair) {
	term, target := p.waitUntilInSync(), p.drawNode()
	var checks []func() error
	for _, volume := range p.load.volumes {
		checks = append(checks, volume.guest.WatchWriters())
	}
	p.runCommand("move the role through "+target.name, func(ctx context.Context) error {
		return target.admin.Switchover(ctx, admin.RoleOnly)
	})
	p.waitForWrites()
	if p.waitUntilInSync() == term+1 {
		for _, check := range checks {
			p.check(check())
		}
	}
}

func moveRoleRepeatedly(p *pair) {
	for range 2 + p.random.IntN(4) {
		p.startBurstSometimes()
		moveRole(p)
		p.sleepBetween(0, 100)
	}
}

// disturbSoon injects a fault that loses no unsynced data within about maxDelay, and ends it.
func disturbSoon(p *pair, maxDelay int) {
	p.sleepBetween(0, maxDelay>>p.random.IntN(4))
	wait := func() { p.sleepBetween(0, []int{300, 4500}[p.random.IntN(2)]) }
	switch faultyNode := p.drawNode(); p.random.IntN(5) {
	case 0:
		p.stopDaemons(syscall.SIGKILL, faultyNode)
		wait()
		p.startNodes(faultyNode)
	case 1:
		pauseNode(p, faultyNode, wait)
	case 2:
		p.cutLink()
		wait()
	case 3:
		p.cutWitness(bothDirections[p.random.IntN(2):], faultyNode)
		p.cutLink()
		wait()
	case 4:
		p.cutWitness(bothDirections[p.random.IntN(2):], p.nodes[:]...)
		wait()
	}
	p.restoreNetwork()
}

// disturbRoleChange accepts either primary afterwards.
func disturbRoleChange(p *pair) {
	var command sync.WaitGroup
	defer command.Wait()
	target := p.drawNode()
	command.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, operationTimeout)
		defer cancel()
		p.logger.Info("the role change has ended", "error", target.admin.Switchover(ctx, admin.RoleOnly))
	})
	disturbSoon(p, 80)
}

// attachOnSecondary gives the NBD writers of the secondary a URI, which fences those of the primary.
func attachOnSecondary(p *pair) {
	for _, volume := range p.load.volumes {
		if usesVhost(volume.name) {
			continue
		}
		p.runCommand(fmt.Sprintf("attach %s on the secondary", volume.name), func(ctx context.Context) error {
			exportName, err := p.secondary.admin.AttachVolume(ctx, volume.name)
			if err == nil {
				volume.guest.UseURI(p.secondary.name, exportName)
			}
			return err
		})
	}
	p.waitForWrites()
}

// placeGuests precedes a fault. It leaves the guests where they are, or moves all or some of them to the secondary.
func (p *pair) placeGuests() {
	switch p.random.IntN(4) {
	case 0:
		moveRole(p)
	case 1:
		attachOnSecondary(p)
	}
	p.waitUntilInSync()
}
