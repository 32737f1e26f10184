# K12: a damaged checksum page and a torn twin fail reads of intact blocks

**Suspected by** a model that reviewed the checkers ([fourth review](checker-review.md)). **State:** open.

**How it shows.** A sole node has lost one page in both checksum files. Reads of its intact blocks fail, also once the peer is back. The page's 1,016 blocks, which had all been written alone, are reported as `no-good-copy`.

**Cause.** The blocks have no checksum, and the excluded peer's older copy does not confirm them. Promise 13 covers a damaged metadata file only while its mirror is intact, which an interrupted write of the mirror ends.

**Tried.** A script flips a bit in the page of each file, the second in place of a torn write. Reads failed in 3 of 3 runs, and succeeded in the control, which damages one file. A real interrupted write of the page was not tried.
