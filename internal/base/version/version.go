// Package version identifies this build.
package version

import (
	"runtime/debug"
	"sync"
)

// linked is set by the Makefile.
var linked string

// Get returns the package's version, or the Go module's for a build without make.
func Get() string { return findVersion() }

var findVersion = sync.OnceValue(func() string {
	if linked != "" {
		return linked
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		return info.Main.Version
	}
	return "unknown"
})
