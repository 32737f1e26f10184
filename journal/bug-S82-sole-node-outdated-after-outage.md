# S82: a sole node calls itself outdated after an outage with storage faults

**Found by** the simulator, in one of 12,600 seeds. **State:** suspected. It has not been shown on the real programs, and no fix has been tried.

**How it shows.** Node b serves alone, and both nodes lose power amid at least three storage faults. At its start, b finds that the write log of an extra volume lacks entries, and marks its whole disk as outdated. The pair then waits for an operator, which the oracle does not allow.

**Cause.** Not diagnosed. It may be K16's case of a lost metadata file, which the oracle then fails to expect. The same seed fails in the same way on 009fd02.

**Test.** `go test ./test/simulation -run '^TestRandomFaults$' -args -first-seed 555017374 -seeds 1 -min-storage-faults 3` on commit 6ec469d.
