# S138: crash during rejoin stops promoted node

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A promoted node was killed while it created the files of a returning volume, whose named image was not blank. It then called its disk rolled back, and served no volume. Other such kills gave false `size-mismatch` reports.

**Cause.** That of [L206](L206-interrupted-creation-counts-as-copy.md): the node opened the half-made metadata, and took it for lost metadata beside an image with data.

**Fix.** Such metadata counts as missing, so the node repeats the creation, with the same checks of the image.

**Tests.** `TestKillOfPromotedNodeAtEachStepOfReturn`, `TestKillAtEachStepOfMissedCreationBeforePromotion`, `TestKillAtEachStepOfRebuildBeforePromotion`.
