package metadata

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
	"twindisk/test/support/logtest"
)

// textFiles holds small files as text. Reading the content "unreadable" fails with EIO.
type textFiles struct {
	store.FileSystem
	contents map[string]string
}

func (f textFiles) ReadFile(path string) ([]byte, error) {
	switch f.contents[path] {
	case "":
		return nil, fs.ErrNotExist
	case "unreadable":
		return nil, unix.EIO
	}
	return []byte(f.contents[path]), nil
}

func (f textFiles) WriteFile(path string, content []byte) error {
	f.contents[path] = string(content)
	return nil
}

// decodeDigit accepts one digit, which is also the generation.
func decodeDigit(content []byte) (string, uint64, error) {
	switch {
	case string(content) == "newer":
		return "", 0, envelope.ErrNewerFormat
	case len(content) != 1:
		return "", 0, unix.EINVAL
	}
	return string(content), uint64(content[0]), nil
}

func TestReadMirroredSelectsNewestValidCopy(t *testing.T) {
	for _, test := range []struct {
		first, mirror, expected string
		expectedErr             error
	}{
		{"2", "2", "2", nil},
		{"1", "2", "2", nil},
		{"", "2", "2", nil},
		{"damaged", "2", "2", nil},
		{"unreadable", "2", "2", nil},
		{"newer", "2", "", envelope.ErrNewerFormat},
		{"", "", "", fs.ErrNotExist},
		{"", "damaged", "", envelope.ErrDamaged},
		{"unreadable", "damaged", "", unix.EIO},
		{"unreadable", "", "", unix.EIO},
	} {
		for _, copies := range [][2]string{{test.first, test.mirror}, {test.mirror, test.first}} {
			var log logtest.Recorder
			files := textFiles{contents: map[string]string{testPath: copies[0], testPath + MirrorSuffix: copies[1]}}
			value, needsRewrite, err := ReadMirrored(files, &ReadErrors{}, log.NewLogger(), testPath, decodeDigit)
			require.ErrorIs(t, err, test.expectedErr, copies)
			require.Equal(t, test.expected, value, copies)
			require.Equal(t, err == nil && copies[0] != copies[1], needsRewrite, copies)
			require.Equal(t, needsRewrite, log.String() != "", copies)
			for _, other := range []error{fs.ErrNotExist, envelope.ErrDamaged} {
				if other != test.expectedErr { //nolint:errorlint // The sentinels themselves are compared.
					require.NotErrorIs(t, err, other, copies)
				}
			}
		}
	}
}

func TestWriteMirroredWritesBothCopies(t *testing.T) {
	files := textFiles{contents: map[string]string{}}
	require.NoError(t, WriteMirrored(files, testPath, []byte("3")))
	require.Equal(t, map[string]string{testPath: "3", testPath + MirrorSuffix: "3"}, files.contents)
}
