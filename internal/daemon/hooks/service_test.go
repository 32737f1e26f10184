package hooks

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/socket"
)

// serviceFixture is a fixture whose hooks run in a hook service. The Runner's own hooks fail.
type serviceFixture struct {
	fixture
	configPath string
	// serviceConfig is the content of configPath.
	serviceConfig config.Node
}

func newServiceFixture(t *testing.T, script string) *serviceFixture {
	f := &serviceFixture{fixture: newFixture(t, script), configPath: filepath.Join(t.TempDir(), "node.toml")}
	f.config.ListenAddress, f.config.PeerAddress = "127.0.0.1:1", "127.0.0.1:2"
	f.config.Witness.Endpoints = []string{"127.0.0.1:3"}
	f.config.OnCheck, f.config.OnQuorum = f.config.OnPromote, f.config.OnPromote
	f.serviceConfig = *f.config
	f.writeConfig()
	f.config.OnPromote, f.config.OnDemote, f.config.OnCheck = []string{"false"}, []string{"false"}, []string{"false"}

	require.NoError(t, os.Mkdir(f.config.HookServiceDirectory(), 0o700))
	listener, err := socket.ListenUnix(f.config.HookSocketPath(), 0o600)
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- Serve(t.Context(), listener, f.configPath, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return f
}

func (f *serviceFixture) writeConfig() {
	content, err := toml.Marshal(f.serviceConfig)
	require.NoError(f.t, err)
	require.NoError(f.t, renameio.WriteFile(f.configPath, content, 0o600)) // The service may be reading it.
}

func (f *serviceFixture) sendRequest(request serviceRequest) net.Conn {
	conn, err := net.Dial("unix", f.config.HookSocketPath())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, json.NewEncoder(conn).Encode(request))
	return conn
}

func (f *serviceFixture) runEvent(event string, environment ...string) (string, error) {
	return runProcess(f.t.Context(), f.config, invocation{event: event, environment: environment})
}

func TestServiceRunsOnlyItsOwnConfiguration(t *testing.T) {
	f := newServiceFixture(t, `echo "$TWINDISK_EVENT $TWINDISK_REQUIRED_VMS $TWINDISK_HOOK_DIRECTORY $(cat)"`)
	offState := OffState{Volumes: []string{"vm00", "vm00+1f2e3d4c"}, RequiredVMs: []string{"$(wéb) *"}}
	output, err := runProcess(t.Context(), f.config, newPromotion(f.config, 7, offState))
	require.NoError(t, err)
	require.Equal(t, "promote $(wéb) * "+f.config.HookServiceDirectory(), output)

	var result strings.Builder
	_, err = runProcess(t.Context(), f.config, invocation{event: checkEvent, input: []byte("input"), result: &result})
	require.NoError(t, err)
	require.Equal(t, "check  "+f.config.HookServiceDirectory()+" input\n", result.String())

	f.serviceConfig.OnDemote = []string{"sh", "-c", "echo edited; exit 3"}
	f.writeConfig()
	for range 2 {
		_, err = f.runEvent(demoteEvent)
		require.EqualError(t, err, `exit status 3, with output "edited"`)
		require.NoError(t, os.WriteFile(f.configPath, []byte("invalid"), 0o600))
	}
}

func TestServiceRefusesForeignVariables(t *testing.T) {
	f := newServiceFixture(t, `echo run >>log`)
	for _, variable := range []string{
		"BASH_ENV=/tmp/script", "PATH=/tmp", "TWINDISK_RUN_DIRECTORY=/etc", "TWINDISK_HOOK_DIRECTORY=/etc", "TWINDISK_VM_GROUPS=root",
		"TWINDISK_EVENT=demote", "TWINDISK_VM=../../var/lib/twindisk/web", "TWINDISK_VM_PIDS=-1", "TWINDISK_TERM=1\nx", "TWINDISK_TERM",
		"TWINDISK_SHUTDOWN_TIMEOUT=a[$(id)]", "TWINDISK_NBD_DISKS=1-../../x@1", "TWINDISK_POWERED_OFF_VOLUMES=/etc/*",
	} {
		_, err := f.runEvent(promoteEvent, variable)
		require.ErrorContains(t, err, "does not accept the variable", variable)
	}
	_, err := f.runEvent("sh")
	require.ErrorContains(t, err, "no hook for the event")
	_, err = runProcess(t.Context(), f.config, invocation{event: divergenceEvent, input: make([]byte, maxRequestBytes)})
	require.Error(t, err)
	require.Empty(t, f.readFile("log"))
}

func TestServiceKillsACancelledOrSlowHook(t *testing.T) {
	f := newServiceFixture(t, `echo $$ >pid; echo started | tee log; exec sleep 600`)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := runProcess(ctx, f.config, invocation{event: promoteEvent})
		result <- err
	}()
	f.waitForLog("started\n")
	cancel()
	require.ErrorContains(t, <-result, "killed")
	require.NoDirExists(t, "/proc/"+strings.TrimSpace(f.readFile("pid")))

	f.serviceConfig.HookTimeout = 50 * time.Millisecond
	f.writeConfig()
	_, err := f.runEvent(demoteEvent)
	require.ErrorContains(t, err, "killed after hook_timeout (50ms)")
}

func TestPromotionWaitsForTheDemotionOfACrashedNode(t *testing.T) {
	f := newServiceFixture(t, `echo $TWINDISK_EVENT >>log; [ $TWINDISK_EVENT != demote ] || { `+waitForRelease+`; echo end >>log; }`)
	crashed := f.sendRequest(serviceRequest{Event: demoteEvent})
	f.waitForLog("demote\n")
	require.NoError(t, crashed.Close())
	require.NoError(t, f.sendRequest(serviceRequest{Event: demoteEvent}).Close())
	f.sendRequest(serviceRequest{Event: promoteEvent})
	_, err := f.runEvent(checkEvent)
	require.NoError(t, err)
	f.release()
	f.waitForLog("demote\ncheck\nend\npromote\n")
}

func TestPlannedDemotionDelaysNoUnplannedOne(t *testing.T) {
	f := newServiceFixture(t, `echo "demote$TWINDISK_PLANNED" >>log; [ -z "$TWINDISK_PLANNED" ] || exec sleep 600`)
	planned := f.sendRequest(serviceRequest{Event: demoteEvent, Environment: []string{plannedVariable}})
	defer planned.Close()
	f.waitForLog("demote1\n")
	_, err := f.runEvent(demoteEvent)
	require.NoError(t, err)
}

func FuzzServiceRequest(f *testing.F) {
	f.Add([]byte(`{"event":"promote","environment":["TWINDISK_VM=web","TWINDISK_NBD_DISKS=1-vm00@2 3-vm01@4"]}`))
	settings := config.NewDefaultNode()
	settings.OnPromote = []string{"hook"}
	f.Fuzz(func(t *testing.T, content []byte) {
		var request serviceRequest
		if json.Unmarshal(content, &request) != nil {
			return
		}
		if hook, err := request.buildInvocation(settings); err == nil {
			require.Equal(t, settings.OnPromote, hook.arguments)
			for _, variable := range request.Environment {
				require.Regexp(t, `^TWINDISK_[A-Z_]+=[^/\x00]*$`, variable)
			}
		}
	})
}
