package pki

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func issueNodeFiles(t *testing.T) (files Files, listPath string) {
	directory := t.TempDir()
	authority, err := CreateAuthority(directory)
	require.NoError(t, err)
	files = NewFiles(directory, "node")
	require.NoError(t, authority.Issue(files, NewNodeIdentity("pair1", block.NodeA), DefaultValidity))
	return files, filepath.Join(directory, RevocationFileName)
}

func TestFilesMayHaveByteOrderMarkAndCRLF(t *testing.T) {
	files, listPath := issueNodeFiles(t)
	_, err := RevokeKey(listPath, files, "node a")
	require.NoError(t, err)
	for _, path := range []string{files.CA, files.Certificate, files.Key, listPath} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "\ufeff%s", bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))), 0o600))
	}
	source, err := loadCredentials(files)
	require.NoError(t, err)
	require.ErrorIs(t, source.revoked.CheckCertificate(source.current.Load().Leaf), ErrRevoked)
}

func TestRevokeKeyRefusesInvalidList(t *testing.T) {
	files, listPath := issueNodeFiles(t)
	require.NoError(t, os.WriteFile(listPath, []byte("12ab"), 0o600))
	_, err := RevokeKey(listPath, files, "node a")
	require.ErrorContains(t, err, "line 1 of "+listPath)
}
