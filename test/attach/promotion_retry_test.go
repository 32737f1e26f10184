package attach_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func TestRetryOfPromotionStartsOnlyVMsThatFailedToStart(t *testing.T) {
	directory := t.TempDir()
	holdPath, imagePath := filepath.Join(directory, "hold"), filepath.Join(directory, "second.img")
	var definitionDirectory string
	f := startHookFixture(t, "0", func(settings *config.Node) {
		definitionDirectory = settings.OnPromote[4]
		const script = `"$@" && exit; touch "$0"; while [ -e "$0" ]; do sleep 0.05; done; exit 1`
		settings.OnPromote = append([]string{"sh", "-c", script, holdPath}, settings.OnPromote...)
	})
	// QEMU opens the NBD disk before it fails at the missing image.
	path := filepath.Join(definitionDirectory, "nbd.args")
	require.NoError(t, os.WriteFile(path, []byte(pairtest.ReadText(path)+"\n-drive\nif=virtio,format=raw,file="+imagePath), 0o600))
	f.AwaitInSync()
	switchover := f.StartCommand(nodeA, "switchover")
	f.WaitUntil("the first attempt has failed, and the other VM has read its disk", func() bool {
		_, err := os.Stat(holdPath)
		return err == nil && strings.Contains(pairtest.ReadText(f.GetPath(nodeB, "vhost/vhost.log")), "not a bootable disk")
	})
	require.NoError(t, syscall.Kill(pairtest.ReadPID(t, f.getPIDPath(nodeB, "vhost")), syscall.SIGTERM))
	f.WaitUntil("the VM exits", func() bool { return f.getVMPID(nodeB, "vhost") == "" })

	require.NoError(t, os.WriteFile(imagePath, make([]byte, 4096), 0o600))
	require.NoError(t, os.Remove(holdPath))
	f.WaitUntil("the retry succeeds", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeB, "node.log")), `msg="hook succeeded" pair=pair0 node=b hook=on_promote`)
	})
	require.Zero(t, switchover.AwaitExitCode(), "%s", &switchover.ErrorOutput)
	require.NotEmpty(t, f.getVMPID(nodeB, "nbd"))
	require.Empty(t, f.getVMPID(nodeB, "vhost"))
}
