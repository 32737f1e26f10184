package nbd

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/rangeset"
	"twindisk/test/support/blocktest"
)

const deviceSize = 64 << 20

// fixture is a server with one export, "vm".
type fixture struct {
	*Server
	path       string
	loop       *eventloop.Loop
	device     *blocktest.MemoryDevice
	openCount  atomic.Int64
	isReadOnly atomic.Bool
	isMissing  atomic.Bool
	// isImmutable is Export.IsImmutable.
	isImmutable atomic.Bool
	// hasAllocationRequest describes the latest Open.
	hasAllocationRequest atomic.Bool
}

func (f *fixture) ListNames(int) []string { return []string{"vm"} }

func (f *fixture) LookUp(request OpenRequest) ([]string, error) {
	switch {
	case request.Name == "missing" || f.isMissing.Load():
		return nil, UnknownExportError("the volume does not exist")
	case request.Name != "vm":
		return nil, errors.New("this node is the secondary")
	}
	return []string{"monday"}, nil
}

func (f *fixture) Open(request OpenRequest) (Export, error) {
	if _, err := f.LookUp(request); err != nil {
		return Export{}, err
	}
	f.hasAllocationRequest.Store(request.HasAllocationContext)
	if !request.IsQuery {
		f.openCount.Add(1)
	}
	return Export{
		Loop: f.loop, Device: f.device, Size: deviceSize, Context: context.Background(), Bitmaps: map[string]*rangeset.Set{"monday": {}},
		IsWritable: func() bool { return !f.isReadOnly.Load() }, Release: func(bool) { f.openCount.Add(-1) },
		IsImmutable: f.isImmutable.Load(),
	}, nil
}

func newFixture(t testing.TB) *fixture {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	loop := group.NewLoop()
	f := &fixture{path: filepath.Join(t.TempDir(), "s"), loop: loop, device: blocktest.NewMemoryDevice(loop, deviceSize)}
	f.Server, err = Listen(f.path, f, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() {
		f.Close()
		f.requireNoLeak(t)
		loop.Close()
		group.Close()
	})
	return f
}

func (f *fixture) requireNoLeak(t testing.TB) {
	statistics := f.device.GetStatistics()
	require.Equal(t, []int{0, 0, 0}, []int{int(f.openCount.Load()), statistics.Admitted, statistics.Waiting})
}

func (f *fixture) dial(t testing.TB) *net.UnixConn {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: f.path})
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func encodeOption(option uint32, values ...any) []byte {
	data := encode(values...)
	return encode(uint64(magicOption), option, uint32(len(data)), data)
}

func encodeRequest(kind, flags uint16, offset uint64, length uint32) []byte {
	return encode(uint32(magicRequest), flags, kind, uint64(7), offset, length)
}

var simpleHandshake = encode(uint32(handshakeFixedNewstyle|handshakeNoZeroes), encodeOption(optionExportName, "vm"))

// connect returns a connection in the transmission phase, with simple replies.
func (f *fixture) connect(t testing.TB) *net.UnixConn {
	conn := f.dial(t)
	send(t, conn, simpleHandshake)
	receive(t, conn, 18+10)
	return conn
}

func send(t testing.TB, conn net.Conn, parts ...[]byte) {
	_, err := conn.Write(bytes.Join(parts, nil))
	require.NoError(t, err)
}

func receive(t testing.TB, conn net.Conn, length int) []byte {
	data := make([]byte, length)
	_, err := io.ReadFull(conn, data)
	require.NoError(t, err)
	return data
}

func receiveErrorCode(t testing.TB, conn net.Conn) int {
	reply := receive(t, conn, 16)
	require.EqualValues(t, magicSimpleReply, binary.BigEndian.Uint32(reply))
	return int(binary.BigEndian.Uint32(reply[4:]))
}

func generateData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func TestMaximumUnalignedPayloadWithOneBuffer(t *testing.T) {
	f := newFixture(t)
	f.device.SetBufferLimit(1)
	conn, data := f.connect(t), generateData(maxPayloadSize)
	send(t, conn, encodeRequest(commandWrite, flagFUA, 13, maxPayloadSize), data)
	require.Zero(t, receiveErrorCode(t, conn))
	send(t, conn, encodeRequest(commandRead, 0, 13, maxPayloadSize), encodeRequest(commandDisconnect, 0, 0, 0))
	require.Zero(t, receiveErrorCode(t, conn))
	actual, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, actual))
}

