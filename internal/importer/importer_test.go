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

	"twindisk/internal/admin"
	"twindisk/internal/control/controltest"
	"twindisk/internal/guest/qemutest"
)

const volumeSize = 1 << 20

// content ends inside the volume's last block.
var content = bytes.Repeat([]byte("twindisk"), (volumeSize-512)/8)

type fixture struct {
	service    *controltest.Service
	options    Options
	volumePath string
}

func newFixture(t *testing.T) fixture {
	images := qemutest.CreateImages(t, 1, volumeSize)
	daemon := qemutest.NewDaemon(t, images)
	daemon.Start()
	f := fixture{&controltest.Service{Status: admin.Status{Serving: true}}, Options{
		Name: "vm00", Format: Raw, Provisioning: admin.Sparse,
		SourcePath: filepath.Join(t.TempDir(), `a,b:"c" d.raw`), NBDSocketPath: filepath.Join(daemon.Directory, "nbd.sock"),
	}, images[0]}
	require.NoError(t, os.WriteFile(f.options.SourcePath, content, 0o600))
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
	for _, format := range []Format{Raw, QCOW2} {
		f := newFixture(t)
		options := f.options
		options.Format, options.SourcePath = format, f.options.SourcePath+".copy"
		runQEMUImg(t, "convert", "-f", "raw", "-O", string(format), f.options.SourcePath, options.SourcePath)
		require.NoError(t, Import(t.Context(), f.service, options))
		require.NoError(t, Import(t.Context(), f.service, options))

		require.NoError(t, os.WriteFile(f.options.SourcePath, []byte("other"), 0o600))
		require.ErrorContains(t, Import(t.Context(), f.service, f.options), "does not match")
		f.service.Status.Volumes[0].Attached = true
		require.ErrorContains(t, Import(t.Context(), f.service, options), "in use")

		f.requireContent(t, content)
		require.Equal(t, []string{`CreateVolume vm00.importing 4096 sparse ["" ""]`, `CreateVolume vm00 1048576 sparse ["" ""]`, "DeleteVolume vm00.importing"}, f.service.ListCalls())
	}
}

func TestFailedCopyStaysUnfinishedUntilRepeated(t *testing.T) {
	f := newFixture(t)
	broken := f.options
	broken.NBDSocketPath += ".missing"
	require.ErrorContains(t, Import(t.Context(), f.service, broken), "repeat the command")
	require.True(t, IsUnfinished(f.service.Status.Volumes, "vm00"))

	require.NoError(t, Import(t.Context(), f.service, f.options))
	require.False(t, IsUnfinished(f.service.Status.Volumes, "vm00"))
	require.Contains(t, f.service.ListCalls(), "DeleteVolume vm00")
	f.requireContent(t, content)
}

func TestTruncatedImageIsRefused(t *testing.T) {
	f := newFixture(t)
	options := f.options
	options.Format, options.SourcePath = QCOW2, f.options.SourcePath+".qcow2"
	runQEMUImg(t, "convert", "-f", "raw", "-O", "qcow2", f.options.SourcePath, options.SourcePath)
	info, err := os.Stat(options.SourcePath)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(options.SourcePath, info.Size()-128<<10))
	require.ErrorContains(t, Import(t.Context(), f.service, options), "truncated or damaged")
	require.Empty(t, f.service.ListCalls())
}

func TestConcurrentImportIsRefused(t *testing.T) {
	f := newFixture(t)
	f.service.Intercept = func(ctx context.Context, _ string, _ func(admin.Progress)) error {
		f.service.Intercept = nil
		require.ErrorContains(t, Import(ctx, f.service, f.options), "another import")
		return errors.New("stop")
	}
	require.ErrorContains(t, Import(t.Context(), f.service, f.options), "stop")
}

func TestImageCannotReadOtherFiles(t *testing.T) {
	for _, option := range []string{"backing_fmt=raw,backing_file=", "data_file="} {
		f := newFixture(t)
		otherPath := filepath.Join(t.TempDir(), "other")
		require.NoError(t, os.WriteFile(otherPath, content, 0o600))
		runQEMUImg(t, "create", "-f", "qcow2", "-o", option+otherPath, f.options.SourcePath, "1M")
		f.options.Format = QCOW2
		require.ErrorContains(t, Import(t.Context(), f.service, f.options), "backing file or an external data file")
		require.Empty(t, f.service.ListCalls())

		f.options.Format = Raw // The header is then only data.
		var warnings bytes.Buffer
		f.options.Warnings = &warnings
		require.NoError(t, Import(t.Context(), f.service, f.options))
		require.Contains(t, warnings.String(), "starts with a qcow2 header")
		header, err := os.ReadFile(f.options.SourcePath)
		require.NoError(t, err)
		f.requireContent(t, header)
	}
}

func TestInvalidSourceIsRefused(t *testing.T) {
	f := newFixture(t)
	for expected, options := range map[string]Options{
		"not a qcow2 image":  {SourcePath: f.options.SourcePath, Format: QCOW2},
		"raw or qcow2":       {SourcePath: f.options.SourcePath, Format: "vmdk"},
		"not a regular file": {SourcePath: t.TempDir(), Format: Raw},
	} {
		require.ErrorContains(t, Import(t.Context(), f.service, options), expected)
	}
	writer, err := os.OpenFile(f.options.SourcePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.ErrorContains(t, Import(t.Context(), f.service, f.options), "open for writing")
}
