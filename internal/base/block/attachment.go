package block

import (
	"encoding/hex"
	"fmt"
)

// Token is a random value that identifies an attachment. The zero value is none.
type Token [16]byte

// IsZero reports that t is no token.
func (t Token) IsZero() bool { return t == Token{} }

// MarshalText encodes the token as 32 hexadecimal digits.
func (t Token) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText decodes the result of MarshalText.
func (t *Token) UnmarshalText(text []byte) error { return decodeHex(t[:], text) }

func decodeHex(value, text []byte) error {
	if expected := hex.EncodedLen(len(value)); len(text) != expected {
		return fmt.Errorf("value has %d characters, expected %d hexadecimal digits", len(text), expected)
	}
	_, err := hex.Decode(value, text)
	return err
}

// AttachmentValue is a volume's attachment and save ID, which storage does not interpret.
// It is zero for a new volume, and after a forced promotion.
type AttachmentValue [AttachmentSize]byte

// AttachmentSize is the length of an AttachmentValue.
const AttachmentSize = 40

// MarshalText encodes the value in hexadecimal.
func (v AttachmentValue) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, v[:]), nil }

// UnmarshalText decodes the result of MarshalText.
func (v *AttachmentValue) UnmarshalText(text []byte) error { return decodeHex(v[:], text) }

// AttachmentStore keeps the AttachmentValue of an exported volume. It runs on the volume's event loop.
type AttachmentStore interface {
	// GetAttachment returns the current value. While the volume is exported, only StoreAttachment changes it.
	GetAttachment() AttachmentValue
	// StoreAttachment makes value as durable as an FUA write, and is held and fails like one.
	// After an error, either value may survive. No request of a client, and no other call, is in flight.
	StoreAttachment(value AttachmentValue, done func(error))
}
