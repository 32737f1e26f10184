package vmstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"
	"github.com/stretchr/testify/require"
)

const authenticationLines = "\x00AUTH EXTERNAL 30\r\nBEGIN\r\n"

func encodeCall(t testing.TB, order binary.ByteOrder, member string, arguments ...any) []byte {
	message := dbus.Message{Type: dbus.TypeMethodCall, Body: arguments, Headers: map[dbus.HeaderField]dbus.Variant{
		dbus.FieldPath: dbus.MakeVariant(dbus.ObjectPath("/org/qemu/VMState1")), dbus.FieldMember: dbus.MakeVariant(member),
		dbus.FieldUnixFDs: dbus.MakeVariant(uint32(0)),
	}}
	if len(arguments) > 0 {
		message.Headers[dbus.FieldSignature] = dbus.MakeVariant(dbus.SignatureOf(arguments...))
	}
	var encoded bytes.Buffer
	require.NoError(t, message.EncodeTo(&encoded, order))
	order.PutUint32(encoded.Bytes()[serialOffset:], 7)
	return encoded.Bytes()
}

func (f *fixture) dial(input ...[]byte) net.Conn {
	conn, err := net.Dial("unix", f.path)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = conn.Write(slices.Concat(input...))
	require.NoError(f.t, err)
	return conn
}

func requireClosed(t *testing.T, conn net.Conn) {
	_, err := io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestInvalidCallGetsAnErrorReply(t *testing.T) {
	f := newFixture(t)
	conn := f.dial([]byte(authenticationLines))
	_, err := readLine(conn)
	require.NoError(t, err)
	for expected, request := range map[string][]byte{
		"the limit is 8192":   encodeCall(t, binary.LittleEndian, "Load", make([]byte, MaxPayloadSize+1)),
		`the signature "s"`:   encodeCall(t, binary.LittleEndian, "Load", "text"),
		`the signature ""`:    encodeCall(t, binary.LittleEndian, "Load"),
		`the signature "ayy"`: encodeCall(t, binary.LittleEndian, "Load", []byte{1}, byte(1)),
		"is not supported":    encodeCall(t, binary.BigEndian, "RequestName"),
	} {
		_, err := conn.Write(request)
		require.NoError(t, err)
		reply, err := dbus.DecodeMessage(conn)
		require.NoError(t, err)
		require.Equal(t, dbus.TypeError, reply.Type)
		require.Contains(t, reply.Body[0], expected)
	}
	_, err = conn.Write(encodeCall(t, binary.BigEndian, "Load", []byte("payload")))
	require.NoError(t, err)
	f.requireCalls(os.Getpid(), "Connect", "Load")
	f.requirePayloadLoaded()
}

func TestInvalidMessageClosesTheConnection(t *testing.T) {
	f := newFixture(t)
	for offset, value := range map[int]byte{0: 'x', 1: byte(dbus.TypeSignal), 3: 2, 7: 0xff, serialOffset: 0, 15: 0xff, 18: 'v'} {
		request := encodeCall(t, binary.LittleEndian, "Save")
		request[offset] = value
		requireClosed(t, f.dial([]byte(authenticationLines), request))
		f.requireCalls(os.Getpid(), "Connect", "Disconnect")
	}
	requireClosed(t, f.dial(bytes.Repeat([]byte("AUTH\r\n"), maxAuthenticationBytes)))
	requireClosed(t, f.dial(make([]byte, maxAuthenticationBytes)))
	require.Empty(t, f.calls)
	require.Empty(t, f.store.ListNames())
}

func TestClientThatReadsNoRepliesIsDisconnected(t *testing.T) {
	f := newFixture(t)
	conn := f.dial([]byte(authenticationLines))
	for request, err := encodeCall(t, binary.LittleEndian, "Hello"), error(nil); err == nil; {
		_, err = conn.Write(request)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	f.requireCalls(os.Getpid(), "Connect", "Disconnect")
}

func TestSecondConnectionOfAProcessReplacesTheFirst(t *testing.T) {
	f := newFixture(t)
	f.blockMethod("Save")
	first := f.dial([]byte(authenticationLines), encodeCall(t, binary.LittleEndian, "Save"))
	f.requireCalls(os.Getpid(), "Connect", "Save")
	f.dial([]byte(authenticationLines))
	f.requireCalls(os.Getpid(), "Disconnect", "Connect")
	requireClosed(t, first)
}

func TestConnectionsOfOneUserExcludeNoOther(t *testing.T) {
	var clients clientSet
	var latest *connection
	addConnection := func(pid, userID int) error {
		added := &connection{pid: pid, userID: userID}
		_, err := clients.addConnection(added)
		if err == nil {
			latest = added
		}
		return err
	}
	require.ErrorContains(t, addConnection(0, 1), "PID namespace")
	for userID := range maxConnections / maxUserConnections {
		for index := range maxUserConnections {
			require.NoError(t, addConnection(1+index, userID))
		}
		require.ErrorContains(t, addConnection(1, userID), "the limits are")
	}
	require.Error(t, addConnection(1, 1000))
	clients.removeConnection(latest)
	require.NoError(t, addConnection(1, 1000))
}

func FuzzReadCall(f *testing.F) {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		f.Add(encodeCall(f, order, "Load", []byte("payload")), "text")
		f.Add(encodeCall(f, order, "Hello"), "\x00\xff")
	}
	f.Fuzz(func(t *testing.T, input []byte, errorText string) {
		request, err := readCall(bytes.NewReader(input))
		if err != nil {
			return
		}
		if payload, err := request.decodePayload(); err == nil {
			require.LessOrEqual(t, len(payload), MaxPayloadSize)
			require.True(t, bytes.Contains(input, payload))
		}
		encoded, err := request.encodeReply(nil, errors.New(errorText))
		require.NoError(t, err)
		if encoded != nil {
			reply, err := dbus.DecodeMessage(bytes.NewReader(encoded))
			require.NoError(t, err)
			require.Equal(t, request.serial, reply.Headers[dbus.FieldReplySerial].Value())
		}
	})
}

// FuzzDecodeValidCall compares the decoder with the encoder of godbus.
func FuzzDecodeValidCall(f *testing.F) {
	f.Add(uint8(3), []byte("payload"), true)
	f.Fuzz(func(t *testing.T, nameLength uint8, payload []byte, isBigEndian bool) {
		order := map[bool]binary.ByteOrder{false: binary.LittleEndian, true: binary.BigEndian}[isBigEndian]
		member, payload := strings.Repeat("m", max(1, int(nameLength))), payload[:min(len(payload), MaxPayloadSize)]
		input := bytes.NewReader(append(encodeCall(t, order, member, payload), "next"...))
		request, err := readCall(input)
		require.NoError(t, err)
		require.Equal(t, member, request.member)
		require.Equal(t, len("next"), input.Len())
		actual, err := request.decodePayload()
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, actual))
	})
}

func FuzzAuthenticate(f *testing.F) {
	f.Add([]byte("\x00AUTH\r\nAUTH EXTERNAL\r\nDATA\r\nNEGOTIATE_UNIX_FD\r\nBEGIN\r\nl"))
	f.Fuzz(func(t *testing.T, content []byte) {
		input := bytes.NewReader(content)
		err := authenticate(struct {
			io.Reader
			io.Writer
		}{input, io.Discard})
		consumed := content[:len(content)-input.Len()]
		require.LessOrEqual(t, len(consumed), maxAuthenticationBytes)
		if err == nil {
			require.Regexp(t, "BEGIN[\x00\r]*\n$", string(consumed))
		}
	})
}
