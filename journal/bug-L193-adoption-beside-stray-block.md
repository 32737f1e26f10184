# L193: an adoption across the upgrade drops flushed writes beside one damaged block

**Found by** a model that tested the fixes of the replay and the probe. It is open.

**How it shows.** A sole node of 0.3.0 crashes with flushed writes in its group log, and loses its catalog. One bit of a never written block is flipped.
After the upgrade, `volume adopt` exits with 0, and 3 of 20 flushed writes read as old, with no report or warning.

**Cause.** `compareChunk` returns `Differs` for one nonzero block whose checksum is that of zeros, although 980 blocks match, and `completeImageBeforeAdoption` ignores `errForeignImage`.

**Did a fix cause it?** No: 9bbb4f7 shows it too. It is a case that the fix of [L53](bug-L53-adopt-after-lost-catalog.md) left.

**Attempts.** No fix has been tried.

**Next step.** For an image that the log does not name, treat matching data beside few differences as undecided, so that the adoption fails.

**Test.** The expected failure `test/knownbugs/scripts/L193-adoption-beside-stray-block.py`.
