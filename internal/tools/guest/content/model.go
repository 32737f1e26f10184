package content

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// WriteID numbers a volume's writes from 1, in the order of submission.
type WriteID uint32

// Range is a sector-aligned range. Position is its byte offset in the touched set, and
// Offset that on the disk.
type Range struct{ Position, Offset, Length int64 }

type sectorState struct {
	// acknowledged and submitted are the highest such writes of this sector.
	acknowledged, submitted WriteID
	// minVersion and maxVersion bound the version of acknowledged. The first read fixes it.
	minVersion, maxVersion uint8
}

type writeRecord struct {
	Range
	// lastConcurrent is the highest write submitted before this one ended.
	lastConcurrent WriteID
	maxVersion     uint8
}

// Read is a read in progress. It can be reused.
type Read struct {
	// Observed holds, after EndRead, the write that each sector came from, or 0 for none of this run.
	Observed []WriteID
	extent   Range
	before   []sectorState
}

// Tolerance relaxes the checks, for servers and disks that promise less than twindisk.
type Tolerance struct {
	// AnyInitialData accepts any content in a sector before its first acknowledged write.
	// Otherwise it must hold zeros or the data of another run.
	AnyInitialData bool
	// TornSectors accepts a sector whose bytes come from several writes that are each allowed.
	TornSectors bool
}

// Model tracks one volume's touched set. A sector that is read must come from a write to
// it, in a version that the buffer held. No other write to it may have both started after
// that one ended, and been acknowledged before the read started.
type Model struct {
	volumeKey uint64
	runID     uint32
	tolerance Tolerance
	sectors   []sectorState
	lastWrite WriteID
	readCount int
	// writes holds each write that a read may return and that sectors does not describe.
	writes map[WriteID]writeRecord
	// ended lists the keys of writes that are no longer in flight. pruneIndex cycles through it.
	ended      []WriteID
	pruneIndex int
}

// NewModel returns the model of touchedBytes of volume. runID must differ between runs.
func NewModel(volume string, runID uint32, touchedBytes int64, tolerance Tolerance) *Model {
	sectors := make([]sectorState, touchedBytes/SectorSize)
	clear(sectors) // Takes the page faults now, and not during the measurement.
	return &Model{volumeKey: xxh3.HashString(volume), runID: runID, tolerance: tolerance, sectors: sectors, writes: map[WriteID]writeRecord{}}
}

func (m *Model) getSectors(r Range) []sectorState {
	return m.sectors[r.Position/SectorSize:][:r.Length/SectorSize]
}

func (m *Model) getAddressKey(offset int64) uint64 {
	return mix(m.volumeKey + uint64(offset/SectorSize)*mixIncrement)
}

func (m *Model) getTag(id WriteID) uint64 { return uint64(m.runID)<<32 | uint64(id) }

// FillNextWrite fills data, at version 0, for the next call of BeginWrite.
func (m *Model) FillNextWrite(data []byte, offset int64) {
	tag := m.getTag(m.lastWrite + 1)
	for start := 0; start < len(data); start += SectorSize {
		fillSector((*[SectorSize]byte)(data[start:]), m.getAddressKey(offset+int64(start)), tag)
	}
}

// BeginWrite records the submission of a write whose buffer may reach maxVersion.
func (m *Model) BeginWrite(r Range, maxVersion uint8) WriteID {
	m.lastWrite++
	m.writes[m.lastWrite] = writeRecord{Range: r, lastConcurrent: math.MaxUint32, maxVersion: maxVersion}
	sectors := m.getSectors(r)
	for index := range sectors {
		sectors[index].submitted = m.lastWrite
	}
	return m.lastWrite
}

// EndWrite records the end of a write whose buffer held the versions up to maxVersion.
// A write that is not acknowledged may or may not have been applied.
func (m *Model) EndWrite(id WriteID, maxVersion uint8, isAcknowledged bool) {
	record := m.writes[id]
	record.lastConcurrent, record.maxVersion = m.lastWrite, maxVersion
	m.writes[id] = record
	m.ended = append(m.ended, id)
	sectors := m.getSectors(record.Range)
	for index := range sectors {
		if sector := &sectors[index]; isAcknowledged && id > sector.acknowledged {
			sector.acknowledged, sector.minVersion, sector.maxVersion = id, 0, maxVersion
		}
	}
	m.pruneWrites()
}

