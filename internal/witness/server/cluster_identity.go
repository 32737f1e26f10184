package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"twindisk/internal/witness/setup"
)

// This file gives each first start of the witness its own etcd cluster ID. etcd derives that from the members' addresses and a token.
// With a constant token, Raft would join the log of a member from before an emptying to the unrelated new one.

// The paths on the peer port at which a member serves its token, and its cluster ID.
const clusterTokenPath, clusterIDPath = "/twindisk/cluster/token", "/twindisk/cluster/id"

// clusterIdentity is this member's token and cluster ID. An empty token stands for etcd's default, which earlier releases use.
type clusterIdentity struct {
	settings *setup.Server
	port     *peerPort
	// tokenPath holds this member's proposal until the first start has chosen a token. It outlasts a restart, since others may have chosen it.
	tokenPath string
	// id is 0 until etcd has started.
	id atomic.Uint64
}

// newClusterIdentity proposes a random token if the member is empty, and registers the handlers.
func newClusterIdentity(settings *setup.Server, port *peerPort, etcdDirectory string) (*clusterIdentity, error) {
	c := &clusterIdentity{settings: settings, port: port, tokenPath: filepath.Join(etcdDirectory, "cluster-token")}
	if _, err := os.Stat(c.tokenPath); port.isEmpty && errors.Is(err, fs.ErrNotExist) {
		if err := c.storeToken(rand.Text()); err != nil {
			return nil, err
		}
	}
	port.HandleFunc("GET "+clusterTokenPath, func(writer http.ResponseWriter, _ *http.Request) {
		if token, err := c.loadToken(); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		} else {
			_ = json.NewEncoder(writer).Encode(token) // The caller repeats a request whose response is lost.
		}
	})
	port.HandleFunc("GET "+clusterIDPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(c.id.Load()) // Likewise.
	})
	return c, nil
}

func (c *clusterIdentity) loadToken() (string, error) {
	token, err := os.ReadFile(c.tokenPath)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(token), err
}

func (c *clusterIdentity) storeToken(token string) error {
	directory := filepath.Dir(c.tokenPath)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(c.tokenPath, []byte(token), 0o600, renameio.WithTempDir(directory))
}

// chooseToken stores and returns the token of a member that has started etcd, or else the lowest proposal. others holds every other member's answer.
func (c *clusterIdentity) chooseToken(others []bootstrapAnswer) (string, error) {
	token, err := c.loadToken()
	if err != nil {
		return "", err
	}
	for _, other := range others {
		if len(other.members) > 0 {
			token = other.token
			break
		}
		token = min(token, other.token)
	}
	return token, c.storeToken(token)
}

// waitUntilReady returns nil once server is ready. It fails if a quorum of the members has another cluster ID, since etcd would then wait forever.
func (c *clusterIdentity) waitUntilReady(ctx context.Context, server *etcdserver.EtcdServer) error {
	c.id.Store(uint64(server.Cluster().ID()))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isOutnumbered := make(chan struct{})
	go func() {
		for waitForRetry(ctx) == nil {
			if c.hasForeignQuorum(ctx) {
				close(isOutnumbered)
				return
			}
		}
	}()
	select {
	case <-server.ReadyNotify():
		return nil
	case <-server.StopNotify():
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	case <-isOutnumbered:
		return fmt.Errorf("data_directory %s belongs to another witness cluster than that of the other members, as after the witness was emptied: "+
			"empty it, run `twindisk fleet replace-member %s`, then start this member again", c.settings.DataDirectory, c.settings.GetOwnMember().PeerAddress)
	}
}

func (c *clusterIdentity) hasForeignQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	memberCounts := map[uint64]int{}
	for _, member := range c.settings.Members {
		var id uint64
		if member == c.settings.GetOwnMember() || c.port.callMember(ctx, member.PeerAddress, clusterIDPath, nil, &id) != nil || id == 0 || id == c.id.Load() {
			continue
		}
		if memberCounts[id]++; memberCounts[id] > len(c.settings.Members)/2 {
			return true
		}
	}
	return false
}
