package statefile

import (
	"errors"
	"io/fs"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/metadata"
)

// This file converts the metadata of format 1, which had no log. After a crash, the checksums of an intent region may precede its last writes.

// The suffixes of the files that only format 1 has.
const (
	Format1SummarySuffix = ".summary"
	Format1IntentSuffix  = ".intent"
)

const (
	format1IntentMagic = "TWDINTNT"
	// Format1LostSum replaces the mark of a block without a good copy. Content matches it as rarely as any other wrong checksum.
	Format1LostSum checksum.Sum = 0x74736f6c
)

// Format1 is the content of a state file of format 1.
type Format1 struct {
	VolumeID uint64 `json:"volume_id"`
	Dirty    []byte `json:"dirty"`
	Suspect  []byte `json:"suspect"`
	Lost     []byte `json:"lost"`

	// intent is the bitmap of the intent file, or nil if that is missing or damaged.
	intent []byte
}

// ReadFiles reads the volume's other files, whose paths start with prefix, and returns the checksum table's summary. It blocks.
func (f *Format1) ReadFiles(files store.FileSystem, prefix string) (summary []byte, err error) {
	var content []byte
	var readErrors metadata.ReadErrors
	readFile := func(suffix string) error {
		return readErrors.Retry(func() (err error) {
			content, err = files.ReadFile(prefix + suffix)
			return err
		})
	}
	if err := readFile(Format1IntentSuffix); err == nil {
		f.intent, _, _ = envelope.Decode(format1IntentMagic, content)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := readFile(Format1SummarySuffix); err != nil {
		return nil, err
	}
	return checksum.DecodeFormat1Summary(content, f.VolumeID)
}

// Convert follows ReadFiles, and fills a state that has only its bounds and its table.
// hasKeptWrites means that the image holds every write that the node has acknowledged.
func (f *Format1) Convert(state *logstate.State, hasKeptWrites bool) error {
	dirty, dirtyErr := rangeset.Decode(f.Dirty)
	suspect, suspectErr := rangeset.Decode(f.Suspect)
	lost, lostErr := rangeset.Decode(f.Lost)
	if err := errors.Join(dirtyErr, suspectErr, lostErr); err != nil {
		return err
	}
	state.LegacySums.Add(state.Bounds)
	state.MayHaveUnlistedWrites = true
	var marked logstate.Regions
	if copy(marked[:], f.intent) != len(marked) {
		marked.Add(state.Bounds)
	}
	for run := range marked.ListRanges(state.Bounds) {
		suspect.Add(run)
		state.UnconfirmedSums.Add(run)
	}
	for run := range dirty.Runs(state.Bounds) {
		state.Sets.Add(blockset.Dirty, run)
	}
	for run := range suspect.Runs(state.Bounds) {
		// No log names these writes, and no checksum would expose a copy that lacks one. So the resync must compare them.
		state.Sets.Add(blockset.Unresolved|blockset.Dirty, run)
		state.HasLostWrites, state.HasLostRecords = !hasKeptWrites, true
	}
	for run := range lost.Runs(state.Bounds) {
		state.Sets.Remove(blockset.Unresolved, run)
		state.UnconfirmedSums.Remove(run)
		state.Sets.Add(blockset.Dirty|blockset.Rejected, run)
		for index := run.First; index < run.End(); index++ {
			state.Table.Set(index, []checksum.Sum{Format1LostSum})
		}
	}
	return nil
}
