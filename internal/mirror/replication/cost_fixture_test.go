package replication

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/transport"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/test/support/replicatest"
)

const nullVolumeBytes = 100 << 30

// nullNode is a node without system calls: its files discard their writes, and its link is a buffer. So its
// time is that of the bookkeeping, the checksums and the copies.
type nullNode struct {
	*replicatest.Executor
	link    *Link
	stream  memoryStream
	volumes []*Volume
}

func newNullNode(tb testing.TB, volumeCount int) *nullNode {
	n := &nullNode{Executor: replicatest.NewExecutor()}
	pool, err := bufferpool.New(8 << 20)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, pool.Close()) })
	shared := &Shared{Pool: pool, Logger: slog.Default()}
	shared.LeaseExpiry.Store(math.MaxInt64)
	options := replica.Options{
		Files: replicatest.FileSystem{}, Checksums: checksum.NewCache(checksum.DefaultCacheSize), Logger: slog.Default(),
		LogSize: replica.DefaultLogSize, Random: rand.New(rand.NewPCG(1, 0)).Uint64,
	}
	n.RunTask(tb, func(t *task.Task) {
		shared.Store, err = replica.OpenStore(t, task.NewScheduler(n), options)
		require.NoError(tb, err)
		for id := range uint64(volumeCount) {
			v := New(shared, task.NewScheduler(n), id+1, fmt.Sprint("vm", id), testPaths)
			require.NoError(tb, createReplica(t, v, nullVolumeBytes))
			n.volumes = append(n.volumes, v)
		}
	})
	n.link = NewLink([]eventloop.Executor{n, n}, shared, func(err error) { tb.Error(err) })
	n.link.Open(0, &n.stream)
	n.RunFor(0)
	return n
}

// newNullPair returns two nodes whose volumes are in sync.
func newNullPair(tb testing.TB, volumeCount int) (primary, secondary *nullNode) {
	primary, secondary = newNullNode(tb, volumeCount), newNullNode(tb, volumeCount)
	primary.stream.peer, secondary.stream.peer = &secondary.stream, &primary.stream
	for index, v := range primary.volumes {
		secondary.volumes[index].AttachSecondary(secondary.link)
		v.AttachPrimary(primary.link, Join{Own: &replica.Summary{}, Peer: &replica.Summary{}, IsListed: true, IsPeerListed: true})
		v.SetPolicy(Policy{Permission: block.Permission{Serve: true}})
	}
	primary.RunFor(0)
	return primary, secondary
}

// memoryStream is both a transport.Connection and its Stream.
type memoryStream struct {
	peer     *memoryStream
	input    bytes.Buffer
	executor eventloop.Executor
	onReady  func()
}

func (s *memoryStream) Open(executor eventloop.Executor, onReady func()) transport.Stream {
	s.executor, s.onReady = executor, onReady
	return s
}

func (s *memoryStream) Read(buffer []byte) (int, error) {
	return copy(buffer, s.input.Next(len(buffer))), nil
}

func (s *memoryStream) Write(data []byte) {
	s.peer.input.Write(data)
	s.peer.executor.Post(s.peer.onReady)
}

func (*memoryStream) Flush() bool       { return true }
func (*memoryStream) IsCongested() bool { return false }
func (*memoryStream) Close()            {}
