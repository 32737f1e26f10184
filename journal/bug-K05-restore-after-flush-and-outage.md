# K05: a flushed write is undone without a report

**Suspected by** a model that reviewed the checkers ([second review](checker-review.md)). **State:** open.

**How it shows.** A flush is acknowledged, both nodes lose power at once, and both images return to the version before the write. That version is served, and nothing is reported.

**Cause.** By reading, the entry that says that the sync has ended is committed in the background, within 10 ms. Without it, the state equals a power loss during the flush (`STRICT_RESTORE_WITHOUT_TRACE` in the recovery model).

**Tried.** A script stops both daemons right after the flush's reply, clears their run directories, and restores the block in both images. It makes up to 10 attempts, and needed at most two in each of 12 runs, 5 of them on overloaded CPUs. The control passes.
The suspicion named one restored image. With only a's or only b's restored, the flushed version was served in 24 of 24 attempts, but 10 of those repairs had no report.
