package virtqueue

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testSize        = 8
	availableOffset = testSize * descriptorSize
	usedOffset      = availableOffset + 24
	testMemorySize  = 512
)

// newTestMemory returns guest memory of two adjacent regions, the first of which holds the rings.
func newTestMemory(t *testing.T) (*Memory, []byte, Config) {
	data, memory := make([]byte, testMemorySize), &Memory{}
	require.NoError(t, memory.AddRegion(Region{GuestAddress: 300, UserAddress: 300, Data: data[300:]}))
	require.NoError(t, memory.AddRegion(Region{Data: data[:300]}))
	return memory, data, Config{Size: testSize, AvailableAddress: availableOffset, UsedAddress: usedOffset, HasEventIndex: true}
}

func makeAvailable(data []byte, head uint16) {
	ring := data[availableOffset:]
	index := loadUint16(ring[ringIndexOffset:])
	binary.LittleEndian.PutUint16(ring[ringEntriesOffset+index%testSize*availableSize:], head)
	storeUint16(ring[ringIndexOffset:], index+1)
}

func TestStoreUint16PreservesAdjacentField(t *testing.T) {
	data := make([]byte, 64)
	for _, value := range []uint16{0xffff, 0, 0x8000, 1} {
		storeUint16(data, value)
		storeUint16(data[2:], ^value)
		require.Equal(t, uint32(^value)<<16|uint32(value), binary.LittleEndian.Uint32(data))
	}
}

func TestInterruptOnlyWhenUsedEventIsPassed(t *testing.T) {
	memory, data, config := newTestMemory(t)
	queue, err := Start(memory, config, nil)
	require.NoError(t, err)
	storeUint16(queue.available[len(queue.available)-eventSize:], 2)
	for _, expected := range []bool{false, false, true, false} {
		makeAvailable(data, 0)
		var chain Chain
		_, err := queue.Peek(&chain)
		require.NoError(t, err)
		queue.Consume(&chain)
		queue.Complete(&chain, 0)
		needsInterrupt, err := queue.Publish()
		require.NoError(t, err)
		require.Equal(t, expected, needsInterrupt)
	}
}

// TestRecoveryAfterRandomCrashes completes chains out of order and restarts the queue
// at random, also between storing the used index and updating the log. The guest
// must see each chain exactly once, and the device must get them in ring order.
func TestRecoveryAfterRandomCrashes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	memory, data, config := newTestMemory(t)
	log := make(InflightLog, InflightLogSize(testSize))
	queue, err := Start(memory, config, log)
	require.NoError(t, err)
	var outstanding, unfetched, consumed []uint16 // Each in ring order.
	completionCount := 0
	collectCompletions := func() {
		for ; uint16(completionCount) != loadUint16(data[usedOffset+ringIndexOffset:]); completionCount++ {
			head := binary.LittleEndian.Uint16(data[usedOffset+ringEntriesOffset+completionCount%testSize*usedElementSize:])
			index := slices.Index(outstanding, head)
			require.NotEqual(t, -1, index, "head %d completed twice", head)
			outstanding = slices.Delete(outstanding, index, index+1)
		}
	}
	for completionCount < 1<<16+1000 {
		switch action := random.IntN(20); {
		case action < 7:
			if head := uint16(random.IntN(testSize)); !slices.Contains(outstanding, head) {
				makeAvailable(data, head)
				outstanding, unfetched = append(outstanding, head), append(unfetched, head)
			}
		case action < 13:
			var chain Chain
			found, err := queue.Peek(&chain)
			require.NoError(t, err)
			require.Equal(t, len(unfetched) > 0, found)
			if found {
				require.Equal(t, unfetched[0], chain.Head)
				queue.Consume(&chain)
				unfetched, consumed = unfetched[1:], append(consumed, chain.Head)
			}
		case action < 17:
			if len(consumed) > 0 {
				index := random.IntN(len(consumed))
				queue.Complete(&Chain{Head: consumed[index]}, 0)
				consumed = slices.Delete(consumed, index, index+1)
			}
		case action < 19:
			_, err := queue.Publish()
			require.NoError(t, err)
			collectCompletions()
		default:
			if random.IntN(2) == 0 {
				storeUint16(data[usedOffset+ringIndexOffset:], queue.nextUsed)
				collectCompletions()
			}
			config.BaseIndex = uint16(completionCount)
			queue, err = Start(memory, config, log)
			require.NoError(t, err)
			unfetched, consumed = slices.Clone(outstanding), nil
		}
	}
}

// FuzzQueue serves a queue whose guest memory and in-flight log are arbitrary.
func FuzzQueue(f *testing.F) {
	seed := make([]byte, testMemorySize)
	putDescriptor := func(offset int, address uint64, length uint32, flags, next uint16) {
		binary.LittleEndian.PutUint64(seed[offset:], address)
		binary.LittleEndian.PutUint64(seed[offset+8:], uint64(length)|uint64(flags)<<32|uint64(next)<<48)
	}
	putDescriptor(0, 280, 40, flagNext, 1)
	putDescriptor(16, 290, 32, flagIndirect, 0)
	putDescriptor(290, 400, 16, flagNext, 1)
	putDescriptor(306, 420, 9, flagWrite, 0)
	makeAvailable(seed, 0)
	makeAvailable(seed, 1)
	recoverableLog := make(InflightLog, InflightLogSize(testSize))
	recoverableLog.initialize(testSize, 0)
	recoverableLog.markInflight(0, 5)
	f.Add(seed, []byte{}, true)
	f.Add(seed, []byte(recoverableLog), false)
	f.Fuzz(func(t *testing.T, memoryContent, logContent []byte, hasEventIndex bool) {
		memory, data, config := newTestMemory(t)
		log := make(InflightLog, InflightLogSize(testSize))
		copy(data, memoryContent)
		copy(log, logContent)
		config.HasEventIndex = hasEventIndex
		queue, err := Start(memory, config, log)
		var chain Chain
		for count := 0; err == nil && count < 4*testSize; count++ {
			if found, err := queue.Peek(&chain); err != nil || !found {
				return
			}
			require.Less(t, chain.Head, uint16(testSize))
			require.LessOrEqual(t, chain.SegmentCount(), MaxChainLength)
			queue.Consume(&chain)
			content := make([]byte, chain.Readable.Len())
			chain.Readable.CopyTo(content, 0)
			require.Equal(t, string(slices.Concat(chain.Readable.segments...)), string(content))
			chain.Writable.CopyFrom(content, 0) // This may overwrite the rings.
			queue.Complete(&chain, 0)
			_, err = queue.Publish()
		}
	})
}
