package replication

import (
	"bytes"
	"fmt"

	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
)

// This file is the common case of a scan: both copies are equal and match their tables, so nothing is left to decide.
// It takes no lock. A write that lands between the two reads makes them differ, and Reconcile then repeats them under one.

var screenings = bufferpool.NewFreeList[replica.Screening]()

// Screen compares up to replica.MaxScreenBlocks blocks of job, and returns the chunks that need Reconcile.
func (v *Volume) Screen(t *task.Task, job Job) (doubtful []rangeset.Range, err error) {
	v.activeCount++
	defer v.endActivity()
	c := v.caller
	if job.LocalOnly != (c == nil) {
		return nil, errLinkLost
	}
	call, header := &peerCall{}, wire.Header{Type: wire.Screen, Blocks: job.Blocks, Argument: job.Seed}
	if c != nil {
		c.beginCall(call, &header, nil, nil)
	}
	memory := screenings.Get()
	defer screenings.Put(memory)
	digests := v.screenLocal(t, job.Blocks, job.Seed, memory)
	var peerDigests []byte
	if c != nil {
		peerDigests, err = c.awaitCall(t, call, &header)
	}
	switch {
	case err != nil:
		return nil, err
	case v.caller != c || c == nil && !v.isStandalone():
		return nil, errLinkLost
	case c == nil || faultpoint.IsActive("screen-ignores-peer"):
		peerDigests = digests
	case len(peerDigests) != len(digests):
		return nil, fmt.Errorf("malformed frame: %d bytes of digests for %d blocks, expected %d", len(peerDigests), job.Blocks.Count, len(digests))
	}
	return v.finishScreen(job, digests, peerDigests), nil
}

// screenLocal is Replica.Screen, for which a chunk with an earlier mismatch needs Examine too.
func (v *Volume) screenLocal(t *task.Task, blocks rangeset.Range, seed uint64, memory *replica.Screening) []byte {
	digests := v.Replica.Screen(t, blocks, seed, memory)
	for index := range len(digests) / replica.ChunkDigestSize {
		if v.ImageCheck.HasMismatch(replica.SplitScreen(blocks, index)) {
			clear(digests[index*replica.ChunkDigestSize:][:replica.ChunkDigestSize])
		}
	}
	return digests
}

func (v *Volume) finishScreen(job Job, digests, peerDigests []byte) (doubtful []rangeset.Range) {
	const size = replica.ChunkDigestSize
	for index := range len(digests) / size {
		chunk, digest := replica.SplitScreen(job.Blocks, index), [size]byte(digests[index*size:])
		isListed := v.GetUnsynced().Overlaps(chunk) || v.GetDeferred().Overlaps(chunk)
		if digest == [size]byte{} || !bytes.Equal(digest[:], peerDigests[index*size:][:size]) || isListed {
			doubtful = append(doubtful, chunk)
		}
	}
	return doubtful
}

// answerScreen is the secondary's part of Screen.
func (v *Volume) answerScreen(t *task.Task, header *wire.Header) ([]byte, error) {
	if header.Blocks.Count > replica.MaxScreenBlocks {
		return nil, newFrameError(header)
	}
	memory := screenings.Get()
	defer screenings.Put(memory)
	return bytes.Clone(v.screenLocal(t, header.Blocks, header.Argument, memory)), nil
}
