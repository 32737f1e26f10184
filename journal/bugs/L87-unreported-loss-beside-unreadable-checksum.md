# L87: A restored block was repaired without a report while its checksum was unreadable

**Found by** the simulator, in one of 3,000 seeds with damaged checksum files, during the checks of other fixes. It was not shown on the real programs.

**How it showed.** An excluded node's image was restored, and lacked a write that its log listed as applied. The page of its checksum table was unreadable during the resync.
The block was copied and its bytes were kept, but there was no report.

**Cause.** Without a stored checksum, any content counted as the node's own version, so a missed write explained the difference.

**Fix.** If the node's last record of the block is applied and has a checksum, the content must match that. It costs nothing.

**Test.** "A record replaces an unreadable checksum" in `recovery/testdata/rare_decisions.txt`.

**Failed attempt.** The first version also used the record of a rejection, which has no checksum. An existing case exposed its false report.
