# S201: a guest's write to the `writeback` byte disconnected its disk

**Found by** a model that compared the front ends with their specifications. **State:** fixed.

**Cause.** QEMU passes that write on as `SET_CONFIG`, even without `CONFIG_WCE`, and the node closed the connection for any unknown message.

**Fix.** The message is acknowledged and ignored. The guest's flushes still work, and it never negotiated a change of the cache mode.
**Test.** `TestGuestWritesTheWritebackByte`, whose Linux guest writes the byte through `/dev/port`.

## The other mismatches

| Mismatch | Now | Test |
|---|---|---|
| `SET_LOG_FD` closed the connection | Ignored | `TestIgnoredMessagesKeepTheDisk` |
| A refused `GET_CONFIG` had no reply | It gets an empty payload. The connection still closes, so that a second VM does not occupy the socket | `TestRefusedConfigurationReadGetsAnEmptyPayload` |
| A failed read had a used length of 1 | The whole writable length, as with QEMU's device. Filling it with zeros would let a guest occupy the event loop | `TestUsedLengthReachesTheStatusOfAFailedRead`, `FuzzRequest` |
| `seg_max` is 126 for every queue size | Unchanged: QEMU reads it before it sends the size. Linux 6.1 works with 16 entries, through indirect descriptors. The manual gives the minimum for other drivers | `TestQueueIsShorterThanARequest` |
| The stop marker in `avail_event` | Unchanged. It guards restores until save IDs replace it | |
| The metadata context options succeeded for a missing export | They look it up | `TestRefusalTellsAMissingExportFromAForbiddenOne` |
| Every NBD refusal was `ERR_UNKNOWN` | `ERR_POLICY`, unless the export is missing. `ERR_SHUTDOWN` has no use, since a stopping node closes its connections | The same |
| Read-only exports offered trim and write-zeroes | They offer neither, nor FUA | `TestReadOnlyExportOffersNoWriteCommand` |

The lookup nearly opened a hole. QEMU carries on after a refused `SET_META_CONTEXT`, and the node recognizes a QEMU behind a proxy by that context.
One that reconnected while the volumes were being opened would have passed as a plain tool, and evaded its fencing. So the request counts, not its success: `TestRefusedContextRequestStillIdentifiesTheClient`.
