# S27: unopenable image

**Found by** a model that tested the manual's limits. **State:** open.

**How it shows.** One image that cannot be opened leaves all volumes with one copy, or stops them.

**Cause.** The witness's record covers the whole pair.

**Tried.** Since [S63](bug-S63-missed-deletion-blocks-start.md), a secondary with a missing image keeps running, and rejoins by itself once the image is back. All three cases of the finder's script still fail while it is away.

**Next step.** This needs an exclusion for each volume, which the witness must store before the primary acknowledges a write to it. That changes the record, the takeover and both models, and was not attempted.

**Test.** The expected failure `S27-unopenable-image.py` in `test/knownbugs/scripts`.
