package snapshot

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
)

const (
	// maxReadCount bounds the admitted requests of all of a snapshot's clients.
	maxReadCount = 6
	// maxExtentCount bounds the result of OpExtents. The rest of its range is reported as data.
	maxExtentCount = 1024
	// maxReadDeferral is the time for which guests' requests may pass a client's.
	maxReadDeferral = 200 * time.Microsecond
)

// reader is a snapshot as a read-only block.Device. It has buffers of its own, so that
// a slow client or scratch disk holds none that the guest needs.
//
// The methods of block.Device run on options.clientExecutor, so that the copies to the clients delay no guest.
// A submitted request moves to the volume's loop, and back.
type reader struct {
	snapshot      *Snapshot
	admittedCount int
	unadmitted    []*block.Request
	freeBuffers   [][]byte
	// submitted belongs to the volume's loop.
	submitted []*block.Request
}

func (r *reader) Size() int64 { return r.snapshot.size }

func (r *reader) Admit(request *block.Request) bool {
	if len(r.unadmitted) > 0 || r.admittedCount == maxReadCount {
		r.unadmitted = append(r.unadmitted, request)
		return false
	}
	r.attachBuffer(request)
	return true
}

func (r *reader) attachBuffer(request *block.Request) {
	var buffer []byte
	if last := len(r.freeBuffers) - 1; last >= 0 {
		buffer, r.freeBuffers = r.freeBuffers[last], r.freeBuffers[:last]
	} else {
		buffer = bufferpool.AllocateAligned(block.MaxChunkSize)
	}
	r.admittedCount++
	request.DeviceState = buffer
	if request.Op == block.OpRead || request.Op == block.OpWrite {
		request.Data = buffer[request.Offset%block.Size:][:request.Length]
	}
}

func (r *reader) Release(request *block.Request) {
	buffer, isAdmitted := request.DeviceState.([]byte)
	if !isAdmitted {
		r.unadmitted = slices.DeleteFunc(r.unadmitted, func(other *block.Request) bool { return other == request })
		return
	}
	if r.snapshot.getFailure() == nil { // Otherwise a read may still fill it.
		r.freeBuffers = append(r.freeBuffers, buffer)
	}
	r.admittedCount--
	request.DeviceState, request.Data = nil, nil
	if len(r.unadmitted) > 0 {
		r.snapshot.clientExecutor.Defer(r.admitWaiting)
	}
}

func (r *reader) admitWaiting() {
	for len(r.unadmitted) > 0 && r.admittedCount < maxReadCount {
		request := r.unadmitted[0]
		r.unadmitted = slices.Delete(r.unadmitted, 0, 1)
		r.attachBuffer(request)
		request.OnAdmit()
	}
}

func (r *reader) Submit(request *block.Request) {
	r.snapshot.device.executor.PostDeferrable(maxReadDeferral, func() { r.startRequest(request) })
}

func (r *reader) startRequest(request *block.Request) {
	r.submitted = append(r.submitted, request)
	switch {
	case r.snapshot.phase != phaseActive || request.Op == block.OpWrite || request.Op == block.OpZero:
		r.complete(request, block.ErrIO)
	case request.Op == block.OpRead:
		r.readBlocks(request)
	case request.Op == block.OpExtents:
		r.listExtents(request)
	default:
		r.complete(request, nil)
	}
}

func (r *reader) complete(request *block.Request, err error) {
	r.submitted = slices.DeleteFunc(r.submitted, func(other *block.Request) bool { return other == request })
	r.snapshot.clientExecutor.Post(func() {
		if request.Err = err; r.snapshot.getFailure() != nil {
			request.Err = block.ErrIO
		}
		request.OnDone()
	})
}

// failReads follows the end of the snapshot, after which neither the volume nor the scratch file completes a request.
func (r *reader) failReads() {
	r.snapshot.clientExecutor.Post(func() { r.freeBuffers = nil })
	for len(r.submitted) > 0 {
		r.complete(r.submitted[0], block.ErrIO)
	}
}

// readBlocks reads the volume, and then replaces the blocks that are preserved by that time.
func (r *reader) readBlocks(request *block.Request) {
	s, blocks, buffer := r.snapshot, findBlocks(request), request.DeviceState.([]byte)
	replacePreserved := func() {
		isPreserved := func(index int64) bool { return s.copier.claimed.Contains(index) && !s.copier.copying.Contains(index) }
		s.scratch.loadBlocks(blocks, isPreserved, buffer, func() { r.complete(request, nil) })
	}
	if s.copier.arePreserved(blocks) {
		replacePreserved()
		return
	}
	read := newVolumeRequest(block.OpRead, blocks, buffer[:blocks.Count*block.Size])
	read.IsBackground = true
	s.callVolume(read, func(read *block.Request) {
		if read.Err != nil {
			r.complete(request, read.Err)
		} else {
			replacePreserved()
		}
	})
}

// listExtents takes the state of preserved blocks from the scratch file, and that of the others from the volume.
func (r *reader) listExtents(request *block.Request) {
	s, blocks := r.snapshot, findBlocks(request)
	s.callVolume(newVolumeRequest(block.OpExtents, blocks, nil), func(listing *block.Request) {
		data := collectBlocks(listing.Extents)
		data.RemoveSet(&s.copier.claimed)
		for _, source := range []*rangeset.Set{&s.scratch.stored, &s.copier.copying} {
			var within rangeset.Set
			within.Add(blocks)
			within.RetainSet(source)
			data.AddSet(&within)
		}
		request.Extents = request.Extents[:0]
		for run := range data.Runs(blocks) {
			offset, end := max(run.First*block.Size, request.Offset), request.Offset+request.Length
			isLast := len(request.Extents) == maxExtentCount-1
			if !isLast {
				end = min(end, run.End()*block.Size)
			}
			if request.Extents = append(request.Extents, block.Extent{Offset: offset, Length: end - offset}); isLast {
				break
			}
		}
		r.complete(request, listing.Err)
	})
}
