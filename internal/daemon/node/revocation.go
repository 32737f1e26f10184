package node

import (
	"context"
	"errors"
	"time"

	"twindisk/internal/platform/pki"
)

// revocationCheckInterval is how often the list of revoked keys is read.
const revocationCheckInterval = time.Second

var errKeyRevoked = errors.New("a key was revoked, so the peer must authenticate again")

// watchRevocations ends the connections to the peer and the witness whenever list grows, until ctx ends. Each handshake checks the list itself.
func (n *node) watchRevocations(ctx context.Context, list *pki.RevocationList) {
	var lastErr error
	for keyCount := list.CountKeys(); awaitTick(ctx, revocationCheckInterval); {
		err := list.Reload()
		if err != nil && lastErr == nil {
			n.logger.Error("cannot read the list of revoked keys", "error", err)
		}
		if lastErr = err; list.CountKeys() > keyCount {
			keyCount = list.CountKeys()
			n.service.pair.Post(func() { n.service.pair.DisconnectPeer(errKeyRevoked) })
			n.witness.Reconnect()
			n.logger.Warn("the list of revoked keys has grown", "key_count", keyCount)
		}
	}
}
