# L1030: a flipped bit that changed no meaning let both nodes write

**Fixed.** Found by a model that wrote none of the code, when it tried to break the fix of [L805](L805-damaged-witness-admits-excluded-node.md).

A bit turned `"value"` into `"Value"` in one of three members. Go's decoder ignores case, and the checksum covered only the content, so the record was accepted.
A swap compares the bytes that the node has read, and each member evaluates that by itself. So one node's swap took effect only on the damaged member, its peer's only on the other two, and both acknowledged writes.

**The wrong guess:** that damage which decodes to the same value is harmless. The first test allowed exactly that.

**Fix:** a value with a checksum must be, byte for byte, what this program would encode. One without must not differ from that only in case.

**Test:** `TestEveryFlippedBitIsDetected` now requires an error for every bit, and fails without the fix.
