# K12: a damaged checksum page and a torn twin fail reads of intact blocks

**Suspected by** a model that reviewed the checkers ([fourth review](checker-review.md)). **State:** open, after a failed attempt.

**How it shows.** A sole node has lost one page in both checksum files. Reads of its intact blocks fail, also once the peer is back. The page's 1,016 blocks, which had all been written alone, are reported as `no-good-copy`.

**Cause.** The blocks have no checksum, and the excluded peer's older copy does not confirm them. An intact image then looks like a damaged one.
A write-back reads both copies, and writes a deficient one first. So the twin must be damaged after that read, or between a tear and the scan that repairs it, or the first write must fail.

**Tried.** Where both copies fail their CRC but have a current header, the table kept the entries in which they agree, apart from zeros. `TestTableMatchesModel/damage_and_lost_writes/17` then returned a wrong checksum,
probably because both copies had kept the same old sector. An old checksum can make the excluded peer's copy replace an intact one, which is worse than a failed read, so the change was dropped.

**Next step.** Only evidence that a CRC confirms is safe: a combination of the two copies' sectors that matches either CRC, or a third copy of each page.
