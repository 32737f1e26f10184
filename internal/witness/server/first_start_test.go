package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstStartIgnoresTokenOfMemberThatWasEmptiedSince(t *testing.T) {
	w := startWitness(t, 3)
	w.stopAllMembers()
	getTokenPath := func(index int) string { return filepath.Join(w.members[index].DataDirectory, "etcd", "cluster-token") }
	startEmpty := func(index int, token string) {
		require.NoError(t, os.RemoveAll(w.members[index].DataDirectory))
		require.NoError(t, os.MkdirAll(filepath.Dir(getTokenPath(index)), 0o700))
		require.NoError(t, os.WriteFile(getTokenPath(index), []byte(token), 0o600))
		w.startMember(index)
	}
	const answerTime = time.Second // If a member needs longer to fetch an answer, the test passes without showing anything.
	startEmpty(0, "1")
	startEmpty(2, "4")
	time.Sleep(answerTime)
	w.stops[0]()
	startEmpty(1, "3")
	time.Sleep(answerTime)
	startEmpty(0, "2")
	w.waitForSharedIncarnation(w.createPair("pair1"))
	for index := range w.members {
		token, err := os.ReadFile(getTokenPath(index))
		require.NoError(t, err)
		require.Equal(t, "2", string(token))
	}
}
