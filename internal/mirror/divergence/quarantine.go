package divergence

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
)

const (
	// recountInterval is the minimum time between two searches for deleted files.
	recountInterval = 5 * time.Second
	// tarBlockSize is the size of a member's header, and the unit of its padding.
	tarBlockSize, tarTrailerSize = 512, 1024
	// format1IndexName is the file in which format 1 counted the others.
	format1IndexName = "index"
)

var errLowSpace = errors.New("the data directory has too little free space")

// Content is the bytes at Offset in a volume.
type Content struct {
	Offset int64
	Data   []byte
}

// QuarantineUsage describes a Quarantine, in bytes.
type QuarantineUsage struct {
	UsedBytes  int64 `json:"used_bytes"`
	LimitBytes int64 `json:"limit_bytes"`
	// RefusedBytes counts what could not be kept since this process started. Further attempts to keep a block add nothing.
	RefusedBytes int64 `json:"refused_bytes"`
	// Refusal is the reason for the latest refusal, until there is room again.
	Refusal string `json:"refusal,omitempty"`
}

// Quarantine saves bytes that are about to be overwritten. One range becomes the file
// VOLUME.offset-OFFSET.TIME.NUMBER.bin, and ranges that arrive together become such members
// of one file, TIME.NUMBER.tar. Only RemoveVolume and an operator delete files, which frees
// the space. The directory's listing is its only state. It is safe for concurrent use.
type Quarantine struct {
	files     store.FileSystem
	directory string

	// writeMutex is held during I/O, and guards the fields below it.
	writeMutex sync.Mutex
	countedAt  time.Time
	lastNumber uint64
	// refusedBlocks holds, by volume, the blocks whose latest attempt was refused.
	refusedBlocks map[string]*rangeset.Set

	// mutex is never held during I/O.
	mutex   sync.Mutex
	pending []*keepRequest
	usage   QuarantineUsage
}

// keepRequest is one call of Keep. Its result belongs to writeMutex.
type keepRequest struct {
	volume   string
	contents []Content
	isKept   bool
	err      error
}

// NewQuarantine returns the quarantine in directory, without I/O. Its files hold at most limitBytes.
func NewQuarantine(files store.FileSystem, directory string, limitBytes int64) *Quarantine {
	return &Quarantine{files: files, directory: directory, refusedBlocks: map[string]*rangeset.Set{}, usage: QuarantineUsage{LimitBytes: limitBytes}}
}

// GetUsage never waits for I/O.
func (q *Quarantine) GetUsage() QuarantineUsage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usage
}

// Keep durably saves all of contents or none. It blocks, and concurrent calls share
// one write. It returns false and no error if contents do not fit within the limit.
func (q *Quarantine) Keep(volume string, contents []Content, now time.Time) (isKept bool, err error) {
	if len(contents) == 0 {
		return true, nil
	}
	request := &keepRequest{volume: volume, contents: joinAdjacentContents(contents)}
	q.mutex.Lock()
	q.pending = append(q.pending, request)
	q.mutex.Unlock()

	q.writeMutex.Lock()
	defer q.writeMutex.Unlock()
	q.mutex.Lock()
	var batch []*keepRequest
	if slices.Contains(q.pending, request) {
		batch, q.pending = q.pending, nil
	}
	q.mutex.Unlock()
	if batch != nil {
		q.storeBatch(batch, now)
	}
	return request.isKept, request.err
}

func joinAdjacentContents(contents []Content) (joined []Content) {
	for _, next := range contents {
		if last := len(joined) - 1; last >= 0 && joined[last].Offset+int64(len(joined[last].Data)) == next.Offset {
			joined[last].Data = append(joined[last].Data, next.Data...)
		} else {
			joined = append(joined, Content{next.Offset, slices.Clip(next.Data)})
		}
	}
	return joined
}

// Recount measures the directory, in which an operator may have deleted files. It blocks.
func (q *Quarantine) Recount(now time.Time) error {
	q.writeMutex.Lock()
	defer q.writeMutex.Unlock()
	return q.countFiles(now)
}

func (q *Quarantine) countFiles(now time.Time) error {
	sizes, err := q.files.ListFiles(q.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("list the quarantine: %w", err)
	}
	var usedBytes int64
	for name, size := range sizes {
		if name != format1IndexName {
			usedBytes += size
		}
		suffix := filepath.Ext(strings.TrimSuffix(name, filepath.Ext(name)))
		if number, err := strconv.ParseUint(strings.TrimPrefix(suffix, "."), 10, 63); err == nil {
			q.lastNumber = max(q.lastNumber, number)
		}
	}
	q.countedAt = now
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if usedBytes < q.usage.UsedBytes {
		q.usage.Refusal = ""
	}
	q.usage.UsedBytes = usedBytes
	return nil
}

