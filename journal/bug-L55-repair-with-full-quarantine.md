# L55: repair with full quarantine

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** With the quarantine full or unwritable, an automatic repair destroys flushed writes that no checksum explains, and reports `repaired`.

**Cause,** from reading the code. `replication/repair.go` overwrites although `isKept` is false.

**Next step.** Leave such blocks unrepaired and reported.

**Test.** The expected failure `L55-repair-with-full-quarantine.py` in `test/knownbugs/scripts`.
