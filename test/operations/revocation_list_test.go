package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/pki"
	"twindisk/test/pairtest"
)

func TestTruncatedRevocationListIsAProblem(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20, pairtest.DelayTakeover)
	path := filepath.Join(filepath.Dir(p.LoadConfig(pairtest.B).TLS.CA), pki.RevocationFileName)
	hasProblem := func() bool {
		return strings.Contains(strings.Join(p.GetStatus(pairtest.B).Problems, "\n"), "line 1 of "+path)
	}
	require.NoError(t, os.WriteFile(path, []byte("12ab"), 0o600))
	p.WaitUntil("the status names the invalid line", hasProblem)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.Repeat("12ab", 16)+"\r\n"), 0o600))
	p.WaitUntil("the problem has ended", func() bool { return !hasProblem() })
}