// pruneWrites drops a few records that no later read may return. It waits until no read
// is in progress, because such a read may return older writes.
func (m *Model) pruneWrites() {
	for step := 0; step < 4 && m.readCount == 0 && len(m.ended) > 0; step++ {
		m.pruneIndex = (m.pruneIndex + 1) % len(m.ended)
		if id := m.ended[m.pruneIndex]; !m.isRecordNeeded(id) {
			delete(m.writes, id)
			m.ended[m.pruneIndex] = m.ended[len(m.ended)-1]
			m.ended = m.ended[:len(m.ended)-1]
		}
	}
}

func (m *Model) isRecordNeeded(id WriteID) bool {
	record := m.writes[id]
	for _, sector := range m.getSectors(record.Range) {
		if sector.acknowledged <= record.lastConcurrent && (sector.acknowledged != id || sector.submitted != id) {
			return true
		}
	}
	return false
}

// IsWritten reports whether a write to any sector of r was submitted.
func (m *Model) IsWritten(r Range) bool {
	for _, sector := range m.getSectors(r) {
		if sector.submitted != 0 {
			return true
		}
	}
	return false
}

// BeginRead records the submission of a read of r.
func (m *Model) BeginRead(read *Read, r Range) {
	m.readCount++
	read.extent, read.before = r, append(read.before[:0], m.getSectors(r)...)
}

// EndRead checks data, which is nil for a failed read. It describes the first wrong sector.
func (m *Model) EndRead(read *Read, data []byte) (mismatch error) {
	read.Observed = read.Observed[:0]
	current := m.getSectors(read.extent)
	for index := range len(data) / SectorSize {
		offset := read.extent.Offset + int64(index*SectorSize)
		id, err := m.checkSector((*[SectorSize]byte)(data[index*SectorSize:]), offset, read.before[index], &current[index])
		if read.Observed = append(read.Observed, id); err != nil && mismatch == nil {
			mismatch = fmt.Errorf("sector at offset %d, last acknowledged in write %d, %w", offset, read.before[index].acknowledged, err)
		}
	}
	m.readCount--
	m.pruneWrites()
	return mismatch
}

func (m *Model) checkSector(data *[SectorSize]byte, offset int64, before sectorState, current *sectorState) (WriteID, error) {
	tag, version, isValid := decodeSector(data, m.getAddressKey(offset))
	if !isValid || uint32(tag>>32) != m.runID {
		switch isInitial := isValid || *data == [SectorSize]byte{}; {
		case before.acknowledged == 0 && (isInitial || m.tolerance.AnyInitialData):
			return 0, nil
		case isInitial:
			return 0, errors.New("holds no data of this run")
		case !m.isTorn(data, offset, before):
			return 0, errors.New("holds data that was never written to it")
		case !m.tolerance.TornSectors:
			return 0, errors.New("is torn between concurrent writes")
		}
		return 0, nil
	}

	id := WriteID(tag)
	minVersion, maxVersion := before.minVersion, before.maxVersion
	if id != before.acknowledged {
		record, exists := m.writes[id]
		if !exists || record.lastConcurrent < before.acknowledged {
			return id, fmt.Errorf("holds the stale write %d", id)
		}
		minVersion, maxVersion = 0, record.maxVersion
	}
	if version < minVersion || version > maxVersion {
		return id, fmt.Errorf("holds version %d of write %d, expected %d to %d", version, id, minVersion, maxVersion)
	}
	if id == before.acknowledged && id == current.acknowledged {
		current.minVersion, current.maxVersion = version, version
	}
	return id, nil
}

// isTorn reports whether each byte of data comes from a write that the read may return.
func (m *Model) isTorn(data *[SectorSize]byte, offset int64, before sectorState) bool {
	var candidate [SectorSize]byte
	var isExplained [SectorSize]bool
	explain := func(id WriteID, maxVersion uint8) {
		if id != 0 {
			fillSector(&candidate, m.getAddressKey(offset), m.getTag(id))
		}
		candidate[versionOffset] = min(data[versionOffset], maxVersion)
		for index := range data {
			isExplained[index] = isExplained[index] || data[index] == candidate[index]
		}
	}
	explain(before.acknowledged, before.maxVersion)
	for id, record := range m.writes {
		if record.lastConcurrent >= before.acknowledged && offset >= record.Offset && offset < record.Offset+record.Length {
			explain(id, record.maxVersion)
		}
	}
	return !slices.Contains(isExplained[:], false)
}
