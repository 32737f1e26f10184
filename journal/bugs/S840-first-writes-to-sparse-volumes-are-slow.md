# S840: first writes to sparse volumes on disks are slow

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** The row `sparse-uniform` of `bench/rows.txt` has a p99 of 112 ms, against 4.6 ms in 0.4.0.

**Cause.** Unknown. [S16](S16-full-data-directory-fails-sparse-volumes.md) may share it.

**Test.** Only that benchmark, since the result depends on the host.
