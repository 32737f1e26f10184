# L75: an outage made intact blocks unreadable if their last write repeated an earlier content

**Found by** a model that tested file systems on the real programs.

**Symptom.** A guest wrote X, Y, a flush, and X again. Both nodes lost power before the last record was durable, while one log still listed the first X.
Both images held X, and every read failed with `no-good-copy`.

**Cause.** `scoreCopy` took a copy that matched a superseded version for an old one, and exempted only zeros. The simulator's contents never repeat, apart from zeros.

**Fix.** A match with a superseded version no longer disqualifies a copy from the two accepted cases. It only ranks the copy below any other candidate.
That also covers a torn write whose sectors add up to an earlier version. A copy that matches either table still cannot stand, nor can a restored or rejected one.
If the required version replaces such a copy after an outage, its bytes are now saved.

**Cost.** If both images go back to a version that a log still lists during an outage, that content is now served and reported as `unverified`, as it already was for any
version that no log lists. Both histories leave the same images and logs. Only a record that is durable before its data would separate them.

**Tests.** `TestDecideOnRepeatedContent`. The case "An older version is no unlisted write" had the evidence of this bug, and now applies to a power loss of one node.
`TestRandomFaultsWithRepeatedContent` lets guests repeat contents and write zeros. It has found no fault. With the decisive conditions of this fix, L85's and L108's undone,
3,000 of its seeds still passed, so only the directed cases guarded those three.
`TestRandomRepeatedContentBeforePowerLoss` now fails without L108's condition. It does not catch the other two. By reading, their histories need a write in an image whose record is lost, which since L68 takes a damaged log.
