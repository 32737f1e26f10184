package campaign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/witness"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

// acknowledgementDelay is the time that the guests get to receive the replies of a stopped node.
const acknowledgementDelay = 5 * time.Millisecond

// getSyncedStatus returns the primary's status if both nodes agree that they are in sync
// and can fail over.
func (p *pair) getSyncedStatus(ctx context.Context) (primary admin.Status, err error) {
	var statuses [2]admin.Status
	for index, server := range p.nodes {
		if statuses[index], err = server.admin.GetStatus(ctx); err != nil {
			return primary, fmt.Errorf("node %s: %w", server.name, err)
		}
	}
	primary, secondary := statuses[0], statuses[1]
	if secondary.Role == admin.Primary {
		primary, secondary = secondary, primary
	}
	// Continuous verify may report that fault before the checkers have met it, and no repair can succeed.
	hasPlantedFault := p.options.secondaryDiskFault.Kind != ""
	if primary.State == admin.InSync && secondary.State == admin.InSync && primary.Term == secondary.Term &&
		primary.Role == admin.Primary && secondary.Role == admin.Secondary && primary.Serving && !secondary.Serving &&
		(primary.WouldTakeOver || hasPlantedFault) && primary.WitnessReachable && secondary.WitnessReachable {
		return primary, nil
	}
	for _, status := range statuses {
		err = errors.Join(err, fmt.Errorf("node %s is %s and %s in term %d, serving %t, witness reachable %t, problems %q",
			status.Node, status.Role, status.State, status.Term, status.Serving, status.WitnessReachable, status.Problems))
	}
	return primary, err
}

// waitUntilInSync updates the pair's roles, and returns the term.
func (p *pair) waitUntilInSync() (term uint64) {
	p.waitUntil("the pair is in sync", func(ctx context.Context) error {
		status, err := p.getSyncedStatus(ctx)
		if err == nil {
			p.primary, p.secondary, term = p.nodes[status.Node], p.nodes[status.Node.Peer()], status.Term
		}
		return err
	})
	return term
}

// waitUntilProven waits until the pair is in sync, and one of its nodes no longer shows an unchecked image.
// From then on, that node tells an operator that either copy is enough.
func (p *pair) waitUntilProven() {
	p.waitUntil("the pair has checked both images", func(ctx context.Context) error {
		if _, err := p.getSyncedStatus(ctx); err != nil {
			return err
		}
		for _, server := range p.nodes {
			status, err := server.admin.GetStatus(ctx)
			if err != nil || status.State == admin.InSync && !status.IsChecking() {
				return err
			}
		}
		return errors.New("both nodes show an unchecked image")
	})
}

// isInSyncSince reports that no node has been excluded since the pair was in sync in term.
func (p *pair) isInSyncSince(term uint64) bool {
	status, err := p.getSyncedStatus(p.ctx)
	return err == nil && status.Term == term
}

// waitForWrites requires every volume to acknowledge a new write.
func (p *pair) waitForWrites() {
	countVolumes := p.load.watchWrites()
	p.waitUntil("every volume acknowledges a new write", func(context.Context) error {
		if count := countVolumes(); count < len(p.load.volumes) {
			return fmt.Errorf("only %d of %d volumes did", count, len(p.load.volumes))
		}
		return nil
	})
}

// requireNoWrites requires that no write submitted from now on is acknowledged while during runs.
func (p *pair) requireNoWrites(during func()) {
	countVolumes := p.load.watchWrites()
	if during(); countVolumes() > 0 {
		p.check(errors.New("a write was acknowledged while no node was allowed to serve"))
	}
}

func (p *pair) waitForWitnessRecord() {
	p.waitUntil("the witness has a record", func(context.Context) error {
		client, err := witness.Dial(p.witnessClient, p.primary.config.Pair)
		if err != nil {
			return err
		}
		defer client.Close()
		snapshot, err := client.Read()
		if err == nil && snapshot.Record.Term == 0 {
			return errors.New("the record is missing")
		}
		// Until a pair has confirmed its record, the loss of a node stops it.
		if err == nil && snapshot.Record.Incarnation != snapshot.Incarnation && p.nodes[0].running.Load() != nil && p.nodes[1].running.Load() != nil {
			return errors.New("the record is not confirmed in this incarnation")
		}
		return err
	})
}

// retainInSync calls Retain on every checker at a moment when the pair is in sync, and
// returns the term.
func (p *pair) retainInSync() uint64 {
	for {
		term := p.waitUntilInSync()
		p.load.retainVersions()
		if p.ctx.Err() != nil || p.isInSyncSince(term) {
			return term
		}
	}
}

