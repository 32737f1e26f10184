package virtqueue

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxSize is the largest supported queue size, which is also QEMU's limit.
const MaxSize = 1024

const (
	ringIndexOffset   = 2
	ringEntriesOffset = 4
	availableSize     = 2
	usedElementSize   = 8
	eventSize         = 2

	flagNoInterrupt = 1
)

// Config describes a queue. Its addresses are front-end virtual addresses.
type Config struct {
	Size                                             uint32
	DescriptorAddress, AvailableAddress, UsedAddress uint64
	// BaseIndex is the next available index, unless the InflightLog knows better.
	BaseIndex uint16
	// HasEventIndex is set if VIRTIO_F_EVENT_IDX was negotiated.
	HasEventIndex bool
	// LogsUsedRing marks each change of the used ring in the DirtyLog, at the guest address UsedLogAddress.
	LogsUsedRing   bool
	UsedLogAddress uint64
}

// Queue is a running virtqueue. A chain goes through Peek, Consume, Complete and
// Publish. After an error or a memory fault the queue must not be used again.
type Queue struct {
	config Config
	size   uint16
	memory *Memory
	log    InflightLog

	descriptors, available, used []byte

	recoveredHeads []uint16 // Consumed by an earlier Queue, and not yet by this one.
	nextCounter    uint64
	nextAvailable  uint16
	availableLimit uint16 // The guest's available index when it was last read.
	nextUsed       uint16
	publishedUsed  uint16
}

// Start returns a queue that first yields the chains that log records as in flight,
// then those of the available ring. A nil log is replaced by a private one.
func Start(memory *Memory, config Config, log InflightLog) (*Queue, error) {
	if config.Size == 0 || config.Size > MaxSize || config.Size&(config.Size-1) != 0 {
		return nil, fmt.Errorf("queue size %d is not a power of two up to %d", config.Size, MaxSize)
	}
	if logSize := InflightLogSize(int(config.Size)); log == nil {
		log = make(InflightLog, logSize)
	} else if len(log) < logSize {
		return nil, fmt.Errorf("in-flight region is too small for queue size %d", config.Size)
	}
	q := &Queue{config: config, size: uint16(config.Size), memory: memory, log: log, nextAvailable: config.BaseIndex}
	if err := q.Remap(); err != nil {
		return nil, err
	}
	q.nextUsed = loadUint16(q.used[ringIndexOffset:])
	q.publishedUsed = q.nextUsed
	if !log.isInitialized() {
		log.initialize(q.size, q.nextUsed)
	} else if err := q.recoverInflight(); err != nil {
		return nil, err
	}
	q.availableLimit = q.nextAvailable
	storeUint16(q.used, 0) // Another back end may have left notifications suppressed.
	q.LogUsedRing()
	return q, nil
}

// recoverInflight ignores BaseIndex: after a crash that is only the used index,
// which is wrong as soon as chains complete out of order.
func (q *Queue) recoverInflight() error {
	heads, err := q.log.recoverHeads(q.size, q.nextUsed)
	if len(heads) > 0 {
		q.nextCounter = q.log.getCounter(heads[len(heads)-1]) + 1
	}
	q.recoveredHeads = heads
	q.nextAvailable = q.nextUsed + uint16(len(heads))
	return err
}

// Remap translates the ring addresses after a change of Memory. If it fails with
// ErrUnmapped, the queue is usable again once a later call succeeds.
func (q *Queue) Remap() error {
	size := uint64(q.size)
	var descriptorErr, availableErr, usedErr error
	q.descriptors, descriptorErr = q.memory.translateUser(q.config.DescriptorAddress, size*descriptorSize)
	q.available, availableErr = q.memory.translateUser(q.config.AvailableAddress, ringEntriesOffset+size*availableSize+eventSize)
	q.used, usedErr = q.memory.translateUser(q.config.UsedAddress, ringEntriesOffset+size*usedElementSize+eventSize)
	if err := errors.Join(descriptorErr, availableErr, usedErr); err != nil {
		return err
	}
	if !isAligned(q.available, 2) || !isAligned(q.used, 4) {
		return fmt.Errorf("available ring at %#x or used ring at %#x is misaligned", q.config.AvailableAddress, q.config.UsedAddress)
	}
	return nil
}

