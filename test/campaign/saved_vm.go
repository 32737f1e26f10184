package campaign

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/serve/vmstate"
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
		switch err := p.restoreVM(ctx); {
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
	return runQEMU(ctx, p.primary, nil, func(m *monitor) error {
		m.execute(fmt.Sprintf(`migrate "exec:cat >'%s'"`, p.getSavePath()))
		return m.requireOutput("info migrate", "completed")
	})
}

// restoreVM succeeds if the restored VM can read its volume, for which it must claim that.
func (p *pair) restoreVM(ctx context.Context) error {
	return runQEMU(ctx, p.primary, []string{"-incoming", fmt.Sprintf("exec:cat '%s'", p.getSavePath())}, func(m *monitor) error {
		for strings.Contains(m.execute("info status"), "inmigrate") {
			time.Sleep(pollInterval)
		}
		m.execute("cont")
		return m.requireOutput(fmt.Sprintf(`qemu-io disk "read %d 4k"`, savedBlockOffset), "read 4096/4096")
	})
}

// monitor is the human monitor of a QEMU, whose errors appear in its output too.
type monitor struct {
	input      io.Writer
	output     *bufio.Reader
	transcript []byte
}

// readUntilPrompt also returns when QEMU has exited.
func (m *monitor) readUntilPrompt() string {
	start := len(m.transcript)
	for !bytes.HasSuffix(m.transcript[start:], []byte("(qemu) ")) {
		character, err := m.output.ReadByte()
		if err != nil {
			break
		}
		m.transcript = append(m.transcript, character)
	}
	return string(m.transcript[start:])
}

func (m *monitor) execute(command string) string {
	fmt.Fprintln(m.input, command) // The output shows that QEMU has exited.
	return m.readUntilPrompt()
}

func (m *monitor) requireOutput(command, expected string) error {
	if !strings.Contains(m.execute(command), expected) {
		return fmt.Errorf("the output of %q lacks %q", command, expected)
	}
	return nil
}

// echoPattern matches the monitor's echo of its input.
var echoPattern = regexp.MustCompile(`.*\x1b\[K`)

// runQEMU runs a VM without a guest on savedVolume of server, until operate returns.
func runQEMU(ctx context.Context, server *node, arguments []string, operate func(*monitor) error) error {
	command := exec.CommandContext(ctx, "qemu-system-x86_64", append(arguments,
		"-S", "-m", "8M", "-nodefaults", "-display", "none", "-monitor", "stdio",
		"-object", vmstate.FormatObject(server.config.VMStateSocketPath()),
		"-drive", "if=virtio,id=disk,format=raw,file=nbd+unix:///"+savedVolume+"?socket="+server.config.NBDSocketPath(),
	)...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	command.Stderr = command.Stdout
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return err
	}
	m := &monitor{input: input, output: bufio.NewReader(output)}
	m.readUntilPrompt()
	err := operate(m)
	m.execute("quit") // The cat of a save holds the output open until it has written the whole file.
	if err = errors.Join(err, command.Wait()); err != nil {
		return fmt.Errorf("%w; QEMU has printed %q", err, echoPattern.ReplaceAll(m.transcript, nil))
	}
	return nil
}
