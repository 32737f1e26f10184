package campaign

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/test/history"
)

// This file holds the faults in which a guest or a command ends before its request does.

const (
	// throttledIOPS is below the request rate of a volume's guest, so that its requests queue in the primary.
	throttledIOPS = 100
	spareVolume   = "spare"
	spareSize     = 16 << 20
)

// killClients kills the writers of every volume while a limit delays their requests. The guests then reconnect, and write the same extents.
func killClients(p *pair) {
	p.setIOPSLimit(throttledIOPS)
	for _, volume := range p.load.volumes {
		p.load.startBurst()
		p.sleepBetween(50, 300)
		p.waitUntil("a writer of "+volume.name+" is killed with outstanding requests", func(context.Context) error {
			if volume.guest.KillWriters() == 0 {
				return errors.New("no writer had an outstanding request")
			}
			return nil
		})
	}
	p.sleepBetween(500, 1500)
	p.setIOPSLimit(0)
}

func (p *pair) setIOPSLimit(iops int64) {
	for _, volume := range p.load.volumes {
		p.runCommand(fmt.Sprintf("set the IOPS limit of %s to %d", volume.name, iops), func(ctx context.Context) error {
			return p.primary.admin.SetVolumeLimits(ctx, admin.LimitChange{Name: volume.name, IOPS: &iops})
		})
	}
}

// cancelUntilDone cancels command after a timeout, which it doubles until command succeeds. hasTakenEffect
// must then be true, and false after each cancellation, unless command has said that it was past cancelling.
func (p *pair) cancelUntilDone(description string, command func(context.Context) error, hasTakenEffect func() bool) {
	for timeout := time.Duration(200+p.random.IntN(200)) * time.Microsecond; p.ctx.Err() == nil; timeout *= 2 {
		var term uint64
		var outcome error
		p.runCommand(fmt.Sprintf("%s, and cancel that after %v", description, timeout), func(ctx context.Context) error {
			term = p.waitUntilInSync()
			commandCtx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if outcome = command(commandCtx); errors.Is(outcome, context.DeadlineExceeded) && ctx.Err() == nil {
				return nil
			}
			return outcome
		})
		p.logger.Info("the command has ended", "error", outcome)
		p.sleepBetween(50, 100)
		p.waitForWrites()
		// On a busy host a node may be excluded and readmitted, which takes two terms, and leaves the outcome open.
		isOutcomeKnown := p.waitUntilInSync() < term+2 && (outcome == nil || !strings.Contains(outcome.Error(), "past cancelling"))
		if isOutcomeKnown && hasTakenEffect != nil && hasTakenEffect() != (outcome == nil) {
			p.check(fmt.Errorf("the command %q has succeeded: %t, but has taken effect: %t", description, outcome == nil, outcome != nil))
		}
		if outcome == nil {
			return
		}
	}
}

func cancelSwitchover(p *pair) {
	target, formerPrimary := p.drawNode(), p.primary
	p.cancelUntilDone("switch over through "+target.name, func(ctx context.Context) error {
		formerPrimary = p.primary
		return target.admin.Switchover(ctx, admin.RestartVMs)
	}, func() bool { return p.primary != formerPrimary })
}

// cancelVerify requires that cancelled cycles lose no report, and that the one that succeeds has repaired the damage.
func cancelVerify(p *pair) {
	p.damageBlocks(p.drawNode(), history.UnusedOffset, history.ExtentSize/2)
	p.cancelUntilDone("run verify", p.requestVerify, nil)
}

func cancelVolumeCommands(p *pair) {
	spec := admin.VolumeSpec{Name: spareVolume, Size: spareSize, Provisioning: admin.Thick, IfNotExists: true}
	changeSpareVolume(p, "create", spareSize, func(ctx context.Context) error { return p.primary.admin.CreateVolume(ctx, spec, nil) })
	changeSpareVolume(p, "resize", 2*spareSize, func(ctx context.Context) error {
		return p.primary.admin.ResizeVolume(ctx, spareVolume, 2*spareSize, nil)
	})
	changeSpareVolume(p, "delete", 0, func(ctx context.Context) error { return p.primary.admin.DeleteVolume(ctx, spareVolume) })
}

// changeSpareVolume requires that command leaves spareVolume and both its images with expectedSize, which is 0 for none.
func changeSpareVolume(p *pair, verb string, expectedSize int64, command func(context.Context) error) {
	p.cancelUntilDone(verb+" "+spareVolume, command, func() bool {
		status, err := p.primary.admin.GetStatus(p.ctx)
		p.check(err)
		index := slices.IndexFunc(status.Volumes, func(volume admin.Volume) bool { return volume.Name == spareVolume })
		if index < 0 {
			return expectedSize == 0
		}
		return status.Volumes[index].ReadySize == expectedSize
	})
	for _, server := range p.nodes {
		p.runStep("check the size of the spare image of "+server.name, func(context.Context) error {
			info, err := os.Stat(server.config.ImagePath(spareVolume))
			if errors.Is(err, fs.ErrNotExist) && expectedSize == 0 {
				return nil
			}
			if err == nil && (expectedSize == 0 || info.Size() != expectedSize) {
				return fmt.Errorf("the image exists with %d bytes, expected %d", info.Size(), expectedSize)
			}
			return err
		})
	}
}
