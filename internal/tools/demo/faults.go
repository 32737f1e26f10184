package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/delay"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/cluster"
)

func (d *demo) damageAndRepair(ctx context.Context) error {
	volume := cluster.FormatVolumeName(0)
	isComplete := func(status admin.Status) bool { return status.WouldTakeOver && status.PayloadBytes == 0 }
	if _, err := d.waitForStatus(ctx, block.NodeB, "complete its images", isComplete); err != nil {
		return err
	}
	image, err := os.OpenFile(d.configs[block.NodeB].ImagePath(volume), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer image.Close()
	offset, err := image.Seek(0, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) { // No guest wrote to this volume, so damage a hole.
		offset = 0
	} else if err != nil {
		return err
	}
	var original, repaired [1]byte
	if _, err := image.ReadAt(original[:], offset); err != nil {
		return err
	}
	if _, err := image.WriteAt([]byte{original[0] ^ 1}, offset); err != nil {
		return err
	}
	if err := image.Sync(); err != nil {
		return err
	}
	d.printLine("Damaged %s at offset %d.", volume, offset)

	// Continuous verify may find the damage first, so the stored reports decide.
	_, reports, err := d.verify(ctx, block.NodeA, admin.Scope{Volume: volume})
	if err != nil {
		return err
	}
	if len(reports) != 1 {
		return fmt.Errorf("expected one report, got %+v", reports)
	}
	report := reports[0]
	if _, err := image.ReadAt(repaired[:], offset); err != nil {
		return err
	}
	if report.Volume != volume || report.Offset != offset || report.Length != block.Size || !report.Repaired ||
		report.DamagedNode == nil || *report.DamagedNode != block.NodeB || repaired != original {
		return fmt.Errorf("expected that block of node b to be reported and restored to %#x, got %+v and %#x", original, report, repaired)
	}
	d.summary.Divergence = report
	d.printLine("Reported: %s, offset %d, length %d, %s on node %s. Repaired from node a.", report.Volume, report.Offset, report.Length, report.Cause, report.DamagedNode)
	return nil
}

// switchOverAndBack repeats a switchover that is refused, as while a busy machine has excluded a node.
func (d *demo) switchOverAndBack(ctx context.Context) error {
	for _, node := range []block.NodeID{block.NodeB, block.NodeA} {
		_, err := d.waitForStatus(ctx, node, "be the primary", func(status admin.Status) bool {
			if status.Role == admin.Secondary && status.State == admin.InSync {
				_ = d.nodes[node].Switchover(ctx, admin.RoleOnly) // The next status shows the outcome.
			}
			return status.Serving && status.WouldTakeOver
		})
		if err != nil {
			return err
		}
		d.printLine("Node %s is the primary. The guests stay on node a.", node)
		delay.Sleep(ctx, d.Duration/3)
	}
	return nil
}

// killPrimary sends SIGKILL to node a during the load, and waits for node b to serve.
func (d *demo) killPrimary(ctx context.Context) error {
	text, err := os.ReadFile(d.configs[block.NodeA].PIDPath())
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return err
	}
	delay.Sleep(ctx, d.Duration/3)
	if err := d.waitUntilInSync(ctx, block.NodeA); err != nil {
		return err
	}
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		return fmt.Errorf("kill node a: %w", err)
	}
	start := time.Now()
	d.printLine("Sent SIGKILL to node a.")
	if _, err := d.waitForStatus(ctx, block.NodeB, "take over", func(status admin.Status) bool { return status.Serving }); err != nil {
		return err
	}
	d.summary.TakeoverSeconds = time.Since(start).Seconds()
	d.printLine("Node b serves after %.1f s.", d.summary.TakeoverSeconds)
	delay.Sleep(ctx, d.Duration/3)
	return nil
}
