# S123: a rebuild onto a fragmented used disk is slow, and fills the report log

**Found by** a model that tested the fix of K16's loss by `accept-image`, which has caused it. **State:** open. No fix has been tried.

**How it shows.** With a worst-case pattern on a busy machine, the rebuild took 38 s against 8 s before that fix, and 74 s against 23 s. The reports reached their limit of 65,536, beyond which they become coarse.

**Cause,** from reading the code. Each differing run is reported, and is kept while there is room. One report for the whole image would do. The fix stays, because its bug destroyed a flushed write.

**Test.** None. The finder's script only measures.
