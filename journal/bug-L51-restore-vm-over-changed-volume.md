# L51: restore vm over changed volume

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A saved VM that is restored after another VM has written its volume overwrites those writes.

**Cause,** from reading the code. The node does not record a save, so it admits the restored VM as a new one.

**Next step.** Refuse a new client whose ring does not start at 0 if the volume was written since the save.

**Test.** The expected failure `L51-restore-vm-over-changed-volume.py` in `test/knownbugs/scripts`.