// crashNodes stops nodes of a pair that is in sync, and checks the images that they leave.
func (p *pair) crashNodes(signal syscall.Signal, nodes ...*node) {
	stop := func() { p.stopNodes(signal, nodes...) }
	if signal != syscall.SIGTERM {
		p.checkImagesAfterStop(stop, nodes...)
		return
	}
	p.stopInSync(stop, nodes)
	p.checkStoppedImages(history.ImageOptions{}, nodes...) // A clean stop leaves complete images.
}

// retainBeforeExclusion waits until the pair is in sync, and calls Retain on every checker just before
// the witness next answers a peer of nodes. Until then no peer can have excluded its node, so nodes must
// hold every acknowledged write. The returned function calls Retain, unless that has happened.
func (p *pair) retainBeforeExclusion(nodes []*node) func() {
	for {
		term := p.waitUntilInSync()
		var isRetained atomic.Bool
		retain := sync.OnceFunc(func() {
			p.load.retainVersions()
			p.unflushedAtStop.Store(new(p.load.listBlocks((*history.Checker).ListUnflushedBlocks)))
			isRetained.Store(true)
		})
		for _, server := range nodes {
			server.peer.witnessProxy.setReplyHook(retain)
		}
		if p.ctx.Err() != nil || p.isInSyncSince(term) && !isRetained.Load() {
			return retain
		}
	}
}

// checkImagesAfterStop calls stop, which must stop nodes, once the pair is in sync. It holds
// their images, with the logs replayed, against the writes acknowledged before, during and after that call.
func (p *pair) checkImagesAfterStop(stop func(), nodes ...*node) {
	p.stopInSync(stop, nodes)
	p.checkCompletedImages(p.hasLostPower, true, nodes...)
}

func (p *pair) stopInSync(stop func(), nodes []*node) {
	retain, interrupted := p.retainBeforeExclusion(nodes), p.expected.Interrupted
	stop()
	// The log of a peer that keeps its power explains every torn block.
	if !p.haveBothLostPower {
		p.expected.Interrupted = interrupted
	}
	// Acknowledgements that were sent before the stop may still be on their way to the guests.
	time.Sleep(acknowledgementDelay)
	retain()
}

// completeAndCheckImages requires that the stopped survivor's images hold every acknowledged write,
// once the offline command has replayed its log. Without that command, its next start must do the same.
func (p *pair) completeAndCheckImages(survivor *node) {
	time.Sleep(acknowledgementDelay)
	p.load.retainVersions()
	p.checkCompletedImages(false, false, survivor)
}

// checkCompletedImages is checkStoppedImages after the offline command. Half of the time it then undoes
// the command's writes, so that the next start must replay them too. With mayBeExcluded, the command may report
// that a running peer has excluded the node. The images must hold the same writes in that case.
func (p *pair) checkCompletedImages(isForced, mayBeExcluded bool, nodes ...*node) {
	var saved []*imageCopy
	undoes := p.drawBool()
	for _, server := range nodes {
		p.runStep("complete the images of "+server.name, func(ctx context.Context) error {
			for _, volume := range p.load.volumes {
				if !undoes {
					break
				}
				copied, err := copyImage(server.config.ImagePath(volume.name))
				if err != nil {
					return err
				}
				saved = append(saved, copied)
			}
			command := exec.CommandContext(ctx, p.options.Executable, "volume", "complete", "--config", server.configPath)
			if isForced {
				command.Args = append(command.Args, "--force")
			}
			const exclusion = "the images have this node's logged writes, but may lack later ones: this node is excluded"
			output, err := command.CombinedOutput()
			if err == nil {
				return nil
			}
			lines := strings.Split(strings.TrimSpace(string(output)), "\n")
			if !mayBeExcluded || !strings.Contains(lines[len(lines)-1], exclusion) { // Any further error has a line of its own.
				return fmt.Errorf("%w: %s", err, output)
			}
			mayBeExcluded = false // Its peer is listed.
			return nil
		})
	}
	p.checkStoppedImages(history.ImageOptions{}, nodes...)
	for _, copied := range saved {
		p.runStep("undo the completion of "+copied.path, func(context.Context) error { return copied.restore() })
	}
}

// checkStoppedImages follows retainVersions, and releases them.
func (p *pair) checkStoppedImages(options history.ImageOptions, nodes ...*node) {
	p.runStep("check the images of the stopped nodes", func(context.Context) error {
		return p.load.runOnVolumes(func(volume volumeLoad) error {
			defer volume.checker.Release()
			for _, server := range nodes {
				image, err := history.ReadImage(server.config.ImagePath(volume.name), volume.name)
				if err != nil {
					return err
				}
				volume.checker.CheckImage(server.name, image, options)
			}
			return nil
		})
	})
}

