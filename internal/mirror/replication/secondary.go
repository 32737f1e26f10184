package replication

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/ordering"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// secondary executes the requests that arrive on one link. After the link has ended, it still finishes those that it has recorded.
type secondary struct {
	volume *Volume
	link   *channel
	// unrecorded holds the frames that wait for room in the log.
	unrecorded fifo.Queue[*frame]
	epochs     ordering.Epochs[*peerRequest]
	// A checkpoint is finished once both nodes have synced its position.
	synced, primarySynced writelog.Position

	free eventloop.Recycler[peerRequest]
}

// peerRequest is one request from the primary. All volumes reuse the same requests, whose callbacks are bound once.
type peerRequest struct {
	owner *secondary
	*frame
	// awaitsPayload means that only the payload on a lane keeps a write from starting.
	awaitsPayload       bool
	startedAt           time.Duration
	write               replica.Write
	sync                replica.Sync
	onWritten, onSynced func(error)
}

func (f *frame) isWrite() bool {
	return f.header.Type == wire.Write || f.header.Type == wire.Zero || f.header.Type == wire.SetSums
}

func (f *frame) isOrdered() bool {
	return f.header.Type == wire.Flush || f.isWrite() && f.header.Flags&wire.Repair == 0
}

// AttachSecondary executes the primary's requests on link, until Detach or the end of the link. It follows BeginMerge.
func (v *Volume) AttachSecondary(link *Link) {
	v.Detach()
	s := &secondary{volume: v, link: link.openChannel(v)}
	if s.link == nil {
		return
	}
	s.epochs.Start = func(request *peerRequest) { request.owner.execute(request) }
	s.free.Initialize(v.Executor, &v.shared.peerRequests)
	v.link, v.secondary = s.link, s
	v.updateWorkingSet()
}

// detach gives up the frames that are not recorded.
func (s *secondary) detach() {
	for s.unrecorded.Len() > 0 {
		s.link.release(s.unrecorded.Pop())
	}
}

func (s *secondary) newRequest(f *frame) *peerRequest {
	s.volume.activeCount++
	s.volume.peerRequestCount++
	request := s.free.Get()
	if request.owner == nil {
		request.onWritten = func(err error) { request.owner.handleWritten(request, err) }
		request.onSynced = func(err error) { request.owner.handleSynced(request, err) }
	}
	request.owner = s
	request.write.Bind(s.volume.Replica, request.onWritten)
	request.sync.Bind(s.volume.Replica, request.onSynced)
	request.frame, request.startedAt, f.request = f, s.volume.Now(), request
	return request
}

func (s *secondary) release(request *peerRequest) {
	s.link.release(request.frame)
	request.frame = nil
	s.free.Put(request)
	s.volume.peerRequestCount--
	s.volume.endActivity()
}

func (s *secondary) handleFrame(f *frame) {
	if s.unrecorded.Len() == 0 && s.hasRoom(f) {
		s.startRequest(f)
		return
	}
	s.unrecorded.Push(f)
	if s.unrecorded.Len() == 1 {
		s.volume.startActiveTask(s.recordWhenRoomIsMade)
	}
}

func (s *secondary) hasRoom(f *frame) bool {
	needsRoom := f.isWrite() || f.header.Type == wire.Flush || f.header.Type == wire.Checkpoint
	return !needsRoom || s.volume.Replica.HasRoom()
}

func (s *secondary) recordWhenRoomIsMade(t *task.Task) {
	for s.unrecorded.Len() > 0 {
		if s.hasRoom(s.unrecorded.Peek()) {
			s.startRequest(s.unrecorded.Pop())
		} else if err := s.volume.Replica.MakeRoom(t); err != nil {
			s.volume.failDisk(err)
			s.link.fail(err)
		}
	}
}

