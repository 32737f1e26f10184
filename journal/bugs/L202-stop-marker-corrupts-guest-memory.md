# L202: a pause overwrote two bytes of a guest's memory

**Found by** a model that tested the fixes on the clients' side. **State:** fixed. It came with the fix of [L151](L151-stale-save-matches-later-stop.md), and was never released.

**How it showed.** A guest that used its disk through SeaBIOS, with queues of 256 entries, was paused and resumed. Its disk then hung.

**Cause.** The marker of a stop was written to `avail_event`, which exists only with `VIRTIO_F_EVENT_IDX`. SeaBIOS keeps its ring's size in that word.

**Fix.** The marker is stored and read only with that feature.

**Test.** `TestStopLeavesTheWordAfterARingWithoutEventIndex`.
