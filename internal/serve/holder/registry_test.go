package holder

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
	"twindisk/test/simulation/world"
)

// fixture has a primary that grants everything. test/simulation/attachments has the real one, and the supervisor.
type fixture struct {
	Host
	*Registry
	world   *world.World
	options Options
	// callErr fails each call. ops lists the others.
	callErr error
	ops     []token.Op
	// onCall, unless it is nil, precedes each call.
	onCall func(*task.Task, token.Call)
}

func (f *fixture) IsRunning(Process) bool { return true }
func (f *fixture) IsPrimary() bool        { return true }

func (f *fixture) Call(t *task.Task, call token.Call) (token.Reply, error) {
	if f.onCall != nil {
		f.onCall(t, call)
	}
	if f.callErr == nil {
		f.ops = append(f.ops, call.Op)
	}
	for index := range call.Grants {
		call.Grants[index].Size = math.MaxInt64
	}
	return token.Reply{Grants: call.Grants}, f.callErr
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{world: world.New(1, world.DefaultConfig())}
	process := f.world.Hosts[0].StartProcess()
	f.options = Options{
		Scheduler: task.NewScheduler(process.NewExecutor()), Primary: f, Host: f, Volatile: process.VolatileStore(),
		Random: rand.Reader, PeerTimeout: time.Second, IOHoldTimeout: time.Second,
		Logger: slog.New(slog.DiscardHandler),
	}
	t.Cleanup(f.options.Scheduler.Abandon)
	f.restartDaemon(t)
	return f
}

func (f *fixture) restartDaemon(t testing.TB) {
	var err error
	f.Registry, err = Open(f.options)
	require.NoError(t, err)
}

func (f *fixture) runTask(body func(t *task.Task) error) (err error) {
	scheduler := f.options.Scheduler
	scheduler.Post(func() { scheduler.Go(func(t *task.Task) { err = body(t) }) })
	f.world.RunFor(time.Minute)
	return err
}

func (f *fixture) attach(identity Identity, volumeID uint64) (session *Session, err error) {
	err = f.runTask(func(t *task.Task) (err error) {
		target := Target{VolumeID: volumeID, Name: fmt.Sprint(volumeID)}
		if identity.Kind == VM {
			target.Access = BootVhost
		}
		session, err = f.Attach(t, identity, target)
		return err
	})
	return session, err
}

func (f *fixture) requireAttachment(t testing.TB, identity Identity, volumeID uint64) *Session {
	session, err := f.attach(identity, volumeID)
	require.NoError(t, err)
	return session
}

func (f *fixture) prepareTransfer(identity Identity) error {
	return f.runTask(func(t *task.Task) error { return f.PrepareTransfer(t, identity.Process) })
}

func (f *fixture) load(identity Identity, data []byte) error {
	return f.runTask(func(t *task.Task) error { return f.Load(t, identity, data) })
}

var (
	source      = Identity{Kind: VM, Process: Process{PID: 1}, VMName: "web"}
	destination = Identity{Kind: VM, Process: Process{PID: 2}, VMName: "web", IsIncoming: true}
	tool        = Identity{Kind: ReconnectingTool, Process: Process{PID: 3}}
)

func TestClientReconnectsWithoutAPrimary(t *testing.T) {
	f := newFixture(t)
	first := f.requireAttachment(t, source, 1)
	f.restartDaemon(t)
	f.callErr = block.ErrNotPrimary
	require.Equal(t, first.grant.Token, f.requireAttachment(t, source, 1).grant.Token)

	_, err := f.attach(source, 2)
	require.ErrorContains(t, err, "no primary has answered for 1s")
	require.Len(t, f.buildReport().Grants, 1)
}

func TestGrantEndsWithTheLastOrderlyClose(t *testing.T) {
	f := newFixture(t)
	f.requireAttachment(t, source, 1).Close(false)
	require.Len(t, f.buildReport().Grants, 1)
	f.requireAttachment(t, source, 1).Close(true)
	require.Equal(t, token.Detached, f.buildReport().Grants[0].Usage)

	// The tool's first connection may still reconnect.
	f.requireAttachment(t, tool, 1).Close(false)
	f.requireAttachment(t, tool, 1).Close(true)
	f.requireAttachment(t, tool, 2).Close(true)
	f.requireAttachment(t, Identity{Kind: PlainTool}, 3).Close(false)
	f.requireAttachment(t, Identity{Kind: PlainTool}, 4)
	f.restartDaemon(t)
	report := f.buildReport()
	require.Len(t, report.Grants, 2)
	require.Equal(t, []any{uint64(1), token.Active}, []any{report.Grants[1].VolumeID, report.Grants[1].Usage})
}

func TestSavedStateIsSmallAndOutlivesTheDaemon(t *testing.T) {
	f := newFixture(t)
	for index := range uint64(maxSavedVolumeCount) {
		f.requireAttachment(t, source, math.MaxUint64-index)
	}
	_, err := f.Save(source.Process)
	require.ErrorContains(t, err, "has no save ID")
	require.NoError(t, f.prepareTransfer(source))
	f.restartDaemon(t)
	data, err := f.Save(source.Process)
	require.NoError(t, err)
	require.Less(t, len(data), 8<<10)

	f.requireAttachment(t, source, 1)
	require.ErrorContains(t, f.prepareTransfer(source), "the VM has 65 volumes, and at most 64 can be saved")
}

