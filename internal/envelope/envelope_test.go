package envelope

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testMagic = "TWDTESTS"

func TestFormatIsStable(t *testing.T) {
	content := Seal(testMagic, []byte("abc"))
	require.Equal(t, "TWDTESTS\x01\x00\x00\x00\x03\x00\x00\x00abc", string(content[:len(content)-4]))
	payload, err := Unseal(testMagic, append(content, 0, 0, 0))
	require.NoError(t, err)
	require.Equal(t, "abc", string(payload))
}

func TestEveryBitFlipAndTruncationIsDamage(t *testing.T) {
	content := Seal(testMagic, []byte("payload"))
	for bit := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, err := Unseal(testMagic, flipped)
		require.ErrorIs(t, err, ErrDamaged)
		_, err = Unseal(testMagic, content[:bit/8])
		require.ErrorIs(t, err, ErrDamaged)
	}
	_, err := Unseal("TWDOTHER", content)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	content := Seal(testMagic, nil)[:envelopeHeader]
	binary.LittleEndian.PutUint32(content[magicSize:], FormatVersion+1)
	_, err := Unseal(testMagic, binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli)))
	require.ErrorIs(t, err, ErrNewerFormat)
	require.NotErrorIs(t, err, ErrDamaged)
}

func FuzzUnseal(f *testing.F) {
	f.Add(Seal(testMagic, []byte("payload")))
	f.Fuzz(func(t *testing.T, content []byte) {
		if payload, err := Unseal(testMagic, content); err == nil {
			require.Equal(t, content[envelopeHeader:][:len(payload)], payload)
		}
		payload, err := Unseal(testMagic, Seal(testMagic, content))
		require.NoError(t, err)
		require.Equal(t, string(content), string(payload))
	})
}
