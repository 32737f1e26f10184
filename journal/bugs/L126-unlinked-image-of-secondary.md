# L126: the primary calls the pair healthy while the secondary's image is unlinked

**Found by** a model that tested the operator's tools.

**How it showed.** The secondary's open image was replaced by a rename. Only its own `status` said so. The runbook for maintenance checks the primary, so the switchover ran, and the former secondary served alone into the unlinked file. Its next restart lost those writes.

**Cause.** The fault was not in the health that each message carries, and a switchover did not look at it.

**Fix.** The health names the image. The primary's `status` has a problem, and `switchover` is refused on both nodes.

**Left.** The node looks at its paths every 10 s, so a switchover in that time passes, and `status` then has the problem. The secondary still takes over from a dead primary, because its open file is then the only copy.

**Test.** `TestPrimaryKnowsThatSecondarysImageIsUnlinked`.

**Open,** and reproduced by a model that wrote none of the code. After that takeover, guests' flushed writes go to the unlinked file, and the node's next stop loses them: 100 of 100 blocks, in 5 of 5 runs.
