package attachment

import (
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
