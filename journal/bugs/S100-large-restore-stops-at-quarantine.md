# S100: large restore stops at the quarantine

**Found by** a model that tested the fix of L55, which had caused it. **State:** see the last paragraph. Until 0.5.0: fixed, unless no node has outlasted the restore.

**How it showed.** A secondary was restored from a backup that differed in 320 MiB. Its old bytes filled the quarantine, the repair stopped, and after a failover reads of the rest failed.

**Cause.** Since L55 every `checksum-mismatch` waited for the quarantine, because no content tells old blocks from later writes under restored metadata.

**Fix.** Such writes exist only if the node has served alone and has forgotten it. The pair now tracks whether that is possible, from the moment at which it has found both images good.
The node's run directory rules it out, unless the node has served alone and then lost metadata. So does a peer whose process has since been connected or has served alone, with no break longer than its own takeover needs.
A repair waits only without either proof, or if a disk that was attached anew has passed only a sample, since that may be [a clone](L56-clone-passes-sample.md).

**Rejected.** "The source is listed alone" is no proof: in L55's history the other node may start first and serve alone.

**Cost.** None on the write path. Damage on a node with a known history is again repaired although a full quarantine cannot keep it.

**What remains.** If the restored node has rebooted and its peer's daemon has restarted, the repair still waits, until there is room or the operator runs `accept-image`.
That state equals the one of L55, in which the metadata and the witness were restored and the image has the only copy of flushed writes.

**Tests.** `TestRestoredImageIsRepairedDespiteFullQuarantine`, `TestWritesUnderRestoredMetadataStayUntilAccepted`, `TestCloneThatPassesSampleWaitsForQuarantine`.

**Expected failure.** `S100-large-restore-waits-for-quarantine.py` restores 320 MiB while both daemons are down, and reboots that node. Without the reboot, the image is repaired.

**Still open.** The wait was disabled on trial, and [L55](L55-repair-with-full-quarantine.md) then lost 65 MiB of flushed writes. See [image identity](../design/image-identity.md#the-wait-for-the-quarantine-stays).

**Closed in 0.5.0.** No repair waits for the quarantine any more. The witness exposes a sole node's restored metadata, unless it was restored to the same instant, which is an assumption of the [fault model](../../docs/reference/guarantees.md). The later writes of that history are reported, and kept only as far as the quarantine has room: that is the cost, which [L55](L55-repair-with-full-quarantine.md) had avoided. The script passes. Tests in test/verify: `TestRestoredImageIsRepairedDespiteFullQuarantine` ("both stopped, rebooted") and `TestUnexplainedBytesAreKeptOrCountedAsRefused`.
