package replication

import (
	"bytes"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/store"
	"twindisk/internal/platform/transport"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

const nullVolumeBytes = 100 << 30

// nullNode is a node without system calls: its files discard their writes, and its link is a buffer. One queue
// is the executor of all its loops, and no timer expires. So its time is that of the bookkeeping, the checksums and the copies.
type nullNode struct {
	eventloop.Executor
	callbacks fifo.Queue[func()]
	link      *Link
	stream    memoryStream
	volumes   []*Volume
}

func (n *nullNode) Post(callback func())        { n.callbacks.Push(callback) }
func (n *nullNode) PostBatched(callback func()) { n.callbacks.Push(callback) }
func (n *nullNode) Defer(callback func())       { n.callbacks.Push(callback) }
func (n *nullNode) Offload(work, done func())   { work(); n.Post(done) }
func (*nullNode) After(time.Duration, func())   {}
func (*nullNode) AnnounceWork(int)              {}

func (n *nullNode) runCallbacks() {
	for n.callbacks.Len() > 0 {
		n.callbacks.Pop()()
	}
}

func (n *nullNode) runTask(tb testing.TB, scheduler *task.Scheduler, body func(t *task.Task)) {
	tb.Cleanup(scheduler.Abandon)
	isDone := false
	scheduler.Go(func(t *task.Task) { body(t); isDone = true })
	n.runCallbacks()
	require.True(tb, isDone, "the task did not return")
}

func newNullNode(tb testing.TB, volumeCount int) *nullNode {
	n := &nullNode{Executor: &eventloop.Loop{}} // The loop supplies only the clock.
	pool, err := bufferpool.New(8 << 20)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, pool.Close()) })
	group := writelog.NewGroup(task.NewScheduler(n))
	shared := &Shared{Pool: pool, Logger: slog.Default(), Replicas: &replica.Options{
		Files: nullStore{}, Volatile: nullStore{}, Checksums: checksum.NewCache(128 << 20), Logger: slog.Default(), DiskID: "disk", GroupLog: group,
	}}
	shared.LeaseExpiry.Store(math.MaxInt64)
	n.runTask(tb, group.Scheduler, func(t *task.Task) {
		require.NoError(tb, group.Open(t, nullStore{}, "/group", "disk", time.Unix(1, 0)))
		group.Start(t)
	})
	for id := range uint64(volumeCount) {
		v := New(shared, task.NewScheduler(n), rand.New(rand.NewPCG(id, 0)), id+1, fmt.Sprint("vm", id), testPaths)
		n.runTask(tb, v.Scheduler, func(t *task.Task) {
			_, err := v.Replica.OpenFiles(t, true)
			require.NoError(tb, err)
			require.NoError(tb, v.Replica.Create(t, nullVolumeBytes, replica.Zeroed, 0))
			require.NoError(tb, v.Replica.JoinPeer(t, replica.Summary{}, testEraStart))
		})
		n.volumes = append(n.volumes, v)
	}
	n.link = NewLink([]eventloop.Executor{n, n}, shared, func(err error) { tb.Error(err) })
	n.link.Open(0, &n.stream)
	n.runCallbacks()
	return n
}

// newNullPair returns two nodes whose volumes are in sync.
func newNullPair(tb testing.TB, volumeCount int) (primary, secondary *nullNode) {
	primary, secondary = newNullNode(tb, volumeCount), newNullNode(tb, volumeCount)
	primary.stream.peer, secondary.stream.peer = &secondary.stream, &primary.stream
	for index, v := range primary.volumes {
		secondary.volumes[index].AttachSecondary(secondary.link)
		v.AttachPrimary(primary.link, Merge{PeerDifferences: &rangeset.Set{}, PeerMarked: &rangeset.Set{}, PeerRecorded: &rangeset.Set{}})
		v.SetPolicy(Policy{Permission: membership.Permission{Serve: true}})
	}
	primary.runCallbacks()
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

// nullStore is a store.FileSystem and a store.VolatileStore without any file.
type nullStore struct{ store.FileSystem }

func (nullStore) Open(_ string, _ bool, executor eventloop.Executor) (store.File, error) {
	return nullFile{executor}, nil
}

func (nullStore) ReadFile(string) ([]byte, error)             { return nil, fs.ErrNotExist }
func (nullStore) WriteFile(string, []byte) error              { return nil }
func (nullStore) Remove(string) error                         { return nil }
func (nullStore) Stat(string) (store.Info, error)             { return store.Info{}, nil }
func (nullStore) Map(_ string, sizeBytes int) ([]byte, error) { return make([]byte, sizeBytes), nil }
func (nullStore) Unmap([]byte) error                          { return nil }

type nullFile struct{ executor eventloop.Executor }

func (f nullFile) Submit(op *store.Op) {
	if op.Kind == store.Read {
		clear(op.Data)
	}
	f.executor.Defer(op.OnDone)
}

func (nullFile) Close() error { return nil }
