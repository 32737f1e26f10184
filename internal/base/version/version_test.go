package version

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionIsThatOfTheChangelogAndThePackage(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, string(regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(changelog)[1]), Get())
	packageVersion, err := exec.Command("../../../scripts/print-version.sh").Output()
	require.NoError(t, err)
	require.Regexp(t, `^`+regexp.QuoteMeta(Get())+`(\+git\d{14}\.[0-9a-f]+)?\n$`, string(packageVersion))
}