// NextAvailable returns the index of the first available entry that was not consumed.
func (q *Queue) NextAvailable() uint16 { return q.nextAvailable }

// HasRecovered reports that a chain which NextAvailable counts has yet to be consumed again.
func (q *Queue) HasRecovered() bool { return len(q.recoveredHeads) > 0 }

// Peek loads the next chain and leaves it in the ring. If it returns false, the
// guest will send a notification for its next chain. ErrUnmapped may be retried.
func (q *Queue) Peek(chain *Chain) (bool, error) {
	if len(q.recoveredHeads) > 0 {
		return true, chain.load(q.memory, q.descriptors, q.recoveredHeads[0])
	}
	if q.nextAvailable == q.availableLimit {
		if err := q.refreshAvailableLimit(); err != nil || q.nextAvailable == q.availableLimit {
			return false, err
		}
	}
	head := binary.LittleEndian.Uint16(q.available[ringEntriesOffset+q.getSlot(q.nextAvailable)*availableSize:])
	if head < q.size && q.log.isInflight(head) {
		return false, fmt.Errorf("descriptor %d is available while it is in flight", head)
	}
	return true, chain.load(q.memory, q.descriptors, head)
}

func (q *Queue) getSlot(index uint16) int { return int(index & (q.size - 1)) }

func (q *Queue) refreshAvailableLimit() error {
	limit := loadUint16(q.available[ringIndexOffset:])
	if limit == q.nextAvailable && q.config.HasEventIndex {
		storeUint16(q.used[len(q.used)-eventSize:], q.nextAvailable)
		q.LogUsedRing()
		// The guest may have added a chain before it saw the new event index.
		limit = loadUint16(q.available[ringIndexOffset:])
	}
	if limit-q.nextAvailable > q.size {
		return fmt.Errorf("available index moved from %d to %d in a queue of %d entries", q.nextAvailable, limit, q.size)
	}
	q.availableLimit = limit
	return nil
}

// Consume removes the chain of the last Peek from the ring, and records it as in flight.
func (q *Queue) Consume(chain *Chain) {
	if len(q.recoveredHeads) > 0 {
		q.recoveredHeads = q.recoveredHeads[1:]
		return
	}
	q.log.markInflight(chain.Head, q.nextCounter)
	q.nextCounter++
	q.nextAvailable++
}

// Complete adds a consumed chain to the used ring. The guest sees it after Publish.
func (q *Queue) Complete(chain *Chain, writtenLength uint32) {
	element := q.used[ringEntriesOffset+q.getSlot(q.nextUsed)*usedElementSize:]
	binary.LittleEndian.PutUint32(element, uint32(chain.Head))
	binary.LittleEndian.PutUint32(element[4:], writtenLength)
	q.log.addToBatch(chain.Head)
	q.nextUsed++
}

// Publish shows the completed chains to the guest, and reports whether the guest
// asks for an interrupt.
func (q *Queue) Publish() (needsInterrupt bool, err error) {
	batchSize := q.nextUsed - q.publishedUsed
	q.publishedUsed = q.nextUsed
	storeUint16(q.used[ringIndexOffset:], q.nextUsed)
	q.LogUsedRing()
	if err := q.log.clearBatch(q.size, q.nextUsed); err != nil {
		return false, err
	}
	if !q.config.HasEventIndex {
		return loadUint16(q.available)&flagNoInterrupt == 0, nil
	}
	usedEvent := loadUint16(q.available[len(q.available)-eventSize:])
	return q.nextUsed-usedEvent-1 < batchSize, nil
}
