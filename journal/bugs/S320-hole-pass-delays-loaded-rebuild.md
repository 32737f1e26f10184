# S320: the pass over holes delays a rebuild under load

**Found by** the first complete run of `bench/measure.sh SYSTEM rebuild loaded`. **State:** closed. No data was lost, but the pair had one copy for longer.

**How it shows.** Four sparse volumes of 256 MiB on tmpfs, beside `peak --rate 1000`, on a busy machine. For 22 of 26 s the resync only skipped holes, at about 15 MB/s, and `status` had no estimate.
The whole rebuild copied 9 MB/s. With 12 GiB of volumes it did not end within a minute, whereas 0.4.0 did, at 34 MB/s.

**Cause,** from reading the code. `skipHoles` is new, and only maps extents. A map has a grant of 0 bytes, which does not raise the pacer's floor.
The window can therefore fall until a gap of `stallTimeout`, 1 s, follows each map. The maps of an image check have the same gap until its first chunk.

**Fix.** In `Pacer.Release`, the gap after an urgent grant of 0 bytes uses a window of at least `minShare`.

**Measured.** `VOLUMES=12 VOLUME_BYTES=1073741824 bench/measure.sh SYSTEM rebuild loaded peak --rate 3000` now copies 94 MB/s, and 0.4.0 52, in one run each on a busy machine. The row `T13-sparse` repeats it at full size. No unit test covers the rule.

**Second reader,** a model that wrote none of this: the closing is confirmed. On c31727fc, an erased secondary with 14 GB of sparse volumes and 57 MB of data was rebuilt in 14 s, beside 400 requests/s on an overloaded host. At 15 MB/s that would take 15 minutes. Only the benchmark guards the rule.
