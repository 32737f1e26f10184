package nbd

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestQueriesForOneExtentListLittleMoreThanTheVolume(t *testing.T) {
	const stride = 256 << 10
	f := newFixture(t)
	var listedBytes atomic.Int64
	f.device.SetHook(func(request *block.Request, complete func(error)) {
		if request.Op == block.OpExtents {
			listedBytes.Add(request.Length)
		}
		complete(nil)
	})
	conn := f.connect(t)
	for offset := uint64(0); offset < deviceSize; offset += stride {
		send(t, conn, encodeRequest(commandWrite, 0, offset, block.Size), generateData(block.Size))
		require.Zero(t, receiveErrorCode(t, conn))
	}
	require.NoError(t, conn.Close())

	output := runTool(t, "qemu-img", "map", "--output=json", "-f", "raw", "nbd+unix:///vm?socket="+f.path)
	require.Equal(t, deviceSize/stride, strings.Count(output, `"data": true`))
	require.Less(t, listedBytes.Load(), int64(32*deviceSize))
}
