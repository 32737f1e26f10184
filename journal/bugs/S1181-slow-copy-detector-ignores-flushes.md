# S1181: the detector of slow copies ignores the time that flushes wait

**Found by** the simulator, once an unrelated change had shifted its schedules. **State:** open. It delays an exclusion, and loses no data.

**How it showed.** `TestRoleReturnsAfterADelayThatDoubles` failed with `the role has stayed` for 2 of 200 seeds (75 and 173 on 1fb803c4). The host's load had no part in it.
The test gives the exclusion of a slow primary 4 s. Of 400 seeds, all excluded it, but 10 took between 4 and 5 s, and one between 5 and 6 s. **So a change of the schedules can fail one of that test's 6 seeds.**

**Cause.** `MeasureBacklog` counts only writes in `stepWriting`. In those seeds, a burst of 16 writes ends with one write of the log, and the flush of a FUA write then waits for a second in `stepSyncing`, behind their write-back.
The guest stands still, but the backlog is 0, so the trial gains no evidence. It stayed at 720 of the required 800 ms.

**Tried.** With flushes counted in the backlog, that test passed 400 of 400 seeds, 1 exclusion of 400 took over 4 s, and the expected failure passed.
That change was not kept: it alters when a node is excluded, and there was no time to show on real disks that a long sync excludes no healthy node.

**Test.** `TestExpectedFailureS1181`: `status` names no slow copy after a flush of 2 s. A first version, which expected an exclusion after 20 single slow flushes, also failed with that change, so it did not show this cause.
