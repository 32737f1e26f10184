package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/connlimit"
	"twindisk/internal/platform/pki"
	"twindisk/test/support/rpctest"
)

// remoteFixture is node a of pair p, with a fake service.
type remoteFixture struct {
	t                  *testing.T
	directory, address string
	authority          *pki.Authority
	revoked            *pki.RevocationList
	service            *rpctest.Service
	server             *Server
}

func startRemoteFixture(t *testing.T, intercept func(context.Context, string, progressFunc) error) *remoteFixture {
	t.Parallel()
	f := &remoteFixture{t: t, directory: t.TempDir(), service: &rpctest.Service{Intercept: intercept}}
	var err error
	f.authority, err = pki.CreateAuthority(f.directory)
	require.NoError(t, err)
	files := f.issue("node", pki.NewNodeIdentity("p", block.NodeA), time.Hour)
	f.revoked, err = pki.LoadRevocationList(files)
	require.NoError(t, err)
	f.server, err = Listen(filepath.Join(f.directory, "s"), f.service.ListMethods())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.server.Close()) })
	require.NoError(t, f.server.ListenTLS("127.0.0.1:0", files, f.revoked))
	f.address = f.server.servers[1].Addr
	return f
}

func (f *remoteFixture) issue(name string, identity pki.Identity, validity time.Duration) pki.Files {
	files := pki.NewFiles(f.directory, name)
	require.NoError(f.t, f.authority.Issue(files, identity, validity))
	return files
}

func (f *remoteFixture) issueRole(role pki.Role) pki.Files {
	return f.issue(string(role), pki.Identity{CommonName: role.GetCommonName()}, time.Hour)
}

func (f *remoteFixture) newConfig(files pki.Files) *tls.Config {
	config, err := pki.NewControlClientConfig(files, "p", new(block.NodeA))
	require.NoError(f.t, err)
	return config
}

func (f *remoteFixture) connect(role pki.Role) *Client {
	return NewTLSClient(f.address, f.newConfig(f.issueRole(role)))
}

func (f *remoteFixture) revoke(files pki.Files) {
	_, err := pki.RevokeKey(filepath.Join(f.directory, pki.RevocationFileName), files, "test")
	require.NoError(f.t, err)
}

// callEachMethod returns the error of each method, by its name.
func callEachMethod(ctx context.Context, client *Client) map[string]error {
	results := map[string]error{}
	for _, m := range listMethods(&client.Service) {
		argument := reflect.New(m.argumentType).Interface()
		if command, isCommand := argument.(*admin.VMCommand); isCommand {
			command.Action = admin.StopVM
		}
		results[m.name] = client.call(ctx, m, argument, nil, new(any))
	}
	return results
}

func requireCode(t *testing.T, expected admin.ErrorCode, err error) {
	t.Helper()
	code, hasCode := admin.GetErrorCode(err)
	require.True(t, hasCode, err)
	require.Equal(t, expected, code, err)
}

// The lists are independent of the table's tags, so that a change of a tag must be repeated here.
func TestEachRoleReachesOnlyItsMethods(t *testing.T) {
	f := startRemoteFixture(t, nil)
	readOnly := []string{"get-status", "get-statistics", "list-divergences"}
	provisioning := append([]string{"create-volume", "resize-volume", "delete-volume", "set-volume-limits", "start-vm", "run-vm-command", "define-vm", "undefine-vm"}, readOnly...)
	for role, expected := range map[pki.Role][]string{pki.ReadOnlyRole: readOnly, pki.ProvisioningRole: provisioning} {
		var allowed []string
		earlierCount := len(f.service.ListCalls())
		for name, err := range callEachMethod(t.Context(), f.connect(role)) {
			if err == nil {
				allowed = append(allowed, name)
			} else {
				requireCode(t, admin.Forbidden, err)
			}
		}
		require.ElementsMatch(t, expected, allowed, role)
		require.Len(t, f.service.ListCalls()[earlierCount:], len(expected)-1) // The fake does not record get-status.
	}
	for name, err := range callEachMethod(t.Context(), f.connect(pki.OperatorRole)) {
		require.NoError(t, err, name)
	}
}

func TestProvisioningRoleReachesNoHostPathThroughAParameter(t *testing.T) {
	f := startRemoteFixture(t, nil)
	client := f.connect(pki.ProvisioningRole)
	for _, spec := range []admin.VolumeSpec{
		{Paths: [2]string{"/dev/sda"}}, {Paths: [2]string{1: "/dev/sda"}}, {Provisioning: admin.Adopted}, {IsImporting: true}, {AllowsAnyHeader: true},
	} {
		requireCode(t, admin.Forbidden, client.CreateVolume(t.Context(), spec, nil))
	}
	// encoding/json also accepts this spelling.
	requireCode(t, admin.Forbidden, client.call(t.Context(), method{name: "create-volume"}, object{"PATHS": []string{"/dev/sda"}}, nil, new(any)))
	for _, action := range []admin.VMAction{admin.MigrateVM, admin.CheckVMs, "receive", "discard", "shut-down", "store-stop", "cancel", ""} {
		_, err := client.RunVMCommand(t.Context(), admin.VMCommand{Action: action, Name: "web"})
		requireCode(t, admin.Forbidden, err)
	}
	require.Empty(t, f.service.ListCalls())
}

