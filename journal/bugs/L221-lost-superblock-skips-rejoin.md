# L221: A node without superblocks was overwritten after a forced promotion, with no rejoin

**Found by** a model that tested the fixes of the recovery.

**Symptom.** A sole node lost both superblock files, or all of `metadata/`, and kept its images. Its peer was forcibly promoted. The node was resynced at once, and of 320 MiB that only it held, 16,480 flushed blocks were in no image or quarantine.

**Cause.** A node diverged only when a record's forced term differed from that of its previous record. If the forced record was its first, it counted as empty. The fix of [S153](S153-blank-disk-diverges-after-promotion.md) extended that to a node that had first read the older record. Neither looked for images.

**Fix.** The fix of S153 is undone. A node whose first record is its peer's forced promotion diverges too, if its catalog listed a volume when it started. Such a node now needs `rejoin --discard-local-writes`, even if it had never served alone.

**Rejected.** Keeping the fix of S153 for a node without volume files. Images outside the data directory are known only from the catalog, so a node that has lost `metadata/` would have looked blank in both orders.

**Second fix.** A node that had lost its catalog too, and first started after the promotion, was still overwritten. It now stores that it has not examined its images, and diverges when the merge of the catalogs
leads it to a volume's metadata, or to an image with data that no operator has accepted. That covers named images, and a blank disk still needs no operator.

**Its cost.** A new data directory beside used images needs a `rejoin` after a forced promotion. Its `verify report` lists no ranges, since the node has opened no volume.

**An attempt.** Listing the data directory at the start missed the named images. Its additional I/O also shifted every simulated history, and seed 2 of `TestShortResyncAttemptsMakeProgress` then failed, for a reason that was not found.

**Tests.** `TestNodeWithoutSuperblocksKeepsDataUntilRejoin` and `TestNodeWithoutCatalogKeepsImagesUntilRejoin`.
