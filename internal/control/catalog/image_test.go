package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// loseMetadata leaves only the images.
func (n *node) loseMetadata() {
	n.stop()
	n.superblock = nil
	for _, path := range n.disk.ListPaths() {
		if strings.HasPrefix(path, "/metadata/") {
			n.disk.RemoveFile(path)
		}
	}
}

func TestExchangedImagesAreOpenedByIdentity(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one", "two")
	f.createNamedWithData("three", "four")
	expected := f.a.readFiles()
	for _, warningCount := range []int{4, 0} {
		f.a.stop()
		f.a.disk.ExchangeFiles(getImagePath("one"), getImagePath("two"))
		f.a.disk.ExchangeFiles("/dev/three", "/dev/four")
		require.NoError(t, f.a.start(true))
		f.a.requireData("one", "two", "three", "four")
		require.Len(t, f.a.catalog.ListWarnings(), warningCount)
	}
	require.Equal(t, expected, f.a.readFiles())
}

func TestDeletionWithExchangedNamesRemovesOnlyItsOwnImage(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one", "two")
	f.a.stop()
	f.a.disk.ExchangeFiles(getImagePath("one"), getImagePath("two"))
	require.NoError(t, f.a.start(false))
	require.NoError(t, f.a.delete("two"))
	require.NoError(t, f.a.start(false))
	f.a.requireData("one")
	require.ErrorContains(t, f.a.create(newSpec("two")), "in use by volume one")
	f.a.requireData("one")
}

func TestCopiedImagesOfSoleNodeAreServedOnceAccepted(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("default")
	f.createNamedWithData("named")
	f.a.stop()
	f.a.replaceFile(getImagePath("default"), "default")
	f.a.replaceFile("/dev/named", "named")
	err := f.a.start(true)
	for _, path := range []string{getImagePath("default"), "/dev/named"} {
		require.ErrorContains(t, err, "twindisk volume accept-image "+path)
		f.a.acceptImage(path)
	}
	require.NoError(t, f.a.start(true))
	f.a.requireData("default", "named")

	f.a.stop()
	f.a.disk.ExchangeFiles(getImagePath("default"), "/dev/named")
	require.NoError(t, f.a.start(true))
	f.a.requireData("default", "named") // The copies' identities were recorded.
}

// A replica itself notices that an image with the recorded identity is truncated or restored.
func TestReplacedDefaultImageIsOutdated(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("restored", "missing", "blank")
	f.a.stop()
	f.a.replaceFile(getImagePath("restored"), "backup")
	f.a.disk.RemoveFile(getImagePath("missing"))
	f.a.replaceFile(getImagePath("blank"), "")
	require.ErrorContains(t, f.a.start(false), "accept-image "+getImagePath("restored"))
	f.a.acceptImage(getImagePath("restored"))
	require.NoError(t, f.a.start(false))
	require.Len(t, f.a.volumes, 3)
	for name, v := range f.a.volumes {
		require.True(t, v.isOutdated, name)
	}
}

func TestForeignDeviceIsRefusedUntilAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		content                  string
		isSoleReplica, isRefused bool
	}{
		"data": {"foreign", false, true}, "blank": {"", false, false}, "blank without a peer": {"", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.createNamedWithData("one", "two")
			f.a.stop()
			f.a.replaceFile("/dev/one", test.content)
			expected := f.a.readFiles()
			if test.isRefused {
				require.ErrorContains(t, f.a.start(test.isSoleReplica), "twindisk volume accept-image /dev/one")
				require.Empty(t, f.a.volumes)
				require.Equal(t, expected, f.a.readFiles())
				f.a.acceptImage("/dev/one")
			}
			require.NoError(t, f.a.start(test.isSoleReplica))
			require.Equal(t, !test.isSoleReplica, f.a.volumes["one"].isOutdated)
			require.False(t, f.a.volumes["two"].isOutdated)
			require.Len(t, f.a.readFiles(), len(expected), "an acceptance applies once")
		})
	}
}

func TestDeviceWithDataInItsLastBlockIsNotBlank(t *testing.T) {
	f := newFixture(t, 1)
	f.createNamedWithData("one")
	f.a.stop()
	f.a.replaceFile("/dev/one", "")
	f.a.disk.SetBlock("/dev/one", 1000, []byte{1})
	require.ErrorContains(t, f.a.start(false), "is not this volume's image")
}

func TestNodeWithoutMetadataOverwritesOnlyItsOwnDevices(t *testing.T) {
	f := newFixture(t, 1)
	f.createNamedWithData("one", "two", "three")
	f.b.loseMetadata()
	f.b.disk.ExchangeFiles("/dev/one", "/dev/two")
	f.b.replaceFile("/dev/three", "foreign")
	require.NoError(t, f.b.start(false))
	require.ErrorContains(t, f.merge(onlyAListed), "accept-image /dev/three")
	require.Nil(t, f.b.volumes["three"])
	f.b.acceptImage("/dev/three")
	require.NoError(t, f.merge(onlyAListed))
	for name, path := range map[string]string{"one": "/dev/two", "two": "/dev/one", "three": "/dev/three"} {
		require.Equal(t, path, f.b.volumes[name].image.Path)
		require.True(t, f.b.volumes[name].isOutdated)
	}
}

func TestPromotedNodeKeepsImageWithoutMetadata(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one")
	f.a.loseMetadata()
	f.a.isPromoted = true
	require.NoError(t, f.a.start(true))
	entry := f.b.volumes["one"].entry
	require.NoError(t, f.merge(onlyAListed))
	f.b.requireKeptImage(entry)
	require.Equal(t, "one", f.a.readText(getImagePath("one")))
}

func TestMissingSuperblockKeepsVolumes(t *testing.T) {
	for _, lostPaths := range [][]string{nil, catalogPaths} {
		f := newFixture(t, 1)
		f.a.createWithData("one")
		f.a.stop()
		f.a.superblock = nil
		for _, path := range lostPaths {
			f.a.disk.RemoveFile(path)
		}
		require.NoError(t, f.a.start(false))
		require.NoError(t, f.merge(onlyBListed))
		f.a.requireData("one")
	}
}
