package campaign

import (
	"context"
	"fmt"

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
