package convert

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/storage/envelope"
)

// FuzzDecoders gives each decoder arbitrary bytes behind a valid checksum.
func FuzzDecoders(fuzz *testing.F) {
	for format := range uint32(4) {
		f := newFixture(fuzz, format+1, "degraded", block.NodeA, 1)
		for part, magic := range map[string]string{".state": stateMagic, "catalog": catalogMagic} {
			payload, _, err := envelope.Decode(magic, f.readFile(f.listPaths(part)[0]))
			require.NoError(fuzz, err)
			fuzz.Add(payload, format+1)
		}
	}
	fuzz.Fuzz(func(t *testing.T, payload []byte, format uint32) {
		if state, err := decodeStateFile(encodeEnvelope(stateMagic, format, payload)); err == nil {
			v := &oldVolume{}
			if v.applyState(state) == nil {
				require.Equal(t, v.dirty.Count(), v.dirty.CountRange(v.blocks))
				v.isWrittenBy(0, nil)
			}
		}
		if s := decodeSuperblock(encodeEnvelope(superblockMagic, format, payload)); s != nil && s.payload != nil {
			s.isListed()
			_, _ = s.migrate()
		}
		_, _ = decodeCatalog(encodeEnvelope(catalogMagic, format, payload))
		_, _ = decodeEntries(payload)
		decodeGeneration([][]byte{payload})
		cutBatch(slices.Concat(payload, make([]byte, block.Size)))
	})
}
