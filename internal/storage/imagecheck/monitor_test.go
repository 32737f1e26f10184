package imagecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

func TestOnlyMatchingTokenAtSamePositionSparesCheck(t *testing.T) {
	for name, test := range map[string]struct {
		openedToken string
		stored      CleanStop
		isUnchecked bool
	}{
		"unchanged":      {"token", CleanStop{ChangeToken: "token", Position: 5}, false},
		"changed":        {"other", CleanStop{ChangeToken: "token", Position: 5}, true},
		"later position": {"token", CleanStop{ChangeToken: "token", Position: 4}, true},
		"no tokens":      {"", CleanStop{ChangeToken: "", Position: 5}, true},
	} {
		m := Monitor{Opened: store.Info{ChangeToken: test.openedToken}}
		m.NoteLoaded(test.stored, 5)
		require.Equal(t, test.isUnchecked, m.IsUncheckedAtOpen(), name)
	}
}

func TestOnlyUnexplainedMismatchIsAnnounced(t *testing.T) {
	for name, test := range map[string]struct {
		found       recovery.Copy
		isAnnounced bool
	}{
		"mismatch":          {recovery.Copy{Stored: 1}, true},
		"dirty":             {recovery.Copy{Stored: 1, Sets: blockset.Dirty}, true},
		"applied write":     {recovery.Copy{Stored: 1, Versions: []recovery.Version{{Outcome: recovery.Applied}}}, true},
		"interrupted write": {recovery.Copy{Stored: 1, Versions: []recovery.Version{{Outcome: recovery.Uncertain}}}, false},
		"rejected":          {recovery.Copy{Stored: 1, Sets: blockset.Rejected}, false},
		"unreadable":        {recovery.Copy{Stored: 1, IsUnreadable: true}, false},
		"no checksum":       {recovery.Copy{Stored: checksum.Unknown}, false},
	} {
		isAnnounced := false
		m := Monitor{OnMismatch: func(rangeset.Range) { isAnnounced = true }}
		m.NoteExamined(rangeset.Range{Count: 1}, []recovery.Copy{test.found})
		require.Equal(t, test.isAnnounced, isAnnounced, name)
	}
}
