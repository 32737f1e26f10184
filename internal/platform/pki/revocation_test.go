package pki

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestRevocationCoversEveryCertificateOfAKey(t *testing.T) {
	directory := t.TempDir()
	authority, err := CreateAuthority(directory)
	require.NoError(t, err)
	files, listPath := NewFiles(directory, "node"), filepath.Join(directory, RevocationFileName)
	require.NoError(t, authority.Issue(files, NewNodeIdentity("pair1", block.NodeA), DefaultValidity))
	earlier, err := readCertificate(files.Certificate)
	require.NoError(t, err)
	list, err := LoadRevocationList(files)
	require.NoError(t, err)
	require.NoError(t, list.CheckCertificate(earlier))

	require.NoError(t, authority.Renew(files, DefaultValidity))
	_, err = RevokeKey(listPath, files, "node a")
	require.NoError(t, err)
	require.NoError(t, list.Reload())
	require.ErrorIs(t, list.CheckCertificate(earlier), ErrRevoked)
	require.NoError(t, list.CheckCertificate(authority.certificate))

	require.NoError(t, os.WriteFile(listPath, []byte("12ab"), 0o600))
	require.ErrorContains(t, list.Reload(), "line 1 of "+listPath)
	require.ErrorIs(t, list.CheckCertificate(earlier), ErrRevoked)
}
