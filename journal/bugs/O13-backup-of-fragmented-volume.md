# O13: backup of fragmented volume

**Found by** a model that tested an earlier release. **State:** fixed.

**How it showed.** The backup of a fragmented volume was so slow that its snapshot could run out of space.

**Cause.** Each query of block status listed 1 GiB, although QEMU asks for one extent.

**Fix.** Such a query covers eight times the previous extent, and at least 1 MiB. On a busy machine, the finder's script took 11 s, and 4.2 s through `qemu-nbd`. The report had 91 s.

**Test.** `TestQueriesForOneExtentListLittleMoreThanTheVolume`.

**Slower again after 0.5.0.** On 63f84316 the script's conversion took 161 s on a busy host, which failed it. On a quiet one it had not ended after 85 s, while a9d18a25 beside it took 50 s and `qemu-nbd` 25 s.

**Its cause.** Each query and each read now moves from the clients' loop to the volume's and back. That is by reading: the commits were not bisected. `Replica.MapData` is unchanged by the fix.

**Second fix.** A snapshot never changes, so its NBD connection keeps up to 64 extents of its latest listing, and answers the next queries for one extent from them. It never uses the last one, which may be incomplete.

| 3,000 blocks on three busy vCPUs, two runs | Seconds | The server's CPU seconds |
|---|---|---|
| a9d18a25 | 5.0; 6.4 | 1.9; 2.2 |
| Before | 9.0; 5.6 | 3.1; 2.4 |
| After | 4.8; 3.8 | 1.1; 1.0 |
| `qemu-nbd` | 1.3 to 1.8 | 0.5 to 0.6 |

**Test.** `TestQueriesForOneExtentShareTheListingsOfAnImmutableExport`.
