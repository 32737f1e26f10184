package virtqueue

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// The layout of an InflightLog, which is the one that the vhost-user
// specification suggests for a split virtqueue.
const (
	logVersionOffset   = 8
	logSizeOffset      = 10
	logLastBatchOffset = 12
	logUsedIndexOffset = 14
	logHeaderSize      = 16

	entryNextOffset    = 6
	entryCounterOffset = 8
	entrySize          = 16

	logVersion = 1
)

// InflightLog records the chains of one queue that were consumed but not yet
// published. It stays recoverable if the process is killed between any two stores.
// A new log is all zeros.
type InflightLog []byte

// InflightLogSize returns the length in bytes of the log for a queue of queueSize entries.
func InflightLogSize(queueSize int) int { return logHeaderSize + queueSize*entrySize }

func (l InflightLog) getField(offset int) uint16 { return binary.LittleEndian.Uint16(l[offset:]) }

func (l InflightLog) setField(offset int, value uint16) {
	binary.LittleEndian.PutUint16(l[offset:], value)
}

func (l InflightLog) getEntry(head uint16) []byte { return l[InflightLogSize(int(head)):][:entrySize] }

func (l InflightLog) getCounter(head uint16) uint64 {
	return binary.LittleEndian.Uint64(l.getEntry(head)[entryCounterOffset:])
}

func (l InflightLog) isInitialized() bool { return l.getField(logVersionOffset) != 0 }

func (l InflightLog) initialize(queueSize, usedIndex uint16) {
	l.setField(logSizeOffset, queueSize)
	l.setField(logUsedIndexOffset, usedIndex)
	l.setField(logVersionOffset, logVersion)
}

func (l InflightLog) isInflight(head uint16) bool { return l.getEntry(head)[0] != 0 }

// HasInflight reports that a chain is marked as in flight.
func (l InflightLog) HasInflight() bool {
	for head := uint16(0); l.isInitialized() && InflightLogSize(int(head)) < len(l); head++ {
		if l.isInflight(head) {
			return true
		}
	}
	return false
}

func (l InflightLog) markInflight(head uint16, counter uint64) {
	entry := l.getEntry(head)
	binary.LittleEndian.PutUint64(entry[entryCounterOffset:], counter)
	entry[0] = 1
}

// addToBatch links head into the list of completions that the next used index publishes.
func (l InflightLog) addToBatch(head uint16) {
	binary.LittleEndian.PutUint16(l.getEntry(head)[entryNextOffset:], l.getField(logLastBatchOffset))
	l.setField(logLastBatchOffset, head)
}

// clearBatch unmarks the completions that were published by storing usedIndex.
func (l InflightLog) clearBatch(queueSize, usedIndex uint16) error {
	batchSize := usedIndex - l.getField(logUsedIndexOffset)
	if batchSize > queueSize {
		return fmt.Errorf("used index %d is %d entries ahead of the in-flight region", usedIndex, batchSize)
	}
	head := l.getField(logLastBatchOffset)
	for range batchSize {
		if head >= queueSize {
			return fmt.Errorf("in-flight region lists head %d in a queue of %d entries", head, queueSize)
		}
		entry := l.getEntry(head)
		entry[0] = 0
		head = binary.LittleEndian.Uint16(entry[entryNextOffset:])
	}
	l.setField(logUsedIndexOffset, usedIndex)
	return nil
}

// recoverHeads returns the heads that are in flight, in the order of their consumption.
func (l InflightLog) recoverHeads(queueSize, usedIndex uint16) ([]uint16, error) {
	if version, size := l.getField(logVersionOffset), l.getField(logSizeOffset); version != logVersion || size != queueSize {
		return nil, fmt.Errorf("in-flight region has version %d and %d entries, expected %d and %d", version, size, logVersion, queueSize)
	}
	if err := l.clearBatch(queueSize, usedIndex); err != nil {
		return nil, err
	}
	var heads []uint16
	for head := range queueSize {
		if l.isInflight(head) {
			heads = append(heads, head)
		}
	}
	slices.SortFunc(heads, func(a, b uint16) int { return cmp.Compare(l.getCounter(a), l.getCounter(b)) })
	return heads, nil
}
