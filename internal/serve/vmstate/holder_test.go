package vmstate

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/token"
	"twindisk/test/support/blocktest"
)

const volumeID, volumeSize = 1, 1 << 20

// primary is one node with the real attachment logic. It serves one volume in memory over NBD.
type primary struct {
	*fixture
	loop       *eventloop.Loop
	scheduler  *task.Scheduler
	arbiter    *token.Arbiter
	registry   *holder.Registry
	disk       *blocktest.MemoryDevice
	gate       *token.Gate
	attachment block.AttachmentValue
}

func startPrimary(t *testing.T) *primary {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	t.Cleanup(group.Close)
	p := &primary{loop: group.NewLoop()}
	t.Cleanup(p.loop.Close)
	p.fixture = newFixture(t)
	p.scheduler, p.disk = task.NewScheduler(p.loop), blocktest.NewMemoryDevice(p.loop, volumeSize)
	logger := slog.New(slog.DiscardHandler)
	p.registry, err = holder.Open(holder.Options{
		Scheduler: p.scheduler, Primary: p, Host: p, Volatile: store.RunDirectory{Path: p.directory}, Random: rand.Reader,
		PeerTimeout: 500 * time.Millisecond, IOHoldTimeout: waitTimeout, CheckInterval: time.Second, Logger: logger,
	})
	require.NoError(t, err)
	require.NoError(t, p.runTask(func(t *task.Task) error {
		p.gate = token.NewGate(p.scheduler)
		p.arbiter = token.NewArbiter(token.Options{
			Scheduler: p.scheduler, TakeoverTimeout: time.Hour, IsServing: p.IsPrimary, Logger: logger,
		})
		p.arbiter.SetExports(t, []token.Export{{ID: volumeID, Gate: p.gate, Device: p.disk, Store: p}})
		holder.StartSupervisor(p.registry)
		return nil
	}))
	server, err := nbd.Listen(filepath.Join(p.directory, "nbd.sock"), p, logger)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	p.handler = p
	p.restartServer()
	return p
}

func (p *primary) restartServer() {
	p.stopDaemon()
	p.startDaemon()
}

func (p *primary) runTask(body func(*task.Task) error) error {
	result := make(chan error, 1)
	p.loop.Post(func() { p.scheduler.Go(func(t *task.Task) { result <- body(t) }) })
	return <-result
}

func readCommandLine(pid int) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(content)
}

func identifyVM(pid int) holder.Identity {
	isIncoming := strings.Contains(readCommandLine(pid), "-incoming")
	return holder.Identity{Kind: holder.VM, Process: holder.Process{PID: pid}, VMName: "web", IsIncoming: isIncoming}
}

// The methods of Handler, besides the fixture's Connect.

func (p *primary) Disconnect(int) {}

func (p *primary) PrepareTransfer(_ context.Context, pid int) error {
	return p.runTask(func(t *task.Task) error { return p.registry.PrepareTransfer(t, holder.Process{PID: pid}) })
}

func (p *primary) Save(_ context.Context, pid int) (payload []byte, err error) {
	p.loop.Call(func() { payload, err = p.registry.Save(holder.Process{PID: pid}) })
	return payload, err
}

func (p *primary) Load(_ context.Context, pid int, payload []byte) error {
	return p.runTask(func(t *task.Task) error { return p.registry.Load(t, identifyVM(pid), payload) })
}

// The methods of holder.Primary, holder.Host and block.AttachmentStore.

func (p *primary) Call(t *task.Task, call token.Call) (token.Reply, error) {
	return p.arbiter.Execute(t, block.NodeA, call, func() bool { return false })
}

func (p *primary) IsPrimary() bool                       { return true }
func (p *primary) IsRunning(process holder.Process) bool { return readCommandLine(process.PID) != "" }
func (p *primary) CheckVMs() ([]holder.VMStatus, error)  { return nil, nil }
func (p *primary) StartVM(string) error                  { return nil }
func (p *primary) SetSuspended(bool) error               { return nil }
func (p *primary) GetAttachment() block.AttachmentValue  { return p.attachment }

func (p *primary) KillVM(vm holder.Identity) error {
	if !strings.Contains(readCommandLine(vm.Process.PID), p.directory) {
		return nil // It has exited.
	}
	return syscall.Kill(vm.Process.PID, syscall.SIGKILL)
}

func (p *primary) StoreAttachment(value block.AttachmentValue, done func(error)) {
	p.attachment = value
	p.loop.Post(func() { done(nil) })
}

// gatedDisk takes the place of a forward.Router.
type gatedDisk struct {
	block.Device
	gate *token.Gate
}