func TestErrorsKeepTheConnection(t *testing.T) {
	f := newFixture(t)
	f.device.SetHook(func(request *block.Request, complete func(error)) {
		complete(map[int64]error{1: block.ErrNoSpace, 2: block.ErrUnavailable}[request.Offset])
	})
	conn := f.connect(t)
	for index, test := range []struct {
		kind, flags uint16
		offset      uint64
		length      uint32
		expected    int
	}{
		{commandWrite, 0, deviceSize - 1, 200_000, errorNoSpace},
		{commandWrite, 0, 0, maxPayloadSize + 1, errorInvalid},
		{commandWrite, flagNoHole, 0, 1, errorInvalid},
		{commandWrite, 0, 1, 1 << 20, errorNoSpace},
		{commandWriteZeroes, 0, deviceSize, 1, errorNoSpace},
		{commandRead, 0, 1<<64 - 1, 2, errorInvalid},
		{commandRead, 0, 2, 1 << 20, errorIO},
		{commandRead, 0, 0, 0, 0},
		{commandTrim, 0, 1<<63 - 1, 2, errorInvalid},
		{commandBlockStatus, 0, 0, 1, errorInvalid},
		{99, 0, 0, 0, errorInvalid},
		{commandFlush, 0, 0, 0, 0},
	} {
		send(t, conn, encodeRequest(test.kind, test.flags, test.offset, test.length))
		if test.kind == commandWrite {
			send(t, conn, make([]byte, test.length))
		}
		require.Equal(t, test.expected, receiveErrorCode(t, conn), "case %d", index)
	}
}

func TestExportBecomesReadOnlyDuringAWrite(t *testing.T) {
	f := newFixture(t)
	conn, data := f.connect(t), generateData(3*block.MaxChunkSize)
	send(t, conn, encodeRequest(commandWrite, 0, 0, uint32(len(data))), data[:block.MaxChunkSize+100])
	require.Eventually(t, func() bool { return f.device.GetStatistics().Submitted[block.OpWrite] == 1 }, time.Minute, time.Millisecond)
	f.isReadOnly.Store(true)
	send(t, conn, data[block.MaxChunkSize+100:], encodeRequest(commandTrim, 0, 0, 4096), encodeRequest(commandWriteZeroes, 0, 0, 4096))
	for range 3 {
		require.Equal(t, errorPermission, receiveErrorCode(t, conn))
	}
	send(t, conn, encodeRequest(commandRead, 0, 0, uint32(len(data))))
	require.Zero(t, receiveErrorCode(t, conn))
	clear(data[block.MaxChunkSize:])
	require.True(t, bytes.Equal(data, receive(t, conn, len(data))))
	runTool(t, "nbdinfo", "--is", "read-only", "nbd+unix:///vm?socket="+f.path)
}

func TestStalledClientsDoNotKeepBuffers(t *testing.T) {
	f := newFixture(t)
	f.device.SetBufferLimit(1)
	data := generateData(8 << 20)
	f.device.WriteBytes(0, data)
	reader, writer, other := f.connect(t), f.connect(t), f.connect(t)
	send(t, writer, encodeRequest(commandWrite, 0, 16<<20, 8192), data[:100])
	require.Eventually(t, func() bool { return f.device.GetStatistics().Admitted == 1 }, time.Minute, time.Millisecond)
	send(t, reader, bytes.Repeat(encodeRequest(commandRead, 0, 0, block.MaxChunkSize), 64), encodeRequest(commandRead, 0, 0, 8<<20))
	for range 200 {
		send(t, other, encodeRequest(commandFlush, 0, 0, 0))
		require.Zero(t, receiveErrorCode(t, other))
	}

	send(t, writer, data[100:8192])
	require.Zero(t, receiveErrorCode(t, writer))
	require.Equal(t, data[:8192], f.device.ReadBytes(16<<20, 8192))
	for range 64 {
		require.Zero(t, receiveErrorCode(t, reader))
		require.True(t, bytes.Equal(data[:block.MaxChunkSize], receive(t, reader, block.MaxChunkSize)))
	}
	require.Zero(t, receiveErrorCode(t, reader))
	require.True(t, bytes.Equal(data, receive(t, reader, len(data))))
}

func TestUnsentResultsHoldNoBuffer(t *testing.T) {
	f := newFixture(t)
	data := generateData(8 << 20)
	f.device.WriteBytes(0, data)
	conn := f.connect(t)
	send(t, conn, encodeRequest(commandRead, 0, 0, 8<<20))
	require.Zero(t, receiveErrorCode(t, conn))
	require.Eventually(t, func() bool { return f.device.GetStatistics().Admitted == 0 }, time.Minute, 3*evictionInterval)
	require.True(t, bytes.Equal(data, receive(t, conn, len(data))))
}

