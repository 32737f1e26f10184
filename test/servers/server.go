// Package servers runs each node of a pair as the package does, with the hook service and a system libvirtd, in
// namespaces that stand for a server. It needs root.
package servers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/socket"
	"twindisk/test/pairtest"
)

// RunDirectory is each node's run_directory, as its server sees it.
const RunDirectory = "/run/twindisk"

// bootScript is the first process of a server. It gets the server's directory, its name and the repository.
// libvirt takes long to probe QEMU, so all servers share its results, and none has KVM.
const bootScript = `
	mount -t proc proc /proc
	mount --bind "$1/run" /run
	mkdir -p /run/overlay /run/twindisk/vhost
	mkdir -p -m 1777 /run/consoles "$1/consoles"
	mount --bind "$1/consoles" /run/consoles
	mount -t tmpfs tmpfs /run/overlay
	mkdir /run/overlay/upper /run/overlay/work
	mount -t overlay overlay -o lowerdir=/etc,upperdir=/run/overlay/upper,workdir=/run/overlay/work /etc
	mount -t tmpfs -o mode=755 tmpfs /var
	mkdir -p /var/lib/libvirt/qemu /var/cache /var/tmp /var/log "$1/logs" /etc/libvirt
	ln -s /run /var/run
	ln -s "$1/logs" /var/log/libvirt
	mkdir -p /var/cache/libvirt/qemu/capabilities "$3/.cache/libvirt"
	mount --bind "$3/.cache/libvirt" /var/cache/libvirt/qemu/capabilities
	touch /run/emulator /run/no-kvm
	chmod 0 /run/no-kvm
	[ ! -e /dev/kvm ] || mount --bind /run/no-kvm /dev/kvm
	mount --bind "$3/test/servers/testdata/emulator.sh" /run/emulator
	hostname "$2"
	{ cat "$3/packaging/systemd/sysusers.conf"; echo 'u libvirt-qemu -'; } | systemd-sysusers -
	chown libvirt-qemu:libvirt-qemu /var/lib/libvirt/qemu
	chmod 750 /var/lib/libvirt/qemu
	chgrp twindisk-vm /run/twindisk/vhost
	chmod 2750 /run/twindisk/vhost
	printf '%s\n' 'cgroup_controllers = []' 'stdio_handler = "file"' 'remember_owner = 0' 'namespaces = []' >/etc/libvirt/qemu.conf
	printf '%s\n' 'auth_unix_rw = "none"' "host_uuid = \"$(cat /proc/sys/kernel/random/uuid)\"" >/etc/libvirt/libvirtd.conf
	touch /run/booted
	while :; do sleep 1000 & wait; done`

// Server has its own processes, /run, /etc and /var. It shares the network and all other files with the test.
type Server struct {
	// Directory holds the server's /run and its logs.
	Directory string
	t         *testing.T
	pair      *pairtest.Pair
	node      block.NodeID
	// init is nil while the server is off.
	init *exec.Cmd
}

// GetPath returns the path under which the test sees the file /run/name of the server.
func (s *Server) GetPath(name string) string { return filepath.Join(s.Directory, "run", name) }

func (s *Server) getConfigPath() string { return s.pair.GetPath(s.node, "server.toml") }

// GetLibvirtURI returns the URI by which the other server reaches this one's libvirtd.
func (s *Server) GetLibvirtURI() string {
	return "qemu+unix:///system?socket=" + s.GetPath("libvirt/libvirt-sock")
}

// Boot starts the server with an empty /run, and then its services.
func (s *Server) Boot(hasLibvirt bool) {
	t := s.t
	require.NoError(t, os.RemoveAll(s.GetPath("")))
	require.NoError(t, os.MkdirAll(s.GetPath("twindisk-hooks"), 0o755))
	repositoryPath, err := filepath.Abs("../..")
	require.NoError(t, err)
	s.init = exec.Command("sh", "-ec", bootScript, "boot", s.Directory, "server-"+s.node.String(), repositoryPath)
	s.init.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWUTS, Unshareflags: syscall.CLONE_NEWNS, Setsid: true,
		Pdeathsig: syscall.SIGKILL,
	}
	s.startWithLog(s.init, filepath.Join(s.Directory, "boot.log"))
	s.pair.WaitUntil("the server has booted", func() bool { return syscall.Access(s.GetPath("booted"), 0) == nil })
	if hasLibvirt {
		s.StartLibvirt()
	}
	s.startHookService()
	s.StartNode()
}

// PowerOff ends all processes of the server at once. Its disks keep their cached writes.
func (s *Server) PowerOff() {
	if s.init != nil {
		require.NoError(s.t, s.init.Process.Kill())
		_ = s.init.Wait() // It reports the signal, once the namespace is empty.
		s.init = nil
	}
}

func (s *Server) startWithLog(command *exec.Cmd, logPath string) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	require.NoError(s.t, err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	require.NoError(s.t, command.Start())
}

