# O31: resize lost by save

**Found by** a model that tested the clients. **State:** open. No fix has been tried.

**How it shows.** A resize of a paused VM's volume is lost by a save and a restore.

**Cause,** from reading the code. The restored QEMU's GET_CONFIG sets `reportedSize`, so `announceCapacity` sends nothing.

**Next step.** Announce the capacity to a restored VM.

**Test.** The expected failure `O31-resize-lost-by-save.py` in `test/knownbugs/scripts`.
