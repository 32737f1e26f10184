# L206: interrupted creation counts as a copy

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A secondary was killed during `volume create` or `adopt`, before it stored its catalog. After its forced promotion, `rejoin` overwrote the volume's only copy with zeros, or with the earlier content of a named image.

**Cause.** A node that lacked a catalog entry opened any metadata that it found, since its catalog may be stale. The files of an unfinished creation look like those of a finished one, so the promoted node became the source.

**Fix.** Only a replica's own state says whether it has held the volume's content.

- Metadata without any history beyond its creation counts as missing, and the volume is created again. That needs no new field, so it covers the files of earlier releases.
- A replica stores its stage: unfinished, or finished from a log entry that precedes the first write of a guest. Where a lost or stale catalog cannot say it, an unfinished replica takes the peer's content.

**Cost.** One log entry for each volume, and a second opening of a volume that has metadata but no entry.

**Wrong guess.** The checksum table cannot replace the stage: a partly zeroed volume looks like a partly grown one, and a sparse one that is unfinished like one that no guest has written.

**Remains.** A creation that an earlier release had begun and linked has no stage. If the node then also loses its catalog and is promoted, its files still count.

**Tests.** `TestInterruptedCreationIsNoCopyAfterPromotion` and the others in its file, which end the process or cut the power at each step, for each kind of volume. `TestFinishedVolumeCountsAfterLossOfCatalog` is the opposite case.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A volume that the promoted node's catalog lacks keeps both images. Tests: `TestUnfinishedVolumeIsNoCopyAfterLossOfCatalog`.
