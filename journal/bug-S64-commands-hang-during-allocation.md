# S64: commands hang during allocation

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** While a replaced node allocates its thick images, volume commands on the primary hang.

**Cause,** from reading the code. `pair/establish.go` holds `catalogLock` across the peer's whole application of the catalog, which includes the allocation.

**Next step.** Allocate outside the lock.

**Test.** The expected failure `S64-rebuild-allocation.py` in `test/knownbugs/scripts`.