func (d gatedDisk) Submit(request *block.Request) {
	onDone := request.OnDone
	request.OnDone = func() {
		request.OnDone = onDone
		d.gate.RecordCompletion()
		onDone()
	}
	d.gate.Submit(request)
}

// The methods of nbd.Exports.

func (p *primary) ListNames(int) []string                   { return nil }
func (p *primary) LookUp(nbd.OpenRequest) ([]string, error) { return nil, nil }

func (p *primary) Open(request nbd.OpenRequest) (export nbd.Export, err error) {
	err = p.runTask(func(t *task.Task) error {
		session, err := p.registry.Attach(t, identifyVM(request.PID), holder.Target{VolumeID: volumeID, Access: holder.BootVhost})
		if err == nil {
			export = nbd.Export{
				Loop: p.loop, Device: session.NewDevice(p.loop, gatedDisk{p.disk, p.gate}), Size: volumeSize,
				IsWritable: session.IsWritable, Context: context.Background(),
				Release: func(hasDetached bool) { p.loop.Call(func() { session.Close(hasDetached) }) },
			}
		}
		return err
	})
	return export, err
}

// listDiskArguments gives QEMU a disk that only writePattern uses, since it has no device.
func (p *primary) listDiskArguments(arguments ...string) []string {
	return append(arguments, "-drive", "if=none,id=disk,format=raw,file=nbd+unix:///vm?socket="+p.directory+"/nbd.sock")
}

func (p *primary) requireWrite(v *vm, pattern byte) {
	v.writePattern(pattern)
	require.Equal(p.t, []byte{pattern}, p.disk.ReadBytes(0, 1))
}

func (v *vm) writePattern(pattern byte) {
	v.execute("human-monitor-command", map[string]any{"command-line": fmt.Sprintf(`qemu-io disk "write -q -P %d 0 4k"`, pattern)})
}

func (p *primary) restoreSave() *vm {
	v := p.startVM(p.listDiskArguments("-incoming", "defer")...)
	v.execute("migrate-incoming", map[string]any{"uri": "exec:cat " + p.directory + "/save"})
	return v
}

func (v *vm) quit() {
	v.sendCommand("quit", nil)
	require.NoError(v.t, v.command.Wait())
}

func TestSaveIDAdmitsARestoreUntilTheNextWrite(t *testing.T) {
	p := startPrimary(t)
	saved := p.startVM(p.listDiskArguments()...)
	p.requireWrite(saved, 1)
	p.startSave(saved)
	p.waitForSave(saved)
	saved.quit()

	idle := p.restoreSave()
	idle.waitForStatus("query-status", "running")
	idle.quit()
	writer := p.restoreSave()
	writer.waitForStatus("query-status", "running")
	p.requireWrite(writer, 2)
	writer.quit()
	p.restoreSave().requireFailure("Failed to Load")
}

func TestAttachmentFollowsEachMigration(t *testing.T) {
	p := startPrimary(t)
	source := p.startVM(p.listDiskArguments()...)
	p.startQEMU(p.listDiskArguments()...).requireFailure("Denied by server")
	for pattern := range byte(5) {
		p.restartServer()
		p.requireCalls(source.pid, "Connect")
		destination := p.startVM(p.listDiskArguments("-incoming", "defer")...)
		p.requireWrite(source, 2*pattern+1)
		p.startMigration(source, destination)
		source.waitForStatus("query-migrate", "completed")
		destination.waitForStatus("query-status", "running")
		p.requireWrite(destination, 2*pattern+2)
		_, _ = source.command.Process.Kill(), source.command.Wait()
		source = destination
	}
}

func TestOnlyTheFirstOfTwoResumedVMsWrites(t *testing.T) {
	for _, winnerIndex := range []int{0, 1} {
		t.Run(fmt.Sprint(winnerIndex), func(t *testing.T) {
			p := startPrimary(t)
			vms := []*vm{p.startVM(p.listDiskArguments()...), p.startVM(p.listDiskArguments("-incoming", "defer")...)}
			p.startMigration(vms[0], vms[1])
			vms[0].waitForStatus("query-migrate", "completed")
			vms[1].waitForStatus("query-status", "running")
			vms[0].execute("cont", nil)
			winner, loser := vms[winnerIndex], vms[1-winnerIndex]
			p.requireWrite(winner, 1)
			_, _ = fmt.Fprint(loser.input, `{"execute":"human-monitor-command","arguments":{"command-line":"qemu-io disk \"write -q -P 2 0 4k\""}}`)
			start := time.Now()
			require.EqualError(t, loser.command.Wait(), "signal: killed")
			require.Less(t, time.Since(start), waitTimeout, "only the test's timeout has killed the loser")
			require.Equal(t, []byte{1}, p.disk.ReadBytes(0, 1))
			p.requireWrite(winner, 3)
		})
	}
}
