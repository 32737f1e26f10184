package rpc

import (
	"encoding/json"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestRejectedCallAdvisesARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "control.sock")
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	server := http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	_, err = NewClient(path).StartVM(t.Context(), "web")
	require.ErrorContains(t, err, "restart")
}

func TestRepairOmitsTheOptionThatAnEarlierNodeRejects(t *testing.T) {
	request, err := json.Marshal(admin.RepairSpec{})
	require.NoError(t, err)
	require.NotContains(t, string(request), "overwrites_unreadable")
}
