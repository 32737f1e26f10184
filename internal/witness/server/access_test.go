package server_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/witness"
)

const pollInterval = 50 * time.Millisecond

func (w *testWitness) waitForError(text string, call func() error) {
	w.Helper()
	require.EventuallyWithT(w, func(t *assert.CollectT) { assert.ErrorContains(t, call(), text) }, testTimeout, pollInterval)
}

// requireRemoved requires that each member refuses the pair at its first answer.
func (w *testWitness) requireRemoved(settings config.WitnessClient, pair string) {
	for index := range settings.Endpoints {
		client := w.dial(config.WitnessClient{Endpoints: settings.Endpoints[index : index+1], TLS: settings.TLS}, pair)
		w.retryUntilSuccess(func() error {
			_, err := client.Read()
			require.Error(w, err, "member %d admits the removed pair", index)
			if errors.Is(err, rpctypes.ErrPermissionDenied) {
				return nil
			}
			return err
		})
	}
}

// emptyMembers stops all members, removes their data directories and otherPaths, and starts them.
func (w *testWitness) emptyMembers(otherPaths ...string) {
	for index, member := range w.members {
		w.stops[index]()
		otherPaths = append(otherPaths, member.DataDirectory)
	}
	for _, path := range otherPaths {
		require.NoError(w, os.RemoveAll(path))
	}
	for index := range w.members {
		w.startMember(index)
	}
}

func (w *testWitness) checkMembers() error { return w.dialOperator().CheckMembers(w.Context()) }

func TestRemovalOutlastsEveryCopyButOne(t *testing.T) {
	w := startWitness(t, 3)
	settings, operator := w.createPair("pair1"), w.dialOperator()
	w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord)
	w.retryUntilSuccess(func() error { _, err := operator.RemovePair(t.Context(), "pair1"); return err })
	var paths []string
	for _, member := range w.members {
		paths = append(paths, witness.GetRemovalsPath(member.TLS))
	}

	w.emptyMembers()
	w.requireRemoved(settings, "pair1")

	w.emptyMembers(paths[1:]...)
	for _, path := range paths {
		w.retryUntilSuccess(func() error { _, err := os.Stat(path); return err })
	}
	w.requireRemoved(settings, "pair1")

	w.emptyMembers(paths...)
	w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord)
	w.retryUntilSuccess(w.checkMembers) // Only the operator's copy is left.
	w.requireRemoved(settings, "pair1")
	entries, err := operator.ListPairs(t.Context())
	require.NoError(t, err)
	require.Empty(t, entries)

	w.retryUntilSuccess(func() error { return operator.RegisterPair(t.Context(), "pair1") })
	w.emptyMembers()
	require.Equal(t, firstRecord, w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord).Record)
}

func TestRemovalOfEarlierReleaseOutlastsAnEmptying(t *testing.T) {
	w := startWitness(t, 1)
	settings := w.createPair("pair1")
	w.putAsOperator("/twindisk/pairs/pair1/registered", "removed")
	w.stops[0]()
	w.startMember(0)
	w.requireRemoved(settings, "pair1")
	w.emptyMembers()
	w.requireRemoved(settings, "pair1")
}

func TestMemberReportsListsThatItCannotUse(t *testing.T) {
	w := startWitness(t, 3)
	w.retryUntilSuccess(w.checkMembers)
	_, err := w.fleet.Rekey("metrics")
	require.NoError(t, err)
	w.retryUntilSuccess(w.checkMembers)
	w.stops[0]()
	listPath := filepath.Join(filepath.Dir(w.members[0].TLS.CA), pki.RevocationFileName)
	require.NoError(t, os.Remove(listPath))
	w.startMember(0)
	w.waitForError("knows 0 of 1 revoked keys", w.checkMembers)
	require.NoError(t, os.WriteFile(listPath, []byte("# 1 revoked keys\n"), 0o600))
	w.waitForError(listPath+" is truncated", w.checkMembers)

	require.NoError(t, os.WriteFile(filepath.Dir(witness.GetRemovalsPath(w.members[1].TLS)), nil, 0o600))
	w.waitForError("cannot store the removed pairs", func() error { _, err := w.dialOperator().RemovePair(t.Context(), "pair1"); return err })
	w.requireRemoved(w.createPair("pair1"), "pair1")
}

// copyCredentials returns a copy of files that no list of revoked keys reaches.
func (w *testWitness) copyCredentials(files pki.Files) pki.Files {
	copies := pki.NewFiles(w.TempDir(), "copy")
	for source, target := range map[string]string{files.CA: copies.CA, files.Certificate: copies.Certificate, files.Key: copies.Key} {
		content, err := os.ReadFile(source)
		require.NoError(w, err)
		require.NoError(w, os.WriteFile(target, content, 0o600))
	}
	return copies
}

