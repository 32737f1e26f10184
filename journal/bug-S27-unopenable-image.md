# S27: unopenable image

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** One image that cannot be opened leaves all volumes with one copy, or stops them.

**Cause,** from reading the code. The witness's record covers the whole pair.

**Next step.** This needs an exclusion for each volume.

**Test.** The expected failure `S27-unopenable-image.py` in `test/knownbugs/scripts`.
