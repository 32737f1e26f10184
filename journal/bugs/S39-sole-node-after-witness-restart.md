# A restart of the witness's process stopped a degraded pair

**Found by** a model that tested the manual's limits. **State:** fixed for a witness with one member.

**How it showed.** A degraded pair stopped until its peer or an operator returned, if the whole witness restarted while the daemon restarted or the lease ended.

**Cause.** Every such restart gave a new incarnation, since nothing told it from a restore.

**Fix** (`internal/witness/server/resumption.go`). The only member keeps its ID and the highest revision of any response in its run directory. The next process of that boot keeps the ID
if its database has that ID and at least that revision before the first request. It does not after 10 minutes, or if the file's change time shows that something else has written it,
since a backup of a data directory can contain the run directory.

**Cost.** A mutex and a clock read for each request. The unit now preserves its run directory.

**What remains.**

- After a reboot of the witness's host, two histories are equal to the witness and the node: the witness has lost nothing, or it was restored to the node's last renewal after a clone had taken over and then stopped. The second forbids serving.
- Three members that restart together, or two beside a dead one, still get a new ID. A member that runs on can accept writes before the others have compared their revisions, so the revision proves nothing there. No other rule was tried.

**Test.** `TestOnlyMemberKeepsIncarnationUnlessItMayHaveLostState`.

**Expected failure.** `S39-sole-node-after-witness-reboot.py` reboots the only member, and the sole node does not serve within 30 s. After a mere restart it does. Three members were not tried.

**0.5.0.** The two histories stay equal, so this is a stated wait, which [`fleet confirm-witness`](../design/witness-rules.md#confirming-a-restarted-witness) ends for all pairs, with any number of members and without a promotion.
Tests: `TestSoleNodeServesOnceRebootedWitnessIsConfirmed` and `TestRebootedSoleNodeServesOnceRestartedWitnessIsConfirmed`.

**Open** for those two cases. A stated wait is not a fix.

**Expected failure in 0.6.0:** `S39-sole-node-after-witness-reboot.py` in test/knownbugs.
