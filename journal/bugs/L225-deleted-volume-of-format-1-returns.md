# L225: a volume that 0.2.1 had deleted returned, and overwrote a reused file

**Found by** a model that reran the history checkers and tested the catalog's fixes. It was a regression of the first fix of [L220](L220-promotion-of-format-1-drops-volume.md). **State:** fixed.

**How it showed.** On 0.2.1 a promoted node deleted a volume, and the operator put other data on its named image. After the upgrade and the rejoin, the volume was back, and its resync had overwritten that data. If the file was gone, the peer could not rejoin.

**Cause.** The migration set `IsForced`, which turns off `wasDeletedWithoutTombstone`. Format 1 has no identities either, so `decideCreate` took the file for one that a command had just named.

**Fix.** The migration no longer sets `IsForced`.

**Cost.** A volume that the promoted node had really missed is kept as an image, and does not return by itself (L220).

**Tests.** `TestFormat1PromotionMigratesWithoutIsForced`. All three variants of the finder's script pass.
