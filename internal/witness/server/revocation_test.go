package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
)

// createMembers returns three members without etcd. Each answers the others once its serve function runs.
func createMembers(t *testing.T) (members []*incarnation, serveFunctions []func()) {
	fleet := provision.Fleet(t.TempDir())
	addresses, err := cluster.ChooseAddresses(3)
	require.NoError(t, err)
	require.NoError(t, fleet.CreateWitness(provision.WitnessOptions{Addresses: addresses, DataDirectory: "data", RunDirectory: "."}))
	for _, name := range fleet.ListMembers() {
		settings, err := config.LoadWitness(fleet.WitnessConfigPath(name))
		require.NoError(t, err)
		port, serve, err := listenWithoutEtcd(t, settings)
		require.NoError(t, err)
		t.Cleanup(port.close)
		members, serveFunctions = append(members, newIncarnation(settings, port, nil)), append(serveFunctions, serve)
	}
	return members, serveFunctions
}

// A barrier cannot commit without a second running member, so it would use up its timeout while sole nodes lose their leases.
func TestStartBesideUnresponsiveMemberAwaitsNoBarrier(t *testing.T) {
	t.Parallel()
	members, serveFunctions := createMembers(t)
	var barrierCount atomic.Int32
	members[1].memory.setRunning(func(ctx context.Context) error {
		barrierCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	})
	require.True(t, members[1].memory.adopt("id", members[1].memory.getState().Generation))
	go serveFunctions[1]()
	require.NoError(t, members[0].prepareStart(t.Context()))
	require.Empty(t, members[1].memory.getState().ID)
	require.Zero(t, barrierCount.Load())
}

// Member 1 is cut off while member 0 starts from a disk that may be a backup. Raft may then lose what only those two had.
func TestStartWithoutInheritanceInvalidatesIDOfUnreachableMember(t *testing.T) {
	t.Parallel()
	members, serveFunctions := createMembers(t)
	generation := members[2].memory.getState().Generation
	require.True(t, members[1].memory.adopt("id", members[1].memory.getState().Generation) && members[2].memory.adopt("id", generation))
	go serveFunctions[0]()
	go serveFunctions[2]()
	require.Eventually(t, func() bool { return members[1].isValid(t.Context(), "id") }, 10*setupTimeout, memberTimeout)

	require.NoError(t, members[0].prepareStart(t.Context()))
	go serveFunctions[1]()
	require.False(t, members[1].isValid(t.Context(), "id"))
	require.False(t, members[2].memory.adopt("id", generation), "a delayed adoption has undone the revocation")
}
