package hooks_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/fdstore"
	"twindisk/internal/serve/vmstate"
)

// payloadRecorder saves a constant, and sends each loaded payload to itself.
type payloadRecorder chan string

func (payloadRecorder) Connect(context.Context, int) error         { return nil }
func (payloadRecorder) Disconnect(int)                             {}
func (payloadRecorder) PrepareTransfer(context.Context, int) error { return nil }
func (payloadRecorder) Save(context.Context, int) ([]byte, error)  { return []byte("payload"), nil }

func (r payloadRecorder) Load(_ context.Context, _ int, payload []byte) error {
	r <- string(payload)
	return nil
}

func TestDomainOfTheHookCarriesThePayloadThroughASave(t *testing.T) {
	const commandLine = `<commandline xmlns="http://libvirt.org/schemas/domain/qemu/1.0">`
	for name, suffix := range map[string]string{
		"plain":           "</domain>\r\n<!-- dbus-vmstate </domain> -->",
		"other-arguments": commandLine + `<arg value="-no-user-config"/></commandline></domain>`,
		"own-object":      commandLine + `<arg value="-object"/><arg value="OBJECT"/></commandline></domain>`,
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := newLibvirtHost(t)
			path, logger := filepath.Join(h.directory, "vm,state.sock"), slog.New(slog.DiscardHandler)
			store, loaded := fdstore.Open(filepath.Join(h.directory, "fdstore.sock"), logger), make(payloadRecorder, 1)
			t.Cleanup(store.Close)
			server, err := vmstate.Listen(path, loaded, store, logger)
			require.NoError(t, err)
			t.Cleanup(server.Close)
			require.NoError(t, os.Chmod(path, 0o666))

			object := vmstate.FormatObject(path)
			definition := strings.Replace(formatDomain("wéb", ""), "</domain>", strings.Replace(suffix, "OBJECT", object, 1), 1)
			h.writeFile("web.xml", definition)
			h.run("TWINDISK_EVENT=promote", "TWINDISK_VMSTATE_OBJECT="+object, "bash", "hook", ".", "qemu:///session")
			t.Cleanup(func() { h.run("virsh", "destroy", "wéb") })
			h.run("virsh", "save", "wéb", "web.save")
			h.run("virsh", "restore", "web.save")
			require.Len(t, loaded, 1)
			require.Equal(t, "payload", <-loaded)
		})
	}
}
