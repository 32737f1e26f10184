package attachment

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
)

func TestVhostClientThatHasLostItsVolumeIsNoNewVM(t *testing.T) {
	for _, test := range []struct {
		program                          string
		hasStamp, hasDetached, isRefused bool
	}{
		{program: "guest", isRefused: true},
		{program: "qemu-kvm", hasStamp: true, isRefused: true},
		{program: "guest", hasStamp: true},
		{program: "guest", hasDetached: true},
		{program: "qemu-kvm", hasStamp: true, hasDetached: true},
	} {
		f := newFixture(t)
		client := f.newClient(test.program)
		session := f.attachVhost(client)
		if test.hasStamp {
			require.NoError(t, session.Resume(session.GetStamp()))
		}
		session.SetDiskRunning(true)
		f.crashAndRestart()
		f.attachVhost(client).Close(test.hasDetached)
		f.nextOptions.Term++
		for range 2 {
			f.crashAndRestart()
			require.Equal(t, test.isRefused, f.connectVhost(client).AttachNew() != nil, "%+v", test)
		}
	}
}

func TestForwardedClientIsFencedWhateverItsProcess(t *testing.T) {
	f := newFixture(t)
	newConnection := func() Client { return IdentifyNBDClient(f.newClient("socat").PID, true) }
	f.connectNBD(newConnection(), true).Close(false)
	f.attachVhost(f.newClient("qemu-kvm")).Close(true)
	f.connectNBD(newConnection(), false)
	f.connectNBD(IdentifyNBDClient(f.newClient("nbdcopy").PID, true), true).Close(true)
	f.connectNBD(IdentifyNBDClient(f.newClient("fio").PID, false), true)
}

func TestForwardedReaderThatHasDetachedLeavesTheNameUsable(t *testing.T) {
	readers, client := SnapshotReaders{Path: filepath.Join(t.TempDir(), "readers")}, Client{IsForwarded: true}
	require.NoError(t, readers.AdmitClient(client, "vm@s", "11111111"))
	require.NoError(t, readers.DetachClient(client, "vm@s", "11111111"))
	for range 2 {
		require.NoError(t, readers.AdmitClient(client, "vm@s", "22222222"))
	}
	require.NoError(t, readers.DetachClient(client, "vm@s", "22222222"))
	require.ErrorContains(t, readers.AdmitClient(client, "vm@s", "33333333"), "vm@s~33333333")
}

// startVM attaches a new VM whose queues start at positions.
func (f *fixture) startVM(positions ...uint16) (VhostSession, error) {
	session := f.attachVhost(f.newClient("qemu-kvm"))
	for index, position := range positions {
		if _, err := session.CheckQueueStart(index, position, 0); err != nil {
			require.False(f.t, session.IsGranted())
			return session, err
		}
		session.SetDiskRunning(true)
	}
	return session, nil
}

// runVM starts a VM at start, writes writeCount times, and saves it at stop.
func (f *fixture) runVM(start []uint16, writeCount uint64, stop ...uint16) {
	session, err := f.startVM(start...)
	require.NoError(f.t, err)
	f.GetWriteCount().Add(writeCount)
	session.RecordStop(stop, 0, 4096)
	session.Close(true)
}

