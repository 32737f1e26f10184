# L227: a flush left a logged write out of a torn block of a truncated or replaced image

**Found by** the simulator (`TestRandomFaults` on b3625e5, seed 60019366 with `-min-storage-faults 3`). It was not reproduced on the real programs.
The three other failures among those 50,000 seeds were [S154](S154-read-fails-after-failed-write-during-resync.md) and [two errors of the simulator](../design/simulator-two-false-failures.md).

**How it showed.** A sole node lost power during the write-back of a payload, and its image was truncated elsewhere. During the resync a flush succeeded, although the image still held the torn block.
Reads returned the write from the group log. It would have been lost with that log, unless the resync had copied it to the peer.

**Cause.** The payloads of such an image are retained, and `ConfirmLog` has no effect on those. The fix of [L140](L140-flush-skips-retained-payloads.md) made a flush write only the blocks without a conflict, and then report success.

**Fix.** A volume that executes a flush serves, so its log is confirmed. The flush now replaces the conflicts too, as any small write or the end of the resync would: it saves their content in the quarantine first, and reports them as `unverified`.
The payloads stay in the log for an image that returns.

**Cost.** That report comes earlier. It also appears for a substitute whose original returns before the end of the resync.

**Tests.** `TestFlushWritesRetainedPayloadOverTornBlock`, after a power loss and after a crash, and `TestReturningImageGetsPayloadThatWasFlushedToSubstitute`.
