# L83: failed writes to other blocks erased the record of a torn write

**Found by** a model that checked histories of the real programs under write errors.

**Symptom.** A write tore a block of zeros. Eight writes elsewhere failed, and then a discard of the whole range. The block was rejected for good.

**Cause.** `limitFailures` counted the failures that overlapped the new request, and kept the newest. The remaining record had the required checksum, and so explained no tear.

**Fix.** Failed writes of data are counted for each block, and one whose content a later one repeats is forgotten first. A failed discard displaces only earlier discards.
Counting for each block alone would not do: eight failed rewrites of the required content would still erase the record.

**Cost.** A block keeps up to 16 failed versions instead of 8.

**Tests.** `TestFailedWritesKeepDifferentContentsOfEachBlock`.
