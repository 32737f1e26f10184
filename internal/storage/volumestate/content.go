package volumestate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"twindisk/internal/base/rangeset"
)

// setCount counts State.Dirty, State.Bad and State.Changed.
const setCount = 2 + MaxBackupCount

// storedHeader is the first section of a commit.
type storedHeader struct {
	Header
	BlockCount int64 `json:"block_count"`
	ShareCount int64 `json:"share_count"`
	IsSparse   bool  `json:"is_sparse"`
}

// content is a state without its table, at one instant. Any goroutine may use it. The zero value precedes a base.
type content struct {
	header  storedHeader
	sets    [setCount]rangeset.Set
	records []byte
}

// encodeSince returns the sections that turn previous into c: the header, the records, and what each set has lost and gained.
// The table's section follows them, without a size.
func (c *content) encodeSince(previous *content) (encoded []byte, hasChanged bool) {
	header, err := json.Marshal(c.header)
	if err != nil {
		panic(fmt.Sprintf("volumestate: encode the header: %v", err))
	}
	encoded = appendSection(appendSection(nil, header), c.records)
	hasChanged = c.header != previous.header || !bytes.Equal(c.records, previous.records)
	for index := range c.sets {
		old, current := &previous.sets[index], &c.sets[index]
		added, removed := subtract(current, old), &rangeset.Set{}
		if old.Count()+added.Count() != current.Count() {
			removed = subtract(old, current)
		}
		encoded = appendSet(appendSet(encoded, removed), added)
		hasChanged = hasChanged || !added.IsEmpty() || !removed.IsEmpty()
	}
	return encoded, hasChanged
}

func subtract(minuend, subtrahend *rangeset.Set) *rangeset.Set {
	difference := minuend.Clone()
	difference.RemoveSet(subtrahend)
	return difference
}

func appendSet(encoded []byte, set *rangeset.Set) []byte {
	if set.IsEmpty() {
		return appendSection(encoded, nil)
	}
	return appendSection(encoded, set.Encode())
}

func appendSection(encoded, section []byte) []byte {
	return append(littleEndian.AppendUint32(encoded, uint32(len(section))), section...)
}

// apply is the inverse of encodeSince. It returns the table's section.
func (c *content) apply(encoded []byte) (tableSection []byte, err error) {
	var sections [2 + 2*setCount][]byte
	for index := range sections {
		if len(encoded) < 4 || int(littleEndian.Uint32(encoded)) > len(encoded)-4 {
			return nil, errors.New("a section is truncated")
		}
		end := 4 + int(littleEndian.Uint32(encoded))
		sections[index], encoded = encoded[4:end], encoded[end:]
	}
	c.header, c.records = storedHeader{}, bytes.Clone(sections[1])
	if err := json.Unmarshal(sections[0], &c.header); err != nil {
		return nil, err
	}
	if h := c.header; h.BlockCount < 0 || h.BlockCount > maxBlockCount || h.Condition > ImageReplaced {
		return nil, fmt.Errorf("block_count %d or condition %d is out of range", h.BlockCount, h.Condition)
	}
	for index := range c.sets {
		removed, removedErr := decodeSet(sections[2+2*index])
		added, addedErr := decodeSet(sections[3+2*index])
		if err := errors.Join(removedErr, addedErr); err != nil {
			return nil, fmt.Errorf("set %d: %w", index, err)
		}
		c.sets[index].RemoveSet(removed)
		c.sets[index].AddSet(added)
	}
	return encoded, nil
}

func decodeSet(section []byte) (*rangeset.Set, error) {
	if len(section) == 0 {
		return &rangeset.Set{}, nil
	}
	return rangeset.Decode(section)
}
