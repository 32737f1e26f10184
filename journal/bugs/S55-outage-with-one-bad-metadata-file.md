# S55: outage with one bad metadata file

**Found by** a model that tested the manual's limits. **State:** fixed for a lost catalog. The other cases are open.

**How it shows.** After an outage of both nodes and the witness, one missing or stale metadata file needs an operator.

**Cause,** from reading the code. `membership/replica.go` takes the missing file for a possible restore.

**Fix for the catalog.** A node without a usable catalog opened no log, and so had to assume the worst. It now reads the log of each volume that has a metadata file or an offset in the superblock, and applies the same checks as with a catalog.
It still counts as possibly restored if one of those is unusable, if its image is missing, or if the peer knows of a sync of a volume that has no log here. That costs one further read of the logs.
`TestPairServesAfterOutageWithWitnessAndLossOfOneCatalog` shows the fix. `TestLostCatalogDoesNotHideForgottenExclusion` fails if the missing catalog is simply ignored, which was the proposed fix.

**What no evidence decides.** In each row, both histories leave the same bytes on a and at the restarted witness, and the same metadata on b. Node a may serve in the first, and would drop acknowledged writes in the second.

| Node b returns | First history | Second history |
|---|---|---|
| Empty | Its disk was lost in the outage | It took over, served alone, and then lost its disk. The witness was restored |
| With a stale first log file | That file lacks its last commits | It took over and served alone. Its metadata was restored from a backup that precedes the last flush, and so was the witness |
| Without its first log file | That file was lost before the other files had the last flush | The same restore, and that file is lost too |

In the last two rows, a full comparison of b's images could tell, if they were not restored too. It was not tried.

**An independent check** confirmed the first row: no copy of b's writes is left, so serving would hide their loss. The other two rows prove less. If b's images equal a's, the second history needs them to be restored too,
which is no more than inherent limit 4 already serves. So those rows are a matter of cost: the comparison would read every volume on both nodes before any is served. It was not built.
With records that are committed before each write, `missing-log`, `stale-log` and `catalog` each passed 3 of 3 runs, and `empty` failed.

**The finder's script** passes unless the witness also loses its run directory, since a single member now keeps its incarnation across a restart. With that change and this fix, `catalog` passed and `empty` failed.
`missing-log` and `stale-log` passed too, in one run each, but they depend on a window of 10 ms.

**0.5.0.** Each second history needs a restored witness, so this is a stated wait, which [`fleet confirm-witness`](../design/witness-rules.md#confirming-a-restarted-witness) ends for all pairs.
Test: `TestPairWithEmptyDiskServesOnceRebootedWitnessIsConfirmed`.
