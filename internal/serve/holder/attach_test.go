package holder

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
	"twindisk/test/simulation/world"
)

// primaryFixture is a Registry on a primary with the real rules, and one volume.
type primaryFixture struct {
	Host
	*Registry
	t       *testing.T
	world   *world.World
	options Options
	arbiter *token.Arbiter
	volume  nullVolume
	// volumeID changes when the volume is replaced by another of its name.
	volumeID    uint64
	isSecondary bool
	exited      map[Process]bool
}

// nullVolume stores only its attachment.
type nullVolume struct {
	gate  *token.Gate
	value block.AttachmentValue
}

func (v *nullVolume) Size() int64                          { return block.Size }
func (v *nullVolume) Admit(*block.Request) bool            { return true }
func (v *nullVolume) Submit(request *block.Request)        { request.OnDone() }
func (v *nullVolume) Release(*block.Request)               {}
func (v *nullVolume) GetAttachment() block.AttachmentValue { return v.value }

func (v *nullVolume) StoreAttachment(value block.AttachmentValue, done func(error)) {
	v.value = value
	done(nil)
}

func (f *primaryFixture) IsRunning(process Process) bool { return !f.exited[process] }
func (f *primaryFixture) IsPrimary() bool                { return !f.isSecondary }

func (f *primaryFixture) Call(t *task.Task, call token.Call) (token.Reply, error) {
	return f.arbiter.Execute(t, block.NodeA, call, func() bool { return false })
}

func newPrimaryFixture(t *testing.T) *primaryFixture {
	f := &primaryFixture{t: t, world: world.New(1, world.DefaultConfig()), exited: map[Process]bool{}}
	process, logger := f.world.Hosts[0].StartProcess(), slog.New(slog.DiscardHandler)
	scheduler := task.NewScheduler(process.NewExecutor())
	t.Cleanup(scheduler.Abandon)
	f.options = Options{
		Scheduler: scheduler, Primary: f, Host: f, Volatile: process.VolatileStore(), Random: rand.Reader,
		PeerTimeout: time.Second, IOHoldTimeout: time.Second, Logger: logger,
	}
	f.arbiter = token.NewArbiter(token.Options{
		Scheduler: scheduler, TakeoverTimeout: time.Second, IsServing: func() bool { return true }, Logger: logger,
	})
	f.replaceVolume()
	f.restartDaemon()
	return f
}

