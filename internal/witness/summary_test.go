package witness

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestSummaryHasWholeTextsUpToItsLimit(t *testing.T) {
	text := strings.Repeat("é", 500)
	status := admin.Status{Problems: []string{text, "second"}, Warnings: []string{text, text, text, text, text, text}}
	summary := summarizeStatus(status, time.Now())
	require.Equal(t, status.Problems, summary.Problems)
	require.Equal(t, status.Warnings[:4], summary.Warnings[:4])
	require.Len(t, summary.Warnings, 5)
	require.Contains(t, summary.Warnings[4], "the rest of this text, and 1 more")
}
