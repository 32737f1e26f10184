# L160: late image erases metadata

**Found by** a model that tested the fix of S63, which had caused it. **State:** fixed.

**How it showed.** A secondary started a few seconds before its named device appeared, and removed that volume's checksums and log. It then refused the intact device, and after a power loss of both nodes no volume was served.

**Cause.** Since S63 such a secondary merges catalogs. The merge took metadata beside an image of size 0 for the remains of an interrupted creation, and removed it before it failed to open the image.

**Fix.** A finished volume whose image is missing is opened as at a start, and not created again, if the image is named or the node waits for a missing image. The merge then fails without a change.

**Test.** `TestSecondaryKeepsMetadataOfLateImage`. That of S63 had put the image back before the first merge.
