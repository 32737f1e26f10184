# L70: the upgrade from 0.2.1 dropped valid checksums

**Found by** a model that reviewed the code. **State:** fixed.

**How it showed.** After the SIGKILL that the runbook prescribes for NBD, or one read error of `ID.intent`, a damaged block on the primary silently replaced the secondary's intact copy.
An unreadable block was never repaired.

**Cause.** The conversion made the checksums of each marked region unknown, and those of the whole volume if it could not read `ID.intent`.

**Fix.** The read is repeated, and a lasting error fails the start. The checksums of a marked region stay in the table, and the state file lists them as *unconfirmed*. They cannot be required:
format 1 has no log, so a block that was damaged and one that a sole node wrote just before its crash leave the same files. So a decision first takes them for unknown, and is then revised:

| Evidence | Result |
|---|---|
| A listed node that kept its writes matches its checksum | It is the source |
| Otherwise, the source does not match | It stands, since it may be an acknowledged write. The other copy's bytes are kept, and the block is reported as `unverified` |
| One copy is unreadable, and an excluded peer's matches its checksum | At first it was repaired at the resync's last attempt. That undid acknowledged writes ([L89](L89-upgrade-read-error-undoes-write.md)), so it now stays reported and unrepaired |

**Cost.** After a SIGKILL of a sole node of 0.2.1, each block that it wrote alone since it last stored its checksums is reported, and the peer's bytes take room in the quarantine.
Many such blocks can fill it, and the remaining ones are then only reported.

**What I got wrong first.** A payload was skipped at its replay, because the unconfirmed checksum counted as required. And an excluded node's marked blocks were reported even where the primary had a known later write.
I did not keep apart the blocks that format 1 had also stored as dirty during a resync.

**Tests.** `TestDamageInMarkedRegionOfFormat1IsReported` in `test/upgrade`, `TestUnreadableIntentFileDropsNoChecksum` and `TestDecideOnEvidenceOfEarlierFormats`. The finder's script passes with the read error.
With the kill and with the bad sector it requires the peer's content, which would undo an acknowledged write in the other history. It shows the report and the kept bytes.

**The changed checks.** An independent model found two of the changed tests too loose. `test/upgrade` allows `unverified` on any block of the archive `resyncing`, but its sole node had written every block, so that stays.
`TestUpgradeFromEarlierRelease` ignored every such report, and now allows only blocks that a guest has written. I first allowed only those that differ between the images, and all three cases that I ran failed.
So the sole node also reports blocks that both nodes hold: presumably writes from just before the exclusion, whose checksums format 1 had not stored yet.
