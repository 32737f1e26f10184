// Package payload holds the small writes of a node that serves alone, from their commit to the
// group log until the volume's image has synced them. After a crash, it replays them.
package payload

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/format4/writelog"
)

// pollInterval separates the checks of a rare wait that no callback ends.
const pollInterval = time.Millisecond

// Options is what an Image needs from its replica.
type Options struct {
	Scheduler *task.Scheduler
	Random    *rand.Rand
	GroupLog  *writelog.Group
	Pool      *Pool
	Logger    *slog.Logger
	// Path names the file in log messages.
	Path  string
	Stall *store.StallMeter
	// WriteAndSync calls write, unless the disk has failed. It returns nil only if all that write has written to the file is durable.
	WriteAndSync func(t *task.Task, write func() error) error
	Evidence     *Evidence
	// GetTable returns the volume's checksums, and StoreState makes them and the results of ListSaved and ListUnkept durable, now or after an error later.
	GetTable   func() *checksum.Table
	StoreState func(t *task.Task) error
	// MayHaveLegacySum reports that the table may have had a result of checksum.ComputeLegacy for the block at index.
	MayHaveLegacySum func(index int64) bool
}

// Image is a volume's image as the guests have written it: a file, and the payloads that the file may lack.
// Only its scheduler's executor may use it. Load and Replay precede its first write.
type Image struct {
	store.File

	queue payloadQueue
	// committingCount counts the payloads on their way to the queue.
	committingCount int
	isStopped       bool
	writeBack       writeBackState
	conflictState   conflictState
	saved           map[int64]statefile.SavedBlock
	hasLostTable    bool
	withholding     Withholding
	// unexplained holds the conflicts that are no torn write-back.
	unexplained rangeset.Set
	// withheldCount counts the blocks whose payloads the replay has withheld and kept.
	withheldCount int
	unkept        []statefile.UnkeptBlock
	// hasUnstoredUnkept means that the state file may lack an element of unkept. isQuarantining covers QuarantineUnkept.
	hasUnstoredUnkept, isQuarantining bool
	requiresQuarantine                bool
	// lostStateCheckpoint is the SoleCheckpoint of the process that has found the volume's state files unusable, or 0.
	lostStateCheckpoint uint64
	freeReads           []*overlayRead
	keep                KeepFunc
	log                 *writelog.Log
	options             *Options
}

// NewImage returns an image without a File. It is a value, so that the owner's requests follow no further pointer.
func NewImage(options Options) Image { return Image{options: &options} }

// HasPayload reports that the file may lack the content of one of blocks.
func (m *Image) HasPayload(blocks rangeset.Range) bool {
	return len(m.queue.newest) > 0 && m.queue.overlaps(blocks)
}

// FindPayloadRun returns the first consecutive blocks within bounds whose content the file may lack, or none.
func (m *Image) FindPayloadRun(bounds rangeset.Range) rangeset.Range {
	first := bounds.First
	for first < bounds.End() && m.queue.newest[first] == nil {
		first++
	}
	end := first
	for end < bounds.End() && m.queue.newest[end] != nil {
		end++
	}
	return rangeset.Between(first, end)
}

// HasNonzeroPayload reports that one of blocks has a payload, and that reads of it may return data other than zeros.
func (m *Image) HasNonzeroPayload(blocks rangeset.Range) bool {
	for index := blocks.First; index < blocks.End(); index++ {
		if p := m.queue.newest[index]; p != nil && (hasData(p.getBlock(index)) || m.isWithheld(index)) {
			return true
		}
	}
	return false
}

// CollectPayloads returns the blocks within bounds whose content the file may lack.
func (m *Image) CollectPayloads(bounds rangeset.Range) *rangeset.Set {
	var blocks rangeset.Set
	for _, p := range m.queue.payloads.Items() {
		blocks.Add(p.Blocks.Intersect(bounds))
	}
	return &blocks
}

// AcceptsPayloads reports that payloads are not stopped, and that the latest write-back has not failed.
func (m *Image) AcceptsPayloads() bool { return m.writeBack.err == nil && !m.isStopped }

// StopPayloads is WriteBackAll, also for the payloads that are being committed. The caller commits no more until ResumePayloads.
func (m *Image) StopPayloads(t *task.Task) error {
	m.AcceptFile()
	m.isStopped = true
	for m.committingCount > 0 && m.isStopped {
		t.Sleep(pollInterval)
	}
	return m.WriteBackAll(t)
}

// ResumePayloads undoes StopPayloads.
func (m *Image) ResumePayloads() { m.isStopped = false }

// HasStoppedPayloads reports that no ResumePayloads has followed StopPayloads.
func (m *Image) HasStoppedPayloads() bool { return m.isStopped }

// CommitPayload makes data, which the recorded write at position gives blocks, durable in the group log. It stores with it the checksums
// that table has for blocks. If done receives writelog.ErrNoPayloadRoom, the caller must write the file itself.
func (m *Image) CommitPayload(position writelog.Position, blocks rangeset.Range, data []byte, table *checksum.Table, done func(error)) {
	m.AcceptFile()
	p := m.options.Pool.getPayload(blocks.Count)
	p.image, p.onCommitted = m, done
	p.Position, p.Blocks, p.Data, p.lookup.First = position, blocks, data, blocks.First
	m.committingCount++
	isKnownNow := table.Lookup(&p.lookup)
	if isKnownNow {
		p.startCommit()
	}
}

func (p *payload) startCommit() {
	p.image.eraseStaleSums(p)
	p.image.log.CommitPayload(&p.Payload)
}

func (p *payload) handleCommitted(err error) {
	m, done := p.image, p.onCommitted
	p.image, p.onCommitted = nil, nil
	m.committingCount--
	if err == nil {
		p.Data, p.committedAt = p.buffer[:copy(p.buffer, p.Data)], m.options.Scheduler.Now()
		m.queue.add(p, func(int64) bool { return true })
		m.scheduleWriteBack()
	} else if errors.Is(err, writelog.ErrNoPayloadRoom) {
		m.options.Pool.putPayload(p)
		m.writeBack.lacksRoom = true
		m.StartWriteBack()
	}
	done(err)
}
