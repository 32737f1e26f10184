# L192: a start without the state files and the image drops acknowledged writes

**Found by** a model that tested the fixes of the replay and the probe. It is open.

**How it shows.** A sole node crashes with acknowledged, unflushed writes in its group log, loses both state files of the volume, and starts once with the image missing or blank.
The payloads go to the blank file and are released. With the right image back, and after `promote --force`, 3 of 20 writes read as old.
They are in no quarantine, and the only report is `unverified` for the whole volume.

**Cause.** By reading: `Replica.Recover` returns `replaceMetadata` before it looks at `isReplaced`, so neither `RetainPayloads` nor `savePayloadsForOriginal` runs.

**Did a fix cause it?** In part. At 9bbb4f7 the blocks also read as old, but the three payloads were quarantined and their blocks reported.
That was lost before bd88885, whose parent shows the bug too. The commit has not been identified.

**Attempts.** No fix has been tried.

**Next step.** Keep the payloads of a replaced image on the path through `replaceMetadata` too, and test it with a missing image, a blank one and a reboot.

**Test.** The expected failure `test/knownbugs/scripts/L192-lost-state-beside-missing-image.py`.
