package nbd

import (
	"encoding/binary"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// greet returns a connection that negotiates with structured replies.
func (f *fixture) greet(t *testing.T) net.Conn {
	conn := f.dial(t)
	send(t, conn, encode(uint32(handshakeFixedNewstyle)))
	receive(t, conn, 18)
	require.EqualValues(t, replyAck, sendOption(t, conn, optionStructuredReply))
	return conn
}

// sendOption returns the type of the option's last reply.
func sendOption(t *testing.T, conn net.Conn, option uint32, values ...any) int {
	send(t, conn, encodeOption(option, values...))
	for {
		header := receive(t, conn, 20)
		receive(t, conn, int(binary.BigEndian.Uint32(header[16:])))
		if kind := int(binary.BigEndian.Uint32(header[12:])); kind != replyInfo && kind != replyMetaContext {
			return kind
		}
	}
}

func requestAllocationContext(t *testing.T, conn net.Conn, option uint32, name string) int {
	return sendOption(t, conn, option, uint32(len(name)), name, uint32(1), uint32(len(allocationContext)), allocationContext)
}

func TestRefusalTellsAMissingExportFromAForbiddenOne(t *testing.T) {
	conn := newFixture(t).greet(t)
	for name, expected := range map[string]int{"vm": replyAck, "missing": replyErrUnknown, "other": replyErrPolicy} {
		require.Equal(t, expected, sendOption(t, conn, optionInfo, uint32(len(name)), name, uint16(0)), name)
		require.Equal(t, expected, requestAllocationContext(t, conn, optionListMetaContext, name), name)
		require.Equal(t, expected, requestAllocationContext(t, conn, optionSetMetaContext, name), name)
	}
}

// The node recognizes a QEMU behind a proxy by that request, and QEMU carries on after its refusal.
func TestRefusedContextRequestStillIdentifiesTheClient(t *testing.T) {
	f := newFixture(t)
	conn := f.greet(t)
	f.isMissing.Store(true)
	require.Equal(t, replyErrUnknown, requestAllocationContext(t, conn, optionSetMetaContext, "vm"))
	f.isMissing.Store(false)
	require.Equal(t, replyAck, sendOption(t, conn, optionGo, uint32(2), "vm", uint16(0)))
	require.True(t, f.hasAllocationRequest.Load())

	send(t, conn, encodeRequest(commandBlockStatus, 0, 0, 4096))
	require.EqualValues(t, errorInvalid, binary.BigEndian.Uint32(receive(t, conn, 24)[20:]), "no context is selected")
}

func TestReadOnlyExportOffersNoWriteCommand(t *testing.T) {
	f := newFixture(t)
	for isReadOnly, expected := range map[bool]string{false: "true", true: "false"} {
		f.isReadOnly.Store(isReadOnly)
		output := runTool(t, "nbdinfo", "--no-content", "nbd+unix:///vm?socket="+f.path)
		for _, flag := range []string{"can_trim", "can_zero", "can_fua"} {
			require.Contains(t, output, flag+": "+expected)
		}
	}
}
