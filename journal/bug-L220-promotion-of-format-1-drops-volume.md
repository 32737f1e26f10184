# L220: a forced promotion on 0.2.1 dropped a volume after the upgrade

**Found by** a model that tested the fixes of the catalog. **State:** fixed.

**How it showed.** On 0.2.1 a node created a volume alone, and its peer was promoted. After the upgrade and the rejoin, the volume was a `.kept` file. A named image that the promoted node had reused was overwritten.

**Cause.** Format 1 has no `IsForced`, and the migration left it unset. So the merge took the volume for one that 0.2.1 had deleted.

**Fix.** The migration sets it if the record's term is too close to the promotion's for a readmission and another exclusion. After any forced promotion, the named image of a dropped volume that precedes it is not reused.

**Cost.** A volume that 0.2.1 deleted and created again on the same named image, beside an absent peer and after any forced promotion, gets an image in that peer's data directory.

**What remains.** If 0.2.1 had to write the promotion twice, as after a loss of the witness's data, the record equals one after a rejoin, 100 other changes and an exclusion.
A record that an earlier release has migrated has lost the mark too. In both cases the volume's image is kept, and the volume does not return by itself.

**Tests.** `TestFormat1PromotionLastsUntilRejoin` and `TestEarlierPromotionProtectsNamedImageOfFormat1`.
