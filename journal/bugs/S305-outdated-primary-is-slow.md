# S305: a volume whose image has failed on the primary is 3 to 5 times slower

**Found by** the campaign's `failing-syncs-primary`, on a machine at a load average of 190. **State:** open, with no expected failure.

Two such volumes completed 35 requests a second behind bursts of 5,000, and one acknowledged no new write within the campaign's 60 s. No request failed. On tmpfs the same wait took 11 s.

[The note on one failed image](../design/one-failed-image.md) has the probable cause: each read of a missed block is a whole reconciliation. Commit 72ad0bc7 extended the campaign's timeout while writes progress. That made the check weaker, and was reverted.
