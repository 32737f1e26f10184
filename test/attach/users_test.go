package attach_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/socket"
	"twindisk/test/pairtest"
)

const (
	// vmGroupID stands for the group twindisk-vm. None of these IDs needs an account.
	vmGroupID, firstUserID, secondUserID = 61235, 61236, 61237
	denial                               = "may open only the volumes of that user's VMs"
)

// userFixture has the volumes vm00 and vm01, whose sockets on node a admit vmGroupID, as those of the package do.
type userFixture struct {
	fixture
	settings *config.Node
}

func startUserFixture(t *testing.T, configure ...func(*config.Node)) userFixture {
	if os.Geteuid() != 0 {
		t.Skip("only root can run a client as another user")
	}
	f := userFixture{fixture: startFixture(t, configure...)}
	f.settings = f.LoadConfig(nodeA)
	for path := f.settings.RunDirectory; strings.Contains(path, f.Directory); path = filepath.Dir(path) {
		require.NoError(t, os.Chmod(path, 0o751))
	}
	require.NoError(t, os.Chown(f.settings.VhostDirectory(), -1, vmGroupID))
	require.NoError(t, os.Chmod(f.settings.VhostDirectory(), os.ModeSetgid|0o750))
	f.restartPrimary(syscall.SIGTERM)
	f.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size=1M")
	return f
}

func (f userFixture) getQualifiedName(index int) string {
	return f.GetStatus(nodeA).Volumes[index].QualifiedName
}

// formatUserArguments returns the arguments with which setpriv runs command as userID.
func formatUserArguments(userID int, command ...string) []string {
	id := strconv.Itoa(userID)
	return append([]string{"--reuid", id, "--regid", id, "--groups", strconv.Itoa(vmGroupID)}, command...)
}

func (f userFixture) tryRead(userID int, uri string) (string, error) {
	return f.tryTool("setpriv", formatUserArguments(userID, "qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", uri)...)
}

func (f userFixture) requireRead(userID int, exportName string) {
	f.t.Helper()
	output, err := f.tryRead(userID, f.formatURI(nodeA, exportName))
	require.NoError(f.t, err, output)
}

func (f userFixture) requireReadDenied(userID int, exportNames ...string) {
	f.t.Helper()
	for _, name := range exportNames {
		output, err := f.tryRead(userID, f.formatURI(nodeA, name))
		require.Error(f.t, err, name)
		require.Contains(f.t, output, denial, name)
	}
}

func (f userFixture) listExports(userID int) (names []string) {
	output := f.runTool("setpriv", formatUserArguments(userID, "nbdinfo", "--list", f.formatURI(nodeA, ""))...)
	for _, match := range regexp.MustCompile(`(?m)^export="(.*)"`).FindAllStringSubmatch(output, -1) {
		names = append(names, match[1])
	}
	return names
}

func (f userFixture) startVM(userID int, arguments []string) *interpreter {
	command := append([]string{"qemu-system-x86_64", "-monitor", "stdio"}, arguments...)
	vm := f.startInterpreter("(qemu) ", "setpriv", formatUserArguments(userID, command...)...)
	vm.execute("info status") // The first prompt precedes the opening of the disks.
	return vm
}

// requireVMsDenied tries the volume with index on every socket that leads to it.
func (f userFixture) requireVMsDenied(userID, index int) {
	f.t.Helper()
	name, qualifiedName := fmt.Sprintf("vm%02d", index), f.getQualifiedName(index)
	for _, arguments := range [][]string{
		f.listNBDVMArguments(name), f.listNBDVMArguments(qualifiedName), f.listOwnSocketVMArguments(qualifiedName),
		f.listVhostVMArguments(f.settings.VhostSocketPath(name)), f.listVhostVMArguments(f.settings.VhostSocketPath(qualifiedName)),
	} {
		output, err := f.tryTool("setpriv", formatUserArguments(userID, append([]string{"qemu-system-x86_64"}, arguments...)...)...)
		require.EqualError(f.t, err, "exit status 1", output)
		require.Regexp(f.t, denial+"|vhost_backend_init failed", output)
	}
}

func (f userFixture) listOwnSocketVMArguments(qualifiedName string) []string {
	drive := "if=virtio,id=disk,format=raw,file=nbd+unix://?socket=" + f.settings.NBDVolumeSocketPath(qualifiedName)
	return []string{"-S", "-m", "32M", "-nodefaults", "-display", "none", "-drive", drive}
}

