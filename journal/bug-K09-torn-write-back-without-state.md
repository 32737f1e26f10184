# K09: a torn write-back is served in place of the intact payload

**Suspected by** a model that reviewed the checkers ([fourth review](checker-review.md)). **State:** open.

**How it shows.** A sole node acknowledges a small write from its log, crashes during the write-back, and loses both state files. After `promote --force` it serves the torn block. The intact payload is in the quarantine, and the block has an unrepaired `checksum-mismatch` report.

**Cause.** Not traced. Presumably the node cannot tell without its state files whether the image's bytes are later than the payload, and keeps them.

**Tried.** A script blocks the write-back in a FUSE file system, kills the daemon, tears the block and removes both files. It showed in 3 of 3 runs. The control keeps the files, and serves the payload.