func TestLoadNeedsTheSameVolumes(t *testing.T) {
	f := newFixture(t)
	session := f.requireAttachment(t, destination, 1)
	require.NoError(t, f.prepareTransfer(destination))
	const saveID = `"save_id":"0123456789abcdef0123456789abcdef"`
	for data, expected := range map[string]string{
		``:                                   "parse the VM's saved state",
		`{"version":2}`:                      "has version 2, expected 1",
		`{"version":1}`:                      "not saved with volume 0000000000000001",
		`{"version":1,"volumes":[{"id":2}]}`: "not saved with volume 0000000000000001",
		`{"version":1,"volumes":[{"id":1},{"id":2}]}`: "saved with 2 volumes, and now has 1 of them",
		`{"volumes":[{"id":1,"save_id":"0"}]}`:        "expected 32 hexadecimal digits",
	} {
		require.ErrorContains(t, f.load(destination, []byte(data)), expected)
	}
	require.Equal(t, []token.Op{token.Register}, f.ops)
	require.NoError(t, f.load(destination, []byte(`{"version":1,"volumes":[{"id":1,`+saveID+`}]}`)))
	require.Equal(t, loaded, session.grant.State)
}

func TestRunningVMThatLoadsAnInvalidStateIsFenced(t *testing.T) {
	f := newFixture(t)
	session := f.requireAttachment(t, source, 1)
	require.Error(t, f.load(source, []byte(`{"version":1}`)))
	require.False(t, session.IsWritable())
	_, err := f.attach(source, 2)
	require.ErrorIs(t, err, block.ErrFenced)
}

func TestFullRecordRefusesNewClientsAndKeepsTheOthers(t *testing.T) {
	f := newFixture(t)
	_, err := f.attach(Identity{Kind: VM, VMName: strings.Repeat("x", 256)}, 1)
	require.ErrorContains(t, err, "has 256 bytes, and the limit is 255")
	f.requireAttachment(t, source, 1)
	err = nil
	for pid := 10; err == nil; pid++ {
		_, err = f.attach(Identity{Kind: VM, Process: Process{PID: pid}, VMName: strings.Repeat("<", 255)}, uint64(pid))
	}
	require.ErrorIs(t, err, ErrNoRoom)
	require.NoError(t, f.prepareTransfer(source))
}

func FuzzSavedState(f *testing.F) {
	f.Add([]byte(`{"version":1,"volumes":[{"id":1,"save_id":"0123456789abcdef0123456789abcdef","size":512}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		held := &grant{grantFields: grantFields{Grant: token.Grant{VolumeID: 1, Token: block.Token{1}}}}
		if proofs, err := parseSavedState(data, []*grant{held}); err == nil {
			require.Len(t, proofs, 1)
			require.Equal(t, []any{held.VolumeID, held.Token}, []any{proofs[0].VolumeID, proofs[0].Token})
		}
	})
}

func TestDamagedRecordIsAnError(t *testing.T) {
	f := newFixture(t)
	for _, content := range []string{`[]`, `{"clients":[null]}`, `{"clients":[{"grants":[null]}]}`} {
		slot := f.region.getSlot(0)
		slot[0] = byte(copy(slot[slotLengthFieldSize:], content))
		_, err := Open(f.options)
		require.ErrorContains(t, err, "the run directory's file clients-2 is damaged", content)
	}
}

func (f *fixture) attachTarget(t *testing.T, identity Identity, target Target) (session *Session) {
	require.NoError(t, f.runTask(func(t *task.Task) (err error) {
		session, err = f.Attach(t, identity, target)
		return err
	}))
	return session
}

func TestReadOnlyTargetTakesNoToken(t *testing.T) {
	f := newFixture(t)
	require.False(t, f.attachTarget(t, source, Target{VolumeID: 1, IsReadOnly: true}).IsWritable())
	require.Equal(t, []token.Op{token.Register}, f.ops)
	require.Equal(t, []uint64{1}, f.buildReport().UsedVolumeIDs)
}

func TestOnlyAFormatDriverReadsBeyondTheFirstBlockBeforeLoad(t *testing.T) {
	for target, needsToken := range map[Target]bool{
		{HasFormatDriver: true}: false, {}: true, {HasFormatDriver: true, NeedsToken: true}: true,
		{HasFormatDriver: true, Access: BootVhost}: true, {HasFormatDriver: true, RestoreSaveID: token.SaveID{1}}: true,
	} {
		device := newFixture(t).attachTarget(t, destination, target).NewDevice(nil, nil)
		require.Equal(t, needsToken, device.needsToken(standby, &block.Request{Op: block.OpRead, Offset: block.Size, Length: block.Size}), "%+v", target)
		require.True(t, device.needsToken(standby, &block.Request{Op: block.OpWrite, Length: block.Size}))
	}
}
