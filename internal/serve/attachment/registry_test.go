package attachment

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
)

// fixture is a Registry that can be restarted.
type fixture struct {
	*Registry
	t           *testing.T
	nextOptions Options
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, nextOptions: Options{
		PairID: "pair", VolumeID: 1, Name: "vm00", Term: 1, Volatile: store.RunDirectory{Path: t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
	}}
	f.crashAndRestart()
	return f
}

// crashAndRestart closes no session.
func (f *fixture) crashAndRestart() { f.Registry = Open(f.nextOptions) }

// startClient runs a process under the name of program, until exit is called.
func startClient(t *testing.T, program string) (client Client, exit func()) {
	sleepPath, err := exec.LookPath("sleep")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), program)
	require.NoError(t, os.Symlink(sleepPath, path))
	command := exec.Command(path, "600")
	require.NoError(t, command.Start())
	exit = func() { _, _ = command.Process.Kill(), command.Wait() }
	t.Cleanup(exit)
	require.Eventually(t, func() bool {
		arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", command.Process.Pid))
		return len(arguments) > 0
	}, time.Minute, time.Millisecond)
	return IdentifyClient(command.Process.Pid), exit
}

func (f *fixture) newClient(program string) Client {
	client, _ := startClient(f.t, program)
	return client
}

func (f *fixture) connectNBD(client Client, isWritable bool) NBDSession {
	f.t.Helper()
	session, err := f.ConnectNBD(client)
	require.NoError(f.t, err)
	require.Equal(f.t, isWritable, session.IsGranted())
	return session
}

func (f *fixture) connectVhost(client Client) VhostSession {
	f.t.Helper()
	session, err := f.ConnectVhost(client, func() bool { return false })
	require.NoError(f.t, err)
	return session
}

func (f *fixture) attachVhost(client Client) VhostSession {
	f.t.Helper()
	session := f.connectVhost(client)
	require.NoError(f.t, session.AttachNew())
	return session
}

func TestIdentifyClient(t *testing.T) {
	for program, expected := range map[string][2]bool{
		"qemu-system-x86_64": {true, true}, "qemu-kvm": {true, true}, "kvm": {true, true}, "qemu-storage-daemon": {true, true},
		"qemu-io": {false, true}, "qemu-img": {false, true}, "fio": {}, "nbdcopy": {},
	} {
		client, exit := startClient(t, program)
		require.Equal(t, expected, [2]bool{client.IsHypervisor, client.Reconnects}, program)
		require.True(t, client.IsRunning())
		require.False(t, Process{PID: client.PID, StartTime: client.StartTime + 1}.IsRunning(), "a reused process ID")
		exit()
		require.False(t, client.IsRunning())
	}
}

func TestReconnectingClientIsFencedByANewTermOrVolume(t *testing.T) {
	for _, change := range []func(*Options){
		func(options *Options) { options.Term = 5 }, func(options *Options) { options.VolumeID++ }, func(options *Options) { options.PairID = "other" },
	} {
		for _, program := range []string{"qemu-io", "qemu-system-x86_64"} {
			f := newFixture(t)
			client := f.newClient(program)
			f.connectNBD(client, true)
			f.crashAndRestart()
			f.connectNBD(client, true).Close(false)
			change(&f.nextOptions)
			for range 2 {
				f.crashAndRestart()
				_, err := f.ConnectNBD(client)
				require.ErrorIs(t, err, ErrFenced)
			}
			f.connectNBD(f.newClient(program), true)
		}
	}
}

func TestOtherClientsAreNotFenced(t *testing.T) {
	f := newFixture(t)
	tool, detached, partlyDetached := f.newClient("fio"), f.newClient("qemu-io"), f.newClient("qemu-io")
	f.connectNBD(tool, true)
	f.connectNBD(detached, true).Close(true)
	f.connectNBD(partlyDetached, true)
	f.connectNBD(partlyDetached, true).Close(true)
	f.nextOptions.Term++
	f.crashAndRestart()
	f.connectNBD(tool, true)
	f.connectNBD(detached, true)
	_, err := f.ConnectNBD(partlyDetached)
	require.ErrorIs(t, err, ErrFenced)
}

