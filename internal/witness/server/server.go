// Package server runs one member of the witness: an embedded etcd with mutual TLS
// on every port, and one user per pair.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/grpc"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
	"twindisk/internal/witness/setup"
)

// setupTimeout bounds one change of users. A proposal sent during an election gets no answer.
const setupTimeout = 3 * time.Second

// maintenanceInterval is how often a member checks that the incarnation ID is valid.
const maintenanceInterval = 250 * time.Millisecond

// Run serves until ctx ends, and then returns nil. It holds a lock on the PID file meanwhile.
func Run(ctx context.Context, settings *setup.Server) error {
	if err := os.MkdirAll(settings.RunDirectory, 0o750); err != nil {
		return err
	}
	lock := flock.New(settings.PIDPath(), flock.SetPermissions(0o644))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("another witness is running: %s is locked", settings.PIDPath())
	}
	defer os.Remove(settings.PIDPath())
	if err := os.WriteFile(settings.PIDPath(), []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644); err != nil {
		return err
	}
	if err := serve(ctx, settings); ctx.Err() == nil {
		return err
	}
	return nil
}

func serve(ctx context.Context, settings *setup.Server) (err error) {
	requestGate := &gate{opened: make(chan struct{})}
	for _, member := range settings.Members {
		requestGate.peerAddresses = append(requestGate.peerAddresses, member.PeerAddress)
	}
	if requestGate.lists, err = loadAccessLists(settings.TLS); err != nil {
		return err
	}
	etcdConfig, err := newEtcdConfig(settings, requestGate)
	if err != nil {
		return err
	}
	isEmpty := !wal.Exist(datadir.ToWALDir(etcdConfig.Dir))
	port, servePort, err := listenOnPeerPort(settings, etcdConfig.PeerTLSInfo, requestGate.lists.revoked, isEmpty)
	if err != nil {
		return fmt.Errorf("listen on peer_address: %w", err)
	}
	defer port.close()
	region, unmapRegion, err := mapResumptionRegion(settings.RunDirectory)
	if err != nil {
		return fmt.Errorf("use run_directory: %w", err)
	}
	defer unmapRegion()
	requestGate.incarnation = newIncarnation(settings, port, region)
	identity, err := newClusterIdentity(settings, port, etcdConfig.Dir)
	if err != nil {
		return fmt.Errorf("use data_directory: %w", err)
	}
	go servePort()
	if isEmpty {
		if err := prepareFirstStart(ctx, settings, port, identity, etcdConfig); err != nil {
			return err
		}
	}
	if err := requestGate.incarnation.prepareStart(ctx); err != nil {
		return err
	}
	etcd, err := embed.StartEtcd(etcdConfig)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	port.forwardTo(etcd.Peers[0].Addr().String())
	defer func() {
		select {
		case <-etcd.Server.ReadyNotify():
		default:
			// Close waits for the client listeners, which wait for a quorum or for this.
			etcd.Server.HardStop()
		}
		etcd.Close()
	}()
	if err := checkRecords(etcd.Server.Backend()); err != nil {
		return err
	}
	stopMetrics, err := serveMetrics(settings, etcd)
	if err != nil {
		return fmt.Errorf("listen on metrics_address: %w", err)
	}
	defer stopMetrics()
	if err := identity.waitUntilReady(ctx, etcd.Server); err != nil {
		return err
	}
	return runMember(ctx, settings, etcd, requestGate)
}

var errStopped = errors.New("etcd stopped; if this member was replaced, empty its data_directory")

