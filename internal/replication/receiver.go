package replication

import (
	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/wire"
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
	input  []byte
	header wire.Header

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
	rest := r.input
	for len(rest) >= wire.HeaderSize {
		if err := r.header.Decode((*[wire.HeaderSize]byte)(rest)); err != nil {
			return err
		}
		r.link.shared.LinkFrames.Record()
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

// passFrame takes the bytes that follow header.
func (r *receiver) passFrame(body []byte) error {
	l, f := r.link, frames.Get().(*frame)
	f.header, f.channel = r.header, (*l.channels.Load())[r.header.VolumeID]
	if r.claim.Buffer != nil {
		f.buffer = r.account.TakeBuffer(&r.claim)
	}
	err := r.fillFrame(f, body)
	if err != nil || f.channel == nil {
		f.free(l.shared.Pool)
		return err
	}
	if r.header.Lane == 0 {
		f.channel.deliver(event{frame: f})
		return nil
	}
	f.channel.deliver(event{frame: f, payload: payloadOnLane})
	l.lanes[r.header.Lane-1].expectPayload(f)
	return nil
}

func (r *receiver) fillFrame(f *frame, body []byte) error {
	header := &f.header
	// Only a deletion detaches a single volume, and the primary does that first. So only replies may lack their volume.
	if f.channel == nil && header.Type < wire.Received || int(header.Lane) > len(r.link.lanes) {
		return newFrameError(header)
	}
	digested := body
	if sumsLength := header.GetSumsLength(); sumsLength > 0 {
		digested, body = body[:sumsLength], body[sumsLength:]
		wire.DecodeSums(f.sums[:0], digested)
	}
	if wire.Digest(digested) != header.PayloadDigest {
		return newDigestError(header)
	}
	if header.Type != wire.Write {
		f.reply = append(f.reply[:0], body...)
		return nil
	}
	return f.checkPayload(0, copy(f.buffer, body)/block.Size)
}
