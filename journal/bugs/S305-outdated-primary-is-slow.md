# S305: a volume whose image has failed on the primary is slow

**Found by** the campaign's `failing-syncs-primary`, on a busy machine. **State:** improved, and not timed against a healthy volume. It has no test of its own.

Behind bursts of 5,000 writes, such a volume acknowledged no new write within the campaign's 60 s. No request failed. Each row below is a single run of that wait, beside other tests on one disk.

| Change | The wait |
|---|---|
| None | Over 60 s in two runs of three |
| The timeout restarts while writes progress (72ad0bc7) | Reverted: it made the check weaker |
| A guest's read skips the copy to the failed image | Still over 60 s. The stacks had shown only such copies, so this was the first guess |
| Writes also share their flushes | 22 s |

The skipped copy (3b692024) was then reverted. It made each read of a missed block depend on the link, and so exposed [S306](S306-read-fails-on-flapping-link.md).

**Cause.** Only the secondary's copy counts, so each write was followed by a flush of its own, which is a barrier. The writes therefore ran one at a time. Now one flush serves all writes that have ended while the previous one ran.

**What remains.** Each write still tries the failed image, and each read of a missed block examines both copies, fetches one and tries to store it.