// startRequest records a write, which lets the primary write too. Its payload need not have arrived.
func (s *secondary) startRequest(f *frame) {
	local, header := s.volume.Replica, &f.header
	if header.Blocks.End() > local.GetBlocks().End() || f.isWrite() && header.Position <= local.GetPosition() {
		s.link.fail(newFrameError(header))
		s.link.release(f)
		return
	}
	request := s.newRequest(f)
	if f.isWrite() {
		request.write.Entry = newEntry(header, f.getSums())
		if f.payload == payloadOnLane {
			s.volume.AnnounceWork(header.PayloadLength) // A further thread then has time to wake up.
		}
		local.Record(&request.write)
		s.sendReply(wire.Header{Type: wire.Received, Sequence: header.Sequence}, nil)
	} else if header.Type == wire.Flush || header.Type == wire.Checkpoint {
		local.BeginCheckpoint(header.Position)
	}
	if f.isOrdered() {
		s.epochs.Enter(request, header.Type == wire.Flush && !faultpoint.IsActive("no-epoch-wait"))
	} else {
		s.execute(request)
	}
}

// sendReply does not retain payload.
func (s *secondary) sendReply(header wire.Header, payload []byte) {
	// A Done implies Received, so it replaces one that has not left yet.
	if last := len(s.link.outbox) - 1; last >= 0 && s.link.outbox[last].header.Sequence == header.Sequence {
		s.link.outbox = s.link.outbox[:last]
	}
	s.link.send(outgoingFrame{header: header, payload: payload})
	if len(payload) > 0 {
		s.link.flush()
	}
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
	if header.Flags&wire.LacksAcknowledged != 0 {
		entry.Flags |= writelog.LacksAcknowledged
	}
	if header.Flags&wire.Postpones != 0 {
		entry.Flags |= writelog.Postpones
	}
	if header.Type == wire.SetSums {
		entry.Flags |= writelog.ChecksumsOnly
	}
	return entry
}

func (s *secondary) handlePayloadEnd(request *peerRequest) {
	if request.awaitsPayload {
		s.applyWrite(request)
	}
}

// applyWrite starts a write whose epoch has begun, unless its payload has yet to arrive.
func (s *secondary) applyWrite(request *peerRequest) {
	local, header := s.volume.Replica, &request.header
	request.awaitsPayload = request.payload == payloadOnLane
	switch request.payload {
	case payloadOnLane:
	case payloadLost:
		local.Abandon(&request.write)
		if request.isOrdered() {
			s.epochs.Leave()
		}
		s.release(request)
	case payloadComplete:
		if faultpoint.IsActive("acknowledge-before-done") && header.Flags == 0 {
			s.sendReply(wire.Header{Type: wire.Done, Sequence: header.Sequence}, nil)
			header.Sequence = 0
		}
		request.write.Data, request.write.KeepAllocated = request.getPayload(), header.Flags&wire.KeepAllocated != 0
		s.volume.AnnounceWork(header.PayloadLength)
		local.Apply(&request.write)
	}
}

func (s *secondary) execute(request *peerRequest) {
	local, header := s.volume.Replica, &request.header
	switch header.Type {
	case wire.Write, wire.Zero, wire.SetSums:
		s.applyWrite(request)
		return
	case wire.Sync:
		request.sync.StartAfterRepairs(header.Position, (*replica.Sync).StartCheckpoint)
		return
	case wire.Flush:
		if faultpoint.IsActive("skip-peer-sync") {
			s.handleSynced(request, nil)
		} else {
			request.sync.StartAfterRepairs(header.Position, (*replica.Sync).Start)
		}
		return
	case wire.Synced:
		if header.Flags&wire.FUA != 0 {
			local.NotePeerSync(header.Position)
		} else {
			s.primarySynced = max(s.primarySynced, header.Position)
			local.FinishCheckpoint(min(s.synced, s.primarySynced))
		}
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
		copies := local.Examine(t, blocks, request.buffer, request.header.Argument, request.header.Flags&wire.MayDecline != 0, &memory.local)
		return wire.AppendCopies(memory.payload[:0], copies), nil
	case wire.Fetch:
		content := request.buffer[:blocks.Count*block.Size]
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
		s.sendReply(header, payload)
	}
	s.release(request)
}
