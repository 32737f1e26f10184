package replication

import (
	"errors"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
)

// secondary executes the requests that arrive on one link. After the link has ended, it still finishes those that it has started.
//
// It needs no order among them: the primary sends no write that overlaps an unanswered one, or that follows a flush of one.
type secondary struct {
	volume *Volume
	link   *channel
	// seriesStart is durable on the primary before that sends its first frame.
	seriesStart replica.Position
	// unstarted holds the frames that wait for room in the log.
	unstarted fifo.Queue[*frame]

	free eventloop.Recycler[peerRequest]
}

// peerRequest is one request from the primary. All volumes reuse the same requests, whose callbacks are bound once.
type peerRequest struct {
	owner *secondary
	*frame
	startedAt time.Duration
	write     replica.Write
	onSynced  func(error)
}

// hasPosition reports that the frame takes the next position of its volume.
func (f *frame) hasPosition() bool {
	return f.header.Type == wire.Write || f.header.Type == wire.Zero || f.header.Type == wire.SetSums || f.header.Type == wire.Advance
}

func (f *frame) isRepair() bool { return f.header.Flags&wire.Repair != 0 }

// AttachSecondary executes the primary's requests on link, until Detach or the end of the link. It follows JoinPeer.
func (v *Volume) AttachSecondary(link *Link) {
	v.Detach()
	s := &secondary{volume: v, link: link.openChannel(v), seriesStart: v.Replica.GetPosition()}
	if s.link == nil {
		return
	}
	s.free.Initialize(v.Executor, &v.shared.peerRequests)
	v.link, v.secondary, v.hasInheritedRecords = s.link, s, true
}

// detach gives up the frames that have not started.
func (s *secondary) detach() {
	for s.unstarted.Len() > 0 {
		s.link.release(s.unstarted.Pop())
	}
	s.abandonIfDone()
}

// abandonIfDone leaves the records open that the primary can no longer close.
func (s *secondary) abandonIfDone() {
	if s.link.isDetached() && s.volume.peerRequestCount == 0 {
		s.volume.Replica.AbandonAll()
	}
}

func (s *secondary) newRequest(f *frame) *peerRequest {
	s.volume.activeCount++
	s.volume.peerRequestCount++
	request := s.free.Get()
	if request.owner == nil {
		request.write.OnDone = func(err error) { request.owner.handleWritten(request, err) }
		request.onSynced = func(err error) { request.owner.reply(request, nil, request.owner.checkDiskError(err)) }
	}
	request.owner, request.frame, request.startedAt, f.request = s, f, s.volume.Now(), request
	return request
}

func (s *secondary) release(request *peerRequest) {
	s.link.release(request.frame)
	request.frame = nil
	s.free.Put(request)
	s.volume.peerRequestCount--
	s.abandonIfDone()
	s.volume.endActivity()
}

func (s *secondary) handleFrame(f *frame) {
	if s.unstarted.Len() == 0 && s.hasRoom(f) {
		s.startRequest(f)
		return
	}
	s.unstarted.Push(f)
	if s.unstarted.Len() == 1 {
		s.volume.startActiveTask(s.startWhenRoomIsMade)
	}
}

func (s *secondary) hasRoom(f *frame) bool { return !f.hasPosition() || s.volume.Replica.HasRoom() }

func (s *secondary) startWhenRoomIsMade(t *task.Task) {
	for s.unstarted.Len() > 0 {
		if s.hasRoom(s.unstarted.Peek()) {
			s.startRequest(s.unstarted.Pop())
		} else if err := s.volume.Replica.MakeRoom(t); err != nil {
			s.volume.failDisk(err)
			s.link.fail(err)
		}
	}
}

// startRequest starts f, whose payload need not have arrived.
func (s *secondary) startRequest(f *frame) {
	own, header := s.volume.Replica, &f.header
	if header.Blocks.End() > own.GetBlocks().End() || f.hasPosition() && header.Position <= own.GetPosition() {
		s.link.fail(newFrameError(header))
		s.link.release(f)
		return
	}
	own.NotePeerPosition(s.seriesStart)
	own.CloseThrough(header.ClosedPosition)
	switch header.Type {
	case wire.Close:
		own.CloseRange(replica.PositionRange{First: header.Position, Last: replica.Position(header.Argument)})
		s.link.release(f)
	case wire.Abandon:
		own.Abandon(header.Position)
		s.link.release(f)
	case wire.Compared:
		if header.Flags&wire.Hole != 0 {
			own.AcceptHole(header.Blocks)
		}
		own.ClearDirty(header.Blocks)
		s.link.release(f)
	case wire.Write, wire.Zero, wire.SetSums:
		s.startWrite(s.newRequest(f))
	case wire.Flush:
		if request := s.newRequest(f); faultpoint.IsActive("skip-peer-sync") {
			request.onSynced(nil)
		} else {
			own.Sync(request.onSynced)
		}
	case wire.Advance:
		request := s.newRequest(f)
		own.SetAttachment(header.Position, block.AttachmentValue(f.body))
		s.volume.Go(func(t *task.Task) { request.onSynced(own.Advance(t, header.Position)) })
	case wire.Bitmap:
		s.copyBitmap(s.newRequest(f))
	default:
		s.startScan(s.newRequest(f))
	}
}

