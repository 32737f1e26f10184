package payload

import (
	"bytes"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/statefile"
)

// This file holds the versions that a replay has discarded and the quarantine has refused. The owner stores them in its state file,
// so an ordinary power loss beside a full quarantine needs no operator.

// LoadUnkept precedes Replay.
func (m *Image) LoadUnkept(blocks []statefile.UnkeptBlock) { m.unkept = blocks }

// RequireQuarantine precedes Replay. It makes each write-back fail while only the state file keeps such a version.
func (m *Image) RequireQuarantine() { m.requiresQuarantine = true }

// ListUnkept returns those versions. Their content never changes.
func (m *Image) ListUnkept() []statefile.UnkeptBlock { return slices.Clone(m.unkept) }

// QuarantineUnkept moves those versions to the quarantine, and reports whether ListUnkept has changed.
func (m *Image) QuarantineUnkept(t *task.Task) (hasChanged bool) {
	var contents []divergence.Content
	for _, unkept := range m.unkept {
		contents = append(contents, divergence.Content{Offset: unkept.Index * block.Size, Data: unkept.Data})
	}
	if len(contents) == 0 || m.isQuarantining {
		return false
	}
	m.isQuarantining = true
	defer func() { m.isQuarantining = false }()
	if !m.keep(t, contents, &rangeset.Set{}, divergence.Unverified) {
		return false
	}
	m.unkept = m.unkept[len(contents):]
	return true
}

func (m *Image) addUnkept(contents []divergence.Content) {
	for _, content := range contents {
		index := content.Offset / block.Size
		isEqual := func(other statefile.UnkeptBlock) bool {
			return other.Index == index && bytes.Equal(other.Data, content.Data)
		}
		if !slices.ContainsFunc(m.unkept, isEqual) {
			m.unkept = append(m.unkept, statefile.UnkeptBlock{Index: index, Data: bytes.Clone(content.Data)})
		}
		m.hasUnstoredUnkept = true
	}
}

// storeUnkept returns nil once every discarded version is durable. The caller holds the mutex of the write-back.
func (m *Image) storeUnkept(t *task.Task) (err error) {
	if m.requiresQuarantine && len(m.unkept) > 0 && !m.QuarantineUnkept(t) {
		return fmt.Errorf("cannot keep %d blocks that the replay into %s discards: make room in the quarantine directory", len(m.unkept), m.options.Path)
	}
	if m.hasUnstoredUnkept {
		err = m.options.StoreState(t)
		m.hasUnstoredUnkept = err != nil
	}
	return err
}
