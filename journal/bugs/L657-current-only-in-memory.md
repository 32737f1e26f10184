# L657: a replica was current only in memory

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed.

**How it showed.** The checkpoint that readmits a replica failed once. The node rejoined, later took over, flushed writes and crashed. On disk it was still no source, so its stale peer overwrote 32 flushed blocks. Without outdated replicas, the same fault after a rebuild left a sole node that could not serve after its restart.

**Cause.** `SetCondition` changed the memory first, and kept that after an error. `GetSummary` and `FinishMerge` skip the store for a current replica, so nothing repeated it. A forced promotion had the same path.

**Fix.** `storeCurrent` publishes `Current` only after the store. A worse condition still takes effect first.

**Rejected.** Applying the previous condition again after the error, as a prototype did. That dirties the whole volume and closes its records beside pending writes, and a connection during the store would still see `Current`.

**Test.** `TestReplicaIsCurrentOnlyOnceThatIsStored`, with the fault point `current-without-stored-state`. `TestReadmittedNodeServesAloneAfterAnyFailedMetadataWrite` fails each write to the log and the volumes' files of a returning node in turn, and cuts its power after a later takeover. Without the fix, one write fails it for each of a replaced image, an empty disk and a restored one.

**Cost.** None.
