# O115: a diverged node without metadata does not list the volume that a rejoin overwrites

**Found by** a model that tested the fixes of the core. **State:** closed.

**How it shows.** Node a writes to a volume alone and loses `metadata/`, and b is promoted by force. Node a waits for `rejoin --discard-local-writes`, as it should, and `status` names the image.
But `verify report` never lists that volume. After a restart of a, the line in `status` is gone too, and the report lists only an unused, blank volume. Nothing is overwritten before the `rejoin`.

**Cause.** `checkRejoin` keeps the volume out of the catalog and stores no report. The list of the writes to discard covers only the catalog's volumes.

**Why it is open.** The finder's script reproduces it, and no fix was tried. It needs a stored report for a volume that is not in the node's catalog, which the rejoin must later resolve.

**Workaround.** Before a `rejoin` of a node that has lost `metadata/`, save every image of that node that may hold writes that you need.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). The comparison finds the images through the primary's catalog. Tests: `TestRejoinListsDifferingBlocksByContent`, without metadata.
