# A test that other timers have changed

| Test | Change | Reason |
|---|---|---|
| `TestWriteMissedDuringReadmissionKeepsReplicaOutdated` | A second case submits the write during the readmission's check of the image. The block fails only from that write on | The first case exposed the fault point `readmit-unsynced-replica` in 2 of 12 seeds, and in none of those with [aligned timers](limits-of-the-write-path.md). The new one exposes it in all 12 |

**Second reader,** a model that wrote none of this: confirmed, from the difference. The first case stays, and its block fails from the guest's write on, which begins during the first copy as before. No assertion has changed.
