package imagecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

func TestOnlyMatchingTokenAtSamePositionSparesCheck(t *testing.T) {
	for name, test := range map[string]struct {
		openedToken string
		stored      volumestate.CleanStop
		isUnchecked bool
	}{
		"unchanged":      {"token", volumestate.CleanStop{ChangeToken: "token", Position: 5}, false},
		"changed":        {"other", volumestate.CleanStop{ChangeToken: "token", Position: 5}, true},
		"later position": {"token", volumestate.CleanStop{ChangeToken: "token", Position: 4}, true},
		"no tokens":      {"", volumestate.CleanStop{ChangeToken: "", Position: 5}, true},
	} {
		m := Monitor{Opened: store.Info{ChangeToken: test.openedToken}}
		require.Equal(t, test.isUnchecked, m.FindUnchecked(test.stored, 5, rangeset.Range{Count: 8}).Count > 0, name)
	}
}

func TestOnlyUnexplainedMismatchIsAnnounced(t *testing.T) {
	for name, test := range map[string]struct {
		found       replica.Copy
		isAnnounced bool
	}{
		"mismatch":          {replica.Copy{Stored: 1}, true},
		"dirty":             {replica.Copy{Stored: 1, IsDirty: true}, true},
		"interrupted write": {replica.Copy{Stored: 1, OpenPosition: 1}, false},
		"rejected":          {replica.Copy{Stored: 1, IsBad: true}, false},
		"unreadable":        {replica.Copy{Stored: 1, IsUnreadable: true}, false},
		"no checksum":       {replica.Copy{Stored: checksum.Unknown}, false},
	} {
		isAnnounced := false
		m := Monitor{OnMismatch: func(rangeset.Range) { isAnnounced = true }}
		m.NoteExamined(rangeset.Range{Count: 1}, []replica.Copy{test.found})
		require.Equal(t, test.isAnnounced, isAnnounced, name)
	}
}
