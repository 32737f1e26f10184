package hooks

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHookDoesNotInheritOOMScore(t *testing.T) {
	if adjustment, _ := os.ReadFile(oomScorePath); string(adjustment) != "0\n" {
		t.Skip("the test's own OOM score adjustment is not 0")
	}
	hook := exec.Command("sh", "-c", `cat `+oomScorePath+`; echo "$1"`, "hook", "$(literal) *")
	resetOOMScore(hook)
	// A negative adjustment needs a privilege, and is inherited like a positive one.
	output, err := exec.Command("choom", append([]string{"-n", "100", "--", hook.Path}, hook.Args[1:]...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "0\n$(literal) *\n", string(output))

	missing := exec.Command("/missing/hook")
	resetOOMScore(missing)
	require.ErrorIs(t, missing.Run(), os.ErrNotExist)
}
