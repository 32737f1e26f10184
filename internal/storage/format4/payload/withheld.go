package payload

import (
	"bytes"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/writelog"
)

// This file withholds a payload from a block whose content no torn write-back explains. That content is damage or, if the log was
// restored and a reboot has erased the evidence, a later write. So neither version is served: reads see the file, and fail its checksum.

// Withholding is what the owner of an Image supplies for that.
type Withholding struct {
	// RebootPosition is the log's position at the latest reboot.
	RebootPosition writelog.Position
	// StaleTablePosition bounds the payloads whose PreviousSums may not describe the file. Any content may precede them, so none is withheld.
	StaleTablePosition writelog.Position
	// LacksValidSum reports that the table's checksum of one of blocks is unconfirmed, or known not to match the file.
	LacksValidSum func(blocks rangeset.Range) bool
	// RejectBlocks records that the file lacks the content that the table requires for blocks. Options.StoreState follows it.
	RejectBlocks func(blocks rangeset.Range)
}

// markRestorable precedes the first comparison of a replay.
func (m *Image) markRestorable() (hasRestorable bool) {
	if m.writeBack.isRetaining {
		return false // A substitute for the image holds no later write.
	}
	for _, p := range m.queue.payloads.Items() {
		p.mayBeRestored = p.Position > m.withholding.StaleTablePosition && (m.options.Evidence.IsUnconfirmed || p.Position <= m.withholding.RebootPosition)
		hasRestorable = hasRestorable || p.mayBeRestored
	}
	return hasRestorable
}

// GetWithheldError returns nil, unless the replay has ended without the payloads of some blocks.
func (m *Image) GetWithheldError() error {
	if m.withheldCount == 0 {
		return nil
	}
	return fmt.Errorf("%d blocks of %s are damaged or newer than their logged writes, which the quarantine keeps: start the node, and see `twindisk verify report`", m.withheldCount, m.options.Path)
}

// isWithheld reports that the block at index has a payload, which neither reads nor the file get.
func (m *Image) isWithheld(index int64) bool {
	p := m.queue.newest[index]
	return p != nil && p.mayBeRestored && m.unexplained.Contains(index)
}

// eraseStaleSums makes the PreviousSums of p Unknown where the table is not known to describe the file.
func (m *Image) eraseStaleSums(p *payload) {
	for offset := range p.PreviousSums {
		single := rangeset.Range{First: p.Blocks.First + int64(offset), Count: 1}
		if m.withholding.LacksValidSum(single) || m.unexplained.Overlaps(single) {
			p.PreviousSums[offset] = checksum.Unknown
		}
	}
}

func (m *Image) collectWithheld() *rangeset.Set {
	var blocks rangeset.Set
	if !m.unexplained.IsEmpty() {
		for index := range m.queue.newest {
			if m.isWithheld(index) {
				blocks.Add(rangeset.Range{First: index, Count: 1})
			}
		}
	}
	return &blocks
}

// collectLoggedVersions returns the content of each payload of each block.
func (m *Image) collectLoggedVersions() map[int64][][]byte {
	versions := map[int64][][]byte{}
	for _, p := range m.queue.payloads.Items() {
		for index := p.Blocks.First; index < p.Blocks.End(); index++ {
			versions[index] = append(versions[index], p.getBlock(index))
		}
	}
	return versions
}

// mayBeTorn reports whether content, which is no recorded version, may mix sectors of loggedVersions
// and of the version with the first of recordedSums. Only the checksum of that version is known, unless it is zeros.
// Any content may precede a payload that has no previous checksum.
func mayBeTorn(content []byte, loggedVersions [][]byte, recordedSums []checksum.Sum) bool {
	if slices.ContainsFunc(recordedSums, func(sum checksum.Sum) bool { return !isKnown(sum) }) {
		return true
	}
	previousSum, hasLoggedSector := recordedSums[0], false
	for offset := 0; offset < block.Size; offset += block.SectorSize {
		sector := content[offset:][:block.SectorSize]
		if slices.ContainsFunc(loggedVersions, func(version []byte) bool { return bytes.HasPrefix(version[offset:], sector) }) {
			hasLoggedSector = true
		} else if previousSum == checksum.Zero && hasData(sector) {
			return false
		}
	}
	return hasLoggedSector
}

func hasData(content []byte) bool {
	return slices.ContainsFunc(content, func(value byte) bool { return value != 0 })
}
