package attachment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStopIsPermanentWhileTheKernelFreesTheMemoryOfTheVM(t *testing.T) {
	command := exec.Command("dd", "if=/dev/zero", "bs=256M")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	_, err = output.Read(make([]byte, 1)) // dd has filled its buffer.
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "vm00"+stopRequestSuffix)
	stop := Stop{path: IdentifyClient(command.Process.Pid).Process}
	require.NoError(t, stop.Finish())
	require.NoFileExists(t, path)

	require.NoError(t, command.Process.Kill())
	for arguments := []byte{0}; len(arguments) > 0; { // qemu-vms returns once the command line is empty.
		arguments, err = os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", command.Process.Pid))
		require.NoError(t, err)
	}
	require.NoError(t, stop.Finish())
	require.FileExists(t, path)
}
