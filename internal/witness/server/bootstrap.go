package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"twindisk/internal/config"
)

// chooseClusterState decides how a member with an empty data directory starts.
// It waits for an answer from every other member: a member that lost its disk
// must not vote again under its old identity, and only the others can tell that
// case from a first start. Meanwhile it answers them with an empty member list.
func chooseClusterState(ctx context.Context, settings *config.Witness, peerTLS transport.TLSInfo) (string, error) {
	own := settings.GetOwnMember()
	serverTLS, err := peerTLS.ServerConfig()
	if err != nil {
		return "", err
	}
	serverTLS.NextProtos = nil
	clientTLS, err := peerTLS.ClientConfig()
	if err != nil {
		return "", err
	}
	listener, err := tls.Listen("tcp", settings.GetListenAddress(own.PeerAddress), serverTLS)
	if err != nil {
		return "", err
	}
	defer listener.Close()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /members", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "[]") })
	responder := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	go func() { _ = responder.Serve(listener) }()
	defer responder.Close()

	client := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}
	state := embed.ClusterStateFlagNew
	for _, other := range settings.Members {
		if other == own {
			continue
		}
		members, err := waitForMemberList(ctx, client, other)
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

func waitForMemberList(ctx context.Context, client *http.Client, other config.Member) ([]membership.Member, error) {
	for attempt := 0; ; attempt++ {
		members, err := fetchMemberList(client, other.PeerAddress)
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

func fetchMemberList(client *http.Client, peerAddress string) (members []membership.Member, err error) {
	response, err := client.Get("https://" + peerAddress + "/members")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&members)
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