func TestRestoredVMIsAdmittedOnlyWithoutALaterWrite(t *testing.T) {
	boot, saved := []uint16{0, 0}, []uint16{5, 0}
	changeTerm := func(f *fixture) {
		f.nextOptions.Term++
		f.crashAndRestart()
	}
	for name, test := range map[string]struct {
		afterSave func(*fixture)
		restored  []uint16
		expected  error
	}{
		"unchanged": {func(*fixture) {}, saved, nil},
		"other VMs have only read": {func(f *fixture) {
			for position := range uint16(2 * maxStopCount) {
				f.runVM(boot, 0, 100+position, 0)
			}
		}, saved, nil},
		"another VM has written":         {func(f *fixture) { f.runVM(boot, 1, 9, 0) }, saved, ErrStaleSave},
		"a tool has written":             {func(f *fixture) { f.GetWriteCount().Add(1) }, saved, ErrStaleSave},
		"restored before, on one queue":  {func(f *fixture) { f.runVM(saved, 1, 5, 1) }, saved, ErrStaleSave},
		"the peer has served":            {changeTerm, saved, ErrStaleSave},
		"saved on the peer":              {changeTerm, []uint16{77, 3}, nil},
		"saved on the peer, and written": {func(f *fixture) { changeTerm(f); f.runVM(boot, 1, 9, 0) }, []uint16{77, 3}, ErrStaleSave},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runVM(boot, 3, saved...)
			test.afterSave(f)
			f.crashAndRestart()
			_, err := f.startVM(test.restored...)
			require.Equal(t, test.expected, err)
		})
	}
}

func TestRecordIsLoadedOnceItCanBeMapped(t *testing.T) {
	for _, hasOtherClient := range []bool{false, true} {
		f := newFixture(t)
		stale, volatile := f.newClient("qemu-io"), f.nextOptions.Volatile
		f.connectNBD(stale, true)
		f.nextOptions.Term, f.nextOptions.Volatile = 2, store.RunDirectory{Path: "/dev/null/unusable"}
		f.crashAndRestart()
		if hasOtherClient {
			f.connectNBD(f.newClient("fio"), true)
		}
		f.options.Volatile = volatile
		f.connectNBD(f.newClient("qemu-kvm"), true)
		_, err := f.ConnectNBD(stale)
		require.ErrorIs(t, err, ErrFenced)
	}
}

func TestOnlyAHiddenProcessIsAssumedToBeAHypervisor(t *testing.T) {
	for process, expected := range map[Process]bool{{PID: 7}: true, {PID: 7, StartTime: 1}: false, {}: false} {
		client := Client{Process: process}
		client.AssumeHypervisor()
		require.Equal(t, expected, client.IsHypervisor)
	}
}

func TestHiddenHypervisorKeepsItsVolumeBeforeItsFirstWrite(t *testing.T) {
	f := newFixture(t)
	vm := f.connectNBD(Client{Process: Process{PID: f.newClient("qemu-kvm").PID}, IsHypervisor: true, Reconnects: true}, true)
	tool := f.newClient("qemu-img")
	tool.UsesQualifiedName = true
	f.connectNBD(tool, false)
	f.connectNBD(f.newClient("qemu-kvm"), false)
	require.Error(t, f.connectVhost(f.newClient("qemu-kvm")).AttachNew())
	require.True(t, vm.IsGranted())
}

func TestAttachTimeChangesOnlyAfterADetachment(t *testing.T) {
	f := newFixture(t)
	client := f.newClient("qemu-kvm")
	first := f.connectNBD(client, true)
	attachTime := f.record.Owner.AttachTime
	second := f.connectNBD(client, true)
	require.Equal(t, attachTime, f.record.Owner.AttachTime)
	first.Close(true)
	second.Close(true)
	f.connectNBD(client, true)
	require.NotEqual(t, attachTime, f.record.Owner.AttachTime)
}

func TestClosingAnotherConnectionDoesNotEndTheFencing(t *testing.T) {
	for _, program := range []string{"qemu-io", "qemu-kvm"} {
		for _, isRestored := range []bool{false, true} {
			f := newFixture(t)
			client := f.newClient(program)
			f.connectNBD(client, true)
			f.connectNBD(client, true).Close(true)
			f.crashAndRestart()
			client.IsRestored = isRestored
			f.connectNBD(client, true).Close(true)
			f.nextOptions.Term++
			f.crashAndRestart()
			_, err := f.ConnectNBD(client)
			require.Equal(t, !isRestored, err != nil, "%s, isRestored=%t", program, isRestored)
		}
	}
}
