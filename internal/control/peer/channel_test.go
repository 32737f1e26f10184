package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/transport"
)

// loopbackStream returns what was written to it, at most fragmentSize bytes at a time.
type loopbackStream struct {
	transport.Stream
	pending      []byte
	fragmentSize int
}

func (s *loopbackStream) Write(data []byte) { s.pending = append(s.pending, data...) }

func (s *loopbackStream) Read(buffer []byte) (int, error) {
	count := copy(buffer, s.pending[:min(len(s.pending), s.fragmentSize)])
	s.pending = s.pending[count:]
	return count, nil
}

var sampleMessages = []*message{
	{SentAt: 5}, {Hello: &Hello{Membership: membership.Hello{Node: block.NodeB}}},
	{Request: &envelope{ID: 1, Name: "add"}}, {Reply: &envelope{ID: 1, Body: encode(3)}},
}

func TestChannelReassemblesFragments(t *testing.T) {
	messages := append([]*message{{Reply: &envelope{Body: encode(make([]byte, 100_000))}}}, sampleMessages...)
	for _, fragmentSize := range []int{1, 7, 1 << 20} {
		c := channel{stream: &loopbackStream{fragmentSize: fragmentSize}}
		for _, m := range messages {
			c.send(m)
		}
		for _, expected := range append(messages, nil) {
			m, err := c.receive()
			require.NoError(t, err)
			require.Equal(t, expected, m)
		}
	}
}

func FuzzControl(f *testing.F) {
	for _, m := range sampleMessages {
		stream := &loopbackStream{}
		(&channel{stream: stream}).send(m)
		f.Add(stream.pending, uint8(9))
	}
	f.Add([]byte{0xff, 0xff, 0xff, 0x7f, '{'}, uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, fragmentSize uint8) {
		c := channel{stream: &loopbackStream{pending: input, fragmentSize: 1 + int(fragmentSize)}}
		for {
			m, err := c.receive()
			require.LessOrEqual(t, cap(c.input), 3*len(input)+16<<10)
			if m == nil || err != nil {
				return
			}
			(&channel{stream: &loopbackStream{}}).send(m) // A node forwards reports and records.
		}
	})
}
