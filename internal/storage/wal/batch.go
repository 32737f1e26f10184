package wal

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/platform/store"
)

// maxPartCount is the number of writes of a batch that wraps around the end of the ring.
const maxPartCount = 2

// batch is the entries of one durable write. It is reused.
type batch struct {
	// The queue's mutex guards these until the pipeline takes the batch, and writers and isDue until it is durable.
	offset Offset
	// content is aligned, and holds room for the header and then the entries.
	content     []byte
	payloads    [][]byte
	payloadSize int
	// The first copiedCount payloads are copies.
	copiedCount int
	// writers are notified of the result.
	writers []*Writer
	// isDue means that the batch must not wait for further entries.
	isDue bool

	// The others belong to the log's executor.
	parts        [maxPartCount][][]byte
	writes       [fileCount][maxPartCount]store.Op
	pendingCount int
	err          error
	stallToken   uint32
}

func newBatch(onWrite func(*batch, error)) *batch {
	b := &batch{content: bufferpool.AllocateAligned(block.Size)}
	for fileIndex := range fileCount {
		for partIndex := range maxPartCount {
			write := &b.writes[fileIndex][partIndex]
			*write = store.Op{Kind: store.Write, IsDurable: true, OnDone: func() { onWrite(b, write.Err) }}
		}
	}
	return b
}

func (b *batch) reset(offset Offset) {
	b.offset, b.content, b.payloads, b.payloadSize = offset, b.content[:batchHeaderSize], b.payloads[:0], 0
	b.copiedCount, b.writers, b.isDue = 0, b.writers[:0], false
}

func (b *batch) getEnd() Offset {
	return b.offset + Offset(roundUpToBlocks(len(b.content))+b.payloadSize)
}

func (b *batch) addEntry(data, payload []byte, payloadChecksum uint64) {
	if size := len(b.content) + entryHeaderSize + payloadChecksumSize + len(data); size > cap(b.content) {
		b.content = append(bufferpool.AllocateAligned(roundUpToBlocks(2 * size))[:0], b.content...)
	}
	b.content = appendEntry(b.content, data, len(payload), payloadChecksum)
	if len(payload) > 0 {
		b.payloads, b.payloadSize = append(b.payloads, payload), b.payloadSize+len(payload)
	}
}

// copyPayloads lets the writers reuse their buffers after an error.
func (b *batch) copyPayloads() {
	for ; b.copiedCount < len(b.payloads) && !faultpoint.IsActive("log-retries-released-payload"); b.copiedCount++ {
		payload := &b.payloads[b.copiedCount]
		*payload = append(bufferpool.AllocateAligned(len(*payload))[:0], *payload...)
	}
}

func (b *batch) addWriter(w *Writer) {
	if w.awaitedOffset != b.offset {
		w.awaitedOffset, b.writers, b.isDue = b.offset, append(b.writers, w), true
	}
}

func (b *batch) notifyWriters() {
	for _, w := range b.writers {
		w.executor.Post(w.onProgress)
	}
}

// splitBuffers pads the entries, and distributes the buffers over parts: contiguousSize bytes, and then the rest.
func (b *batch) splitBuffers(contiguousSize int) {
	padded := b.content[:roundUpToBlocks(len(b.content))]
	clear(padded[len(b.content):])
	b.parts[0], b.parts[1] = b.parts[0][:0], b.parts[1][:0]
	addBuffer := func(buffer []byte) {
		size := min(len(buffer), contiguousSize)
		contiguousSize -= size
		if size > 0 {
			b.parts[0] = append(b.parts[0], buffer[:size])
		}
		if size < len(buffer) {
			b.parts[1] = append(b.parts[1], buffer[size:])
		}
	}
	addBuffer(padded)
	for _, payload := range b.payloads {
		addBuffer(payload)
	}
}
