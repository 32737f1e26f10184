package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/internal/witness"
	"twindisk/internal/witness/server"
)

const testTimeout = time.Minute

var firstRecord = membership.Record{Term: 1, Disks: [2]string{"disk-a", "disk-b"}}

type testWitness struct {
	*testing.T
	fleet   provision.Fleet
	members []*config.Witness
	stops   []func()
}

func startWitness(t *testing.T, memberCount int) *testWitness {
	t.Parallel()
	return startMembers(t, memberCount)
}

func startMembers(t *testing.T, memberCount int) *testWitness {
	w := &testWitness{T: t, fleet: provision.Fleet(t.TempDir()), stops: make([]func(), memberCount)}
	addresses, err := cluster.ChooseAddresses(memberCount)
	require.NoError(t, err)
	require.NoError(t, w.fleet.CreateWitness(provision.WitnessOptions{Addresses: addresses, DataDirectory: "data", RunDirectory: "."}))
	for index, name := range w.fleet.ListMembers() {
		settings, err := config.LoadWitness(w.fleet.WitnessConfigPath(name))
		require.NoError(t, err)
		w.members = append(w.members, settings)
		w.startMember(index)
	}
	return w
}

func (w *testWitness) startMember(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	settings := w.members[index]
	go func() { result <- server.Run(ctx, settings) }()
	w.stops[index] = sync.OnceFunc(func() {
		cancel()
		require.NoError(w, <-result)
	})
	w.Cleanup(w.stops[index])
}

func (w *testWitness) createPair(pair string) config.WitnessClient {
	require.NoError(w, w.fleet.CreatePair(provision.PairOptions{Name: pair, Addresses: [2]string{"127.0.0.1", "127.0.0.2"}}))
	settings, err := config.LoadNode(w.fleet.NodeConfigPath(pair, block.NodeA))
	require.NoError(w, err)
	return settings.Witness
}

func (w *testWitness) dial(settings config.WitnessClient, pair string) *witness.Client {
	client, err := witness.Dial(settings, pair)
	require.NoError(w, err)
	w.Cleanup(func() { _ = client.Close() })
	return client
}

func (w *testWitness) dialOperator() *witness.Operator {
	settings, err := config.LoadFleet(w.fleet.OperatorConfigPath())
	require.NoError(w, err)
	operator, err := witness.DialOperator(settings.Witness)
	require.NoError(w, err)
	w.Cleanup(func() { _ = operator.Close() })
	return operator
}

func (w *testWitness) retryUntilSuccess(call func() error) {
	w.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			require.NoError(w, err)
			return
		}
	}
}

func (w *testWitness) read(client *witness.Client) (snapshot membership.Snapshot) {
	w.Helper()
	w.retryUntilSuccess(func() (err error) {
		snapshot, err = client.Read()
		return err
	})
	return snapshot
}

// swap expects the record expected, in whichever incarnation is current.
func (w *testWitness) swap(client *witness.Client, expected, next membership.Record) (snapshot membership.Snapshot) {
	w.Helper()
	w.retryUntilSuccess(func() (err error) {
		incarnation := w.read(client).Incarnation
		if snapshot, err = client.Swap(membership.Snapshot{Incarnation: incarnation, Record: expected}, next, membership.Lease{}); err == nil && snapshot.Incarnation != incarnation {
			return errors.New("the incarnation has changed")
		}
		return err
	})
	return snapshot
}

