// Package simulation runs the real control plane and volumes of both nodes in a
// deterministic world, under seeded faults, and checks each promise. A failure names
// its seed, and this replays it with a trace:
//
//	go test ./test/simulation -run TestRandomFaults -args -first-seed SEED -seeds 1 -trace
package simulation
