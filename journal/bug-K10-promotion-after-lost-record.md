# K10: damage is served after the promotion of a node whose log lost a record

**Suspected by** a model that reviewed the checkers ([third review](checker-review.md)). **State:** open.

**How it shows.** A sole node's log files lose the record of a flushed write, and one of its blocks is damaged. After `promote --force` the damaged block is served, and copied to the peer. The only report is the peer's `forced-promotion` for the whole volume, marked as repaired.

**Cause.** Not traced. The lost record held the block's only checksum.

**Tried.** A script restores all log files to before the write, clears the run directory, flips a bit, promotes the node and rejoins the peer. It showed in 3 of 3 runs, and not in the control, which keeps the logs.
The peer's older copy was also suspected of winning. It did not, in one run without the flipped bit. The simulator's seed was not replayed.
