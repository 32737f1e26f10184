package attachment

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/store"
)

func (f *fixture) rebootHost() {
	f.nextOptions.Volatile = store.RunDirectory{Path: f.t.TempDir()}
	f.crashAndRestart()
}

func TestForwardedClientIsFencedAfterAReboot(t *testing.T) {
	for _, hasDetached := range []bool{false, true} {
		f := newFixture(t)
		f.nextOptions.ForwardedDirectory = filepath.Join(t.TempDir(), "forwarded")
		f.crashAndRestart()
		client := IdentifyNBDClient(f.newClient("socat").PID, true)
		f.connectNBD(client, true).Close(true)
		f.connectNBD(client, true).Close(hasDetached)
		for range 2 {
			f.rebootHost()
			f.connectNBD(client, hasDetached).Close(true)
			client.Token = f.record.Forwarded.Token
			f.crashAndRestart()
			f.connectNBD(client, true).Close(hasDetached)
			f.connectNBD(IdentifyNBDClient(f.newClient("nbdcopy").PID, true), true).Close(true)
		}
	}
}

func TestForwardedClientOnlyReadsWithoutItsMarkerFile(t *testing.T) {
	f := newFixture(t)
	f.nextOptions.ForwardedDirectory = "/dev/null/unusable"
	f.crashAndRestart()
	require.True(t, f.connectNBD(IdentifyNBDClient(f.newClient("socat").PID, true), false).LacksToken)
	f.connectNBD(f.newClient("qemu-kvm"), true)
}
