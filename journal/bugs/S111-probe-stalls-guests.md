# S111: The periodic probe stalled the guests

**Found by** a model that tested the fix of [L66](L66-rollback-under-running-daemon.md), which had caused it.

**Symptom.** With 40 idle volumes on a disk of 200 IOPS, a guest's reads took about 1 s for 7 s of every 70.

**Cause.** The probe started four reads for each volume at once. It also ran in the housekeeping task, which stored no progress meanwhile.

**Fix.** The probe is a task of its own, and has one read in flight for the whole node. After each read it pauses four times as long, up to 1 s, so a busy disk slows it down.

**Cost.** A probe that does not finish within its minute leaves out the least useful blocks.

**Test.** `TestPeriodicProbeDelaysGuestByOneRead`.