func TestUserReachesOnlyTheVolumesOfItsVM(t *testing.T) {
	f := startUserFixture(t)
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "backup")
	allNames := []string{"vm00", "vm00@backup", f.getQualifiedName(0), f.getQualifiedName(0) + "@backup"}
	f.requireReadDenied(firstUserID, append(allNames, "missing")...)
	require.Empty(t, f.listExports(firstUserID))

	vm := f.startVM(firstUserID, f.listNBDVMArguments(f.getQualifiedName(0)))
	f.requireReadDenied(firstUserID, allNames...) // Other VMs may share a user whom no hook has listed.
	f.requireVMsDenied(firstUserID, 0)
	require.NoError(t, os.MkdirAll(f.settings.VMUserDirectory(), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(f.settings.VMUserDirectory(), strconv.Itoa(firstUserID)), []byte("vm00\n"), 0o644))
	for _, name := range allNames {
		f.requireRead(firstUserID, name)
	}
	f.requireReadDenied(firstUserID, "vm01", f.getQualifiedName(1))
	require.Equal(t, []string{"vm00", "vm00@backup"}, f.listExports(firstUserID))
	require.NoError(t, os.RemoveAll(f.settings.VMUserDirectory()))

	f.requireReadDenied(secondUserID, allNames...)
	f.requireVMsDenied(secondUserID, 0)
	require.Empty(t, f.listExports(secondUserID))
	require.Equal(t, []string{"vm00", "vm01", "vm00@backup"}, f.listExports(0))

	f.restartPrimary(syscall.SIGKILL)
	require.Contains(t, vm.execute(`qemu-io disk "write -P 7 0 4k"`), "wrote 4096/4096")
	f.requirePattern(nodeA, 7)
}

// requireVMRefused requires that a VM of userID cannot even read the export.
func (f userFixture) requireVMRefused(userID int, exportName, reason string) {
	f.t.Helper()
	drive := "if=none,driver=nbd,readonly=on,server.type=unix,server.path=" + f.settings.NBDSocketPath() + ",export=" + exportName
	script := `echo quit | qemu-system-x86_64 -S -m 32M -nodefaults -display none -monitor stdio -drive "$0"`
	output, err := f.tryTool("setpriv", formatUserArguments(userID, "sh", "-c", script, drive)...)
	require.Error(f.t, err, exportName)
	require.Contains(f.t, output, reason, exportName)
}

func TestUnlistedUserCannotReadTheVolumeOfAVMOnTheOtherNode(t *testing.T) {
	f := startUserFixture(t)
	f.MakePrimary(nodeB)
	drive := "if=virtio,format=raw,file=" + f.formatURI(nodeB, "vm00")
	f.startMonitor(append(f.listDiskArguments(false), "-drive", drive))
	f.RunCommand(nodeB, 0, "switchover", "--role-only")
	require.Equal(t, nodeA, f.AwaitInSync())
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "backup")
	f.requireVMRefused(firstUserID, "vm00", "is attached to another VM")
	f.requireVMRefused(firstUserID, "vm00@backup", denial)
	f.startVM(firstUserID, f.listNBDVMArguments("vm01"))
}

func TestEachFormOfAnExportNameIsCheckedAsItsVolume(t *testing.T) {
	f := startUserFixture(t)
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "first", "--track")
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "second")
	f.beginImport(t, "unfinished")
	require.NoError(t, os.MkdirAll(f.settings.VMUserDirectory(), 0o755))
	listPath := filepath.Join(f.settings.VMUserDirectory(), strconv.Itoa(firstUserID))
	require.NoError(t, os.WriteFile(listPath, []byte("vm00\nunfinished\nunfinished:import\n"), 0o644))
	for _, volumeName := range []string{"vm00", f.getQualifiedName(0), "vm00+0"} {
		for _, suffix := range []string{"", ":import", ":import@second", "@second", "@second:since=first", ":import@second:since=first"} {
			f.requireVMRefused(secondUserID, volumeName+suffix, denial)
			f.requireVMRefused(secondUserID, volumeName+suffix+"~00", denial)
		}
	}
	f.requireVMRefused(secondUserID, "missing", denial)
	f.requireRead(firstUserID, "vm00@second:since=first")
	f.requireReadDenied(firstUserID, "unfinished:import")
	f.requireVMRefused(0, "vm00:import", "has no unfinished import")
	f.requireVMRefused(0, "unfinished:import", "is unfinished")
}

func TestVolumeSocketOffersOnlyItsVolume(t *testing.T) {
	f := startUserFixture(t)
	name := f.getQualifiedName(0)
	path := f.settings.NBDVolumeSocketPath(name)
	require.Contains(t, string(f.RunCommand(nodeA, 0, "volume", "xml", "vm00", "--nbd")), `socket="`+path+`"`)
	for _, otherName := range []string{"vm01", f.getQualifiedName(1)} {
		output, err := f.tryRead(0, "nbd+unix:///"+otherName+"?socket="+path)
		require.Error(t, err)
		require.Contains(t, output, "this socket offers only the export "+name)
	}
	require.NotContains(t, f.runTool("nbdinfo", "--list", "nbd+unix://?socket="+path), "vm01")

	vm := f.startVM(firstUserID, f.listOwnSocketVMArguments(name))
	for pattern, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		f.restartPrimary(signal)
		require.Contains(t, vm.execute(fmt.Sprintf(`qemu-io disk "write -P %d 0 4k"`, pattern+1)), "wrote 4096/4096")
		f.requirePattern(nodeA, pattern+1)
	}
	vm.kill()
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	require.NoFileExists(t, path)
}