// startWrite appends the record of a guest's write, while a large payload is still on its way.
func (s *secondary) startWrite(request *peerRequest) {
	own, header := s.volume.Replica, &request.header
	request.write.Record = replica.Record{Position: header.Position, Blocks: header.Blocks, Sums: request.getSums()}
	if request.isRepair() {
		own.CloseOverlapping(header.Blocks)
		own.Reach(header.Position)
	} else {
		own.Append(&request.write)
	}
	s.volume.AnnounceWork(header.PayloadLength) // A further thread then has time to wake up.
	s.applyWrite(request)
}

// applyWrite continues a write, unless its payload has yet to arrive.
func (s *secondary) applyWrite(request *peerRequest) {
	header := &request.header
	switch {
	case request.payload == payloadOnLane:
	case request.payload == payloadLost && request.isRepair():
		s.release(request)
	case request.payload == payloadLost:
		request.write.Cancel()
	case request.isRepair():
		s.volume.Go(func(t *task.Task) {
			err := s.volume.Replica.Settle(t, newSettlement(header, request.getSums(), request.getPayload()))
			s.reply(request, nil, s.checkDiskError(err))
		})
	default:
		if faultpoint.IsActive("acknowledge-before-done") {
			s.link.send(outgoingFrame{header: wire.Header{Type: wire.Done, Sequence: header.Sequence}})
			header.Sequence = 0
		}
		request.write.Data, request.write.KeepAllocated = request.getPayload(), header.Flags&wire.KeepAllocated != 0
		request.write.MayLog = !s.volume.shared.IsHandicapped.Load()
		s.volume.appliedCount.Add(1)
		request.write.Apply()
	}
}

func (s *secondary) handleWritten(request *peerRequest, err error) {
	if err != nil {
		s.volume.Replica.Abandon(request.header.Position)
	}
	if request.payload != payloadLost {
		s.volume.appliedCount.Add(-1)
	}
	if errors.Is(err, replica.ErrCancelled) {
		s.release(request)
		return
	}
	if request.header.Type == wire.Write {
		s.volume.shared.GuestLatency.Record(s.volume.Now() - request.startedAt)
	}
	s.reply(request, nil, s.checkDiskError(err))
}

// checkDiskError returns err, and gives up the disk unless only the image has failed, or is full. The primary decides what follows from that.
func (s *secondary) checkDiskError(err error) error {
	if err != nil && !isImageFailure(err) {
		s.volume.failDisk(err)
	}
	return err
}

func (s *secondary) startScan(request *peerRequest) {
	if request.header.Type == wire.Examine {
		s.volume.Replica.CloseOverlapping(request.header.Blocks)
	}
	s.volume.Go(func(t *task.Task) {
		memory := scanMemories.Get().(*scanMemory)
		payload, err := s.answerScan(t, request, memory)
		s.reply(request, payload, err)
		scanMemories.Put(memory)
	})
}

func (s *secondary) answerScan(t *task.Task, request *peerRequest, memory *scanMemory) ([]byte, error) {
	v, blocks := s.volume, request.header.Blocks
	switch request.header.Type {
	case wire.Examine:
		copies := v.examine(t, blocks, request.buffer, request.header.Argument, request.header.Flags&wire.MayDecline != 0, memory)
		return wire.AppendCopies(memory.payload[:0], copies), nil
	case wire.Fetch:
		content := request.buffer[:blocks.Count*block.Size]
		return content, v.Replica.Image.ReadUnchecked(t, blocks.First, content)
	case wire.Screen:
		return v.answerScreen(t, &request.header)
	}
	mapData := v.mapForScan
	if request.header.Flags&wire.Hole != 0 {
		mapData = v.Replica.MapZeroedHoles
	}
	dataMap, err := mapData(t, blocks)
	return wire.EncodeDataMap(dataMap), err
}

// reply does not retain payload.
func (s *secondary) reply(request *peerRequest, payload []byte, err error) {
	header := wire.Header{Type: wire.Done, Sequence: request.header.Sequence}
	if store.IsNoSpace(err) {
		header.Argument, payload = wire.StatusNoSpace, nil
	} else if replica.IsImageError(err) {
		header.Argument, payload = wire.StatusImageError, nil
	} else if err != nil {
		header.Argument, payload = wire.StatusIOError, nil
	} else if request.header.Type == wire.Write && !request.isRepair() && request.write.IsLogged() {
		header.Argument = wire.StatusLogged
	}
	if header.Sequence != 0 || !faultpoint.IsActive("acknowledge-before-done") {
		s.link.send(outgoingFrame{header: header, payload: payload})
	}
	if len(payload) > 0 {
		s.link.flush()
	}
	s.release(request)
}
