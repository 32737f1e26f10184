# O13: backup of fragmented volume

**Found by** a model that tested an earlier release. **State:** fixed.

**How it showed.** The backup of a fragmented volume was so slow that its snapshot could run out of space.

**Cause.** Each query of block status listed 1 GiB, although QEMU asks for one extent.

**Fix.** Such a query covers eight times the previous extent, and at least 1 MiB. On a busy machine, the finder's script took 11 s, and 4.2 s through `qemu-nbd`. The report had 91 s.

**Test.** `TestQueriesForOneExtentListLittleMoreThanTheVolume`.

**Open again after 0.5.0.** On 63f84316 the script's conversion took 161 s on a busy host, which failed it. On a quiet one it had not ended after 85 s, while a9d18a25 beside it took 50 s and `qemu-nbd` 25 s. The cause is not traced.
