package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
	"twindisk/internal/storage/imagecheck"
)

func TestMediumOfEarlierBootIsExplainedWithoutTheLog(t *testing.T) {
	recorded := store.Info{IsDevice: true, Identity: "wwid:1", Medium: "boot:first,node:1,sequence:1"}
	for medium, expected := range map[string]imagecheck.Change{
		"boot:first,node:1,sequence:2":  imagecheck.OtherMedium,
		"boot:second,node:1,sequence:1": imagecheck.OtherBoot,
	} {
		current := recorded
		current.Medium = medium
		check := imageCheck{Image: Image{Info: current, IsNamed: true, exists: true}, recordedIdentity: recorded.FormatStoredIdentity()}
		require.Equal(t, expected, check.getChange(), medium)
	}
}
