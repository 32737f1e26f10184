package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/attachment"
	"twindisk/internal/export"
)

func TestOnlyTheVMOfAnEarlierVolumeKeepsThePlainName(t *testing.T) {
	earlier, vm := export.Volume{PrecedesFormat4: true}, attachment.Client{IsHypervisor: true}
	require.NoError(t, checkPlainName(earlier, vm, false))
	require.Error(t, checkPlainName(earlier, vm, true))
	require.Error(t, checkPlainName(earlier, attachment.Client{}, false))
	require.Error(t, checkPlainName(export.Volume{}, vm, false))
}