func TestCertificateWithoutAValidRoleReachesNoMethod(t *testing.T) {
	f := startRemoteFixture(t, nil)
	operator := pki.Identity{CommonName: pki.OperatorCommonName}
	revokedFiles, missing := f.issue("revoked", operator, time.Hour), f.newConfig(f.issueRole(pki.OperatorRole))
	f.revoke(revokedFiles)
	missing.GetClientCertificate = nil
	otherAuthority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	foreignFiles := pki.NewFiles(t.TempDir(), "operator")
	require.NoError(t, otherAuthority.Issue(foreignFiles, operator, time.Hour))
	foreignFiles.CA = revokedFiles.CA
	for kind, config := range map[string]*tls.Config{
		"missing": missing, "revoked": f.newConfig(revokedFiles), "foreign": f.newConfig(foreignFiles),
		"expired": f.newConfig(f.issue("expired", operator, time.Nanosecond)),
		"peer":    f.newConfig(f.issue("peer", pki.NewNodeIdentity("p", block.NodeB), time.Hour)),
		"member":  f.newConfig(f.issue("member", pki.Identity{CommonName: pki.WitnessCommonName}, time.Hour)),
		"metrics": f.newConfig(f.issue("metrics", pki.Identity{CommonName: pki.MetricsCommonName, ClientName: "operator"}, time.Hour)),
	} {
		for name, err := range callEachMethod(t.Context(), NewTLSClient(f.address, config)) {
			require.Error(t, err, "%s calls %s", kind, name)
			_, isAnswered := admin.GetErrorCode(err)
			require.False(t, isAnswered, "%s passes the handshake", kind)
		}
	}
	require.Empty(t, f.service.ListCalls())
}

func TestClientRefusesAnotherNode(t *testing.T) {
	f := startRemoteFixture(t, nil)
	files := f.issueRole(pki.OperatorRole)
	getStatus := func(pair string, node *block.NodeID) error {
		config, err := pki.NewControlClientConfig(files, pair, node)
		require.NoError(t, err)
		_, err = NewTLSClient(f.address, config).GetStatus(t.Context())
		return err
	}
	require.NoError(t, getStatus("p", nil))
	require.ErrorContains(t, getStatus("q", nil), `expected a node of pair "q"`)
	require.ErrorContains(t, getStatus("p", new(block.NodeB)), "not b.p.pair")
	f.revoke(pki.NewFiles(f.directory, "node"))
	require.ErrorIs(t, getStatus("p", nil), pki.ErrRevoked)
}

// startBlockingFixture returns a node whose calls, apart from get-status, send to started, and last until they are cancelled.
func startBlockingFixture(t *testing.T) (_ *remoteFixture, started <-chan struct{}) {
	events := make(chan struct{}, maxCallsPerRole)
	return startRemoteFixture(t, func(ctx context.Context, _ string, _ progressFunc) error {
		events <- struct{}{}
		<-ctx.Done()
		return admin.ErrCancelled
	}), events
}

func TestRevocationCancelsARunningCall(t *testing.T) {
	f, started := startBlockingFixture(t)
	client, result := f.connect(pki.OperatorRole), make(chan error)
	go func() { result <- client.Acknowledge(t.Context()) }()
	<-started
	f.revoke(pki.NewFiles(f.directory, "operator"))
	require.NoError(t, f.revoked.Reload())
	require.EqualError(t, <-result, admin.ErrCancelled.Error())
}

func TestBusyRoleExcludesNoOtherAndCancellationReturnsTheOutcome(t *testing.T) {
	f, started := startBlockingFixture(t)
	client := f.connect(pki.ProvisioningRole)
	client.idleTimeout = time.Minute
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for range maxCallsPerRole {
		calls.Go(func() { assert.EqualError(t, client.DeleteVolume(ctx, "vm"), admin.ErrCancelled.Error()) })
		<-started
	}
	// These close each other, but no running call.
	startTime, connections := time.Now(), make([]net.Conn, maxPendingConnections+1)
	for index := range connections {
		connection, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer connection.Close()
		connections[index] = connection
	}
	_, err := connections[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Greater(t, time.Since(startTime), (maxPendingConnections-connlimit.AcceptBurst-1)*time.Second/connlimit.AcceptRate)
	requireCode(t, admin.Unavailable, client.DeleteVolume(ctx, "vm"))
	_, err = f.connect(pki.OperatorRole).GetStatus(ctx)
	require.NoError(t, err)
}

func TestOversizedAndSlowRequestsAreRefused(t *testing.T) {
	f := startRemoteFixture(t, nil)
	config := f.newConfig(f.issueRole(pki.ProvisioningRole))
	const start, hasBody = "POST /v1/delete-volume HTTP/1.1\r\nHost: node\r\n", "Content-Length: 100000\r\n\r\n"
	var requests sync.WaitGroup
	for request, expected := range map[string]string{
		"":    "",
		start: "",
		start + "Long: " + strings.Repeat("x", 2*maxRequestBytes):              " 431 ",
		start + hasBody + `{"name":`:                                           string(admin.InvalidRequest),
		start + hasBody + `{"name":"` + strings.Repeat("x", maxRequestBytes):   "request body too large",
		strings.Replace(start, "delete-volume", "repair", 1) + hasBody + `{"v`: string(admin.Forbidden),
	} {
		requests.Go(func() {
			connection, err := tls.Dial("tcp", f.address, config)
			if !assert.NoError(t, err) {
				return
			}
			defer connection.Close()
			assert.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
			_, _ = io.WriteString(connection, request) // The node may refuse it early.
			response, err := io.ReadAll(connection)
			assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			assert.Contains(t, string(response), expected)
		})
	}
	requests.Wait()
	require.Empty(t, f.service.ListCalls())
}
