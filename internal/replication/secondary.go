package replication

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/ordering"
	"twindisk/internal/replica"
	"twindisk/internal/task"
	"twindisk/internal/wire"
	"twindisk/internal/writelog"
)

// earlyReceiptSize is the payload from which Received is worth a packet of its own. The
// primary then writes while this node still receives, checks and writes the payload.
const earlyReceiptSize = 32 << 10

// secondary executes the requests that arrive on one link. After the link has ended, it still finishes those that it has received.
type secondary struct {
	volume *Volume
	link   *channel
	epochs ordering.Epochs[*peerRequest]
	// receiving is the request whose frame has not arrived in full.
	receiving   *peerRequest
	encodedSums [4 * wire.MaxBlockCount]byte
	// A checkpoint is finished once both nodes have synced its position.
	synced, primarySynced writelog.Position

	free                          []*peerRequest
	onSums, onGrant, onPayloadEnd func() error
}

// peerRequest is one request from the primary. It is reused, with its callbacks bound once.
type peerRequest struct {
	header     wire.Header
	claim      bufferpool.Claim
	write      replica.Write
	sync       replica.Sync
	sums       [wire.MaxBlockCount]checksum.Sum
	isRecorded bool
	startedAt  time.Duration
}

func (r *peerRequest) isWrite() bool {
	return r.header.Type == wire.Write || r.header.Type == wire.Zero || r.header.Type == wire.SetSums
}

func (r *peerRequest) isOrdered() bool {
	return r.header.Type == wire.Flush || r.isWrite() && r.header.Flags&wire.Repair == 0
}

// AttachSecondary executes the primary's requests on link, until Detach or the end of the link. It follows BeginMerge.
func (v *Volume) AttachSecondary(link *Link) {
	if v.Detach(); link.isClosed {
		return
	}
	s := &secondary{volume: v, link: link.openChannel(v)}
	s.link.onHeader, s.epochs.Start = s.handleHeader, s.execute
	s.onSums, s.onGrant, s.onPayloadEnd = s.handleSums, s.expectPayload, s.handlePayload
	v.link, v.secondary = s.link, s
}

// detach gives up the request whose payload will not arrive.
func (s *secondary) detach() {
	if request := s.receiving; request != nil {
		if s.receiving = nil; request.isRecorded {
			s.volume.Replica.Skip(&request.write)
		}
		s.release(request)
	}
}

func (s *secondary) newRequest() *peerRequest {
	s.volume.activeCount++
	s.volume.peerRequestCount++
	if last := len(s.free) - 1; last >= 0 {
		request := s.free[last]
		s.free = s.free[:last]
		return request
	}
	request := &peerRequest{}
	request.claim.OnGrant = func() { s.link.resume(s.onGrant) }
	request.write.Bind(s.volume.Replica, func(err error) { s.handleWritten(request, err) })
	request.sync.Bind(s.volume.Replica, func(err error) { s.handleSynced(request, err) })
	return request
}

func (s *secondary) release(request *peerRequest) {
	s.volume.peerAccount.Release(&request.claim)
	request.isRecorded, s.free = false, append(s.free, request)
	s.volume.peerRequestCount--
	s.volume.endActivity()
}

func (s *secondary) handleHeader(header *wire.Header) error {
	if header.Type >= wire.Received || header.Blocks.End() > s.volume.GetBlocks().End() {
		return newFrameError(header)
	}
	s.receiving = s.newRequest()
	s.receiving.header, s.receiving.startedAt = *header, s.volume.Now()
	s.link.expect(s.encodedSums[:header.GetSumsLength()], 0, s.onSums)
	return nil
}

// handleSums records a write, which lets the primary write too. The payload need not have arrived.
func (s *secondary) handleSums() error {
	request, local := s.receiving, s.volume.Replica
	header := &request.header
	if needsRoom := request.isWrite() || header.Type == wire.Flush || header.Type == wire.Checkpoint; needsRoom && !local.HasRoom() {
		s.awaitRoom()
		return nil
	}
	if request.isWrite() {
		encodedSums := s.encodedSums[:header.GetSumsLength()]
		if wire.Digest(encodedSums) != header.PayloadDigest {
			return newDigestError(header)
		}
		if header.Position <= local.GetPosition() {
			return newFrameError(header)
		}
		request.write.Entry, request.isRecorded = newEntry(header, wire.DecodeSums(request.sums[:0], encodedSums)), true
		local.Record(&request.write)
		s.link.sendReply(wire.Header{Type: wire.Received, Sequence: header.Sequence}, nil)
		if header.PayloadLength >= earlyReceiptSize {
			s.link.stream.Flush()
		}
	}
	switch request.claim.Size = header.PayloadLength; header.Type {
	case wire.Flush, wire.Checkpoint:
		local.BeginCheckpoint(header.Position)
	case wire.Examine, wire.Fetch:
		request.claim.Size = int(header.Blocks.Count) * block.Size
	}
	if !s.volume.peerAccount.Acquire(&request.claim) {
		s.link.pause()
		return nil
	}
	return s.expectPayload()
}

