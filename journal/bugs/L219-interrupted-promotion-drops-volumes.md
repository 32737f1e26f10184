# L219: an interrupted promotion dropped every volume

**Found by** a model that tested the fixes of the catalog. **State:** fixed.

**How it showed.** A sole node lost its catalog, and was killed during `promote --force`, after it had stored the empty catalog. When the peer returned, the pair was healthy without any volume.

**Cause.** The fix of S131 took a record without `IsForced` as proof that the listed node had never had the peer's volumes. The catalog is accepted before the promotion is stored.

**Fix.** That rule now needs the node's own evidence: it has no metadata and no image of the volume. After a lookup error it drops nothing.

**Cost.** A node that has files of such a volume, but no usable copy, refuses the rejoin or stops, as before the fix of S131.

**The option that lost.** A flag in the catalog file would miss a promotion that an earlier release had interrupted.

**Test.** `TestInterruptedPromotionDropsNoVolume`.
