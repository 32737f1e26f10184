# S63: missed deletion blocks start

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A secondary that had missed a deletion did not start once that volume's device was gone.

**Cause.** A node opens its stored volumes before any connection, and only a primary may lack an image.

**Fix.** A secondary with a missing image opens no volume, and waits for the primary's catalog as if its own were lost. Each merge tries again, so it also rejoins by itself when a late device appears.
An offline volume, as on a primary, was rejected: it would have needed a restart for that.

**Cost.** Such a secondary cannot take over until it has connected once, even if the image returns first.

**What remains.** A device that still exists and holds other data is refused as before, until `accept-image`.

**Test.** `TestSecondaryLearnsOfDeletionAfterItsImageIsGone`.
