# L220: a forced promotion on 0.2.1 drops a volume after the upgrade

**Found by** a model that tested the fixes of the catalog. **State:** the overwrite is fixed. Open: the volume does not return by itself.

**How it showed.** On 0.2.1 a node created a volume alone, and its peer was promoted. After the upgrade and the rejoin, the volume was a `.kept` file. A named image that the promoted node had reused was overwritten.

**Cause.** Format 1 has no `IsForced`, and the migration leaves it unset. So the merge takes the volume for one that 0.2.1 has deleted.

**Fix.** After any forced promotion, the named image of a dropped volume that precedes it is not reused. The cost is [O109](O109-old-promotion-moves-named-image.md).

**Failed attempt.** The migration set `IsForced` if the record's term was close to the promotion's. That brought deleted volumes back over reused files ([L225](L225-deleted-volume-of-format-1-returns.md)), and is undone.

**What remains.** Format 1 has no tombstones, so two histories leave the same catalogs: the promoted node has missed the creation, or it has deleted the volume. The image is kept in both, and the operator can adopt it.

**Tests.** `TestEarlierPromotionProtectsNamedImageOfFormat1`, and the expected failure.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). No volume returns after any promotion, so the kept image is the intended result. Tests: `TestVolumeThatFormat1DeletedDoesNotReturn` and `TestEarlierPromotionProtectsNamedImageOfFormat1`.
