package server_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

// startExternalEtcd runs a plain etcd on directory, at the address of the stopped first member. Its incarnation ID never changes.
func (w *testWitness) startExternalEtcd(directory string) {
	member, settings := w.members[0], embed.NewConfig()
	settings.Dir, settings.LogLevel, settings.InitialClusterToken = directory, "fatal", directory
	settings.ListenClientUrls = []url.URL{{Scheme: "https", Host: member.GetOwnMember().ClientAddress}}
	settings.AdvertiseClientUrls, settings.ListenPeerUrls = settings.ListenClientUrls, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.ClientTLSInfo = transport.TLSInfo{CertFile: member.TLS.Certificate, KeyFile: member.TLS.Key, TrustedCAFile: member.TLS.CA}
	settings.EnableGRPCGateway = false
	etcd, err := embed.StartEtcd(settings)
	require.NoError(w, err)
	w.Cleanup(etcd.Close)
	w.retryUntilSuccess(func() error {
		_, err := etcd.Server.Put(w.Context(), &pb.PutRequest{Key: []byte(witness.IncarnationKey), Value: []byte("fixed")})
		return err
	})
}

// Such a cluster keeps its incarnation ID through a restore, so no record from it may permit a takeover.
func TestExternalEtcdIsRefused(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair0"), "pair0")
	w.swap(client, membership.Record{}, firstRecord)
	before := w.read(client)
	w.stops[0]()

	w.startExternalEtcd(t.TempDir())
	require.EventuallyWithT(t, func(t *assert.CollectT) { // The first reads may precede the new connection.
		_, err := client.Read()
		assert.ErrorContains(t, err, "replace an external etcd cluster")
	}, testTimeout, 50*time.Millisecond)
	_, err := client.Swap(before, membership.Record{Term: 2, Degraded: true}, membership.Lease{})
	require.ErrorIs(t, err, membership.ErrSwapNotSent)
}