func TestVMExcludesOtherWriters(t *testing.T) {
	for _, usesNBD := range []bool{false, true} {
		f := newFixture(t)
		tool, otherVM := f.newClient("fio"), f.newClient("qemu-kvm")
		earlier := f.connectNBD(tool, true)
		vm, exit := startClient(t, "qemu-kvm")
		if usesNBD {
			f.connectNBD(vm, true)
		} else {
			f.attachVhost(vm)
		}
		require.False(t, earlier.IsGranted())
		for range 2 {
			f.connectNBD(tool, false)
			f.connectNBD(otherVM, false)
			require.ErrorContains(t, f.connectVhost(otherVM).AttachNew(), fmt.Sprint("process ", vm.PID))
			f.crashAndRestart()
			f.reconnectDeadline = time.Time{}
			require.ErrorContains(t, f.CloseForDeletion(), "attached")
		}
		exit()
		f.connectNBD(tool, true)
	}
}

func TestOwnerThatDoesNotReconnectLosesTheVolumeForGood(t *testing.T) {
	f := newFixture(t)
	vm, tool := f.newClient("guest"), f.newClient("fio")
	stamp := f.attachVhost(vm).GetStamp()
	f.crashAndRestart()
	f.connectNBD(tool, false)
	f.reconnectDeadline = time.Time{}
	f.connectNBD(tool, true).Close(true)
	session := f.connectVhost(vm)
	require.False(t, session.IsGranted())
	require.ErrorIs(t, session.Resume(stamp), ErrFenced)
}

func TestDetachedVMResumesUntilAnotherAttaches(t *testing.T) {
	f := newFixture(t)
	first, second := f.newClient("qemu-kvm"), f.newClient("qemu-kvm")
	session := f.attachVhost(first)
	stamp := session.GetStamp()
	session.Close(true)
	require.False(t, f.IsAttached())
	isWritable, err := f.QueryNBD(second)
	require.NoError(t, err)
	require.True(t, isWritable)
	session = f.connectVhost(first)
	require.NoError(t, session.Resume(stamp))
	session.Close(true)

	f.attachVhost(second).Close(true)
	require.ErrorIs(t, f.connectVhost(first).Resume(stamp), ErrFenced)
}

func TestStampSufficesWithoutRecord(t *testing.T) {
	f := newFixture(t)
	vm := f.newClient("qemu-kvm")
	stamp := f.attachVhost(vm).GetStamp()
	f.nextOptions.Volatile = store.RunDirectory{Path: "/dev/null/unusable"}
	f.crashAndRestart()
	_, err := f.ConnectNBD(f.newClient("qemu-io"))
	require.ErrorContains(t, err, "no room", "a client that could not be fenced was admitted")
	tool := f.connectNBD(f.newClient("fio"), true)
	require.NoError(t, f.connectVhost(vm).Resume(stamp))
	require.False(t, tool.IsGranted())
}

func TestVMOfFormat1KeepsItsVolume(t *testing.T) {
	// The first 16 bytes of the SHA-256 digest of "pair/1".
	const stampText = "3b55461d0e0a15a315e8e46f1334fb94"
	f := newFixture(t)
	vm, path := f.newClient("qemu-kvm"), filepath.Join(t.TempDir(), "vm00.sock.attachment")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "tenure=%s pid=%d\n", stampText, vm.PID), 0o600))
	f.ImportFormat1Record(path)
	f.connectNBD(f.newClient("fio"), false)
	session := f.connectVhost(vm)
	require.True(t, session.IsGranted())
	require.NoError(t, session.Resume(f.computeFormat1Stamp()))
	stamp := f.computeFormat1Stamp()

	f.nextOptions.Term++
	f.crashAndRestart()
	require.ErrorIs(t, f.connectVhost(vm).Resume(stamp), ErrFenced)
}

func TestVMNeedsQualifiedNameOfReusedName(t *testing.T) {
	f := newFixture(t)
	f.nextOptions.IsNameReused = true
	f.crashAndRestart()
	vm := f.newClient("qemu-kvm")
	_, err := f.ConnectNBD(vm)
	require.ErrorContains(t, err, "vm00+00000001")
	_, err = f.ConnectVhost(vm, nil)
	require.ErrorContains(t, err, "vm00+00000001")
	f.connectNBD(f.newClient("qemu-img"), true)
	vm.UsesQualifiedName = true
	f.attachVhost(vm)
}