// storeBatch writes the requests that fit, and sets the result of each.
func (q *Quarantine) storeBatch(batch []*keepRequest, now time.Time) {
	freeBytes, err := q.files.GetFreeBytes(filepath.Dir(q.directory))
	if err == nil && (q.countedAt.IsZero() || len(q.selectFitting(batch, freeBytes)) < len(batch) && now.Sub(q.countedAt).Abs() >= recountInterval) {
		err = q.countFiles(now)
	}
	fitting := q.selectFitting(batch, freeBytes)
	var writtenBytes int64
	if err == nil && len(fitting) > 0 {
		writtenBytes, err = q.writeRequests(fitting, now)
	}
	refusalErr := err
	if usage := q.GetUsage(); err == nil && usage.getCapacity(freeBytes) < usage.LimitBytes {
		refusalErr = errLowSpace
	}
	var refusedBytes int64
	hasRefused := false
	for _, request := range batch {
		if request.isKept = err == nil && slices.Contains(fitting, request); !request.isKept {
			request.err, hasRefused = refusalErr, true
		}
		refusedBytes += q.updateRefusedBlocks(request)
	}
	q.recordResult(writtenBytes, refusedBytes, hasRefused, refusalErr)
}

// updateRefusedBlocks returns the size of the blocks that request adds to refusedBlocks.
func (q *Quarantine) updateRefusedBlocks(request *keepRequest) (addedBytes int64) {
	refused := cmp.Or(q.refusedBlocks[request.volume], &rangeset.Set{})
	q.refusedBlocks[request.volume] = refused
	for _, content := range request.contents {
		blocks := rangeset.Between(content.Offset/block.Size, (content.Offset+int64(len(content.Data))+block.Size-1)/block.Size)
		if request.isKept {
			refused.Remove(blocks)
		} else {
			addedBytes += (blocks.Count - refused.CountRange(blocks)) * block.Size
			refused.Add(blocks)
		}
	}
	return addedBytes
}

func (q *Quarantine) recordResult(writtenBytes, refusedBytes int64, hasRefused bool, err error) {
	q.mutex.Lock()
	previous := q.usage
	q.usage.UsedBytes += writtenBytes
	if !hasRefused {
		q.usage.Refusal = ""
	} else {
		q.usage.RefusedBytes += refusedBytes
		if q.usage.Refusal = "it is full"; err != nil {
			q.usage.Refusal = err.Error()
		}
	}
	refusal := q.usage.Refusal
	q.mutex.Unlock()
	if refusal != "" && previous.Refusal == "" {
		slog.Error("the quarantine cannot keep bytes that are about to be overwritten", "directory", q.directory, "bytes", refusedBytes, "reason", refusal)
	}
}

// getCapacity leaves at least as much free space as the quarantine takes, because a full data directory fails guests' writes.
func (u QuarantineUsage) getCapacity(freeBytes int64) int64 {
	return min(u.LimitBytes, u.UsedBytes/2+freeBytes/2)
}

// selectFitting returns the requests whose file fits within the capacity.
func (q *Quarantine) selectFitting(batch []*keepRequest, freeBytes int64) (fitting []*keepRequest) {
	usage := q.GetUsage()
	for _, request := range batch {
		if computeFileSize(append(fitting, request)) <= usage.getCapacity(freeBytes)-usage.UsedBytes {
			fitting = append(fitting, request)
		}
	}
	return fitting
}

func isSingleRange(requests []*keepRequest) bool {
	return len(requests) == 1 && len(requests[0].contents) == 1
}

// computeFileSize omits the extended headers of long names, so a last file may exceed the limit by those.
func computeFileSize(requests []*keepRequest) int64 {
	if isSingleRange(requests) {
		return int64(len(requests[0].contents[0].Data))
	}
	size := int64(tarTrailerSize)
	for _, request := range requests {
		for _, content := range request.contents {
			size += int64(len(content.Data)+2*tarBlockSize-1) / tarBlockSize * tarBlockSize
		}
	}
	return size
}

// makeSuffix returns TIME.NUMBER, with a number that no file in the directory has.
func (q *Quarantine) makeSuffix(now time.Time) string {
	q.lastNumber++
	return fmt.Sprintf("%s.%d", now.UTC().Format("20060102T150405Z"), q.lastNumber)
}

func (q *Quarantine) makeRangeName(volume string, offset int64, now time.Time) string {
	return fmt.Sprintf("%s.offset-%d.%s.bin", url.PathEscape(volume), offset, q.makeSuffix(now))
}

func (q *Quarantine) writeRequests(requests []*keepRequest, now time.Time) (writtenBytes int64, err error) {
	var name string
	var data []byte
	if first := requests[0]; isSingleRange(requests) {
		name, data = q.makeRangeName(first.volume, first.contents[0].Offset, now), first.contents[0].Data
	} else if data, err = q.encodeArchive(requests, now); err == nil {
		name = q.makeSuffix(now) + ".tar"
	}
	if err == nil {
		err = q.files.WriteFile(filepath.Join(q.directory, name), data)
	}
	if err != nil {
		return 0, fmt.Errorf("write to the quarantine: %w", err)
	}
	return int64(len(data)), nil
}

func (q *Quarantine) encodeArchive(requests []*keepRequest, now time.Time) ([]byte, error) {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	for _, request := range requests {
		for _, content := range request.contents {
			header := &tar.Header{Name: q.makeRangeName(request.volume, content.Offset, now), Mode: 0o600, Size: int64(len(content.Data)), ModTime: now}
			if err := archive.WriteHeader(header); err != nil {
				return nil, err
			}
			if _, err := archive.Write(content.Data); err != nil {
				return nil, err
			}
		}
	}
	err := archive.Close()
	return buffer.Bytes(), err
}
