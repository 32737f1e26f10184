package peer

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/transport"
)

// maxMessageSize bounds the control loop's work for one message. transfer.go splits larger requests and replies.
const maxMessageSize = 1 << 20

// message is the unit of the control connection. Each one after the Hello is also a heartbeat.
type message struct {
	// SentAt is the sender's clock. The receiver returns the latest one in Echo.
	SentAt time.Duration `json:"sent_at,omitzero"`
	Echo   time.Duration `json:"echo,omitzero"`
	Health Health        `json:"health,omitzero"`

	Hello        *Hello             `json:"hello,omitzero"`
	Record       *membership.Record `json:"record,omitzero"`
	Disconnect   DisconnectReason   `json:"disconnect,omitzero"`
	Notification *envelope          `json:"notification,omitzero"`
	Request      *envelope          `json:"request,omitzero"`
	Reply        *envelope          `json:"reply,omitzero"`
	Part         *part              `json:"part,omitzero"`
	// ConfirmsPart means that the sender has received one more Part.
	ConfirmsPart bool `json:"confirms_part,omitzero"`

	// payload is the content of Part. It follows the JSON and a newline.
	payload []byte
}

// envelope carries the encoded value of a notification, a request or a reply.
type envelope struct {
	// ID is equal in a request and its reply.
	ID    uint64          `json:"id,omitzero"`
	Name  string          `json:"name,omitzero"`
	Body  json.RawMessage `json:"body,omitzero"`
	Error string          `json:"error,omitzero"`
	// Code classifies Error, unless it is empty.
	Code admin.ErrorCode `json:"code,omitzero"`
	// Transfer, unless it is 0, identifies the earlier parts that replace Body.
	Transfer uint64 `json:"transfer,omitzero"`
}

// encode panics if value has a type that JSON cannot represent, which is a programming error.
func encode(value any) []byte {
	content, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return content
}

// channel sends and receives length-prefixed messages on a stream.
type channel struct {
	stream transport.Stream
	// receivedBytes shows that the peer is alive in the middle of a long message.
	receivedBytes int64
	input         []byte
}

func (c *channel) send(m *message) {
	content := encode(m)
	if m.payload != nil {
		content = append(content, '\n')
	}
	c.stream.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(content)+len(m.payload))), content...))
	if m.payload != nil {
		c.stream.Write(m.payload)
	}
}

// receive returns the next message, or nil if it has not arrived in full. Memory
// grows with the bytes received, not with the length announced.
func (c *channel) receive() (*message, error) {
	for {
		if len(c.input) >= 4 {
			length := int(binary.LittleEndian.Uint32(c.input))
			if length > maxMessageSize {
				return nil, fmt.Errorf("a control message has %d bytes, and the limit is %d", length, maxMessageSize)
			}
			if len(c.input) >= 4+length {
				return c.decode(length)
			}
		}
		c.input = slices.Grow(c.input, max(4096, len(c.input)/2))
		count, err := c.stream.Read(c.input[len(c.input):cap(c.input)])
		if count == 0 {
			return nil, err
		}
		c.input, c.receivedBytes = c.input[:len(c.input)+count], c.receivedBytes+int64(count)
	}
}

func (c *channel) decode(length int) (*message, error) {
	content, payload, _ := bytes.Cut(c.input[4:4+length], []byte{'\n'})
	m := &message{payload: payload}
	if err := json.Unmarshal(content, m); err != nil {
		return nil, fmt.Errorf("decode a control message: %w", err)
	}
	if rest := c.input[4+length:]; length > 1<<16 || payload != nil {
		c.input = slices.Clone(rest) // Releases the large buffer, or leaves it to the payload.
	} else {
		c.input = c.input[:copy(c.input, rest)]
	}
	return m, nil
}
