package server_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// Raft redials a silent stream only if this timeout works. In etcd 3.7.4 it does not, and streams wait for TCP's backoff.
func TestTransportOfRaftEndsSilentStream(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	streams, err := transport.NewTimeoutTransport(transport.TLSInfo{}, testTimeout, 100*time.Millisecond, testTimeout)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, silent.URL, nil)
	require.NoError(t, err)
	_, err = streams.RoundTrip(request) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
