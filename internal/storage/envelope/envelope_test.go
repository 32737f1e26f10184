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
	content := Encode(testMagic, []byte("abc"))
	require.Equal(t, "TWDTESTS\x06\x00\x00\x00\x03\x00\x00\x00abc", string(content[:len(content)-4]))
	payload, _, err := Decode(testMagic, append(content, 0, 0, 0))
	require.NoError(t, err)
	require.Equal(t, "abc", string(payload))
}

func TestEveryBitFlipAndTruncationIsDamage(t *testing.T) {
	content := Encode(testMagic, []byte("payload"))
	for bit := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, _, err := Decode(testMagic, flipped)
		require.ErrorIs(t, err, ErrDamaged)
		_, _, err = Decode(testMagic, content[:bit/8])
		require.ErrorIs(t, err, ErrDamaged)
	}
	_, _, err := Decode("TWDOTHER", content)
	require.ErrorIs(t, err, ErrDamaged)
}

func encodeVersion(version uint32) []byte {
	content := Encode(testMagic, nil)[:envelopeHeader]
	binary.LittleEndian.PutUint32(content[magicSize:], version)
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
}

func TestDecodeReturnsStoredVersion(t *testing.T) {
	for _, expected := range []uint32{1, 2, FormatVersion} {
		_, version, err := Decode(testMagic, encodeVersion(expected))
		require.NoError(t, err)
		require.Equal(t, expected, version)
	}
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	_, _, err := Decode(testMagic, encodeVersion(FormatVersion+1))
	require.ErrorIs(t, err, ErrNewerFormat)
	require.NotErrorIs(t, err, ErrDamaged)
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(testMagic, []byte("payload")))
	f.Fuzz(func(t *testing.T, content []byte) {
		if payload, _, err := Decode(testMagic, content); err == nil {
			require.Equal(t, content[envelopeHeader:][:len(payload)], payload)
		}
		payload, _, err := Decode(testMagic, Encode(testMagic, content))
		require.NoError(t, err)
		require.Equal(t, string(content), string(payload))
	})
}
