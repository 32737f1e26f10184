package payload

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/writelog"
)

// addPayload adds a payload of blocks whose bytes are all value.
func addPayload(q *payloadQueue, blocks rangeset.Range, value byte) {
	data := bytes.Repeat([]byte{value}, int(blocks.Count)*block.Size)
	q.add(&payload{Payload: writelog.Payload{Blocks: blocks, Data: data}}, func(int64) bool { return true })
}

func TestWritesHoldNewestContentOfEachBlockOnce(t *testing.T) {
	var q payloadQueue
	addPayload(&q, rangeset.Between(1, 5), 'a')
	addPayload(&q, rangeset.Between(2, 3), 'b')
	addPayload(&q, rangeset.Between(4, 6), 'c')
	values := map[int64]string{}
	for _, write := range q.appendWrites(nil, &rangeset.Set{}) {
		for offset := int64(0); offset < int64(len(write.Data)); offset += block.Size {
			values[(write.Offset+offset)/block.Size] += string(write.Data[offset])
		}
	}
	require.Equal(t, map[int64]string{1: "a", 2: "b", 3: "a", 4: "c", 5: "c"}, values)
}

func TestDropKeepsBlocksOfLaterPayloads(t *testing.T) {
	var q payloadQueue
	addPayload(&q, rangeset.Between(1, 4), 'a')
	addPayload(&q, rangeset.Between(2, 3), 'b')
	q.drop(1, &Pool{})
	require.EqualValues(t, block.Size, q.sizeBytes)
	for blocks, expected := range map[rangeset.Range]bool{
		rangeset.Between(1, 2): false, rangeset.Between(2, 3): true, rangeset.Between(0, 100): true, rangeset.Between(3, 100): false,
	} {
		require.Equal(t, expected, q.overlaps(blocks), "blocks %+v", blocks)
	}
}
