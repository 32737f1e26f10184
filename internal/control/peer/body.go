package peer

import (
	"encoding"
	"encoding/json"
	"fmt"
	"slices"

	"twindisk/internal/base/task"
)

// Attacher is a request or a reply with fields that are too large for JSON, which must omit them.
type Attacher interface {
	// ListAttachments returns those fields, in an order that depends only on the rest of the value.
	ListAttachments() []Attachment
}

// Attachment is a pointer to a field with a binary encoding.
type Attachment interface {
	Encode() []byte
	encoding.BinaryUnmarshaler
}

// body is an encoded request or reply. Its first section is the JSON, and the others are the attachments.
type body []section

// section is the concatenation of its parts.
type section [][]byte

func (s section) join() []byte {
	if len(s) == 1 {
		return s[0]
	}
	return slices.Concat(s...)
}

func (b body) getSize() (size int) {
	for _, parts := range b {
		for _, content := range parts {
			size += len(content)
		}
	}
	return size
}

func listAttachments(value any) []Attachment {
	if attacher, isAttacher := value.(Attacher); isAttacher {
		return attacher.ListAttachments()
	}
	return nil
}

func encodeBody(t *task.Task, value any, isLarge bool) (encoded body) {
	work := func() error {
		encoded = body{{encode(value)}}
		for _, attachment := range listAttachments(value) {
			encoded = append(encoded, section{attachment.Encode()})
		}
		return nil
	}
	if isLarge {
		_ = t.Offload(work)
	} else {
		_ = work()
	}
	return encoded
}

func decodeJSON[Value any](name string, content []byte) (value Value, err error) {
	if err = json.Unmarshal(content, &value); err != nil {
		err = fmt.Errorf("decode %q: %w", name, err)
	}
	return value, err
}

// decodeBody leaves a large body to another goroutine. It returns nil only while c is open.
func decodeBody[Value any](t *task.Task, c *Connection, name string, encoded body) (value Value, err error) {
	work := func() (err error) {
		if value, err = decodeJSON[Value](name, encoded[0].join()); err != nil {
			return err
		}
		attachments := listAttachments(value)
		if len(attachments) != len(encoded)-1 {
			return fmt.Errorf("decode %q: got %d attachments, expected %d", name, len(encoded)-1, len(attachments))
		}
		for index, attachment := range attachments {
			if err := attachment.UnmarshalBinary(encoded[1+index].join()); err != nil {
				return fmt.Errorf("decode attachment %d of %q: %w", index, name, err)
			}
			encoded[1+index] = nil
		}
		return nil
	}
	if encoded.getSize() > partSize {
		err = c.Run(t, func(t *task.Task) error { return t.Offload(work) })
	} else {
		err = work()
	}
	return value, err
}