// newEntry returns the record of the write that header announces.
func newEntry(header *wire.Header, sums []checksum.Sum) writelog.Entry {
	entry := writelog.Entry{Position: header.Position, Blocks: header.Blocks, Sums: sums}
	if header.Flags&wire.Repair != 0 {
		entry.Flags |= writelog.Repair
	}
	if header.Flags&wire.Rejects != 0 {
		entry.Flags |= writelog.Rejects
	}
	if header.Type == wire.SetSums {
		entry.Flags |= writelog.ChecksumsOnly
	}
	return entry
}

func (s *secondary) awaitRoom() {
	s.link.pause()
	s.volume.startActiveTask(func(t *task.Task) {
		if err := s.volume.Replica.MakeRoom(t); err != nil {
			s.volume.failDisk(err)
			s.link.fail(err)
		} else if !s.link.isDetached() {
			s.link.resume(s.onSums)
		}
	})
}

func (s *secondary) expectPayload() error {
	request := s.receiving
	request.write.Data = request.claim.Buffer[:request.header.PayloadLength]
	s.link.expect(request.write.Data, request.header.Lane, s.onPayloadEnd)
	return nil
}

func (s *secondary) handlePayload() error {
	request := s.receiving
	for index := range len(request.write.Data) / block.Size {
		if checksum.Compute(request.write.Data[index*block.Size:][:block.Size]) != request.sums[index] && !faultpoint.IsActive("skip-payload-check") {
			return newDigestError(&request.header)
		}
	}
	if s.receiving = nil; request.isOrdered() {
		s.epochs.Enter(request, request.header.Type == wire.Flush && !faultpoint.IsActive("no-epoch-wait"))
	} else {
		s.execute(request)
	}
	return nil
}

func (s *secondary) execute(request *peerRequest) {
	local, header := s.volume.Replica, &request.header
	switch header.Type {
	case wire.Write, wire.Zero, wire.SetSums:
		if faultpoint.IsActive("acknowledge-before-done") && header.Flags == 0 {
			s.link.sendReply(wire.Header{Type: wire.Done, Sequence: header.Sequence}, nil)
			header.Sequence = 0
		}
		request.write.KeepAllocated = header.Flags&wire.KeepAllocated != 0
		local.Apply(&request.write)
		return
	case wire.Flush, wire.Sync:
		if header.Type == wire.Flush && faultpoint.IsActive("skip-peer-sync") {
			s.handleSynced(request, nil)
		} else {
			request.sync.Start()
		}
		return
	case wire.Synced:
		s.primarySynced = max(s.primarySynced, header.Position)
		local.FinishCheckpoint(min(s.synced, s.primarySynced))
	case wire.Compared:
		if local.MarkCompared(header.Blocks); header.Flags&wire.Hole != 0 {
			local.AcceptHole(header.Blocks)
		}
	case wire.Examine, wire.Fetch, wire.Map, wire.Screen:
		s.volume.Go(func(t *task.Task) {
			memory := scanMemories.Get().(*scanMemory)
			payload, err := s.answerScan(t, request, memory)
			s.reply(request, payload, err)
			scanMemories.Put(memory)
		})
		return
	}
	s.release(request)
}

func (s *secondary) handleWritten(request *peerRequest, err error) {
	// A full disk has lost nothing. The primary decides what follows from it.
	if err != nil && !errors.Is(err, unix.ENOSPC) {
		s.volume.failDisk(err)
	}
	if request.isOrdered() && request.header.Type == wire.Write {
		s.volume.shared.GuestLatency.Record(s.volume.Now() - request.startedAt)
	}
	if request.isOrdered() {
		s.epochs.Leave()
	}
	if err == nil && request.header.Flags&wire.FUA != 0 && !faultpoint.IsActive("skip-peer-fua") {
		request.sync.Start()
	} else {
		s.reply(request, nil, err)
	}
}

func (s *secondary) handleSynced(request *peerRequest, err error) {
	if err != nil {
		s.volume.failDisk(err) // No write of the next epoch may follow.
	} else if !request.isWrite() {
		s.synced = max(s.synced, request.header.Position)
		s.volume.Replica.FinishCheckpoint(min(s.synced, s.primarySynced))
	}
	isFlush := request.header.Type == wire.Flush
	if s.reply(request, nil, err); isFlush {
		s.epochs.Leave()
	}
}

func (s *secondary) answerScan(t *task.Task, request *peerRequest, memory *scanMemory) ([]byte, error) {
	local, blocks := s.volume.Replica, request.header.Blocks
	switch request.header.Type {
	case wire.Examine:
		return wire.AppendCopies(memory.payload[:0], local.Examine(t, blocks, request.claim.Buffer, request.header.Argument, &memory.local)), nil
	case wire.Fetch:
		content := request.claim.Buffer[:blocks.Count*block.Size]
		return content, local.ReadUnchecked(t, blocks.First, content)
	case wire.Screen:
		return s.volume.answerScreen(t, &request.header)
	}
	dataMap, err := s.volume.mapForScan(t, blocks)
	return wire.EncodeDataMap(dataMap), err
}

func (s *secondary) reply(request *peerRequest, payload []byte, err error) {
	header := wire.Header{Type: wire.Done, Sequence: request.header.Sequence}
	if errors.Is(err, unix.ENOSPC) {
		header.Argument, payload = wire.StatusNoSpace, nil
	} else if err != nil {
		header.Argument, payload = wire.StatusIOError, nil
	}
	if header.Sequence != 0 || !faultpoint.IsActive("acknowledge-before-done") {
		s.link.sendReply(header, payload)
	}
	s.release(request)
}
