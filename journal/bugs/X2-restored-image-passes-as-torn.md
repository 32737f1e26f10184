# X2: a sole node's restored image passes as a torn write

**Found by** [an independent checker](../design/promise-check-format-5.md), a model's. **State:** open.

**How it shows.** A sole node loses power, and only its image is restored. A block with an interrupted write then serves the backup's bytes, although acknowledged and flushed writes had followed them. It is reported as `unverified`.

**Cause.** Under an open record, any content that matches neither checksum counts as a tear, as in [K11](K11-wrong-bytes-served-as-unverified.md). Only checksums of single sectors could tell the two apart.

**Expected failure in 0.6.0:** `TestExpectedFailureX2` in test/simulation.