func TestDisconnectAllWaitsForSubmittedRequests(t *testing.T) {
	f := newFixture(t)
	held := make(chan func(error), 1)
	f.device.SetHook(func(_ *block.Request, complete func(error)) { held <- complete })
	conn := f.connect(t)
	send(t, conn, encodeRequest(commandFlush, 0, 0, 0))
	complete := <-held
	go func() {
		_, _ = io.ReadAll(conn) // Returns once the server has closed the socket.
		complete(nil)
	}()
	f.disconnectAll()
	f.requireNoLeak(t)
}

func runTool(t *testing.T, name string, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s failed (`make test` installs it): %s", name, output)
	return string(output)
}

func TestRealClients(t *testing.T) {
	f := newFixture(t)
	info, err := os.Stat(f.path)
	require.NoError(t, err)
	require.EqualValues(t, socketMode, info.Mode().Perm())
	uri, image := "nbd+unix:///vm?socket="+f.path, filepath.Join(t.TempDir(), "image")

	runTool(t, "qemu-io", "-f", "raw", "-d", "unmap", "-c", "write -f -P 7 4097 1M", "-c", "read -P 7 4097 1M", "-c", "flush",
		"-c", "write -z 5000 100", "-c", "read -P 0 5000 100", "-c", "discard 64k 2M", "-c", "read -P 0 64k 2M", uri)
	require.Regexp(t, `^\s*0\s+4096\s+3.*\n\s*4096\s+61440\s+0.*\n\s*65536\s+67043328\s+3`, runTool(t, "nbdinfo", "--map", uri))
	require.Contains(t, runTool(t, "nbdinfo", "--list", "nbd+unix://?socket="+f.path), `export="vm"`)
	output, err := exec.CommandContext(t.Context(), "qemu-img", "info", "nbd+unix:///other?socket="+f.path).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "this node is the secondary")

	data := append(generateData(8<<20), make([]byte, deviceSize-8<<20)...)
	require.NoError(t, os.WriteFile(image, data, 0o600))
	runTool(t, "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
	require.True(t, bytes.Equal(data, f.device.ReadBytes(0, deviceSize)))
	runTool(t, "nbdcopy", uri, image+".copy")
	runTool(t, "cmp", image, image+".copy")
	runTool(t, "fio", "--name=verify", "--ioengine=nbd", "--uri="+uri, "--rw=randwrite", "--bsrange=512-512k", "--size=32M",
		"--iodepth=32", "--fsync=16", "--verify=crc32c", "--verify_state_save=0")
}

// FuzzConnection checks that any input ends without a contract violation, hang or leak.
func FuzzConnection(fuzzer *testing.F) {
	requests := encode(encodeRequest(commandWrite, 0, 5, 3), "abc", encodeRequest(commandRead, 0, 1, 300_000),
		encodeRequest(commandBlockStatus, flagReqOne, 0, 9000), encodeRequest(commandWriteZeroes, 0, 0, 9), encodeRequest(commandWrite, 0, 0, 9))
	structuredHandshake := encode(uint32(handshakeFixedNewstyle), encodeOption(optionList), encodeOption(optionStructuredReply),
		encodeOption(optionSetMetaContext, uint32(2), "vm", uint32(2), uint32(len(allocationContext)), allocationContext,
			uint32(len(bitmapNamespace+"monday")), bitmapNamespace+"monday"),
		encodeOption(optionInfo, uint32(2), "vm", uint16(0)), encodeOption(optionGo, uint32(2), "vm", uint16(0)))
	for _, sendsDisconnect := range []bool{true, false} {
		fuzzer.Add(encode(simpleHandshake, requests), sendsDisconnect)
		fuzzer.Add(encode(structuredHandshake, requests), sendsDisconnect)
	}
	f := newFixture(fuzzer)
	fuzzer.Fuzz(func(t *testing.T, input []byte, sendsDisconnect bool) {
		if sendsDisconnect { // Without NBD_CMD_DISC, the end of the input drops the requests that have not started.
			input = encode(input, encodeRequest(commandDisconnect, 0, 0, 0))
		}
		conn := f.dial(t)
		go func() {
			_, _ = conn.Write(input) // The server may close first.
			_ = conn.CloseWrite()
		}()
		_, err := io.Copy(io.Discard, conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		f.disconnectAll()
		f.requireNoLeak(t)
	})
}
