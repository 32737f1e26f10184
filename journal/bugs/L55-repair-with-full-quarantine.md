# L55: repair with full quarantine

**Found by** a model that tested the manual's limits. **State:** see the last paragraph.

**How it showed.** With the quarantine full or unwritable, an automatic repair destroyed flushed writes that no checksum explained, and reported `repaired`.

**Cause.** Only an operator's repair looked at the quarantine's refusal, so that a rack outage would need no operator.

**Fix.** A copy that is reported as `checksum-mismatch` is not overwritten until its bytes are kept. It gets the good copy's checksum and is rejected, so it is never served, and the resync ends.
Guests read the good copy, the report stays open, and a recheck repairs the block once there is room.
Bytes that a missed or interrupted write, a power loss of both nodes, `rejoin` or `accept-image` explains are still overwritten. The state file remembers that acceptance until the resync ends.
A node no longer keeps a block twice, so a clone that it has saved at its start does not fill the quarantine during the repair.

**Cost.** With a full quarantine, a damaged block has one good copy until an operator makes room. An image that was restored without its checksums, and differs in more than 256 MiB, needs an operator:
no content tells its old blocks from later writes under restored metadata.
That broke ordinary restores, so [S100](S100-large-restore-stops-at-quarantine.md) limits the waiting to a node that may have forgotten writes.

**The replay.** It still overwrote a conflicting block that it could not keep, and dropped payloads in the same way. Waiting for room would fail a sole node's flushes after an ordinary power loss.
So the state file takes what the quarantine refuses, and hands it over once there is room. If that file cannot be stored either, the write-back neither writes nor releases anything.
The state file then grows by at most the size of the payloads for each replay.

**Tests.** `TestUnexplainedBytesStayUntilQuarantineHasRoom`, `TestAcceptedImageIsOverwrittenDespiteFullQuarantine`, `TestStateFileKeepsWhatQuarantineRefuses`, and the history "After a reboot of both nodes, it postpones the repair until it can keep them".

**Back in 0.5.0, as an assumption.** No repair waits for the quarantine any more ([S100](S100-large-restore-stops-at-quarantine.md)). This history restores a node's metadata and the witness to one instant, which is in class 3 of the [fault model](../../docs/reference/guarantees.md).
The script again loses the 65 MiB that the quarantine cannot keep. They are reported, with a warning. If the witness is not restored, it exposes the metadata, and nothing is overwritten: `TestRestoredMetadataOfSoleNodeLeavesLaterWrite`.

**Open,** by the verdict of an audit by a model that wrote none of the code. The image holds the later writes, and 0.4.0 kept them, so the loss is no necessary assumption. A repair could wait for room, or for one command.

**Expected failure in 0.6.0:** `L55-repair-with-full-quarantine.py` in test/knownbugs.
