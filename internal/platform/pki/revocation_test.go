package pki

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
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

func TestEveryTruncationThatLosesAKeyIsAnError(t *testing.T) {
	first, listPath := issueNodeFiles(t)
	second, _ := issueNodeFiles(t)
	// An earlier release wrote no header.
	require.NoError(t, os.WriteFile(listPath, []byte(strings.Repeat("12ab", 16)+" node b of pair pair2"), 0o600))
	var text []byte
	for _, files := range []Files{first, second, first} {
		var err error
		text, err = RevokeKey(listPath, files, "node a")
		require.NoError(t, err)
	}
	for length := range len(text) + 1 {
		require.NoError(t, os.WriteFile(listPath, text[:length], 0o600))
		list, err := LoadRevocationList(first)
		require.Equal(t, list.CountKeys() == 3, err == nil, "%q: %v", text[:length], err)
	}
}

func FuzzReadRevocations(f *testing.F) {
	f.Add("# 1 revoked keys\n" + strings.Repeat("12ab", 16) + " node a\r\n")
	f.Add("# -1 revoked keys\n12")
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), RevocationFileName)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		lines, _ := readRevocations(path) // An invalid line hides no other.
		for _, line := range lines {
			require.True(t, strings.HasPrefix(strings.ToLower(line.text), hex.EncodeToString(line.hash[:])))
		}
	})
}