func TestSwapHasOneWinner(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	current := w.swap(client, membership.Record{}, firstRecord).Record
	require.Equal(t, firstRecord, current)
	for range 20 {
		var winnerCount atomic.Int32
		var group sync.WaitGroup
		for contender := range uint64(8) {
			group.Go(func() {
				next := membership.Record{Term: current.Term + 1, PromotionTerm: contender}
				if w.swap(client, current, next).Record == next {
					winnerCount.Add(1)
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
		current = w.swap(client, membership.Record{}, firstRecord).Record
	}
	require.EqualValues(t, 21, current.Term)
}

func TestRecreatedWitnessComparesWholeRecord(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	w.swap(client, membership.Record{}, firstRecord)
	w.stops[0]()
	w.startMember(0)
	require.Equal(t, firstRecord, w.swap(client, membership.Record{}, membership.Record{Term: 9}).Record)

	w.stops[0]()
	require.NoError(t, os.RemoveAll(w.members[0].DataDirectory))
	w.startMember(0)
	require.Zero(t, w.swap(client, firstRecord, membership.Record{Term: 2}).Record)
	recreated := membership.Record{Term: firstRecord.Term, Primary: block.NodeB}
	w.swap(client, membership.Record{}, recreated)
	require.Equal(t, recreated, w.swap(client, firstRecord, membership.Record{Term: 2}).Record)
}

func TestPublicationsReachNodeAndOperator(t *testing.T) {
	w := startWitness(t, 1)
	client, operator := w.dial(w.createPair("pair1"), "pair1"), w.dialOperator()
	checkpoint := membership.Checkpoint{Disk: "disk-b", Number: 7}
	w.retryUntilSuccess(func() error { return client.PublishCheckpoints([2]membership.Checkpoint{block.NodeB: checkpoint}) })
	w.retryUntilSuccess(func() error { return client.PublishStatus(admin.Status{Node: block.NodeB, Term: 4}) })
	require.Equal(t, [2]membership.Checkpoint{{}, checkpoint}, w.swap(client, membership.Record{}, firstRecord).Checkpoints)
	require.NoError(t, operator.RegisterPair(t.Context(), "pair10"))
	require.NoError(t, operator.RegisterPair(t.Context(), "pair10"))

	entries, err := operator.ListPairs(t.Context())
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, firstRecord, entries[0].Record)
	require.Nil(t, entries[0].Summaries[block.NodeA])
	require.EqualValues(t, 4, entries[0].Summaries[block.NodeB].Term)
	require.Equal(t, witness.PairEntry{Pair: "pair10"}, entries[1])
}

func TestRemovedPairIsRefusedUntilRegistered(t *testing.T) {
	w := startWitness(t, 1)
	removed, kept, operator := w.dial(w.createPair("pair1"), "pair1"), w.dial(w.createPair("pair10"), "pair10"), w.dialOperator()
	unregistered := w.dial(w.createPair("pair2"), "pair2")
	w.swap(removed, membership.Record{}, firstRecord)
	w.swap(kept, membership.Record{}, firstRecord)
	requireRemoval := func(pair string, expectedKnown bool) {
		wasKnown, err := operator.RemovePair(t.Context(), pair)
		require.NoError(t, err)
		require.Equal(t, expectedKnown, wasKnown)
	}
	requireRemoval("pair1", true)
	requireRemoval("pair1", true)
	requireRemoval("pair2", false)
	_, err := operator.RemovePair(t.Context(), "pair10/state")
	require.ErrorContains(t, err, "pair name")

	// A restart empties the member's cache of registered pairs.
	w.stops[0]()
	w.startMember(0)
	for _, client := range []*witness.Client{removed, unregistered} {
		require.Eventually(t, func() bool {
			_, err := client.Read()
			return errors.Is(err, rpctypes.ErrPermissionDenied) && strings.Contains(err.Error(), "fleet register")
		}, testTimeout, 50*time.Millisecond)
		require.Error(t, client.PublishStatus(admin.Status{}))
	}
	w.retryUntilSuccess(func() error {
		entries, err := operator.ListPairs(t.Context())
		if err == nil {
			require.Equal(t, []witness.PairEntry{{Pair: "pair10", Record: firstRecord}}, entries)
		}
		return err
	})

	require.NoError(t, operator.RegisterPair(t.Context(), "pair1"))
	require.Equal(t, firstRecord, w.swap(removed, membership.Record{}, membership.Record{Term: 2}).Record)
	entries, err := operator.ListPairs(t.Context())
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestSilenceCheckDetectsOnlyNewReports(t *testing.T) {
	w := startWitness(t, 1)
	client, operator := w.dial(w.createPair("pair10"), "pair10"), w.dialOperator()
	w.retryUntilSuccess(func() error { return client.PublishStatus(admin.Status{Node: block.NodeA}) })
	require.NoError(t, operator.CheckSilence(t.Context(), "pair10", 0))

	var publisher sync.WaitGroup
	t.Cleanup(publisher.Wait)
	publisher.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_ = client.PublishStatus(admin.Status{Node: block.NodeB}) // The next iteration repeats a failed call.
		}
	})
	var err error
	require.Eventually(t, func() bool {
		err = operator.CheckSilence(t.Context(), "pair10", 200*time.Millisecond)
		return err != nil
	}, testTimeout, time.Millisecond)
	require.ErrorContains(t, err, `node b of pair "pair10" still reports`)
	require.NoError(t, operator.CheckSilence(t.Context(), "pair1", 200*time.Millisecond))
}

func TestPairIsConfinedFromFirstRequest(t *testing.T) {
	w := startWitness(t, 1)
	own, other := w.createPair("pair10"), w.createPair("pair1")
	otherTLS, err := pki.NewClientConfig(other.TLS)
	require.NoError(t, err)
	connect := func(tlsConfig *tls.Config) *grpc.ClientConn {
		connection, err := grpc.NewClient(own.Endpoints[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	put := &pb.PutRequest{Key: []byte("/twindisk/pairs/pair10/state/record"), Value: []byte("x")}
	connection := connect(otherTLS)
	require.Eventually(t, func() bool { // The registration of the pair may time out.
		_, err = pb.NewKVClient(connection).Put(t.Context(), put, grpc.WaitForReady(true))
		return status.Code(err) != codes.Unavailable
	}, testTimeout, time.Millisecond)
	require.Equal(t, codes.PermissionDenied, status.Code(err), err)
	_, err = pb.NewAuthClient(connection).AuthDisable(t.Context(), &pb.AuthDisableRequest{})
	require.Equal(t, codes.PermissionDenied, status.Code(err), err)
	_, err = pb.NewKVClient(connection).Range(t.Context(), &pb.RangeRequest{Key: put.Key})
	require.Equal(t, codes.PermissionDenied, status.Code(err), err)
	_, err = pb.NewKVClient(connect(&tls.Config{RootCAs: otherTLS.RootCAs})).Put(t.Context(), put)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.Equal(t, firstRecord, w.swap(w.dial(own, "pair10"), membership.Record{}, firstRecord).Record)

	getMembers := func(files pki.Files) error {
		tlsConfig, err := pki.NewClientConfig(files)
		require.NoError(t, err)
		client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		response, err := client.Get("https://" + w.members[0].GetOwnMember().PeerAddress + "/members")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, getMembers(w.members[0].TLS))
	require.Error(t, getMembers(other.TLS))
}

func TestUnresponsiveMemberIsSkipped(t *testing.T) {
	w := startWitness(t, 1)
	settings := w.createPair("pair1")
	w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord)
	// The listener never accepts, like a paused member.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	settings.Endpoints = append(settings.Endpoints, listener.Addr().String())
	for range 8 {
		client := w.dial(settings, "pair1")
		failureCount := 0
		for range 6 {
			if _, err := client.Read(); err != nil {
				failureCount++
			}
		}
		require.LessOrEqual(t, failureCount, 1)
	}
}

func TestMemberWithEmptyDiskMustBeReplaced(t *testing.T) {
	w := startWitness(t, 3)
	settings := w.createPair("pair1")
	for index := range settings.Endpoints {
		oneMember := config.WitnessClient{Endpoints: settings.Endpoints[index : index+1], TLS: settings.TLS}
		require.Equal(t, firstRecord, w.swap(w.dial(oneMember, "pair1"), membership.Record{}, firstRecord).Record)
	}
	client := w.dial(settings, "pair1")
	w.stops[0]()
	second := membership.Record{Term: 2}
	require.Equal(t, second, w.swap(client, firstRecord, second).Record)

	require.NoError(t, os.RemoveAll(filepath.Join(w.members[0].DataDirectory, "etcd")))
	require.ErrorContains(t, server.Run(t.Context(), w.members[0]), "fleet replace-member")
	operator := w.dialOperator()
	w.retryUntilSuccess(func() error { return operator.ReplaceMember(t.Context(), w.members[0].GetOwnMember().PeerAddress) })
	w.startMember(0)
	replaced := w.dial(config.WitnessClient{Endpoints: settings.Endpoints[:1], TLS: settings.TLS}, "pair1")
	require.Equal(t, second, w.swap(replaced, firstRecord, second).Record)
	w.stops[1]()
	require.EqualValues(t, 3, w.swap(client, second, membership.Record{Term: 3}).Record.Term)
}
