package attachment

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
)

func TestNBDDisksListEachAttachmentOfAReader(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.nextOptions.Volatile, f.nextOptions.VolatileDirectory = store.RunDirectory{Path: directory}, directory
	f.crashAndRestart()
	f.connectNBD(f.newClient("qemu-system-x86_64"), true)
	reader := f.newClient("qemu-system-x86_64")
	firstSession := f.connectNBD(reader, false)
	disks := ListProcesses(directory).NBDDisks
	require.Len(t, disks, 2)
	require.Regexp(t, fmt.Sprintf(`^%d-.+@[1-9]\d*$`, reader.PID), disks[1])

	secondSession := f.connectNBD(reader, false)
	firstSession.Close(true)
	require.Equal(t, disks, ListProcesses(directory).NBDDisks, "a node replacement is not a new attachment")
	secondSession.Close(true)
	require.Equal(t, disks[:1], ListProcesses(directory).NBDDisks)
	f.connectNBD(reader, false)
	require.NotEqual(t, disks[1], ListProcesses(directory).NBDDisks[1])
}
