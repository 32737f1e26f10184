package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
	"twindisk/internal/witness/server"
)

// connectAsOperator returns a connection to the first member, which the caller closes.
func (w *testWitness) connectAsOperator() *grpc.ClientConn {
	settings, err := config.LoadFleet(w.fleet.OperatorConfigPath())
	require.NoError(w, err)
	return w.connect(settings.Witness.Endpoints[0], settings.Witness.TLS)
}

func (w *testWitness) connect(address string, files pki.Files) *grpc.ClientConn {
	tlsConfig, err := pki.NewClientConfig(files)
	require.NoError(w, err)
	connection, err := grpc.NewClient(address, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	require.NoError(w, err)
	return connection
}

// putAsOperator stores value under key, as only etcdctl could.
func (w *testWitness) putAsOperator(key, value string) {
	connection := w.connectAsOperator()
	defer connection.Close()
	var err error
	w.retryUntilSuccess(func() error {
		_, err = pb.NewKVClient(connection).Put(w.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)}, grpc.WaitForReady(true))
		if errors.Is(rpctypes.Error(err), rpctypes.ErrAuthOldRevision) { // etcd applies no request that overlaps a pair's registration.
			return err
		}
		return nil
	})
	require.NoError(w, err)
}

// readEachMember returns the incarnation that all the members at indexes show.
func (w *testWitness) readEachMember(settings config.WitnessClient, indexes ...int) (incarnation string) {
	for _, index := range indexes {
		seen := w.read(w.dial(config.WitnessClient{Endpoints: settings.Endpoints[index : index+1], TLS: settings.TLS}, "pair1")).Incarnation
		require.Contains(w, []string{"", seen}, incarnation)
		incarnation = seen
	}
	return incarnation
}

// waitForSharedIncarnation returns the incarnation once every member holds it in memory, also one that started last.
func (w *testWitness) waitForSharedIncarnation(settings config.WitnessClient) (incarnation string) {
	tlsConfig, err := pki.NewClientConfig(w.members[0].TLS)
	require.NoError(w, err)
	peerClient, client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}, w.dial(settings, "pair1")
	w.retryUntilSuccess(func() error {
		incarnation = w.read(client).Incarnation
		for _, member := range w.members[0].Members {
			response, err := peerClient.Post("https://"+member.PeerAddress+server.ReadPath, "", strings.NewReader("{}"))
			if err != nil {
				return err
			}
			var state struct{ ID string }
			if err := errors.Join(json.NewDecoder(response.Body).Decode(&state), response.Body.Close()); err != nil {
				return err
			}
			if state.ID != incarnation {
				return fmt.Errorf("member %s holds incarnation %q, expected %q", member.PeerAddress, state.ID, incarnation)
			}
		}
		return nil
	})
	return incarnation
}

func TestSwapIsConditionalOnLeaseAndIncarnation(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	swap := func(expected membership.Snapshot, lease membership.Lease) (snapshot membership.Snapshot) {
		w.retryUntilSuccess(func() (err error) {
			snapshot, err = client.Swap(expected, firstRecord, lease)
			return err
		})
		return snapshot
	}
	unleased, lease := w.swap(client, membership.Record{}, firstRecord), membership.Lease{RenewedAt: time.Hour, Checkpoint: membership.Checkpoint{Disk: "disk-a", Number: 3}}
	leased := swap(unleased, lease)
	require.Equal(t, lease, leased.Lease)
	require.Equal(t, leased, swap(unleased, membership.Lease{}))

	w.stops[0]()
	w.removeVolatileState(0)
	w.startMember(0)
	restarted := swap(leased, membership.Lease{})
	require.NotEqual(t, leased.Incarnation, restarted.Incarnation)
	require.Equal(t, membership.Snapshot{Incarnation: restarted.Incarnation, Record: firstRecord, Lease: lease}, restarted)
}

func TestRollingRestartKeepsIncarnation(t *testing.T) {
	w := startMembers(t, 3)
	settings := w.createPair("pair1")
	incarnation := w.waitForSharedIncarnation(settings)
	require.Equal(t, incarnation, w.readEachMember(settings, 0, 1, 2))
	server.SetInheritanceTimeout(t, testTimeout/2) // On a busy machine, the others may need seconds to elect a leader.
	for index := range w.members {
		w.stops[index]()
		w.startMember(index)
		require.Equal(t, incarnation, w.readEachMember(settings, 0, 1, 2))
	}
}

// The member that runs on cannot know what the two others have committed without it.
func TestRestartBesideOneMemberChangesIncarnation(t *testing.T) {
	w := startWitness(t, 3)
	settings := w.createPair("pair1")
	w.waitForSharedIncarnation(settings)
	before := w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord)
	w.stops[0]()
	w.stops[1]()
	w.startMember(0)
	incarnation := w.readEachMember(settings, 2, 0)
	require.NotEqual(t, before.Incarnation, incarnation)
	w.startMember(1)
	require.Equal(t, incarnation, w.readEachMember(settings, 1, 0, 2))
	require.Equal(t, firstRecord, w.read(w.dial(settings, "pair1")).Record)
}

func TestIncarnationThatNoMemberHoldsIsNeverServed(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	seen := []string{"restored", w.read(client).Incarnation}
	for range 5 {
		w.putAsOperator(witness.IncarnationKey, "restored")
		incarnation := w.read(client).Incarnation
		require.NotContains(t, seen, incarnation)
		seen = append(seen, incarnation)
	}
}

func TestRecordsOfEarlierVersionsAreMigratedAndReplaced(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	w.putAsOperator("/twindisk/pairs/pair1/state/record",
		`{"version":1,"value":{"pair_id":"id","term":7,"primary":"b","degraded":true,"disks":["x","y"],"tenure":6,"forced_term":0}}`)
	expected := membership.Record{PairID: "id", Term: 7, Primary: block.NodeB, Degraded: true, Disks: [2]string{"x", "y"}, PromotionTerm: 6}
	require.Equal(t, expected, w.read(client).Record)
	require.Equal(t, firstRecord, w.swap(client, expected, firstRecord).Record)

	w.putAsOperator("/twindisk/pairs/pair1/state/record",
		`{"version":2,"value":{"pair_id":"id","term":7,"primary":"b","degraded":true,"disks":["x","y"],"instances":[1,2],"promotion_term":6,"incarnation":"i"}}`)
	expected.Instances, expected.Incarnation = [2]membership.Instance{1, 2}, "i"
	require.Equal(t, expected, w.read(client).Record)
	require.Equal(t, firstRecord, w.swap(client, expected, firstRecord).Record)

	w.putAsOperator("/twindisk/pairs/pair1/state/record", `{"version":4,"value":{"term":8}}`)
	require.EventuallyWithT(t, func(t *assert.CollectT) { // A read may time out.
		_, err := client.Read()
		assert.ErrorContains(t, err, "format version is 4")
	}, testTimeout, 50*time.Millisecond)
}
