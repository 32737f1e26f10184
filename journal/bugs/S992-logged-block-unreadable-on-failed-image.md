# S992: a sole node failed reads and flushes of a write that its log held

**Found by** seeds 554 and 1840 of `TestRandomImageFailures`, 2 of the first 3,000. **State:** fixed.

**How it showed.** A crash lost the close entry of an acknowledged, logged write. The node then served alone, and its image failed writes. Each read of the block failed, and so did each flush of the volume.

**Cause.** Table B chose the payload, but a settlement ended the payloads of its blocks, and so needed their write-back first. With failing syncs, the block also counted as volatile, although the log held it durably.

**Fix.** If that write-back fails, a settlement that changes no content keeps the payloads (flag 16, format 6). A block with a payload is never volatile.

**Test.** `TestSoleNodeServesLoggedWriteThatItsImageFails`, with the fault points `settlement-needs-write-back` and `logged-block-counts-as-volatile`.
