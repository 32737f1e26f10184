# S76: sole adoption fills quarantine

**Found by** a model that tested the fixes of adoption and restarts. **State:** open. No fix has been tried.

**How it shows.** An adoption while the peer is away later fills the quarantine with the earlier content of the peer's disk.

**Cause,** from reading the code. Once the volume is ready, the resync has no origin and the peer's copy does not count as blank, so `recovery/overwrite.go` keeps each block.

**Next step.** Treat the peer's image of a volume that it has never held as blank. Fix this before L55, which makes a full quarantine stop repairs.

**Test.** The expected failure `S76-sole-adoption-fills-quarantine.py` in `test/knownbugs/scripts`.