// fetchURL fails unless the status is 200.
func (w *testWitness) fetchURL(files pki.Files, url string) error {
	tlsConfig, err := pki.NewClientConfig(files)
	require.NoError(w, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	return errors.Join(err, response.Body.Close())
}

func TestRevokedOperatorKeyIsRefusedOnEveryPort(t *testing.T) {
	w := startWitness(t, 1)
	addresses, err := cluster.ChooseAddresses(1)
	require.NoError(t, err)
	w.retryUntilSuccess(w.checkMembers)
	w.stops[0]()
	_, port, _ := strings.Cut(addresses[0], ":")
	w.members[0].MetricsAddress = w.members[0].ListOwnHosts()[0] + ":" + port
	w.startMember(0)
	settings, err := config.LoadFleet(w.fleet.OperatorConfigPath())
	require.NoError(t, err)
	oldFiles, operator, healthURL := w.copyCredentials(settings.Witness.TLS), w.dialOperator(), "https://"+w.members[0].MetricsAddress+"/health"
	w.retryUntilSuccess(func() error { return errors.Join(operator.CheckMembers(t.Context()), w.fetchURL(oldFiles, healthURL)) })
	oldOperator, err := witness.DialOperator(config.WitnessClient{Endpoints: settings.Witness.Endpoints, TLS: oldFiles})
	require.NoError(t, err)
	defer oldOperator.Close()
	connection := w.connectAsOperator()
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	watch, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("x")}}}))
	_, err = watch.Recv()
	require.NoError(t, err)

	_, err = w.fleet.Rekey("operator")
	require.NoError(t, err)
	_, err = watch.Recv()
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the stream has outlasted the revocation")
	w.waitForError(pki.ErrRevoked.Error(), func() error { return oldOperator.CheckMembers(t.Context()) })
	require.ErrorContains(t, w.fetchURL(oldFiles, healthURL), "bad certificate")
	w.retryUntilSuccess(func() error {
		return errors.Join(operator.CheckMembers(t.Context()), w.fetchURL(settings.Witness.TLS, healthURL))
	})
}

// Member 0 keeps running with its old key and without the list, as a stolen server would.
func TestRevokedMemberIsCutOffUntilItHasItsNewKey(t *testing.T) {
	w := startWitness(t, 3)
	settings, ownFiles := w.createPair("pair1"), w.members[0].TLS
	w.retryUntilSuccess(w.checkMembers)
	w.stops[0]()
	w.members[0].TLS = w.copyCredentials(ownFiles)
	w.startMember(0)
	w.retryUntilSuccess(w.checkMembers)
	uninformed := w.dial(config.WitnessClient{Endpoints: settings.Endpoints[:1], TLS: w.copyCredentials(settings.TLS)}, "pair1")
	informed := w.dial(config.WitnessClient{Endpoints: settings.Endpoints[:1], TLS: settings.TLS}, "pair1")
	w.swap(uninformed, membership.Record{}, firstRecord)
	w.read(informed)

	_, err := w.fleet.Rekey(w.members[0].Name)
	require.NoError(t, err)
	informed.Reconnect()
	w.waitForError(pki.ErrRevoked.Error(), func() error { _, err := informed.Read(); return err })
	membersURL := "https://" + w.members[1].GetOwnMember().PeerAddress + "/members"
	w.waitForError("401", func() error { return w.fetchURL(w.members[0].TLS, membersURL) })
	for index := 1; index < 3; index++ {
		w.stops[index]()
		w.startMember(index)
	}
	second := membership.Record{Term: 2}
	require.Equal(t, second, w.swap(w.dial(settings, "pair1"), firstRecord, second).Record)
	// A read of the member's own database shows what Raft has sent it.
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		require.Contains(t, w.readLocally(w.members[0], "/twindisk/pairs/pair1/state/record"), `"term":1,`)
	}

	w.stops[0]()
	w.members[0].TLS = ownFiles
	w.startMember(0)
	require.Equal(t, second, w.read(informed).Record)
	_, err = w.fleet.Renew(time.Hour)
	require.NoError(t, err)
	w.stops[1]()
	w.startMember(1)
	w.retryUntilSuccess(w.checkMembers)
}

func (w *testWitness) readLocally(member *config.Witness, key string) string {
	settings, err := config.LoadFleet(w.fleet.OperatorConfigPath())
	require.NoError(w, err)
	connection := w.connect(member.GetOwnMember().ClientAddress, w.copyCredentials(settings.Witness.TLS))
	defer connection.Close()
	response, err := pb.NewKVClient(connection).Range(w.Context(), &pb.RangeRequest{Key: []byte(key), Serializable: true})
	require.NoError(w, err)
	require.Len(w, response.Kvs, 1)
	return string(response.Kvs[0].Value)
}
