package campaign

import (
	"context"
	"fmt"
	"os"
	"os/exec"

	"twindisk/test/mutant"
)

// PowerLossEdits put the write cache and the disk faults of package powerloss below a node's files. See Options.PowerLoss.
var PowerLossEdits = []mutant.Edit{
	{File: "internal/store/disk.go", Old: "func (d *Disk) Open(", New: `func (d *Disk) Open(path string, create bool, executor eventloop.Executor) (File, error) {
	opened, err := d.openUnwrapped(path, create, executor)
	if err != nil {
		return nil, err
	}
	return WrapFile(opened, path, executor), nil
}

var WrapFile func(File, string, eventloop.Executor) File

func (d *Disk) openUnwrapped(`},
	{File: "internal/store/disk.go", Old: "func (d *Disk) WriteFile(", New: `func (d *Disk) WriteFile(path string, content []byte) error {
	if err := GetReplaceError(path); err != nil {
		return err
	}
	return d.writeUnwrapped(path, content)
}

var GetReplaceError func(string) error

func (d *Disk) writeUnwrapped(`},
	{File: "cmd/twindisk/main.go", Old: "\npackage main\n", New: `
package main

import (
	wrappedstore "twindisk/internal/store"
	"twindisk/test/campaign/powerloss"
)
`},
	{File: "cmd/twindisk/main.go", Old: "func main() {", New: "func main() {\n\twrappedstore.WrapFile, wrappedstore.GetReplaceError = powerloss.WrapFile, powerloss.GetReplaceError"},
}

// BuildForPowerLoss builds twindisk with PowerLossEdits. The working directory must be the module's root.
func BuildForPowerLoss(ctx context.Context, outputPath string) error {
	directory, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := mutant.WriteOverlay(".", directory, PowerLossEdits...)
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", outputPath, "./cmd/twindisk").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w: %s", err, output)
	}
	return nil
}
