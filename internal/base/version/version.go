// Package version identifies this build.
package version

import (
	"cmp"
	_ "embed"
	"strings"
)

//go:embed VERSION
var release string

// linked is set by the Makefile. It adds the commit to release.
var linked string

// Get returns the release's number, with the commit if make has built the program in a Git checkout.
func Get() string { return cmp.Or(linked, strings.TrimSpace(release)) }
