package server_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/config"
	"twindisk/internal/witness/server"
)

// damageDatabase changes the last byte of each occurrence of pattern in the database of a member.
func (w *testWitness) damageDatabase(index int, pattern string) {
	path := filepath.Join(w.members[index].DataDirectory, "etcd/member/snap/db")
	var content []byte
	require.Eventually(w, func() bool { // etcd commits its database in the background.
		content, _ = os.ReadFile(path)
		return bytes.Contains(content, []byte(pattern))
	}, testTimeout, 10*time.Millisecond)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(w, err)
	defer file.Close()
	for offset := range content {
		if bytes.HasSuffix(content[:offset+1], []byte(pattern)) {
			_, err := file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			require.NoError(w, err)
		}
	}
}

func TestDamagedMemberIsNamedAndSkipped(t *testing.T) {
	for name, pattern := range map[string]string{"value": `"term":17`, "key": "pair1/state/rec"} {
		t.Run(name, func(t *testing.T) {
			w := startWitness(t, 3)
			settings, record := w.createPair("pair1"), membership.Record{Term: 17, Degraded: true}
			w.waitForSharedIncarnation(settings)
			require.Equal(t, record, w.swap(w.dial(settings, "pair1"), membership.Record{}, record).Record)

			damaged := w.dial(config.WitnessClient{Endpoints: settings.Endpoints[:1], TLS: settings.TLS}, "pair1")
			require.Equal(t, record, w.read(damaged).Record)
			w.damageDatabase(0, pattern)
			require.EventuallyWithT(t, func(t *assert.CollectT) { // The member's read buffer may still hold the value.
				_, err := damaged.Read()
				assert.ErrorContains(t, err, settings.ListAddresses()[0])
				assert.ErrorContains(t, err, "pair1/state/re")
			}, testTimeout, 50*time.Millisecond)
			for range 12 { // Each client starts with a random member.
				require.Equal(t, record, w.read(w.dial(settings, "pair1")).Record)
			}
		})
	}
}

func TestMemberWithDamagedKeyDoesNotStart(t *testing.T) {
	w := startWitness(t, 1)
	client, record := w.dial(w.createPair("pair1"), "pair1"), membership.Record{Term: 17, Degraded: true}
	require.Equal(t, record, w.swap(client, membership.Record{}, record).Record)
	w.stops[0]()
	w.damageDatabase(0, "/twindisk/pairs/pair1") // That is another valid name.
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, server.Run(ctx, w.members[0]), `the data_directory of a single one: decode "/twindisk/pairs/pair0/state/record"`)
}
