//go:build faultpoints

package faultpoint

import "os"

var activeName = os.Getenv("TWINDISK_FAULT_POINT")

// IsActive reports whether the environment variable TWINDISK_FAULT_POINT equals name.
func IsActive(name string) bool { return name == activeName }
