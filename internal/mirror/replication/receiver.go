package replication

import (
	"bytes"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/mirror/wire"
)

// readSize bounds the input that one turn of the main connection's executor reads.
const readSize = 64 << 10

// receiver splits the input of a link's main connection into frames. Only the link's executor may use it.
//
// Frames get their buffers in the order of their headers, which is also the order on each lane. So a full
// pool always holds requests that can finish.
type receiver struct {
	link *Link
	// input holds the bytes that are read, but not passed on. It starts with a header.
	input    []byte
	header   wire.Header
	delivery delivery
	// onLanes holds the delivered frames whose lanes have yet to learn of them.
	onLanes []*frame

	account *bufferpool.Account
	// claim is for the first frame in input. The receiver does nothing while awaitsBuffer.
	claim        bufferpool.Claim
	awaitsBuffer bool
	onReceive    func()
}

func (r *receiver) initialize(l *Link) {
	r.link, r.account, r.onReceive = l, l.shared.Pool.NewUnlimitedAccount(l.executor), r.receiveFrames
	r.input = make([]byte, 0, wire.MaxFrameSize+readSize)
	r.claim.OnGrant = func() {
		r.awaitsBuffer = false
		l.executor.Post(r.onReceive)
	}
}

func (r *receiver) close() { r.account.Release(&r.claim) }

func (r *receiver) receiveFrames() {
	l := r.link
	if l.isClosed.Load() || r.awaitsBuffer {
		return
	}
	// Frames that have waited for a buffer are passed on before more input is read.
	err := r.passFrames()
	for readBytes, count := 0, 1; err == nil && count > 0 && !r.awaitsBuffer; readBytes += count {
		if readBytes >= readSize {
			l.executor.Post(r.onReceive)
			return
		}
		count, err = l.stream.Read(r.input[len(r.input):][:readSize])
		if count > 0 {
			l.shared.LinkFrames.Record()
			r.input = r.input[:len(r.input)+count]
			err = r.passFrames()
		}
	}
	if err != nil {
		l.end(err)
	}
}

// passFrames removes the complete frames from input, as far as they get their buffers.
func (r *receiver) passFrames() error {
	defer r.flush()
	rest := r.input
	for len(rest) >= wire.HeaderSize {
		if err := r.header.Decode((*[wire.HeaderSize]byte)(rest)); err != nil {
			return err
		}
		length := r.header.GetFrameSize()
		if len(rest) < length || !r.acquireBuffer() {
			break
		}
		if err := r.passFrame(rest[wire.HeaderSize:length]); err != nil {
			return err
		}
		rest = rest[length:]
	}
	if len(rest) < len(r.input) {
		r.input = r.input[:copy(r.input, rest)]
	}
	return nil
}

// acquireBuffer reports whether claim has the buffer that the frame of header needs, if any.
func (r *receiver) acquireBuffer() bool {
	kind := r.header.Type
	if r.claim.Buffer != nil || kind != wire.Write && kind != wire.Examine && kind != wire.Fetch {
		return true
	}
	r.claim.Size = int(r.header.Blocks.Count) * block.Size
	r.awaitsBuffer = !r.account.Acquire(&r.claim)
	return !r.awaitsBuffer
}

// flush delivers each frame before its lane can report the end of its payload.
func (r *receiver) flush() {
	r.delivery.flush()
	if len(r.onLanes) > 0 {
		r.link.expectPayloads(r.onLanes)
		r.onLanes = r.onLanes[:0]
	}
}

// passFrame takes the bytes that follow header.
func (r *receiver) passFrame(body []byte) error {
	header := &r.header
	digested := body
	if sumsLength := header.GetSumsLength(); sumsLength > 0 {
		digested = body[:sumsLength]
	}
	if wire.Digest(digested) != header.PayloadDigest {
		return newDigestError(header)
	}
	target := (*r.link.channels.Load())[header.VolumeID]
	switch {
	case header.Type != wire.Done:
		return r.passRequest(target, body)
	case target != nil: // Only a deletion detaches a single volume, and the primary does that first.
		answer := reply{sequence: header.Sequence, status: header.Argument}
		answer.payload = append(answer.payload, body...)
		r.delivery.add(target, event{reply: answer})
	}
	return nil
}

func (r *receiver) passRequest(target *channel, body []byte) error {
	l := r.link
	if target == nil || int(r.header.Lane) > len(l.lanes) {
		return newFrameError(&r.header)
	}
	f, sumsLength := newFrame(), r.header.GetSumsLength()
	f.header, f.channel = r.header, target
	wire.DecodeSums(f.sums[:0], body[:sumsLength])
	if f.header.Type == wire.Advance || f.header.Type == wire.Bitmap {
		f.body = bytes.Clone(body)
	}
	if r.claim.Buffer != nil {
		f.buffer = r.account.TakeBuffer(&r.claim)
	}
	if err := f.checkPayload(0, copy(f.buffer, body[sumsLength:])/block.Size); err != nil {
		l.shared.freeFrame(f)
		return err
	}
	if f.header.Lane == 0 {
		r.delivery.add(target, event{frame: f, payload: payloadComplete})
	} else {
		r.delivery.add(target, event{frame: f, payload: payloadOnLane})
		r.onLanes = append(r.onLanes, f)
	}
	return nil
}