// checkImages holds both images against the record and each other. The load must be paused.
func (p *pair) checkImages() {
	p.waitUntil("both images are read while in sync", func(context.Context) error {
		term := p.retainInSync()
		for _, volume := range p.load.volumes {
			defer volume.checker.Release()
		}
		for _, server := range p.nodes {
			if status, err := server.admin.GetStatus(p.ctx); err != nil || status.PayloadBytes > 0 {
				return errors.Join(err, fmt.Errorf("node %s has %d bytes to write back", server.name, status.PayloadBytes))
			}
		}
		var checks []func()
		for _, volume := range p.load.volumes {
			busyBlocks := volume.checker.ListBusyBlocks()
			var images [2]history.Image
			for index, server := range p.nodes {
				var err error
				if images[index], err = history.ReadImage(server.config.ImagePath(volume.name), volume.name); err != nil {
					return err
				}
				checks = append(checks, func() {
					volume.checker.CheckImage(server.name, images[index], history.ImageOptions{Skipped: busyBlocks})
				})
			}
			checks = append(checks, func() { volume.checker.CompareImages(images[0], images[1], busyBlocks) })
		}
		if !p.isInSyncSince(term) {
			return fmt.Errorf("the pair left term %d", term)
		}
		for _, check := range checks {
			check()
		}
		return nil
	})
}

// runCommand calls command while the pair is in sync, and again if a change of term interrupts it.
func (p *pair) runCommand(description string, command func(context.Context) error) {
	for isDone := false; !isDone && p.ctx.Err() == nil; {
		term := p.waitUntilInSync()
		p.runStep(description, func(ctx context.Context) error {
			err := command(ctx)
			if isDone = err == nil; !isDone && ctx.Err() == nil && !p.isInSyncSince(term) {
				p.logger.Info("the command was interrupted", "error", err)
				return nil
			}
			return err
		})
	}
}

// runVerify runs one cycle of the product's verify.
func (p *pair) runVerify() { p.runCommand("run verify", p.requestVerify) }

func (p *pair) requestVerify(ctx context.Context) error {
	result, err := p.primary.admin.RunVerify(ctx, admin.Scope{}, nil)
	p.reports = append(p.reports, result.Divergences...)
	return err
}

// formatReportKey identifies a report across the repair that may update it.
func formatReportKey(report divergence.Report) string {
	report.Repaired = false
	key, _ := json.Marshal(report) // It cannot fail.
	return string(key)
}

// checkReports holds the reports that appeared during this fault against the expected
// ones, and resets those for the next fault.
func (p *pair) checkReports() {
	p.runStep("check the divergence reports", func(ctx context.Context) error {
		var newReports []divergence.Report
		for _, server := range p.nodes {
			stored, err := server.admin.ListDivergences(ctx)
			lostBlocks, takeErr := powerloss.TakeLostBlocks(server.config)
			if err = errors.Join(err, takeErr); err != nil {
				return err
			}
			for _, lost := range lostBlocks {
				volume := strings.TrimSuffix(filepath.Base(lost.Path), ".img")
				p.expected.Dropped = append(p.expected.Dropped, history.Damage{Volume: volume, Node: server.name, Offset: lost.Offset})
			}
			for _, report := range stored {
				if key := formatReportKey(report); !p.seenReports[key] {
					p.seenReports[key] = true
					newReports = append(newReports, report)
				}
			}
		}
		violations := history.CheckReports(newReports, p.expected)
		earlier := slices.Concat(p.expected.Earlier, newReports)
		// Verify's own result is not merged, and lacks what a read or the background cycle has repaired first.
		p.expected.Earlier = nil
		for _, violation := range history.CheckReports(p.reports, p.expected) {
			if violation.Rule == history.FalseDivergence {
				violations = append(violations, violation)
			}
		}
		p.reports, p.expected = nil, history.ExpectedReports{Earlier: earlier}
		return joinViolations(violations[:min(len(violations), 10)])
	})
}

// checkPromises pauses the load, makes every check of a recovered pair, and returns the
// longest stall since the previous call.
func (p *pair) checkPromises() time.Duration {
	p.runStep("drain the guests", p.load.pause)
	stall := time.Duration(p.longestStall.Swap(0))
	// The images come first, so that verify cannot repair a difference unseen.
	p.checkImages()
	if len(p.load.listViolations()) > 0 {
		p.check(errors.New("the history breaks a promise"))
	}
	p.load.resume()
	p.runVerify()
	p.checkReports()
	return stall
}
