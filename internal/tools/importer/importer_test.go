package importer

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/imageformat"
	"twindisk/internal/control/admin"
	"twindisk/test/support/qemutest"
	"twindisk/test/support/rpctest"
)

const volumeSize = 1 << 20

// content ends inside the volume's last block.
var content = bytes.Repeat([]byte("twindisk"), (volumeSize-512)/8)

type fixture struct {
	service    *rpctest.Service
	options    Options
	volumePath string
}

func newFixture(t *testing.T) fixture {
	images := qemutest.CreateImages(t, 1, volumeSize)
	daemon := qemutest.NewDaemon(t, images)
	daemon.Start()
	f := fixture{&rpctest.Service{Status: admin.Status{Serving: true}}, Options{
		Name: "vm00", Format: imageformat.Raw, Provisioning: admin.Sparse,
		Source: filepath.Join(t.TempDir(), `a,b:"c" d.raw`), NBDSocketPath: filepath.Join(daemon.Directory, "nbd.sock"),
	}, images[0]}
	require.NoError(t, os.WriteFile(f.options.Source, content, 0o600))
	return f
}

func runQEMUImg(t *testing.T, arguments ...string) {
	output, err := exec.Command("qemu-img", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (f fixture) requireContent(t *testing.T, expected []byte) {
	actual, err := os.ReadFile(f.volumePath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual[:len(expected)]))
	require.Empty(t, bytes.Trim(actual[len(expected):], "\x00"))
}

func TestImportIsRepeatableAndNeverOverwrites(t *testing.T) {
	for _, format := range []imageformat.Format{imageformat.Raw, imageformat.QCOW2} {
		f := newFixture(t)
		options := f.options
		options.Format, options.Source = format, f.options.Source+".copy"
		runQEMUImg(t, "convert", "-f", "raw", "-O", string(format), f.options.Source, options.Source)
		require.NoError(t, Import(t.Context(), f.service.ListMethods(), options))
		require.NoError(t, Import(t.Context(), f.service.ListMethods(), options))

		require.NoError(t, os.WriteFile(f.options.Source, []byte("other"), 0o600))
		require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "does not match")
		f.service.Status.Volumes[0].Attached = true
		require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), options), "in use")

		f.requireContent(t, content)
		require.Equal(t, []string{`CreateVolume vm00 1048576 sparse ["" ""]`, "FinishImport"}, f.service.ListCalls())
	}
}

func TestFailedCopyStaysUnfinishedUntilRepeated(t *testing.T) {
	f := newFixture(t)
	broken := f.options
	broken.NBDSocketPath += ".missing"
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), broken), "repeat the command")
	require.True(t, IsUnfinished(f.service.Status.Volumes, "vm00"))

	require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
	require.False(t, IsUnfinished(f.service.Status.Volumes, "vm00"))
	creation := `CreateVolume vm00 1048576 sparse ["" ""]`
	require.Equal(t, []string{creation, creation, "FinishImport"}, f.service.ListCalls())
	f.requireContent(t, content)
}

func TestTruncatedImageIsRefused(t *testing.T) {
	f := newFixture(t)
	options := f.options
	options.Format, options.Source = imageformat.QCOW2, f.options.Source+".qcow2"
	runQEMUImg(t, "convert", "-f", "raw", "-O", "qcow2", f.options.Source, options.Source)
	info, err := os.Stat(options.Source)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(options.Source, info.Size()-128<<10))
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), options), "truncated or damaged")
	require.Empty(t, f.service.ListCalls())
}

func TestConcurrentImportIsRefused(t *testing.T) {
	f := newFixture(t)
	f.service.Intercept = func(ctx context.Context, _ string, _ func(admin.Progress)) error {
		f.service.Intercept = nil
		require.ErrorContains(t, Import(ctx, f.service.ListMethods(), f.options), "another import")
		return errors.New("stop")
	}
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "stop")
}

func TestImageCannotReadOtherFiles(t *testing.T) {
	for _, option := range []string{"backing_fmt=raw,backing_file=", "data_file="} {
		f := newFixture(t)
		otherPath := filepath.Join(t.TempDir(), "other")
		require.NoError(t, os.WriteFile(otherPath, content, 0o600))
		runQEMUImg(t, "create", "-f", "qcow2", "-o", option+otherPath, f.options.Source, "1M")
		f.options.Format = imageformat.QCOW2
		require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options),
			"backing file or an external data file")
		require.Empty(t, f.service.ListCalls())

		f.options.Format = imageformat.Raw // The header is then only data.
		require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "has a qcow2 header")
		require.Empty(t, f.service.ListCalls())
		f.options.AllowsQCOW2Header = true
		require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
		header, err := os.ReadFile(f.options.Source)
		require.NoError(t, err)
		f.requireContent(t, header)
	}
}

