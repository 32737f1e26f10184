package chains_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

const unitPath = "../../packaging/systemd/twindisk-backup@.service"

// runUnit runs the unit's command lines in a shell, whose quoting and variables resemble those of systemd.
func (f *fixture) runUnit(node block.NodeID) error {
	const wrapperFormat = `command=$1 argument=$2; shift 2; exec %q "$command" "$argument" --config %q "$@"`
	wrapperPath := filepath.Join(f.t.TempDir(), "twindisk")
	wrapper := fmt.Appendf(nil, wrapperFormat, f.Executable, f.GetPath(node, "node.toml"))
	require.NoError(f.t, os.WriteFile(wrapperPath, wrapper, 0o600))
	script, unit := "", pairtest.ReadText(unitPath)
	replacer := strings.NewReplacer("/usr/bin/twindisk", "sh "+wrapperPath, "${", `"${`, "}", `}"`)
	for _, match := range regexp.MustCompile(`(?m)^Exec\w+=(.*)`).FindAllStringSubmatch(unit, -1) {
		script += replacer.Replace(match[1]) + " &&\n"
	}
	command := exec.Command("sh", "-c", script+"true")
	command.Env = append(os.Environ(),
		"DIRECTORY="+f.directory, "VOLUMES=vm00 vm01", "KEEP=1", "OPTIONS=--full --max-delay 25s")
	return command.Run()
}

func TestSystemdUnitBacksUpAndPrunesOnThePrimary(t *testing.T) {
	f := startFixture(t, 1)
	require.EqualError(t, f.runUnit(nodeB), "exit status 1")
	require.NoDirExists(t, f.directory)
	require.NoError(t, f.runUnit(nodeA))
	require.NoError(t, f.runUnit(nodeA))
	require.Len(t, f.listBackups(), 1)
	f.requireImages(f.listBackups()[0], f.contents)
}