// runMember opens requestGate for the ready etcd, and maintains the incarnation ID until ctx ends.
func runMember(ctx context.Context, settings *setup.Server, etcd *embed.Etcd, requestGate *gate) error {
	client := v3client.New(etcd.Server)
	defer client.Close()
	authStore := etcd.Server.AuthStore()
	for !authStore.IsAuthEnabled() {
		// All members do this at once, so one may be refused because another has finished.
		if err := enableAuthorization(ctx, client); err != nil && !authStore.IsAuthEnabled() {
			slog.Warn("retrying to enable authorization", "error", err)
			if err := waitForRetry(ctx); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requestGate.publisher.start(ctx, etcd.Server, requestGate.incarnation.region)
	requestGate.register = newRegistrar(ctx, authStore, client)
	requestGate.incarnation.resume(ctx, etcd.Server, client)
	maintainIncarnation := requestGate.incarnation.start(etcd.Server, client)
	for requestGate.lists.start(ctx, client, authStore) != nil {
		if err := waitForRetry(ctx); err != nil {
			return err
		}
	}
	go func() {
		for waitForRetry(ctx) == nil {
			_, _ = requestGate.lists.sync(ctx, nil) // Without a quorum, no pair is served.
		}
	}()
	go reclaimSpace(ctx, etcd.Server, client)
	for isOpen := false; ; isOpen = true {
		if err := maintainIncarnation(ctx); err != nil {
			slog.Debug("the incarnation ID could not be checked or replaced", "error", err)
		}
		if !isOpen {
			close(requestGate.opened)
			slog.Info("witness is ready", "member", settings.Name, "address", settings.GetOwnMember().ClientAddress)
		}
		select {
		case <-time.After(maintenanceInterval):
		case err := <-etcd.Err():
			return fmt.Errorf("etcd listener: %w", err)
		case <-etcd.Server.StopNotify():
			return errStopped
		case <-ctx.Done():
			return nil
		}
	}
}

// newRegistrar returns a function that gives a pair its user and its permissions, unless it has them.
func newRegistrar(ctx context.Context, authStore auth.AuthStore, client *clientv3.Client) func(pair string) error {
	// Each change of users costs time in proportion to their number. One at a time
	// keeps a new fleet's registrations from delaying swaps.
	var mutex sync.Mutex
	return func(pair string) error {
		name := pki.FormatPairCommonName(pair)
		hasRole := authStore.HasRole(name, name)
		if hasRole && authStore.IsRangePermitted(&auth.AuthInfo{Username: name, Revision: math.MaxUint64}, []byte(witness.IncarnationKey), nil) == nil {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		ctx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		if hasRole { // The pair is removed, or was registered before the witness had incarnations.
			return witness.GrantIncarnationRead(authStore.WithRoot(ctx), client.Auth, name)
		}
		return witness.RegisterPair(authStore.WithRoot(ctx), client.KV, client.Auth, pair)
	}
}

func enableAuthorization(ctx context.Context, client clientv3.Auth) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := witness.AddUserAndRole(ctx, client, pki.OperatorCommonName); err != nil {
		return err
	}
	if _, err := client.UserGrantRole(ctx, pki.OperatorCommonName, pki.OperatorCommonName); err != nil {
		return err
	}
	_, err := client.AuthEnable(ctx)
	return err
}

func newEtcdConfig(settings *setup.Server, requestGate *gate) (*embed.Config, error) {
	own := settings.GetOwnMember()
	result := embed.NewConfig()
	result.Name = own.Name
	result.Dir = filepath.Join(settings.DataDirectory, "etcd")
	result.AdvertiseClientUrls = newURLs(own.ClientAddress)
	result.AdvertisePeerUrls = newURLs(own.PeerAddress)
	result.ListenClientUrls = newURLs(settings.GetListenAddress(own.ClientAddress))
	result.ListenPeerUrls = newURLs("127.0.0.1:0") // Behind the peerPort.
	// With a separate HTTP listener, the client port runs gRPC's own server, not net/http's.
	result.ListenClientHttpUrls = newURLs("127.0.0.1:0")
	var members []string
	for _, member := range settings.Members {
		members = append(members, member.Name+"=https://"+member.PeerAddress)
	}
	result.InitialCluster = strings.Join(members, ",")

	result.TlsMinVersion = "TLS1.3"
	result.ClientTLSInfo = transport.TLSInfo{
		CertFile: settings.TLS.Certificate, KeyFile: settings.TLS.Key, TrustedCAFile: settings.TLS.CA, ClientCertAuth: true,
	}
	result.PeerTLSInfo = result.ClientTLSInfo
	generationNames, err := pki.ListGenerationNames(settings.TLS)
	if err != nil {
		return nil, err
	}
	if count := len(generationNames); count > 0 {
		result.PeerTLSInfo.AllowedHostnames = generationNames[count-1:]
	} else {
		result.PeerTLSInfo.AllowedCNs = []string{pki.WitnessCommonName}
	}
	// That name identifies a member; its source address may be any of its host's.
	result.PeerTLSInfo.SkipClientSANVerify = true
	result.EnableGRPCGateway = false
	result.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(requestGate.interceptUnary), grpc.ChainStreamInterceptor(requestGate.interceptStream),
	}
	result.ServiceRegister = func(server *grpc.Server) {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: witness.ServiceName, Methods: []grpc.MethodDesc{
			witness.PublishPositionMethod.Bind(requestGate.publisher.publishPosition),
			witness.SyncMemberMethod.Bind(requestGate.lists.sync),
		}}, nil)
	}
	result.MaxRequestBytes = 128 << 10 // The longest list of volumes has under 90 KiB.

	// An election then ends within about one witness.CallTimeout.
	result.TickMs, result.ElectionMs = 50, 500
	// Nothing reads history. Periodic compaction bounds it to a minute or two of publications.
	result.AutoCompactionMode, result.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	result.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(settings.LogLevel))
	return result, nil
}

func newURLs(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
