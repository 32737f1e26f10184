# O110: a node whose repair is interrupted never announces the report

**Found by** a model that reran the history checkers and tested the catalog's fixes. **State:** open.

**How it shows.** The primary is killed between the provisional report of a damaged block and the end of its repair. It keeps the report, but never logs it or passes it to `on_divergence`. The peer does both. A checker saw the same without a crash, for `unverified` blocks after a failed sync.

**Cause.** The reporter's `unannounced` is only in memory, and only a final report of exactly that range announces it.

**Why it is open.** After a restart, the node would have to know which stored reports it has announced. No fix was tried.

**Test.** The expected failure.
