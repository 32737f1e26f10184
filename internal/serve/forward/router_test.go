package forward

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
	"twindisk/test/support/blocktest"
)

// test/simulation/attachments has the faults. These tests use real loops and TLS, and a device that checks its
// contract.

type heldRequest struct {
	block.Request
	complete func(error)
}

// holdRequests makes the first volume's device wait for the test.
func (n *testNode) holdRequests() <-chan heldRequest {
	held := make(chan heldRequest, 1024)
	n.devices[0].SetHook(func(request *block.Request, complete func(error)) { held <- heldRequest{*request, complete} })
	return held
}

func TestEveryOperationGivesTheSameResultOnBothNodes(t *testing.T) {
	a, b := newPair(t)
	a.promote()
	for volume, n := range []*testNode{a, b} {
		run := func(request block.Request) result { return receive(t, n.submit(volume, request, 7)) }
		require.NoError(t, run(newRequest(block.OpWrite, 512, block.MaxChunkSize-512)).err)
		require.NoError(t, run(newRequest(block.OpZero, block.Size, block.MaxChunkSize)).err)
		require.NoError(t, run(newRequest(block.OpFlush, 0, 0)).err)
		expected := append(append(make([]byte, 512), bytes.Repeat([]byte{7}, block.Size-512)...), make([]byte, 100)...)
		require.Equal(t, result{data: expected}, run(newRequest(block.OpRead, 0, block.Size+100)))
		require.Equal(t, []block.Extent{{Offset: 0, Length: block.Size}},
			run(newRequest(block.OpExtents, 0, volumeSize)).extents)

		require.ErrorIs(t, run(block.Request{Op: block.OpWrite, Length: 512}).err, block.ErrFenced)
		require.ErrorIs(t, run(block.Request{Op: block.OpRead, Length: 512, Token: block.Token{2}}).err,
			block.ErrFenced)
		require.NoError(t, run(block.Request{Op: block.OpRead, Length: 512}).err)
	}
}

func TestFlagsAndErrorsAreForwarded(t *testing.T) {
	a, b := newPair(t)
	held := a.holdRequests()
	a.promote()
	for index, expected := range []error{block.ErrIO, block.ErrNoSpace, block.ErrUnavailable} {
		request := newRequest(block.OpZero, 1, 2)
		request.FUA, request.KeepAllocated, request.IsBarrier = index == 0, index == 1, index == 2
		done := b.submit(0, request, 0)
		started := receive(t, held)
		require.Equal(t, []bool{index == 0, index == 1, index == 2},
			[]bool{started.FUA, started.KeepAllocated, started.IsBarrier})
		started.complete(expected)
		require.Equal(t, expected, receive(t, done).err)
	}
}

func TestRequestOutsideTheExportsFails(t *testing.T) {
	a, b := newPair(t)
	a.promote(a.devices[0])
	for _, n := range []*testNode{a, b} {
		require.Equal(t, block.ErrIO, receive(t, n.submit(0, newRequest(block.OpWrite, volumeSize-1, 2), 0)).err)
		require.Equal(t, block.ErrUnavailable, receive(t, n.submit(1, newRequest(block.OpRead, 0, 1), 0)).err)
	}
	a.runTask(func(*task.Task) { a.RemoveVolume(1) })
	require.Equal(t, block.ErrUnavailable, receive(t, b.submit(1, newRequest(block.OpRead, 0, 1), 0)).err)
}

func TestUnansweredRequestsFollowTheRoleInOrder(t *testing.T) {
	for _, clientNode := range []block.NodeID{block.NodeA, block.NodeB} {
		a, b := newPair(t)
		client, heldOnA, heldOnB := []*testNode{a, b}[clientNode], a.holdRequests(), b.holdRequests()
		a.promote()
		requests := []block.Request{
			newRequest(block.OpWrite, 0, 512),
			newRequest(block.OpFlush, 0, 0),
			newRequest(block.OpWrite, 512, 512),
		}
		var results []<-chan result
		var started []heldRequest
		for index, request := range requests {
			results = append(results, client.submit(0, request, byte(index+1)))
			started = append(started, receive(t, heldOnA))
		}
		a.runTask(a.Demote)
		// The flush succeeds, but not for the write before it.
		started[2].complete(block.ErrNotPrimary)
		started[0].complete(block.ErrNotPrimary)
		started[1].complete(nil)
		require.Eventually(t, func() bool { return a.devices[0].GetStatistics().Admitted == 0 }, eventTimeout,
			time.Millisecond, "a former primary keeps its device's buffers")

		b.promote()
		for index, request := range requests {
			resent := receive(t, heldOnB)
			require.Equal(t, []int64{int64(request.Op), request.Offset}, []int64{int64(resent.Op), resent.Offset})
			require.Empty(t, results[index], "the Router has answered by itself")
			resent.complete(nil)
			require.NoError(t, receive(t, results[index]).err)
		}
		require.Equal(t, append(bytes.Repeat([]byte{1}, 512), bytes.Repeat([]byte{3}, 512)...),
			b.devices[0].ReadBytes(0, 1024))
	}
}

