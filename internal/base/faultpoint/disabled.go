//go:build !faultpoints

// Package faultpoint plants faults in the product, to prove that a test can fail.
// A fault point disables one rule where that rule is implemented:
//
//	if needsSync && !faultpoint.IsActive("skip-degraded-sync") {
//
// Only a build with the tag faultpoints can activate one. Any other build compiles them away.
package faultpoint

// IsActive reports whether the fault with name is selected.
func IsActive(string) bool { return false }
