// Package faultpoint proves that each fault point of internal/base/faultpoint makes a test fail.
//
// Each line of testdata/*.txt names a fault point, a package directory and a test or subtest:
//
//	skip-degraded-sync  test/simulation  TestRandomFaults
//
// A fourth field, "daemon", marks a fault point that only real processes expose. The named
// test then builds a daemon with that fault and requires a violation, so it is not run here:
//
//	skip-freeze-copy  test/campaign  TestPlantedFaultsAreCaught  daemon
//
// A fault point may have several lines. This runs one of them:
//
//	go test ./test/faultpoint -run 'TestFaultPointsAreCaught/skip-degraded-sync'
package faultpoint