func (f *primaryFixture) runTask(body func(t *task.Task) error) (err error) {
	scheduler, isDone := f.options.Scheduler, false
	scheduler.Post(func() { scheduler.Go(func(t *task.Task) { err, isDone = body(t), true }) })
	require.True(f.t, f.world.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

func (f *primaryFixture) replaceVolume() {
	f.volumeID++
	f.volume = nullVolume{gate: token.NewGate(f.options.Scheduler)}
	exports := []token.Export{{ID: f.volumeID, Gate: f.volume.gate, Device: &f.volume, Store: &f.volume}}
	require.NoError(f.t, f.runTask(func(t *task.Task) error { f.arbiter.SetExports(t, exports); return nil }))
}

// restartDaemon closes no session.
func (f *primaryFixture) restartDaemon() {
	var err error
	f.Registry, err = Open(f.options)
	require.NoError(f.t, err)
}

// sendHeartbeat lets the primary store the end of an attachment.
func (f *primaryFixture) sendHeartbeat() {
	require.NoError(f.t, f.runTask(func(t *task.Task) error {
		_, err := f.Call(t, token.Call{Op: token.Heartbeat, Report: f.buildReport()})
		t.Sleep(time.Second)
		return err
	}))
}

func (f *primaryFixture) attach(identity Identity, access Access) (session *Session, err error) {
	err = f.runTask(func(t *task.Task) (err error) {
		session, err = f.Attach(t, identity, Target{VolumeID: f.volumeID, Name: "vm00", Access: access})
		return err
	})
	return session, err
}

// write returns the gate's verdict on a write of session.
func (f *primaryFixture) write(session *Session) error {
	return f.runTask(func(t *task.Task) error {
		request := &block.Request{Op: block.OpWrite}
		if session.IsWritable() {
			request.Token = session.grant.Token
		}
		t.Await(func(resume func()) {
			request.OnDone = func() { f.volume.gate.RecordCompletion(); resume() }
			f.volume.gate.Submit(request)
		})
		return request.Err
	})
}

func (f *primaryFixture) requireSession(identity Identity, access Access) *Session {
	f.t.Helper()
	session, err := f.attach(identity, access)
	require.NoError(f.t, err)
	return session
}

func (f *primaryFixture) requireWriter(identity Identity, access Access) *Session {
	f.t.Helper()
	session := f.requireSession(identity, access)
	require.NoError(f.t, f.write(session))
	return session
}

func (f *primaryFixture) requireReader(identity Identity) {
	f.t.Helper()
	session := f.requireSession(identity, OpenNBD)
	require.ErrorIs(f.t, f.write(session), block.ErrFenced)
	session.Close(true)
}

func (f *primaryFixture) requireRefusal(identity Identity, access Access, expected error) {
	f.t.Helper()
	_, err := f.attach(identity, access)
	require.ErrorContains(f.t, err, expected.Error())
}

var (
	otherVM      = Identity{Kind: VM, Process: Process{PID: 4}}
	plainTool    = Identity{Kind: PlainTool}
	errOtherVM   = reasonError(token.AttachedToVM)
	hiddenClient = Identity{Kind: ReconnectingTool}
)

type reasonError token.Reason

func (e reasonError) Error() string { return string(e) }

func TestReconnectingClientIsFencedByADemotionOrALaterVolume(t *testing.T) {
	for _, change := range []func(*primaryFixture){(*primaryFixture).replaceVolume, func(f *primaryFixture) { f.FenceClients() }} {
		for _, identity := range []Identity{tool, source} {
			f := newPrimaryFixture(t)
			f.requireWriter(identity, OpenNBD)
			f.restartDaemon()
			f.requireWriter(identity, OpenNBD).Close(false)
			change(f)
			for range 2 {
				f.restartDaemon()
				f.requireRefusal(identity, OpenNBD, ErrStale)
			}
			f.exited[identity.Process] = true
			f.requireWriter(otherVM, OpenNBD)
		}
	}
}

func TestOnlyAToolWithAnUnendedConnectionIsFenced(t *testing.T) {
	f := newPrimaryFixture(t)
	partlyDetached := Identity{Kind: ReconnectingTool, Process: Process{PID: 5}}
	f.requireWriter(plainTool, OpenNBD)
	f.requireWriter(tool, OpenNBD).Close(true)
	f.requireWriter(partlyDetached, OpenNBD)
	f.requireWriter(partlyDetached, OpenNBD).Close(true)
	f.FenceClients()
	f.restartDaemon()
	f.requireWriter(plainTool, OpenNBD)
	f.requireWriter(tool, OpenNBD)
	f.requireRefusal(partlyDetached, OpenNBD, ErrStale)
}

func TestVMExcludesOtherWriters(t *testing.T) {
	for _, access := range []Access{OpenNBD, BootVhost} {
		f := newPrimaryFixture(t)
		earlier := f.requireWriter(plainTool, OpenNBD)
		f.requireWriter(source, access)
		require.ErrorIs(t, f.write(earlier), block.ErrFenced)
		for range 2 {
			f.requireReader(plainTool)
			f.requireReader(otherVM)
			f.requireRefusal(otherVM, BootVhost, errOtherVM)
			f.restartDaemon()
			f.world.RunFor(2 * reconnectTimeout)
			owner, _ := f.FindOwner("vm00")
			require.Equal(t, source, owner)
		}
		f.exited[source.Process] = true
		f.requireWriter(plainTool, OpenNBD)
	}
}

func TestVhostClientThatDoesNotReconnectLosesTheVolumeAtTheNextWrite(t *testing.T) {
	for _, identity := range []Identity{tool, hiddenClient} {
		f := newPrimaryFixture(t)
		stamp := f.requireWriter(identity, BootVhost).GetStamp()
		f.restartDaemon()
		f.requireReader(plainTool)
		f.world.RunFor(2 * reconnectTimeout)
		f.requireSession(plainTool, OpenNBD).Close(true)
		session := f.requireWriter(identity, ResumeVhost)
		require.NoError(t, session.CheckStamp(stamp))
		session.Close(false)
		f.world.RunFor(2 * reconnectTimeout)
		f.requireWriter(plainTool, OpenNBD).Close(true)
		f.requireRefusal(identity, ResumeVhost, ErrStale)

		// A new VM in that process does not readmit the earlier one.
		f.requireWriter(identity, BootVhost).Close(false)
		require.ErrorIs(t, f.requireSession(identity, ResumeVhost).CheckStamp(stamp), ErrStale)
	}
}

func TestVhostReconnectionNeverGetsANewToken(t *testing.T) {
	f := newPrimaryFixture(t)
	f.requireRefusal(source, ResumeVhost, ErrNotAttached)
	f.requireWriter(source, BootVhost).Close(true)
	f.sendHeartbeat()
	f.requireWriter(source, ResumeVhost).Close(true)
	f.requireWriter(otherVM, BootVhost).Close(true)
	f.requireRefusal(source, ResumeVhost, ErrStale)
	f.requireWriter(source, BootVhost)
}

func TestFencedVhostClientIsANewVMOnlyIfItUsesStamps(t *testing.T) {
	for _, test := range []struct {
		identity                         Identity
		hasStamp, hasDetached, isRefused bool
	}{
		{identity: tool, isRefused: true},
		{identity: source, hasStamp: true, isRefused: true},
		{identity: tool, hasStamp: true},
		{identity: tool, hasDetached: true},
		{identity: source, hasStamp: true, hasDetached: true},
	} {
		f := newPrimaryFixture(t)
		session := f.requireWriter(test.identity, BootVhost)
		if test.hasStamp {
			session.GetStamp()
		}
		session.Close(test.hasDetached)
		f.FenceClients()
		f.restartDaemon()
		_, err := f.attach(test.identity, BootVhost)
		require.Equal(t, test.isRefused, err != nil, "%+v", test)
	}
}

// The VM's first connection may still reconnect, and repeat its requests.
func TestVMThatHasReconnectedAndClosedItsDiskIsFencedOnlyByAWrite(t *testing.T) {
	for _, access := range []Access{OpenNBD, RestoreNBD} {
		f := newPrimaryFixture(t)
		f.requireWriter(source, OpenNBD)
		f.restartDaemon()
		f.requireWriter(source, access).Close(true)
		for index := range 4 {
			f.requireSession(tool, OpenNBD).Close(true)
			f.sendHeartbeat()
			f.restartDaemon()
			session := f.requireSession(source, OpenNBD)
			f.requireReader(plainTool)
			if index%2 == 1 {
				require.NoError(t, f.write(session))
			}
			session.Close(true)
		}
		f.requireWriter(tool, OpenNBD).Close(true)
		_, err := f.attach(source, OpenNBD)
		require.Equal(t, access == OpenNBD, err != nil)
	}
}

func TestSecondaryAdmitsOnlyItsClientsDestinationsAndURIs(t *testing.T) {
	f := newPrimaryFixture(t)
	f.requireWriter(tool, OpenNBD)
	f.isSecondary = true
	f.requireWriter(tool, OpenNBD)
	for _, identity := range []Identity{plainTool, otherVM, {Kind: Unidentified}} {
		f.requireRefusal(identity, OpenNBD, ErrSecondary)
	}
	f.requireSession(destination, OpenNBD)
	target := Target{VolumeID: f.volumeID}
	attach := func(identity Identity) (session *Session, err error) {
		err = f.runTask(func(t *task.Task) (err error) { session, err = f.Attach(t, identity, target); return err })
		return session, err
	}
	require.NoError(t, f.runTask(func(t *task.Task) (err error) { target.URI, err = f.CreateURI(t, f.volumeID); return err }))
	for _, identity := range []Identity{plainTool, otherVM} {
		session, err := attach(identity)
		require.NoError(t, err)
		require.NoError(t, f.write(session))
	}
	f.RemoveURIs(f.volumeID)
	_, err := attach(plainTool)
	require.ErrorIs(t, err, ErrUnknownURI)
	_, err = attach(otherVM)
	require.NoError(t, err)
}

func TestQueueMustStartAtZeroOrWhereItStopped(t *testing.T) {
	for position, isAdmitted := range map[int]bool{0: true, 7: true, 6: false} {
		f := newPrimaryFixture(t)
		session := f.requireWriter(source, BootVhost)
		require.NoError(t, session.StartQueue(1, 0))
		f.restartDaemon()
		session = f.requireWriter(source, ResumeVhost)
		require.NoError(t, session.StartQueue(1, 3))
		session.RecordQueuesStopped([]uint16{0, 7})
		f.restartDaemon()
		session = f.requireSession(source, ResumeVhost)
		require.NoError(t, session.StartQueue(0, 0))
		require.Equal(t, isAdmitted, session.StartQueue(1, position) == nil)
		require.Equal(t, isAdmitted, session.IsWritable())
	}
}

func TestQueuesMustAllContinueOrAllReset(t *testing.T) {
	for positions, isAdmitted := range map[[2]int]bool{
		{5, 7}: true, {0, 0}: true, {5, -1}: true, {5, 0}: false, {0, 7}: false,
	} {
		f := newPrimaryFixture(t)
		session := f.requireWriter(source, BootVhost)
		require.NoError(t, session.StartQueue(0, 0))
		session.RecordQueuesStopped([]uint16{5, 7})
		require.NoError(t, session.StartQueue(0, positions[0]))
		require.Equal(t, isAdmitted, session.StartQueue(1, positions[1]) == nil, "positions %v", positions)
	}
}

func TestImportedClientsGetTokensOnlyInTheirPromotion(t *testing.T) {
	for term, isAdmitted := range map[uint64]bool{3: true, 4: false, 0: false} {
		f := newPrimaryFixture(t)
		require.True(t, f.IsNew())
		f.ImportClients([]Import{
			{Identity: destination, Target: Target{VolumeID: 1, Name: "vm00", Access: BootVhost}, Term: 3},
			{Identity: tool, Target: Target{VolumeID: 1, Name: "vm00"}},
			{Identity: source, Target: Target{VolumeID: 1, Name: "vm00"}},
		})
		f.restartDaemon()
		require.NoError(t, f.runTask(func(*task.Task) error { f.ResolveImports(term); return nil }))
		f.requireRefusal(tool, OpenNBD, ErrStale)
		f.requireRefusal(source, OpenNBD, ErrStale)
		if isAdmitted {
			f.requireReader(plainTool)
			f.requireWriter(destination, ResumeVhost)
		} else {
			f.requireRefusal(destination, ResumeVhost, ErrStale)
		}
	}
}
