package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"twindisk/internal/base/delay"
	"twindisk/internal/witness/setup"
)

// memberListPath is where etcd lists its members on the peer port.
const memberListPath = "/members"

// bootstrapAnswer is what another member tells one with an empty data directory.
type bootstrapAnswer struct {
	// members is empty unless the member has started etcd.
	members []membership.Member
	token   string
}

// prepareFirstStart completes etcdConfig for a member with an empty data directory.
// It waits for an answer from every other member: a member that lost its disk
// must not vote again under its old identity, and only the others can tell that
// case from a first start. Meanwhile port answers them with an empty member list.
func prepareFirstStart(ctx context.Context, settings *setup.Server, port *peerPort, identity *clusterIdentity, etcdConfig *embed.Config) error {
	own := settings.GetOwnMember()
	answers, err := waitForBootstrapAnswers(ctx, settings, port, func(answer bootstrapAnswer) error {
		for _, member := range answer.members {
			if !slices.Contains(member.PeerURLs, "https://"+own.PeerAddress) {
				continue
			}
			if len(member.ClientURLs) > 0 {
				return fmt.Errorf("data_directory %s is empty, but member %q has run before: run `twindisk fleet replace-member %s`, then start it again",
					settings.DataDirectory, own.Name, own.PeerAddress)
			}
			// Only a member added to a running cluster has no name yet.
			if member.Name == "" {
				etcdConfig.ClusterState = embed.ClusterStateFlagExisting
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	token, err := identity.chooseToken(answers)
	if err != nil {
		return fmt.Errorf("use data_directory: %w", err)
	}
	etcdConfig.InitialClusterToken = cmp.Or(token, etcdConfig.InitialClusterToken)
	return nil
}

// waitForBootstrapAnswers returns the answers of one pass over the other members. An earlier answer may be that of a member which has been emptied since.
func waitForBootstrapAnswers(ctx context.Context, settings *setup.Server, port *peerPort, check func(bootstrapAnswer) error) ([]bootstrapAnswer, error) {
	others := slices.DeleteFunc(slices.Clone(settings.Members), func(member setup.Member) bool { return member == settings.GetOwnMember() })
	for attempt := 0; ; attempt++ {
		var answers []bootstrapAnswer
		for _, other := range others {
			answer, err := fetchBootstrapAnswer(ctx, port, other.PeerAddress)
			if err != nil {
				if attempt%50 == 0 {
					slog.Info("the first start waits for every other witness member", "member", other.Name, "error", err)
				}
				break
			}
			if err := check(answer); err != nil {
				return nil, err
			}
			answers = append(answers, answer)
		}
		if len(answers) == len(others) {
			return answers, nil
		}
		if err := waitForRetry(ctx); err != nil {
			return nil, err
		}
	}
}

// fetchBootstrapAnswer reads the token last, so that it is final if the member has started etcd.
func fetchBootstrapAnswer(ctx context.Context, port *peerPort, peerAddress string) (answer bootstrapAnswer, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := port.callMember(ctx, peerAddress, memberListPath, nil, &answer.members); err != nil {
		return answer, err
	}
	err = port.callMember(ctx, peerAddress, clusterTokenPath, nil, &answer.token)
	// A member of an earlier release lacks the path, and answers like etcd, or refuses it until etcd has started.
	if errors.Is(err, statusError(http.StatusNotFound)) || errors.Is(err, statusError(http.StatusServiceUnavailable)) {
		return answer, nil
	}
	return answer, err
}

func waitForRetry(ctx context.Context) error {
	delay.Sleep(ctx, 200*time.Millisecond)
	return ctx.Err()
}
