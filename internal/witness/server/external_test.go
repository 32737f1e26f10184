package server_test

import (
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

// startExternalEtcd runs a plain etcd on directory, at the address of the stopped first member. Its incarnation ID never changes.
func (w *testWitness) startExternalEtcd(directory string) (stop func()) {
	member, settings := w.members[0], embed.NewConfig()
	settings.Dir, settings.LogLevel, settings.InitialClusterToken = directory, "fatal", directory
	settings.ListenClientUrls = []url.URL{{Scheme: "https", Host: member.GetOwnMember().ClientAddress}}
	settings.AdvertiseClientUrls, settings.ListenPeerUrls = settings.ListenClientUrls, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.ClientTLSInfo = transport.TLSInfo{CertFile: member.TLS.Certificate, KeyFile: member.TLS.Key, TrustedCAFile: member.TLS.CA}
	settings.EnableGRPCGateway = false
	etcd, err := embed.StartEtcd(settings)
	require.NoError(w, err)
	stop = sync.OnceFunc(etcd.Close)
	w.Cleanup(stop)
	w.retryUntilSuccess(func() error {
		_, err := etcd.Server.Put(w.Context(), &pb.PutRequest{Key: []byte(witness.IncarnationKey), Value: []byte("fixed")})
		return err
	})
	return stop
}

func TestRestoreOfExternalEtcdStartsNewIncarnation(t *testing.T) {
	w := startWitness(t, 1)
	settings, region := w.createPair("pair0"), make([]byte, witness.RevisionRegionSize)
	w.stops[0]()
	original, backup := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "backup")
	client := w.dial(settings, "pair0")
	client.SetRevisionRegion(region)
	stop := w.startExternalEtcd(original)
	w.swap(client, membership.Record{}, firstRecord)
	stop()
	require.NoError(t, os.CopyFS(backup, os.DirFS(original)))

	stop = w.startExternalEtcd(original)
	w.retryUntilSuccess(func() error { return client.PublishCheckpoints([2]membership.Checkpoint{{Disk: "disk-a", Number: 1}}) })
	before := w.read(client)
	require.Equal(t, "fixed", before.Incarnation, "a restart is no restore")
	stop()

	// The restored cluster's own revision passes the one that the client has seen.
	w.startExternalEtcd(backup)()
	w.startExternalEtcd(backup)()
	w.startExternalEtcd(backup)
	restarted := w.dial(settings, "pair0")
	restarted.SetRevisionRegion(region)
	var after membership.Snapshot
	w.retryUntilSuccess(func() (err error) {
		after, err = restarted.Swap(before, membership.Record{Term: 2, Degraded: true}, membership.Lease{})
		return err
	})
	require.Equal(t, firstRecord, after.Record, "a swap from before the restore must fail")
	require.NotEqual(t, before.Incarnation, after.Incarnation)
	after = w.read(restarted)
	require.Equal(t, after, w.read(restarted), "one restore starts one incarnation")
	require.Equal(t, after, w.read(w.dial(settings, "pair0")), "the peer must see the same incarnation")
}

func TestRestoreOfExternalEtcdIsDetectedWithoutLostWrite(t *testing.T) {
	for name, startsNewCluster := range map[string]bool{"lower Raft term": false, "other cluster ID": true} {
		t.Run(name, func(t *testing.T) {
			w := startWitness(t, 1)
			settings := w.createPair("pair0")
			w.stops[0]()
			original, backup := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "backup")
			client := w.dial(settings, "pair0")
			stop := w.startExternalEtcd(original)
			w.swap(client, membership.Record{}, firstRecord)
			stop()
			if !startsNewCluster {
				require.NoError(t, os.CopyFS(backup, os.DirFS(original)))
				w.startExternalEtcd(original)()
				stop = w.startExternalEtcd(original)
				require.Equal(t, "fixed", w.read(client).Incarnation, "an election is no restore")
				stop()
			}

			w.startExternalEtcd(backup)
			if startsNewCluster { // As after `etcdutl snapshot restore`, it has the same keys and revisions.
				w.swap(w.dial(settings, "pair0"), membership.Record{}, firstRecord)
			}
			after := w.read(client)
			require.Equal(t, firstRecord, after.Record)
			require.NotEqual(t, "fixed", after.Incarnation)
			require.Equal(t, after, w.read(client), "one restore starts one incarnation")
		})
	}
}
