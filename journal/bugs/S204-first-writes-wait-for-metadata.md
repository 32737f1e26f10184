# S204: scattered first writes to a sparse volume wait for its metadata

**Found by** a comparison with 0.4.0 (e2607a65). **State:** fixed. It was new in format 5, and cost only time.

**How it shows.** On 40 new sparse volumes of 100 GiB on tmpfs, `twindisk-guest --profile uniform --rate 20000 --touched 1GiB` had a write p99 of 1.1 s, against 0.4.0's 37 ms, and up to 12 s in other runs.
All ran on a busy 32-vCPU VM, with a log of 8 MiB. The benchmarks miss it, because they write their blocks once before they measure.

**Cause.** The first write to each segment of about 128 MiB allocates that segment's checksum pages and its share of the state files. `State.allocateSegments` does that for one segment at a time in each volume,
with four operations on threads in series. On tmpfs it also zeroes the pages.

With 4 such volumes at 2,000 writes/s, four consecutive runs of 5 s had a p99 of 1,973, 40, 25 and 11 ms, at a load average of 190. The metadata grew to 1,011 MiB in the first, and no further. No profile has separated this from other costs of a first write.

**Rule.** No write waits for metadata. A sparse volume [allocates before its table's write-back](../design/volume-state.md#sparse-volumes).
**Tests:** `TestScatteredSumsOfSparseVolumeTakeLittleSpaceAndSurviveFullDisk`, and the benchmark rows `sparse-40` and `sparse-4TB`.
