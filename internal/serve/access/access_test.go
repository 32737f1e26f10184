package access_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/access"
)

func TestPolicyAllows(t *testing.T) {
	const listedID, emptyListID, unlistedID = 70001, 70002, 70003
	const clientPID = 10
	policy := access.Policy{listedID: {"web", "data+1f2e3d4c"}, emptyListID: nil}
	for name, c := range map[string]struct {
		userID   int
		isVM     bool
		target   access.Target
		expected bool
	}{
		"listed volume":                 {listedID, false, access.Target{Names: []string{"web+00000001", "web"}}, true},
		"listed volume of another VM":   {listedID, true, access.Target{Names: []string{"web"}, VMPIDs: []int{11}}, true},
		"later volume of a listed name": {listedID, true, access.Target{Names: []string{"data+00000002"}}, false},
		"listed user, free volume":      {listedID, true, access.Target{Names: []string{"free"}}, false},
		"empty list, free volume":       {emptyListID, true, access.Target{Names: []string{"free"}}, false},
		"unlisted VM, free volume":      {unlistedID, true, access.Target{Names: []string{"free"}}, true},
		"unlisted tool, free volume":    {unlistedID, false, access.Target{Names: []string{"free"}}, false},
		"unlisted VM, listed volume":    {unlistedID, true, access.Target{Names: []string{"web"}}, false},
		"unlisted VM, another process":  {unlistedID, true, access.Target{Names: []string{"busy"}, VMPIDs: []int{11}}, false},
		"unlisted VM that reconnects":   {unlistedID, true, access.Target{Names: []string{"web"}, VMPIDs: []int{clientPID}}, true},
	} {
		client := access.Client{UserID: c.userID, PID: clientPID, IsVM: c.isVM}
		c.target.IsServed = true
		require.Equal(t, c.expected, policy.Allows(client, c.target), name)
	}
	require.False(t, policy.Allows(access.Client{UserID: unlistedID, IsVM: true}, access.Target{Names: []string{"unknown"}}))
}

func TestLoadPolicy(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{"1": "\ufeffweb\r\ndata\r\n", "2": "", "1.new": "other"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	policy, err := access.LoadPolicy(directory)
	require.NoError(t, err)
	require.Equal(t, access.Policy{1: {"web", "data"}, 2: {}}, policy)

	policy, err = access.LoadPolicy(filepath.Join(directory, "missing"))
	require.NoError(t, err)
	require.Empty(t, policy)

	require.NoError(t, os.Mkdir(filepath.Join(directory, "3"), 0o755))
	_, err = access.LoadPolicy(directory)
	require.ErrorContains(t, err, "user 3", "an unreadable list must not make its user unlisted")
}

func TestUserIsReadOnlyOnlyBesideAWriter(t *testing.T) {
	const readerID, otherID = 70001, 70002
	reader, target := []string{"data", "data:read-only"}, access.Target{Names: []string{"data+00000001", "data"}}
	require.True(t, access.Policy{readerID: reader, otherID: {"data+00000001"}}.IsReadOnly(readerID, target))
	for name, policy := range map[string]access.Policy{
		"no other user":         {readerID: reader},
		"another reader":        {readerID: reader, otherID: reader},
		"two writers":           {readerID: {"data"}, otherID: {"data"}},
		"a user with both":      {readerID: append(reader, "data"), otherID: {"data"}},
		"an unlisted volume":    {readerID: {"root"}, otherID: {"data"}},
		"another volume's mark": {readerID: {"data", "root", "root:read-only"}, otherID: {"data"}},
	} {
		require.False(t, policy.IsReadOnly(readerID, target), name)
	}
}
