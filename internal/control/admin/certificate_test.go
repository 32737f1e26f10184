package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateBecomesAWarningAndThenAProblem(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	var status Status
	status.AddCertificates([]Certificate{
		{Name: "A", ExpiresAt: now.AddDate(0, 0, 31)}, {Name: "B", ExpiresAt: now.AddDate(0, 0, 29)},
		{Name: "C", ExpiresAt: now.AddDate(0, 0, 6)}, {Name: "D", ExpiresAt: now.Add(-time.Second)}, {Name: "E", Error: "no such file"},
	}, now)
	require.Len(t, status.Certificates, 5)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "of B expires on 2030-01-30")
	require.Len(t, status.Problems, 3)
	for index, expected := range []string{"of C expires on 2030-01-07", "of D expired on 2029-12-31", "of E is unreadable: no such file"} {
		require.Contains(t, status.Problems[index], expected)
	}
}
