# S83: a scattered resync under load is three times slower than on 009fd02

**Found by** the script of an earlier bug, S17. One of the fixes of format 4 has caused it. **State:** open. No fix has been tried.

**How it shows.** The secondary is away for 8 s while guests write 20,000 uniform 4 KiB blocks a second to 40 volumes on tmpfs. In two alternated runs on an idle machine with 32 cores,
the resync took 21.3 and 21.2 s (23 MB/s) on 6ec469d, and 6.7 and 6.1 s (74 and 82 MB/s) on 009fd02. The pair has one copy meanwhile. The script's own limits are 24 s and 20 MB/s, so it still passes there.
On an overloaded machine it took 124 s once, with no run of 009fd02 beside it.

**Cause.** Not diagnosed. Candidates are the read-back of repairs (L36), and the rules for slow sectors (L45, S69).

**Test.** None yet, since it needs a comparison of two builds on a quiet machine.
