package peer

import (
	"fmt"

	"twindisk/internal/base/task"
)

// This file sends a large request or reply in parts, between which heartbeats and other calls pass.

const (
	partSize = 64 << 10
	// maxUnconfirmedCount bounds the parts in flight, and so the bytes behind which a heartbeat waits on a slow link.
	maxUnconfirmedCount = 4
)

// part continues a transfer. Its payload may span several small sections.
type part struct {
	Transfer uint64 `json:"transfer"`
	// Continued is the number of bytes that belong to the last section of the previous part.
	Continued int `json:"continued,omitzero"`
	// Started has the number of bytes of each section that starts in this part.
	Started []int `json:"started,omitzero"`
}

// transfers is the state of both directions of one connection.
type transfers struct {
	lastID           uint64
	unconfirmedCount int
	confirmed        task.Condition
	// received holds the bodies whose envelopes have yet to arrive.
	received map[uint64]body
}

// sendBody enters encoded, a result of encodeBody, into the envelope that the caller sends next.
func (c *Connection) sendBody(t *task.Task, target *envelope, encoded body) error {
	if len(encoded) == 1 && encoded.getSize() <= partSize {
		target.Body = encoded[0].join()
		return nil
	}
	c.transfers.lastID++
	target.Transfer = c.transfers.lastID
	next, payload := &part{Transfer: target.Transfer}, []byte{}
	for _, parts := range encoded {
		rest := parts.join()
		size := min(len(rest), partSize-len(payload))
		next.Started, payload = append(next.Started, size), append(payload, rest[:size]...)
		for rest = rest[size:]; len(rest) > 0; rest = rest[size:] {
			if err := c.sendPart(t, next, payload); err != nil {
				return err
			}
			size = min(len(rest), partSize)
			next, payload = &part{Transfer: target.Transfer, Continued: size}, append(payload[:0], rest[:size]...)
		}
	}
	return c.sendPart(t, next, payload)
}

func (c *Connection) sendPart(t *task.Task, header *part, payload []byte) error {
	state := &c.transfers
	if err := c.WaitUntil(t, &state.confirmed, func() bool { return state.unconfirmedCount < maxUnconfirmedCount }); err != nil {
		return err
	}
	state.unconfirmedCount++
	c.send(&message{Part: header, payload: payload})
	return nil
}

func (c *Connection) handlePartConfirmation() {
	c.transfers.unconfirmedCount--
	c.transfers.confirmed.Notify()
}

func (c *Connection) handlePart(header *part, payload []byte) error {
	if c.transfers.received == nil {
		c.transfers.received = map[uint64]body{}
	}
	received := c.transfers.received[header.Transfer]
	for index, size := range append([]int{header.Continued}, header.Started...) {
		if index > 0 {
			received = append(received, nil)
		}
		if size < 0 || size > len(payload) || size > 0 && len(received) == 0 {
			return fmt.Errorf("a part of transfer %d announces %d bytes for section %d, and has %d", header.Transfer, size, len(received), len(payload))
		}
		if last := len(received) - 1; size > 0 {
			received[last], payload = append(received[last], payload[:size:size]), payload[size:]
		}
	}
	c.transfers.received[header.Transfer] = received
	c.send(&message{ConfirmsPart: true})
	return nil
}

// takeBody returns the body of a request or a reply that has arrived. It has at least one section.
func (c *Connection) takeBody(source *envelope) body {
	received := c.transfers.received[source.Transfer]
	delete(c.transfers.received, source.Transfer)
	if len(received) == 0 {
		return body{{source.Body}}
	}
	return received
}
