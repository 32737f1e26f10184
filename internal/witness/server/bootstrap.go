package server

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"twindisk/internal/config"
)

// memberListPath is where etcd lists its members on the peer port.
const memberListPath = "/members"

// chooseClusterState decides how a member with an empty data directory starts.
// It waits for an answer from every other member: a member that lost its disk
// must not vote again under its old identity, and only the others can tell that
// case from a first start. Meanwhile port answers them with an empty member list.
func chooseClusterState(ctx context.Context, settings *config.Witness, port *peerPort) (string, error) {
	own := settings.GetOwnMember()
	state := embed.ClusterStateFlagNew
	for _, other := range settings.Members {
		if other == own {
			continue
		}
		members, err := waitForMemberList(ctx, port, other)
		if err != nil {
			return "", err
		}
		for _, member := range members {
			if !slices.Contains(member.PeerURLs, "https://"+own.PeerAddress) {
				continue
			}
			if len(member.ClientURLs) > 0 {
				return "", fmt.Errorf("data_directory %s is empty, but member %q has run before: run `twindisk fleet replace-member %s`, then start it again",
					settings.DataDirectory, own.Name, own.PeerAddress)
			}
			// Only a member added to a running cluster has no name yet.
			if member.Name == "" {
				state = embed.ClusterStateFlagExisting
			}
		}
	}
	return state, nil
}

func waitForMemberList(ctx context.Context, port *peerPort, other config.Member) ([]membership.Member, error) {
	for attempt := 0; ; attempt++ {
		members, err := fetchMemberList(ctx, port, other.PeerAddress)
		if err == nil {
			return members, nil
		}
		if attempt%50 == 0 {
			slog.Info("the first start waits for every other witness member", "member", other.Name, "error", err)
		}
		if err := waitForRetry(ctx); err != nil {
			return nil, err
		}
	}
}

func fetchMemberList(ctx context.Context, port *peerPort, peerAddress string) (members []membership.Member, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	err = port.callMember(ctx, peerAddress, memberListPath, nil, &members)
	return members, err
}

func waitForRetry(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(200 * time.Millisecond):
		return nil
	}
}
