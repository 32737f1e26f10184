package token

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/test/simulation/world"
	"twindisk/test/support/blocktest"
)

// fixture is a primary with one volume, in virtual time. test/simulation/attachments has both nodes and the faults.
type fixture struct {
	*world.World
	scheduler *task.Scheduler
	arbiter   *Arbiter
	gate      *Gate
	device    *blocktest.MemoryDevice
	stored    block.AttachmentValue
	// storeErr fails the next store, which nevertheless takes effect.
	storeErr error
	// events lists the device's requests and the stores.
	events []string
}

func (f *fixture) GetAttachment() block.AttachmentValue { return f.stored }

func (f *fixture) StoreAttachment(value block.AttachmentValue, done func(error)) {
	f.events, f.stored = append(f.events, "store"), value
	err := f.storeErr
	f.storeErr = nil
	f.scheduler.After(time.Millisecond, func() { done(err) })
}

func newFixture(t *testing.T, stored Attachment) *fixture {
	f := &fixture{World: world.New(1, world.DefaultConfig()), stored: stored.encode()}
	f.scheduler = task.NewScheduler(f.Hosts[0].StartProcess().NewExecutor())
	t.Cleanup(f.scheduler.Abandon)
	f.gate, f.device = NewGate(f.scheduler), blocktest.NewMemoryDevice(f.scheduler, 1<<20)
	f.device.SetHook(func(request *block.Request, complete func(error)) {
		f.events = append(f.events, map[block.Op]string{block.OpFlush: "flush", block.OpWrite: "write"}[request.Op])
		complete(nil)
	})
	f.arbiter = NewArbiter(Options{
		Scheduler: f.scheduler, TakeoverTimeout: time.Hour, IsServing: func() bool { return true },
		Logger: slog.New(slog.DiscardHandler),
	})
	f.runTask(func(t *task.Task) { f.arbiter.SetExports(t, []Export{{Gate: f.gate, Device: f.device, Store: f}}) })
	return f
}

// runTask starts body, and lets a second pass.
func (f *fixture) runTask(body func(t *task.Task)) {
	f.scheduler.Post(func() { f.scheduler.Go(body) })
	f.RunFor(time.Second)
}

type outcome struct {
	Reply
	err    error
	isDone bool
}

func (f *fixture) startCall(op Op, isAbandoned func() bool, grants ...Grant) *outcome {
	call, result := Call{Op: op, Grants: grants}, &outcome{}
	for _, grant := range grants {
		call.Report.Grants = append(call.Report.Grants, ReportedGrant{Grant: grant, Usage: Pending})
	}
	f.runTask(func(t *task.Task) {
		result.Reply, result.err = f.arbiter.Execute(t, block.NodeA, call, isAbandoned)
		result.isDone = true
	})
	return result
}

func isNeverAbandoned() bool { return false }

func TestSaveFlushesBeforeItStores(t *testing.T) {
	f := newFixture(t, Attachment{Token: own, Holder: RunningVM})
	f.device.SetBufferLimit(0)
	result := f.startCall(Save, isNeverAbandoned, Grant{Token: own, SaveID: current})
	require.Empty(t, f.events)
	f.runTask(func(*task.Task) { f.device.SetBufferLimit(1) })
	require.Equal(t, []Grant{{Token: own, SaveID: current, Size: 1 << 20}}, result.Grants)
	require.Equal(t, []string{"flush", "store"}, f.events)
}

func TestOnlyTheFirstWriteAfterASaveStores(t *testing.T) {
	f := newFixture(t, Attachment{Token: own, SaveID: current, Holder: SavedVM})
	f.runTask(func(*task.Task) {
		for range 2 {
			write := &block.Request{Op: block.OpWrite, Length: 512, Token: own, OnDone: f.gate.RecordCompletion}
			f.device.Admit(write)
			f.gate.Submit(write)
		}
	})
	require.Equal(t, []string{"store", "write", "write"}, f.events)
	require.Equal(t, Attachment{Token: own, Holder: RunningVM}, decodeAttachment(f.stored))
}

func TestAttachmentIsStoredAgainAfterFailedStore(t *testing.T) {
	running := Attachment{Token: own, Holder: RunningVM}
	f := newFixture(t, running)
	f.storeErr = block.ErrUnavailable
	require.ErrorIs(t, f.startCall(Save, isNeverAbandoned, Grant{Token: own, SaveID: current}).err, block.ErrUnavailable)
	require.Equal(t, []string{"flush", "store", "store"}, f.events)
	require.Equal(t, running, decodeAttachment(f.stored))
}

func TestChangeWithoutAClientClearsTheSaveIDAndDelaysASave(t *testing.T) {
	f := newFixture(t, Attachment{Token: own, SaveID: earlier, Holder: RunningVM})
	f.runTask(func(running *task.Task) { require.NoError(t, f.gate.BeginChange(running)) })
	require.Zero(t, decodeAttachment(f.stored).SaveID)
	result := f.startCall(Save, isNeverAbandoned, Grant{Token: own, SaveID: current})
	require.False(t, result.isDone)
	f.runTask(func(*task.Task) { f.gate.RecordCompletion() })
	require.Equal(t, current, result.Grants[0].SaveID)
}

func TestCallThatIsAbandonedWhileItWaitsChangesNothing(t *testing.T) {
	f, isAbandoned := newFixture(t, Attachment{}), false
	f.runTask(func(running *task.Task) { require.NoError(t, f.gate.BeginChange(running)) })
	result := f.startCall(OpenVM, func() bool { return isAbandoned }, Grant{Token: own})
	isAbandoned = true
	f.runTask(func(*task.Task) { f.gate.RecordCompletion() })
	require.ErrorIs(t, result.err, block.ErrNotPrimary)
	require.Empty(t, f.events)
}

func TestInvalidCallsAreRefused(t *testing.T) {
	f := newFixture(t, Attachment{})
	require.ErrorIs(t, f.startCall("take", isNeverAbandoned).err, ErrInvalidCall)
	require.ErrorIs(t, f.startCall(OpenVM, isNeverAbandoned, Grant{}).err, ErrInvalidCall)
	require.ErrorIs(t, f.startCall(Save, isNeverAbandoned, Grant{Token: own}).err, ErrInvalidCall)
	require.ErrorIs(t, f.startCall(Claim, isNeverAbandoned, Grant{Token: own}, Grant{Token: foreign}).err,
		ErrInvalidCall)
	require.ErrorIs(t, f.startCall(OpenVM, isNeverAbandoned, Grant{VolumeID: 1, Token: own}).err, block.ErrUnavailable)
	require.Empty(t, f.events)
}
