package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/history"
)

// This file saves a QEMU before a fault, and restores it afterwards. Its volume stays blank, so no fault reports it.

const (
	savedVolume     = "saved"
	savedVolumeSize = 16 << 20
	// savedBlockOffset lies beyond the range that failing-reads affects.
	savedBlockOffset = savedVolumeSize - history.BlockSize
	staleSaveText    = "has changed since the VM was saved"
)

// saveValidity is what the restore of a save must do.
type saveValidity int

const (
	saveIsValid saveValidity = iota
	// saveMayBeStale follows an update that has failed.
	saveMayBeStale
	saveIsStale
)

// saveHistory counts a pair's restores, and the forced promotions that make its saves stale.
type saveHistory struct {
	admittedCount, refusedCount, promotionCount int
	// random is separate, so that a seed has the same faults with and without saved VMs.
	random *rand.Rand
}

func (p *pair) createSavedVolume() {
	spec := admin.VolumeSpec{Name: savedVolume, Size: savedVolumeSize, Provisioning: admin.Sparse}
	p.runStep("create "+savedVolume, func(ctx context.Context) error { return p.primary.admin.CreateVolume(ctx, spec, nil) })
}

func (p *pair) getSavePath() string { return filepath.Join(p.directory, "vm.save") }

// runBesideSavedVM saves a VM, calls inject, and restores the VM. In half of the calls, a tool meanwhile discards a block
// of its volume. The restore must be refused exactly if that discard or a forced promotion has taken effect.
func (p *pair) runBesideSavedVM(inject func()) {
	p.runCommand("save a VM", p.saveVM)
	promotionCount, validity := p.saves.promotionCount, make(chan saveValidity, 1)
	ctx, cancel := context.WithCancel(p.ctx)
	if delay := time.Duration(p.saves.random.IntN(4000)) * time.Millisecond; p.saves.random.IntN(2) == 0 {
		go func() { validity <- p.discardSavedBlock(ctx, delay) }()
	} else {
		validity <- saveIsValid
	}
	inject()
	cancel()
	expected := <-validity
	if p.saves.promotionCount > promotionCount {
		expected = saveIsStale
	}
	p.runCommand(fmt.Sprintf("restore the VM, whose save has the validity %d", expected), func(ctx context.Context) error {
		switch err := p.restoreVM(ctx, p.nodes[p.saves.random.IntN(2)]); {
		case err == nil && expected == saveIsStale:
			p.check(errors.New("stale-save: a VM was restored although its volume has changed since the save"))
		case err == nil:
			p.saves.admittedCount++
		case expected != saveIsValid && strings.Contains(err.Error(), staleSaveText):
			p.saves.refusedCount++
		default:
			return err
		}
		return nil
	})
}

// discardSavedBlock tries both nodes from delay on, until one acknowledges the discard or ctx ends.
func (p *pair) discardSavedBlock(ctx context.Context, delay time.Duration) saveValidity {
	validity := saveIsValid
	for index := 0; ; index, delay = 1-index, pollInterval {
		select {
		case <-ctx.Done():
			return validity
		case <-time.After(delay):
		}
		target := client.NodeTarget(client.NBD, p.nodes[index].config.RunDirectory, savedVolume)
		disk, err := client.Open(target, client.Options{})
		if err != nil {
			continue
		}
		err = disk.Discard(p.ctx, savedBlockOffset, history.BlockSize)
		disk.Close()
		p.logger.Info("discarded a block of the saved VM", "node", p.nodes[index].name, "error", err)
		if err == nil {
			return saveIsStale
		}
		validity = saveMayBeStale
	}
}

func (p *pair) saveVM(ctx context.Context) error {
	vm := startQEMU(ctx, p.primary, savedVolume)
	vm.execute(fmt.Sprintf(`migrate "exec:cat >'%s'"`, p.getSavePath()))
	return vm.stop(vm.requireOutput("info migrate", "completed"))
}

// restoreVM succeeds if the VM can read its volume on server, for which it must claim that.
func (p *pair) restoreVM(ctx context.Context, server *node) error {
	vm := startQEMU(ctx, server, savedVolume, "-incoming", fmt.Sprintf("exec:cat '%s'", p.getSavePath()))
	for vm.isLoading() {
		time.Sleep(pollInterval)
	}
	vm.execute("cont")
	return vm.stop(vm.requireOutput(fmt.Sprintf(`qemu-io disk "read %d 4k"`, savedBlockOffset), readSuccessText))
}
