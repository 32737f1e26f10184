package vmstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/godbus/dbus/v5"
	"golang.org/x/crypto/cryptobyte"
)

// Calls are decoded here, and only replies with godbus. Its decoder creates a
// Go type for each signature in its input, and the runtime never frees those.

const (
	fixedHeaderSize = 16
	serialOffset    = 8
	maxFieldsSize   = 1024
	// maxBodySize lets a Load with too large a payload get an error reply.
	maxBodySize  = 2 * MaxPayloadSize
	maxErrorSize = 1024
)

var errInvalidFields = errors.New("the header fields are truncated, or have a type other than o, s, g and u")

// call is a D-Bus method call.
type call struct {
	order             binary.ByteOrder
	flags             dbus.Flags
	serial            uint32
	member, signature string
	body              []byte
}

// readCall reads exactly one message, which must be a method call.
func readCall(input io.Reader) (c call, err error) {
	var header [fixedHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return c, err
	}
	const protocolVersion = 1
	c.order = map[byte]binary.ByteOrder{'l': binary.LittleEndian, 'B': binary.BigEndian}[header[0]]
	if c.order == nil || dbus.Type(header[1]) != dbus.TypeMethodCall || header[3] != protocolVersion {
		return c, fmt.Errorf("a message begins with %#x, expected a method call of D-Bus version 1", header[:4])
	}
	c.flags, c.serial = dbus.Flags(header[2]), c.order.Uint32(header[serialOffset:])
	bodySize, fieldsSize := c.order.Uint32(header[4:]), c.order.Uint32(header[12:])
	if c.serial == 0 || fieldsSize > maxFieldsSize || bodySize > maxBodySize {
		return c, fmt.Errorf("message %d has %d bytes of header fields and a body of %d, expected a positive serial and at most %d and %d",
			c.serial, fieldsSize, bodySize, maxFieldsSize, maxBodySize)
	}
	content := make([]byte, alignOffset(int(fieldsSize))+int(bodySize))
	if _, err := io.ReadFull(input, content); err != nil {
		return c, err
	}
	c.body = content[alignOffset(int(fieldsSize)):]
	return c, c.decodeFields(content[:fieldsSize])
}

// alignOffset rounds offset up to the alignment of a header field and of the body.
func alignOffset(offset int) int { return (offset + 7) &^ 7 }

// decodeFields reads an array of structs, each with a code and a variant. The value follows the four bytes of the code and its type.
func (c *call) decodeFields(fields []byte) error {
	for offset := 0; offset < len(fields); {
		input := cryptobyte.String(fields[offset:])
		var prefix, number, text []byte
		var shortLength uint8
		if !input.ReadBytes(&prefix, 4) {
			return errInvalidFields
		}
		isValid := false
		switch string(prefix[1:]) {
		case "\x01u\x00":
			isValid = input.Skip(4)
		case "\x01o\x00", "\x01s\x00":
			isValid = input.ReadBytes(&number, 4) && input.ReadBytes(&text, int(c.order.Uint32(number))) && input.Skip(1)
		case "\x01g\x00":
			isValid = input.ReadUint8(&shortLength) && input.ReadBytes(&text, int(shortLength)) && input.Skip(1)
		}
		if !isValid {
			return errInvalidFields
		}
		switch dbus.HeaderField(prefix[0]) {
		case dbus.FieldMember:
			c.member = string(text)
		case dbus.FieldSignature:
			c.signature = string(text)
		}
		offset = alignOffset(len(fields) - len(input))
	}
	return nil
}

// decodePayload returns the argument of Load.
func (c call) decodePayload() ([]byte, error) {
	if c.signature != "ay" || len(c.body) < 4 || int(c.order.Uint32(c.body)) != len(c.body)-4 {
		return nil, fmt.Errorf("the argument has the signature %.20q and %d bytes, expected one array of bytes", c.signature, len(c.body))
	}
	payload := c.body[4:]
	if len(payload) > MaxPayloadSize {
		return nil, fmt.Errorf("the payload has %d bytes, and the limit is %d", len(payload), MaxPayloadSize)
	}
	return payload, nil
}

// encodeReply returns the reply with results, or with callErr if that is not nil. It returns nil if the client expects none.
func (c call) encodeReply(results []any, callErr error) ([]byte, error) {
	if c.flags&dbus.FlagNoReplyExpected != 0 {
		return nil, nil
	}
	reply := dbus.Message{
		Type: dbus.TypeMethodReply, Body: results,
		Headers: map[dbus.HeaderField]dbus.Variant{dbus.FieldReplySerial: dbus.MakeVariant(c.serial)},
	}
	if callErr != nil {
		text := strings.ReplaceAll(callErr.Error(), "\x00", "")
		reply.Type, reply.Body = dbus.TypeError, []any{strings.ToValidUTF8(text[:min(len(text), maxErrorSize)], "")}
		reply.Headers[dbus.FieldErrorName] = dbus.MakeVariant("org.freedesktop.DBus.Error.Failed")
	}
	if len(reply.Body) > 0 {
		reply.Headers[dbus.FieldSignature] = dbus.MakeVariant(dbus.SignatureOf(reply.Body...))
	}
	var encoded bytes.Buffer
	if err := reply.EncodeTo(&encoded, binary.LittleEndian); err != nil {
		return nil, fmt.Errorf("encode the reply to %.40q: %w", c.member, err)
	}
	// godbus has no setter for the serial. That of the call is unique, and needs no counter that outlives the daemon.
	binary.LittleEndian.PutUint32(encoded.Bytes()[serialOffset:], c.serial)
	return encoded.Bytes(), nil
}
