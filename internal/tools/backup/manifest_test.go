package backup

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	exampleTime   = "20270102T000000Z"
	exampleVolume = `{"name": "vm", "id": "7", "sparse": true, "chain": [
		{"time": "20270101T000000Z", "disk_size": 4096, "file_size": 1, "xxh128": "0"},
		{"time": "20270102T000000Z", "disk_size": 8192, "file_size": 1, "xxh128": "0"}]}`
	exampleManifest = `{"version": 1, "time": "20270102T000000Z", "bitmap": "b", "frozen": false,
		"volumes": [` + exampleVolume + `]}`
)

var invalidManifestEdits = [][2]string{
	{`"vm"`, `"../vm"`}, {`"vm"`, `"/etc"`}, {`"vm"`, `".."`}, {`"vm"`, `""`}, {`"vm"`, `"vm\n"`},
	{"20270101T000000Z", "../../etc/shadow"}, {"20270101T000000Z", "20270103T000000Z"}, {"20270101T000000Z", ""},
	{"20270101T000000Z", "20270101T000000.5Z"}, {exampleTime, "20270104T000000Z"},
	{"4096", "-4096"}, {"4096", "16384"}, {"8192", "8193"}, {"8192", "1152921504606846976"},
	{`"version": 1`, `"version": 2`}, {`"sparse"`, `"spars"`}, {"]}]}", "]}]}{}"}, {"]}]}", "]}]"},
	{exampleVolume, ""}, {exampleVolume, `{"name": "vm"}`}, {exampleVolume, exampleVolume + "," + exampleVolume},
}

func TestInvalidManifestsAreRefused(t *testing.T) {
	for _, edit := range invalidManifestEdits {
		_, err := parseManifest([]byte(strings.Replace(exampleManifest, edit[0], edit[1], 1)), exampleTime)
		require.Error(t, err, "%q", edit)
	}
}

func TestManifestMayHaveAByteOrderMarkAndCRLF(t *testing.T) {
	expected, err := parseManifest([]byte(exampleManifest), exampleTime)
	require.NoError(t, err)
	actual, err := parseManifest([]byte("\ufeff"+strings.ReplaceAll(exampleManifest+"\n", "\n", "\r\n")), exampleTime)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(exampleManifest))
	for _, edit := range invalidManifestEdits {
		f.Add([]byte(strings.Replace(exampleManifest, edit[0], edit[1], 1)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		manifest, err := parseManifest(content, exampleTime)
		if err != nil {
			return
		}
		for _, next := range manifest.listImages() {
			require.True(t, filepath.IsLocal(next.path) && strings.Count(next.path, "/") == 1, next.path)
			require.NotContains(t, next.backingName, "/")
			require.LessOrEqual(t, len(next.allocateL1Table()), 4*clusterSize)
		}
		encoded, err := json.Marshal(manifest)
		require.NoError(t, err)
		decoded, err := parseManifest(encoded, exampleTime)
		require.NoError(t, err)
		require.Equal(t, manifest, decoded)
	})
}
