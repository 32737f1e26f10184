package attach_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// TestClientsThatNeverReadLeaveOtherVolumesAlone asks for 31 GiB of replies on 4,000 connections. The node's pool is so small
// that the buffers of one volume would exhaust it.
func TestClientsThatNeverReadLeaveOtherVolumesAlone(t *testing.T) {
	t.Parallel()
	const volumeCount = 5
	p := pairtest.Start(t, volumeCount, 16<<20, func(node *config.Node) { node.BufferPoolSize = 4 << 20 })
	read := binary.BigEndian.AppendUint32(append([]byte("\x25\x60\x95\x13"), make([]byte, 20)...), 128<<10)
	for index := range 4000 {
		connection, err := net.Dial("unix", p.GetPath(nodeA, "nbd.sock"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "\x00\x00\x00\x03IHAVEOPT\x00\x00\x00\x01\x00\x00\x00\x04vm%02d%s", 1+index%(volumeCount-1), bytes.Repeat(read, 64))
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, connection, 18+10)
		require.NoError(t, err)
	}

	for seed := range uint64(20) {
		data := pairtest.GenerateData(seed, 1<<20)
		p.WriteVolume(nodeA, "vm00", 0, data)
		p.RequireContent(nodeA, "vm00", 0, data)
	}
	p.WaitUntil("a stalled client is disconnected", func() bool {
		return strings.Contains(pairtest.ReadText(p.GetPath(nodeA, "node.log")), "has stopped reading its replies")
	})
	status := pairtest.ReadText(fmt.Sprintf("/proc/%d/status", pairtest.ReadPID(t, p.GetPath(nodeA, "node.pid"))))
	peakKiB, err := strconv.Atoi(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(status)[1])
	require.NoError(t, err)
	t.Logf("peak resident memory: %d MiB", peakKiB>>10)
	require.Less(t, peakKiB, 384<<10)
}
