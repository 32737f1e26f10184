# L140: after a reboot, a flush left logged writes out of a truncated or replaced image

**Found by** the simulator (`TestRandomFaults`, seed 911003522 with `-min-storage-faults 3`, on 68d94d3). It was not reproduced on the real programs.

**How it showed.** A sole node lost power with a write that was only in its group log, and its image was truncated. It served beside its excluded peer, and a flush succeeded although the image lacked that write.
Reads returned it from the log, so it would have been lost only with that log.

**Cause.** The payloads of such an image are retained, and after a reboot the replay waits for the log's confirmation. `ConfirmLog` has no effect on retained payloads, and a flush skipped the write-back in that state.

**Fix.** A flush then writes the payloads to the image, as a start without a reboot does, and fails if it cannot. They stay in the log for an image that returns.

**What stayed.** The flush skipped a block whose content no record explains. That was [L227](L227-flush-skips-torn-block.md).

**Test.** `TestFlushWritesRetainedPayloadsAfterReboot`.
