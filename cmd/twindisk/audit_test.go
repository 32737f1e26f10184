package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditRecordOutlastsFailedWriter(t *testing.T) {
	_, failingWriter := io.Pipe()
	require.NoError(t, failingWriter.Close())
	var output strings.Builder
	_, err := teeWriter{failingWriter, &output}.Write([]byte("record"))
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Equal(t, "record", output.String())
}