func TestStalledVolumeHoldsBoundedMemoryAndDelaysNothingElse(t *testing.T) {
	const volumeQuota, writeCount = 2 << 20, 100
	a, b := newPair(t)
	held := a.holdRequests()
	a.promote()
	var results []<-chan result
	for index := range int64(writeCount) {
		results = append(results,
			b.submit(0, newRequest(block.OpWrite, index*block.MaxChunkSize, block.MaxChunkSize), 1))
	}
	require.NoError(t, receive(t, b.submit(laneCount, newRequest(block.OpWrite, 0, block.MaxChunkSize), 1)).err)
	var err error
	b.runTask(func(t *task.Task) { _, err = b.Call(t, token.Call{Op: token.Register}) })
	require.NoError(t, err)
	for _, n := range []*testNode{a, b} {
		require.Less(t, n.countUsedBytes(), int64(volumeQuota*5/4))
	}

	for range writeCount {
		receive(t, held).complete(nil)
	}
	for _, done := range results {
		require.NoError(t, receive(t, done).err)
	}
}

// The first lane may connect, and so resume the guests, before the request's own.
// fillPoolWithHeldWrites has b forward as many writes of 64 KiB as its pool can hold, and a hold them all.
func fillPoolWithHeldWrites(t *testing.T, a, b *testNode) (length int64) {
	const bufferCount, writesPerVolume = 64, blocktest.DefaultBufferLimit
	length = 64 << 10
	held := make(chan struct{}, bufferCount)
	for index := range bufferCount {
		volume := 1 + index/writesPerVolume
		a.devices[volume].SetHook(func(*block.Request, func(error)) { held <- struct{}{} })
		b.submit(volume, newRequest(block.OpWrite, int64(index)*length, length), 1)
		receive(t, held)
	}
	return length
}

func TestHeldWritesDelayNoForwardedRead(t *testing.T) {
	a, b := newPair(t)
	a.promote()
	length := fillPoolWithHeldWrites(t, a, b)
	require.NoError(t, receive(t, b.submit(0, newRequest(block.OpRead, 0, length), 0)).err)
}

func TestFormerPrimaryForwardsWhileItsDiskHoldsThePeersWrites(t *testing.T) {
	a, b := newPair(t)
	a.promote()
	length := fillPoolWithHeldWrites(t, a, b)
	a.runTask(a.Demote)
	b.promote()
	require.NoError(t, receive(t, a.submit(0, newRequest(block.OpWrite, 0, length), 1)).err)
}

func TestHoldTimeoutCountsOnlyWhileTheGuestsRun(t *testing.T) {
	n := newVirtualNode(t)
	n.isSuspended = true
	request, isDone := newRequest(block.OpWrite, 0, 512), false
	request.OnDone = func() { isDone = true }
	n.scheduler.Post(func() {
		n.router.Admit(&request)
		n.router.Submit(&request)
	})
	n.RunFor(3 * virtualHoldTimeout)
	n.isSuspended = false
	n.RunFor(virtualHoldTimeout * 9 / 10)
	require.False(t, isDone)
	n.RunFor(virtualHoldTimeout * 2 / 10)
	require.True(t, isDone)
	require.Equal(t, block.ErrUnavailable, request.Err)
}

func TestReleaseCancelsAWaitingRequest(t *testing.T) {
	a, b := newPair(t)
	a.promote()
	a.devices[0].SetBufferLimit(0)
	for _, n := range []*testNode{a, b} {
		router := n.routers[0]
		n.loops[0].Call(func() {
			var requests []*block.Request
			for isAdmitted := true; isAdmitted; isAdmitted = router.Admit(requests[len(requests)-1]) {
				request := newRequest(block.OpWrite, 0, block.MaxChunkSize)
				request.OnAdmit = func() { t.Error("a released request was admitted") }
				requests = append(requests, &request)
			}
			for _, request := range requests {
				router.Release(request)
			}
		})
		require.Zero(t, n.countUsedBytes())
	}
	require.Zero(t, a.devices[0].GetStatistics().Waiting)
}

// A front end releases a request some time after its OnDone (S377).
func TestDemotionDoesNotRepeatACompletedRequest(t *testing.T) {
	a, b := newPair(t)
	heldOnB := b.holdRequests()
	a.promote()
	router, request, done := a.routers[0], newRequest(block.OpWrite, 0, 512), make(chan error, 2)
	request.OnDone = func() { done <- request.Err }
	router.executor.Post(func() {
		router.Admit(&request)
		router.Submit(&request)
	})
	require.NoError(t, receive(t, done))
	a.runTask(a.Demote)
	b.promote()

	later := a.submit(0, newRequest(block.OpWrite, 512, 512), 1)
	started := receive(t, heldOnB)
	require.EqualValues(t, 512, started.Offset, "the completed write is repeated")
	started.complete(nil)
	require.NoError(t, receive(t, later).err)
	router.executor.Post(func() {
		router.Release(&request)
		close(done)
	})
	require.NoError(t, receive(t, done))
}