// startService returns once the program is a child of the server's first process, with a session of its own.
func (s *Server) startService(logPath string, input *os.File, arguments ...string) {
	command := s.NewCommand(context.Background(), append([]string{"setsid", "--fork"}, arguments...)...)
	if input != nil {
		command.Stdin = input
	}
	s.startWithLog(command, logPath)
	require.NoError(s.t, command.Wait())
}

// StartLibvirt waits until libvirtd answers.
func (s *Server) StartLibvirt() {
	s.startService(filepath.Join(s.Directory, "libvirtd.log"), nil, "libvirtd")
	s.pair.WaitUntil("libvirtd answers", func() bool {
		_, err := s.Try("virsh", "capabilities")
		return err == nil
	})
}

func (s *Server) startHookService() {
	listener, err := socket.ListenUnix(s.GetPath("twindisk-hooks/hooks.sock"), 0o600)
	require.NoError(s.t, err)
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	file, err := listener.File()
	require.NoError(s.t, err)
	defer file.Close()
	s.startService(filepath.Join(s.Directory, "hooks.log"), file, s.pair.Executable, "hook-service", "--config", s.getConfigPath())
}

// StartNode waits until the node answers.
func (s *Server) StartNode() {
	s.startService(s.pair.GetPath(s.node, "node.log"), nil, s.pair.Executable, "node", "--config", s.getConfigPath())
	s.pair.WaitUntil("the node answers", func() bool { return s.pair.GetStatus(s.node).Pair != "" })
}

// SendSignal signals the process that the file /run/pidFileName names. After SIGTERM or SIGKILL it awaits its end.
func (s *Server) SendSignal(signal syscall.Signal, pidFileName string) {
	pid := strconv.Itoa(pairtest.ReadPID(s.t, s.GetPath(pidFileName)))
	require.NotEmpty(s.t, s.ReadProcessFile(pid, "stat"), pidFileName)
	s.SignalProcesses(signal, pid)
	if signal == syscall.SIGTERM || signal == syscall.SIGKILL {
		s.pair.WaitUntil("a process has exited", func() bool { return s.ReadProcessFile(pid, "stat") == "" })
	}
}

// SignalProcesses skips those of pids that have exited.
func (s *Server) SignalProcesses(signal syscall.Signal, pids ...string) {
	_, _ = s.Try(append([]string{"sh", "-c", fmt.Sprintf(`kill -%d "$@"`, signal), "sh"}, pids...)...)
}

// Freeze stops all processes of the server. To the other server, it is as silent as after a power loss.
func (s *Server) Freeze() {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/root/proc/[0-9]*", s.init.Process.Pid))
	require.NoError(s.t, err)
	var pids []string
	for _, path := range paths {
		pids = append(pids, filepath.Base(path))
	}
	s.SignalProcesses(syscall.SIGSTOP, pids...)
}

// ReadProcessFile returns the server's /proc/pid/name, or an empty string.
func (s *Server) ReadProcessFile(pid, name string) string {
	if s.init == nil || pid == "" {
		return ""
	}
	return pairtest.ReadText(fmt.Sprintf("/proc/%d/root/proc/%s/%s", s.init.Process.Pid, pid, name))
}

// NewCommand returns a command that runs on the server.
func (s *Server) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	prefix := []string{"--target", strconv.Itoa(s.init.Process.Pid), "--mount", "--pid", "--uts"}
	command := exec.CommandContext(ctx, "nsenter", append(prefix, arguments...)...)
	command.Env = []string{
		"PATH=/usr/bin:/bin:/usr/sbin", "LIBVIRT_DEFAULT_URI=qemu:///system",
		"TWINDISK_VM_GROUPS=twindisk-vm,kvm", "TWINDISK_SHUTDOWN_TIMEOUT=1",
	}
	return command
}

// Try returns the trimmed output of a command on the server.
func (s *Server) Try(arguments ...string) (string, error) {
	if s.init == nil {
		return "", errors.New("the server is off")
	}
	ctx, cancel := context.WithTimeout(context.Background(), pairtest.WaitTimeout)
	defer cancel()
	output, err := s.NewCommand(ctx, arguments...).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

// Run is Try for a command that must succeed.
func (s *Server) Run(arguments ...string) string {
	s.t.Helper()
	output, err := s.Try(arguments...)
	require.NoError(s.t, err, "%q: %s", arguments, output)
	return output
}

// ListTwindiskArguments returns the command line of `twindisk arguments...` on the server.
func (s *Server) ListTwindiskArguments(arguments ...string) []string {
	return append([]string{s.pair.Executable, "--config=" + s.getConfigPath()}, arguments...)
}

// RunTwindisk runs `twindisk arguments...` on the server.
func (s *Server) RunTwindisk(arguments ...string) string {
	s.t.Helper()
	return s.Run(s.ListTwindiskArguments(arguments...)...)
}
