# S176: a writing guest keeps a full peer from applying the missed discards

**Found by** a model that tested the fixes of the resync. It is a gap in the fix of [S165](S165-resync-writes-before-it-discards.md). **State:** open. No data is lost.

**How it shows.** A node is excluded because its disk is full. A guest discards 200 MiB, and keeps rewriting 1 MiB that it has written since the exclusion.
After 100 s the node had freed nothing, and the pair had one copy. That happened at 10, 100 and 1,000 writes a second, but not at 1. Once the guest is idle, the next attempt succeeds.
A pair with many VMs is rarely idle, so `fstrim` alone will seldom bring its full node back.

**Cause,** from the log and the code. Guests' writes go to the peer as soon as the volume is linked. One to a block that the peer has not allocated gets `ENOSPC`, and ends the session 2 to 8 ms after the resync's start, before the pass over holes has freed anything. The reserve is not used up.

**No fix was tried.** The finder's idea: after `peerDiskFull`, keep guests' writes local and dirty until the pass over holes has ended.

**Expected failure.** `S176-guest-write-ends-pass-over-holes.py`. Its control leaves the guest idle.

**Closed in 0.5.0.** A write that the full node fails [outdates only that replica](../design/one-failed-image.md), and its resync applies the discards first. `TestDiskFillsUp` has the history, as "secondary, until the guest discards beside its writes".
