# O109: after an earlier forced promotion, the upgrade from 0.2.1 moves a volume off its named image

**Found by** a model that reran the history checkers and tested the catalog's fixes. It is a regression of the fix of [L220](L220-promotion-of-format-1-drops-volume.md). **State:** see the last paragraph. Until 0.5.0: open.

**How it shows.** A pair of 0.2.1 has had a forced promotion and a rejoin. While it is degraded, a volume is deleted, and another is created on the same named images. After the upgrade, the returning node puts the new volume in its data directory, without a warning or a space check. Its named image keeps the deleted volume's data.

**Cause.** `mayBeMissed` in `vacateImage` holds for every entry of format 1, whose generation is 0, since `ForcedTerm` is never cleared.

**Why it is open.** That condition is what keeps the only copy in L220 from being overwritten. A record of format 1 does not always show whether the peer has rejoined since the promotion, and a wrong guess would lose data, which this bug does not. No fix was tried.

**Test.** The expected failure.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) refuses a degraded pair whose promotion may not have ended with a rejoin, so the earlier release resyncs first. `TestReusedNamedImageOfFormat1StaysAtItsPathAfterEarlierPromotion` in test/upgrade has the history.
