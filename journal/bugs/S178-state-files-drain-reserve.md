# S178: another program's appends drain the metadata reserve of a full disk

**Found by** a model that tested the history of clients. **State:** see the last paragraph. Until 0.5.0: open. No loss of data was seen.

**How it shows.** The primary's data directory is full, and another program retries an append there every millisecond. After about 300 MiB of writes to a thick volume, `metadata/reserve` is empty and a write log cannot be trimmed.
The node is excluded, its peer takes over, and every VM loses its disk.

**Cause.** To replace a state file, `reserve.retryWithSpace` releases part of the reserve to the file system, where any writer can take it, and repeats that if one does. The reserve does not get that space back.

**No fix was tried.** The finder's ideas, for the same leak through the client history ([S173](S173-device-stops-drain-reserve.md)): a lower bound on the reserve, or files of a fixed size that are overwritten in place. Only the latter suits the state files, for which the reserve exists.

**No expected failure,** since it depends on a race and on the rate of writes. A script with fio on a thick volume caused the failover within 7 s on idle cores, but in 0 of 2 runs of 45 s on two busy ones.
With faster and larger appends, it did in 2 of 3 runs there, and a check of the reserve's size alone failed in 1 of 2. Without the other program, the reserve kept its space.

**Closed in 0.5.0.** The log and the checkpoints are allocated in advance and overwritten in place, so no write of a guest uses the reserve. Tests: `TestLogNeedsNoFurtherSpace` and `TestStoreNeedsNoFreeSpace`. The race with another program was not run again.
