package volumestate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
)

// This file encodes the content of a commit: sections with the header, the records and each set, and then the table's part.

// setCount counts State.Dirty, State.Bad and State.Changed.
const setCount = 2 + MaxBitmapCount

// storedHeader is the first section of a commit.
type storedHeader struct {
	Header
	BlockCount int64 `json:"block_count"`
	ShareCount int64 `json:"share_count"`
	IsSparse   bool  `json:"is_sparse"`
}

func (s *State) getSets() [setCount]*Set {
	sets := [setCount]*Set{&s.Dirty, &s.Bad}
	for index := range s.Changed {
		sets[setCount-MaxBitmapCount+index] = &s.Changed[index]
	}
	return sets
}

// getChangesSize returns the size of what the sets and the table add to a delta, and false if a set needs a base.
func (s *State) getChangesSize() (size int, isComplete bool) {
	size, isComplete = s.Table.GetChangesSize(), true
	for _, set := range s.getSets() {
		size, isComplete = size+len(set.changes), isComplete && !set.needsBase
	}
	return size, isComplete
}

// appendHeader appends the sections that a base and a delta have in common.
func (s *State) appendHeader(content []byte, header *storedHeader) []byte {
	start, writer := len(content), bytes.NewBuffer(littleEndian.AppendUint32(content, 0))
	if err := json.NewEncoder(writer).Encode(header); err != nil {
		panic(fmt.Sprintf("volumestate: encode the header: %v", err))
	}
	content = writer.Bytes()
	littleEndian.PutUint32(content[start:], uint32(len(content)-start-sizeFieldSize))
	return appendSection(content, s.Records)
}

// appendDelta captures the sets before it first waits.
func (s *State) appendDelta(t *task.Task, content []byte) []byte {
	for _, set := range s.getSets() {
		content = appendSection(content, set.changes)
		set.forgetChanges()
	}
	return s.Table.AppendChanges(t, content)
}

// appendBase captures the sets before it first waits.
func (s *State) appendBase(t *task.Task, content []byte) []byte {
	var clones [setCount]rangeset.Set
	for index, set := range s.getSets() {
		clones[index].AddSet(&set.Set)
		set.forgetChanges()
	}
	for index := range clones {
		var encoded []byte
		if !clones[index].IsEmpty() {
			_ = t.Offload(func() error { encoded = clones[index].Encode(); return nil })
		}
		content = appendSection(content, encoded)
	}
	return s.Table.AppendSummary(t, content)
}

func appendSection(content, section []byte) []byte {
	return append(littleEndian.AppendUint32(content, uint32(len(section))), section...)
}

// applyCommit decodes content into s.stored, s.Records and the sets, and returns the table's part. It may run outside the loop.
func (s *State) applyCommit(content []byte, isBase bool) (tablePart []byte, err error) {
	var sections [2 + setCount][]byte
	for index := range sections {
		if len(content) < sizeFieldSize || int(littleEndian.Uint32(content)) > len(content)-sizeFieldSize {
			return nil, errors.New("a section is truncated")
		}
		end := sizeFieldSize + int(littleEndian.Uint32(content))
		sections[index], content = content[sizeFieldSize:end], content[end:]
	}
	s.stored, s.Records = storedHeader{}, bytes.Clone(sections[1])
	if err := json.Unmarshal(sections[0], &s.stored); err != nil {
		return nil, err
	}
	if h := s.stored; h.BlockCount < 0 || h.BlockCount > maxBlockCount || h.Condition > ImageReplaced {
		return nil, fmt.Errorf("block_count %d or condition %d is out of range", h.BlockCount, h.Condition)
	}
	for index, set := range s.getSets() {
		if section := sections[2+index]; !isBase {
			err = set.applyChanges(section)
		} else if len(section) > 0 {
			err = set.UnmarshalBinary(section)
		}
		if err != nil {
			return nil, fmt.Errorf("set %d: %w", index, err)
		}
	}
	return content, nil
}
