# S1034: two failed writes made an intact block unreadable

**Found by** a model that wrote none of the code, on 1ab0f1c4. **State:** fixed for a sole node, and for a pair without a restart.

**How it showed.** A sole node's device failed reads and writes for a moment, and a client repeated its failed write. Both images still held the acknowledged version, but each read failed, with `no-good-copy`.

**Cause.** A write must end the open record of its blocks. With an unreadable copy, that took row 5 of table B, which expects the record's checksum. The acknowledged version was then no candidate.

**Fix.** If this process has answered the record's write with an error, the previous checksum stays. Any other open record may be that of an acknowledged write, and still takes row 5.

[S1091](S1091-torn-repeated-write-loses-intact-block.md) extends that to row 5 itself, and to a sole node's restart.

**Left.** The block still fails its reads if both images of a pair fail, and the primary restarts or hands over between the two writes: `TestExpectedFailureS1034`. It needs a flag in the log. A sole node's own series ends at a connection, so a restart after that has the same effect. So has a restart, if the block is then unreadable until the peer's readmission.
The block also fails its reads if only the first of them has reached the image and no peer has the acknowledged version.

**Test.** `TestRepeatedFailedWritesKeepChecksumOfAcknowledgedOne`, with the fault point `failed-write-replaces-checksum`.
