# L102: a rejoin announces a torn write-back as damage

**Found by** a model that swept `TestForcedPromotionKeepsOtherSidesWrites` with fresh seeds, of which 2 in 1,200 runs had a false alarm. See [the other failing seeds](../design/failing-seeds.md).

**How it showed.** A sole node loses power during a write-back, which tears a block. Its peer is forcibly promoted. At `rejoin --discard-local-writes`, the node announces
`checksum-mismatch` and names itself as damaged, although no disk has failed. No data is lost. The real programs of 009fd02 do the same, with a torn block that a script writes.

**Cause.** A torn block is a conflict of the replay, which a diverged node leaves undecided. The rejoin marks its volumes as restored, so that every block is compared.
That mark also decides the conflicts, as if the metadata had been rolled back, and a rollback is reported as `checksum-mismatch`.

**Fix.** The rejoin decides the conflicts first, in the same way, but reports them as `forced-promotion` and names no node. `recovery.Decide` treats every other difference of a diverged node like that.
The payload still goes to the quarantine. The write path is unchanged.

**Cost.** Real damage under a logged write of a diverged node is now reported as `forced-promotion` too. Its content cannot be told from a tear.

**Test.** `TestRejoinReportsTornWriteBackAsForcedPromotion` failed with all of its seeds before the fix, and passes with 100. With the old wait, the two seeds of the sweep pass too.

**Wrong guess.** The first script looked for the cause in `verify report`, and passed on 009fd02: after the resync that lists only `forced-promotion` for the block. The script now reads the log.

**What remains,** by reading: `volume complete` between the `rejoin` command and the next connection still reports `checksum-mismatch`, since the node's state no longer says that it was diverged.
