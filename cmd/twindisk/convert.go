package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"twindisk/internal/control/convert"
	"twindisk/internal/daemon/node"
)

// previousProgramPath is where the package keeps the release that it has replaced, relative to this program.
const previousProgramPath = "../lib/twindisk/twindisk-previous"

func newConvertCommand() *cobra.Command {
	var allowsUnresolved bool
	cmd := bindLocalNode(&cobra.Command{
		Use: "convert", Short: "Convert the data directory of a stopped node from an earlier format",
		Long: "The node does this by itself when it starts. There is no way back to the earlier release.",
	}, addAudit("convert", func(cmd *cobra.Command, local localNode, _ []string) error {
		format, err := node.Convert(cmd.Context(), local.config, allowsUnresolved)
		if err != nil {
			return err
		}
		result := map[string]uint32{"converted_format": format}
		if format == 0 {
			return printResult(cmd, result, "The data directory needs no conversion.")
		}
		return printResult(cmd, result, "Converted the data directory from format %d.", format)
	}))
	cmd.Flags().BoolVar(&allowsUnresolved, "allow-unresolved", false,
		"also convert blocks that nothing proves; their reads fail until a repair")
	return cmd
}

// runPreviousIfUnconverted returns err, unless that has left the data directory in an earlier format, and the previous
// release is installed. That program then replaces this process, with the same arguments.
func runPreviousIfUnconverted(cmd *cobra.Command, err error) error {
	if !errors.Is(err, convert.ErrNotConverted) {
		return err
	}
	executable, executableErr := os.Executable()
	path := filepath.Join(filepath.Dir(executable), previousProgramPath)
	if _, statErr := os.Stat(path); executableErr != nil || errors.Is(statErr, fs.ErrNotExist) {
		return errors.Join(err, executableErr)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "twindisk: %v\ntwindisk: running the previous release, %s\n", err, path)
	execErr := syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ())
	return errors.Join(err, fmt.Errorf("run %s: %w", path, execErr))
}
