package pki

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A ReplacementStep is one of the three steps that replace the CA in directory, and all credentials that it has issued.
// Hosts with the files of consecutive steps accept each other. An interrupted step can be repeated.
type ReplacementStep func(directory string, credentials []Files) error

// newKeyName is the file of the new CA's key, until IssueNewKeys renames it to ca.key.
const newKeyName = "new-ca.key"

var errNoNewAuthority = errors.New("there is no new CA: run `twindisk init replace-ca add` first")

// AddNewAuthority creates a CA, and lets all credentials trust it beside the old one.
func AddNewAuthority(directory string, credentials []Files) error {
	authority, err := LoadAuthority(directory)
	if err != nil {
		return err
	}
	if len(authority.trusted) == 1 {
		if err := addAuthority(NewFiles(directory, "ca").CA, authority.trusted, filepath.Join(directory, newKeyName)); err != nil {
			return err
		}
		if authority, err = LoadAuthority(directory); err != nil {
			return err
		}
	}
	return authority.writeTrusted(credentials...)
}

// IssueNewKeys deletes the old CA's key, and gives all credentials a certificate of the new CA.
// They get new keys too, because the fleet directory holds those beside the CA's.
func IssueNewKeys(directory string, credentials []Files) error {
	authority, err := LoadAuthority(directory)
	if err != nil {
		return err
	}
	if len(authority.trusted) == 1 {
		return errNoNewAuthority
	}
	if authority.certificate == authority.trusted[0] {
		if err := os.Rename(filepath.Join(directory, newKeyName), NewFiles(directory, "ca").Key); err != nil {
			return err
		}
		if authority, err = LoadAuthority(directory); err != nil {
			return err
		}
	}
	for _, files := range credentials {
		if authority.CheckIssuer(files) == nil {
			continue
		}
		identity, err := ReadIdentity(files)
		if err != nil {
			return err
		}
		if err := authority.IssueWithNewKey(files, identity); err != nil {
			return err
		}
	}
	return nil
}

// RetireOldAuthority lets all credentials trust only the new CA.
func RetireOldAuthority(directory string, credentials []Files) error {
	authority, err := LoadAuthority(directory)
	if err != nil {
		return err
	}
	hasIssuedAll := authority.certificate == authority.trusted[len(authority.trusted)-1]
	for _, files := range credentials {
		hasIssuedAll = hasIssuedAll && authority.CheckIssuer(files) == nil
	}
	if !hasIssuedAll {
		return errors.New("not every certificate is of the new CA: run `twindisk init replace-ca issue` first")
	}
	if len(authority.trusted) == 1 {
		return errNoNewAuthority
	}
	authority.trusted = authority.trusted[len(authority.trusted)-1:]
	// The CA's own file comes last, so that an interrupted step is not taken for a finished one.
	return authority.writeTrusted(append(credentials, NewFiles(directory, "ca"))...)
}

// IssueWithNewKey is Issue with a new key. The old certificate stays until the end, so it can be repeated after an error.
func (a *Authority) IssueWithNewKey(files Files, identity Identity) error {
	if err := os.Remove(files.Key); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.Issue(files, identity, DefaultValidity)
}
