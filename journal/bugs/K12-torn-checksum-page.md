# K12: a damaged checksum page and a torn twin fail reads of intact blocks

**Suspected by** a model that reviewed the checkers ([fourth review](../design/checker-review.md)). **State:** see the last paragraph. Until 0.5.0: open, after two failed attempts. One way to it is closed.

**How it shows.** A sole node has lost one page in both checksum files. Reads of its intact blocks fail, also once the peer is back. The page's 1,016 blocks, which had all been written alone, are reported as `no-good-copy`.

**Cause.** The blocks have no checksum, and the excluded peer's older copy does not confirm them. An intact image then looks like a damaged one.
A write-back reads both copies, and writes a deficient one first. So the twin must be damaged after that read, or between a tear and the scan that repairs it, or the first write must fail.

**Tried.** Where both copies fail their CRC but have a current header, the table kept the entries in which they agree, apart from zeros. `TestTableMatchesModel/damage_and_lost_writes/17` then returned a wrong checksum,
probably because both copies had kept the same old sector. An old checksum can make the excluded peer's copy replace an intact one, which is worse than a failed read, so the change was dropped.

The second attempt combined the 512-byte sectors of both copies in all 256 ways, and used a combination whose CRC matched. It recovered 56 of the 112 pairs of a tear and a damaged sector, and passed the model test.
But it can rebuild a version that was abandoned. A power loss tears generation 2 in the first file. The next write-back assigns generation 2 again, with a later checksum, and fails on that file.
Once the mirror is damaged, the torn copy's header and the mirror's other sectors form a valid page with the earlier checksum. A unit test showed that page, so this change was dropped too.

**Fixed part.** If each file lacked another page of one segment, a write-back wrote the mirror first, and a power loss could tear a page that only it held. Such pages are now copied to the first file before.
That costs a write and a sync for each, only in this state. `TestPowerLossDuringWriteBackKeepsOnlyCopiesInBothFiles` shows it.
After a failed write of one file, the other is still overwritten. Otherwise one bad sector would stop write-back, and then the guests.

**Two histories with equal evidence.** Both copies of a page fail their CRC and have a current header. Both have the same entry for a block that was written alone, and the image matches it.

1. Another sector of the page is damaged in both files. The entry is current, and the block must be served.
2. Both files have also kept the old sector with that entry, and the image has lost the block's last write. The block must not be served.

Only the page's CRC covers the entry, and the other damage hides what it would show. Serving the block as `unverified` would favor the first history at the price of old data in the second. That was not implemented.

**Next step.** The combination needs generations that are never assigned twice, and still recovers only half of the cases. All of them need a CRC in each sector, or a third copy of each page.
The log cannot rebuild a page, since it is trimmed.

**Closed for a torn page, and otherwise class 2 in 0.5.0.** A start [reseals a torn page](../design/volume-state.md#torn-pages-of-the-table), which `TestTornTableSurvivesLossOfItsMirror` shows. The script damaged both copies of the page instead. That is a storage fault on a sole node, and reads still fail then, until `repair --accept-loss`. Nothing is lost or served wrongly. `TestSoleNodeServesBlocksOfLostChecksumPageOnceTheyAreAccepted` in test/recovery has the script's history, runs that command and checks the data.
