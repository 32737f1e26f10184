# L192: a start without the state files and the image drops acknowledged writes

**Found by** a model that tested the fixes of the replay and the probe. It is fixed.

**How it shows.** A sole node crashes with acknowledged, unflushed writes in its group log, loses both state files of the volume, and starts once with the image missing or blank.
The payloads go to the blank file and are released. With the right image back, and after `promote --force`, 3 of 20 writes read as old.
They are in no quarantine, and the only report is `unverified` for the whole volume.

**Cause.** `Replica.Recover` returns `replaceMetadata` before it looks at `isReplaced`, so neither `RetainPayloads` nor `savePayloadsForOriginal` runs.

**Did a fix cause it?** In part. At 9bbb4f7 the blocks also read as old, but the three payloads were quarantined and their blocks reported.
That was lost before bd88885, whose parent shows the bug too. The commit has not been identified.

**Fix.** Without state files, nothing proves that the file is the one for which the payloads were logged. So the first new snapshot saves their blocks, as it does for any image with another identity.
A missing or replaced image also keeps them in the log. Retention alone would miss a blank file of full size, which no checksum exposes here.

**Cost.** The state file holds those blocks until they are written again, or the peer has them.

**Test.** `TestPayloadReachesImageThatReturnsAfterLossOfStateFiles`.
