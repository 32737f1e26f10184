# S101: accept-image ignored for a recognized image

**Found by** a model that tested the fix of L55. **State:** fixed.

**How it showed.** With a repair waiting for the quarantine, neither `accept-image` nor an empty data directory discarded the bytes of a named image.

**Cause.** The node looked for the marker only beside an image that it did not recognize. An empty data directory explains nothing about a named image, so the manual's advice was wrong.

**Fix.** The marker counts for any image that the node opens, and the manual advises it. An empty data directory needs no operator in the cases of [S100](S100-large-restore-stops-at-quarantine.md).

**Cost.** `accept-image` of a node's own image now causes a full comparison at its next start.

**Test.** `TestWritesUnderRestoredMetadataStayUntilAccepted`.