// serveSource makes the source an NBD export, and returns the path of the image behind it.
func (f *fixture) serveSource(t *testing.T) string {
	path := f.options.Source
	require.NoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), "source")))
	path = filepath.Join(filepath.Dir(path), "source")
	daemon := qemutest.NewDaemon(t, []string{path})
	daemon.Start()
	f.options.Source, f.options.Format = "nbd+unix:///vm00?socket="+daemon.Directory+"/nbd.sock", ""
	return path
}

func TestImportFromNBDReportsProgress(t *testing.T) {
	f := newFixture(t)
	f.serveSource(t)
	var copied, compared admin.Progress
	f.options.OnCopyProgress = func(progress admin.Progress) { copied = progress }
	f.options.OnCompareProgress = func(progress admin.Progress) { compared = progress }
	require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
	f.requireContent(t, content)
	expected := admin.Progress{Done: int64(len(content)), Total: int64(len(content))}
	require.Equal(t, expected, copied)
	require.InEpsilon(t, expected.Done, compared.Done, 0.001) // The volume is longer than its source.
}

func TestNBDSourceThatChangesLeavesTheImportUnfinished(t *testing.T) {
	f := newFixture(t)
	path := f.serveSource(t)
	// The source changes after the copy has read it, and before qemu-img reads it again.
	toolDirectory, qemuIO := t.TempDir(), lookPath(t, "qemu-io")
	script := "#!/bin/sh\nprintf changed 1<>'" + path + "'\nexec " + qemuIO + ` "$@"`
	require.NoError(t, os.WriteFile(filepath.Join(toolDirectory, "qemu-io"), []byte(script), 0o700))
	t.Setenv("PATH", toolDirectory+":"+os.Getenv("PATH"))
	err := Import(t.Context(), f.service.ListMethods(), f.options)
	require.ErrorContains(t, err, "has changed during the copy")
	require.ErrorContains(t, err, "mismatch at offset 0")
	require.True(t, IsUnfinished(f.service.Status.Volumes, "vm00"))
}

func lookPath(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	require.NoError(t, err)
	return path
}

func TestParseNBDURI(t *testing.T) {
	for uri, expected := range map[string]string{
		"nbd://host/vm00":                      `"vm00","server":{"host":"host","port":"10809","type":"inet"}`,
		"nbd://[::1]:99":                       `"","server":{"host":"::1","port":"99","type":"inet"}`,
		"nbd+unix:///vm+1@x?socket=/a+b%20c,d": `"vm+1@x","server":{"path":"/a+b c,d","type":"unix"}`,
	} {
		options, err := parseNBDURI(uri)
		require.NoError(t, err)
		require.Equal(t, `json:{"driver":"nbd","export":`+expected+"}", formatImageName(options))
	}
	for _, uri := range []string{"nbds://host/vm00", "nbd:///vm00", "nbd+unix:///vm00", "nbd+unix://host/vm00?socket=/s", "nbd://host/vm00?tls=on", "nbd://host:x/"} {
		require.True(t, IsNBDURI(uri))
		_, err := parseNBDURI(uri)
		require.Error(t, err, uri)
	}
}

func TestInvalidSourceIsRefused(t *testing.T) {
	f := newFixture(t)
	for expected, options := range map[string]Options{
		"not a qcow2 image":      {Source: f.options.Source, Format: imageformat.QCOW2},
		"must be one of":         {Source: f.options.Source, Format: "vvfat"},
		"read as raw":            {Source: "nbd+unix:///vm00?socket=" + f.options.NBDSocketPath, Format: imageformat.QCOW2},
		"open nbd+unix:///other": {Source: "nbd+unix:///other?socket=" + f.options.NBDSocketPath},
		"not a regular file":     {Source: t.TempDir(), Format: imageformat.Raw},
	} {
		require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), options), expected)
	}
	writer, err := os.OpenFile(f.options.Source, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "open for writing")
}

func TestRepeatedImportWaitsUntilItsEarlierConnectionIsReleased(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
	statusCount := 0
	f.service.EditStatus = func(status *admin.Status) {
		statusCount++
		status.Volumes = []admin.Volume{status.Volumes[0]}
		status.Volumes[0].Attached = statusCount <= 3
	}
	require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
}