// startHookService starts the service as its units do.
func (f userFixture) startHookService() {
	require.NoError(f.t, os.Mkdir(f.settings.HookServiceDirectory(), 0o755))
	listener, err := socket.ListenUnix(f.settings.HookSocketPath(), 0o600)
	require.NoError(f.t, err)
	file, err := listener.File()
	require.NoError(f.t, err)
	service := exec.Command(f.Executable, "hook-service", "--config", f.GetPath(nodeA, "node.toml"))
	service.Stdin, service.Stderr = file, f.t.Output()
	service.Env = append(os.Environ(), fmt.Sprint("TWINDISK_VM_GROUPS=", vmGroupID), "TWINDISK_SHUTDOWN_TIMEOUT=1")
	require.NoError(f.t, service.Start())
	f.t.Cleanup(func() { _, _, _, _ = service.Process.Kill(), service.Wait(), file.Close(), listener.Close() })
}

func TestVMOfQEMUHookReachesOnlyItsOwnVolumes(t *testing.T) {
	hookPath, err := filepath.Abs("../../packaging/hooks/qemu-vms")
	require.NoError(t, err)
	directory := t.TempDir()
	hook := []string{hookPath, directory}
	f := startUserFixture(t, func(n *config.Node) { n.OnPromote, n.OnDemote, n.OnCheck = hook, hook, hook })
	vmDirectory := filepath.Join(f.settings.HookServiceDirectory(), "vms")
	t.Cleanup(func() {
		f.StopNodes(syscall.SIGKILL, nodeA, nodeB)
		f.killProcessesUsing(directory+"\x00", vmDirectory+"/", f.GetPath(nodeA, "vms")+"/")
	})
	f.RunCommand(nodeA, 0, "volume", "create", "vm02", "--size=1M")
	f.RunCommand(nodeA, 0, "volume", "create", "vm03", "--size=1M")
	startVM := func(name string, arguments []string) {
		content := "qemu-system-x86_64\n" + strings.Join(arguments, "\n")
		content = strings.ReplaceAll(content, f.settings.NBDSocketPath(), "@NBD_SOCKET@")
		require.NoError(t, os.WriteFile(filepath.Join(directory, name+".args"), []byte(content), 0o600))
		f.RunCommand(nodeA, 0, "vms", "start", name)
	}
	startVM("old", f.listNBDVMArguments("vm03"))
	oldPID := pairtest.ReadPID(t, f.GetPath(nodeA, "vms/old.pid"))
	f.startHookService()
	startVM("web", f.listVhostVMArguments("@VHOST_DIRECTORY@/vm00.sock"))
	startVM("mail", f.listOwnSocketVMArguments(f.getQualifiedName(1)))
	f.RunCommand(nodeA, 0, "vms", "start", "old")
	require.NoFileExists(t, filepath.Join(vmDirectory, "old.pid"), "a VM from before the hook service was started twice")

	getUserID := func(name string) int {
		status := pairtest.ReadText(fmt.Sprintf("/proc/%d/status", pairtest.ReadPID(t, filepath.Join(vmDirectory, name+".pid"))))
		require.Regexp(t, fmt.Sprintf(`(?s)\nGroups:\s%d \n.*\nCapEff:\s0+\n`, vmGroupID), status)
		userID, err := strconv.Atoi(regexp.MustCompile(`\nUid:\s(\d+)`).FindStringSubmatch(status)[1])
		require.NoError(t, err)
		return userID
	}
	webID, mailID := getUserID("web"), getUserID("mail")
	require.NotContains(t, []int{0, mailID}, webID)
	for _, path := range []string{
		f.GetImagePath(nodeA, "vm00"), f.settings.TLS.Key, filepath.Join(vmDirectory, "mail.monitor.in"),
		f.settings.ControlSocketPath(), f.settings.HookSocketPath(),
	} {
		output := f.runTool("setpriv", formatUserArguments(webID, "sh", "-c", `[ -r "$0" ] || [ -w "$0" ] || echo denied`, path)...)
		require.Equal(t, "denied\n", output, path)
	}
	require.Equal(t, []string{"vm00"}, f.listExports(webID))
	f.requireVMsDenied(webID, 1)
	f.requireVMsDenied(webID, 2)

	f.RunCommand(nodeA, 0, "vms", "stop")
	require.Empty(t, pairtest.ReadText(fmt.Sprintf("/proc/%d/cmdline", oldPID)))
	f.requireVMsDenied(webID, 1)
	f.requireVMsDenied(firstUserID, 1)
	f.requireRead(webID, "vm00")

	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	f.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size=1M")
	f.requireReadDenied(webID, "vm00", f.getQualifiedName(0))

	require.NoError(t, os.Remove(filepath.Join(directory, "mail.args")))
	f.WaitUntil("the removed VM's user has lost its volume", func() bool { return len(f.listExports(mailID)) == 0 })
	f.requireVMsDenied(mailID, 1)
	f.startVM(firstUserID, f.listOwnSocketVMArguments(f.getQualifiedName(1)))
}
