package api_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// The VM has only firmware, which reads its disk.
const vmArguments = "qemu-system-x86_64 -m 32M -nodefaults -device virtio-net-pci,mac={{mac}} -display none -machine memory-backend=memory -object memory-backend-memfd,id=memory,size=32M,share=on " +
	"-chardev socket,id=disk,path=@VHOST_DIRECTORY@/{{volume0}}.sock,@RECONNECT@ -device vhost-user-blk-pci,chardev=disk"

func (f fixture) killVM(node block.NodeID) {
	if path := f.GetPath(node, "vms/web.pid"); strings.Contains(pairtest.ReadText("/proc/"+strings.TrimSpace(pairtest.ReadText(path))+"/cmdline"), path) {
		f.StopProcesses(syscall.SIGKILL, path)
	}
}

// startFixtureWithTemplate gives each node a vm_directory of its own, with the template small.args.
func startFixtureWithTemplate(t *testing.T, configure ...func(*config.Node)) fixture {
	hookPath, err := filepath.Abs("../../packaging/hooks/qemu-vms")
	require.NoError(t, err)
	directory := t.TempDir()
	f := startFixture(t, cluster.Options{}, append(configure, func(node *config.Node) {
		node.VMDirectory = filepath.Join(directory, node.Node.String())
		require.NoError(t, os.MkdirAll(node.VMDirectory+"/templates", 0o700))
		require.NoError(t, os.WriteFile(node.VMDirectory+"/templates/small.args", []byte(strings.ReplaceAll(vmArguments, " ", "\n")), 0o600))
		hook := []string{"env", "TWINDISK_SHUTDOWN_TIMEOUT=0", "bash", hookPath, node.VMDirectory}
		node.OnPromote, node.OnDemote, node.OnCheck = hook, hook, hook
	})...)
	t.Cleanup(func() {
		if t.Failed() {
			f.LogState()
		}
		require.NoError(t, cluster.Down(context.WithoutCancel(t.Context()), f.Directory))
		f.killVM(nodeA)
		f.killVM(nodeB)
	})
	f.WaitUntil("both nodes have per-VM hooks", func() bool { return f.GetStatus(nodeA).HasPerVMHooks && f.GetStatus(nodeB).HasPerVMHooks })
	return f
}

func TestGuideProvisionsACustomerWithCurlAcrossAFailover(t *testing.T) {
	t.Parallel()
	_, example, _ := strings.Cut(pairtest.ReadText("../../docs/guide/api.md"), "<!-- test/api")
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(example, -1)
	require.Len(t, scripts, 4)
	f := startFixtureWithTemplate(t)
	clientDirectory := f.createClient("billing", "provisioning")
	// runScript repeats each request, as after a timeout.
	runScript := func(index int) {
		command := exec.CommandContext(t.Context(), "sh", "-ec", scripts[0][1]+regexp.MustCompile(`(?m)^call .*\n`).ReplaceAllString(scripts[index][1], "$0$0"))
		command.Dir = clientDirectory
		command.Env = []string{"PATH=" + os.Getenv("PATH"), "pair=pair0", "node_a=" + f.LoadConfig(nodeA).ControlAddress, "node_b=" + f.LoadConfig(nodeB).ControlAddress}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	waitForVM := func(node block.NodeID) {
		f.WaitUntil("the VM runs", func() bool {
			status := f.GetStatus(node)
			return status.FindVM("web").State == admin.VMRunning && *status.FindVM("web").Node == node
		})
	}

	runScript(1)
	waitForVM(nodeA)
	require.Equal(t, nodeA, f.AwaitInSync())
	f.KillNodes(nodeA)
	f.killVM(nodeA)
	runScript(2)
	waitForVM(nodeB)
	volume := f.GetStatus(nodeB).Volumes[0]
	require.Equal(t, []int64{2 << 30, 2000}, []int64{volume.ReadySize, volume.Limits.IOPS})
	runScript(3)
	require.NoFileExists(t, f.GetImagePath(nodeB, "web-root"))
	require.Empty(t, f.GetStatus(nodeB).VMs)
}
