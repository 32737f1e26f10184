# S123: a rebuild onto a fragmented used disk is slow, and fills the report log

**Found by** a model that tested the fix of K16's loss by `accept-image`, which has caused it. **State:** see the last paragraph.

**How it shows.** With a worst-case pattern on a busy machine, the rebuild took 38 s against 8 s before that fix, and 74 s against 23 s. The reports reached their limit of 65,536, beyond which they become coarse.

**Cause.** Each differing run was reported, stored before its repair and read back.

**Fix.** After 256 reports of parts of a chunk in one connection, one coarse report of the whole volume replaces the rest. The bytes are still kept while there is room.
On 512 MiB with the worst-case pattern, the rebuild took 11 s instead of 35 s, and left one report instead of 65,536. That onto zeros took 1 s.

**Cost.** That report stays unrepaired until a recheck has read the volume once more.

**Test.** `TestFragmentedAcceptedImageGetsFewReports`.

**Reclassified.** What remains of the slowdown is the cost of the reports and of the quarantine, which an accepted image needs, since it may be the only copy. It loses nothing and answers nothing wrongly.
