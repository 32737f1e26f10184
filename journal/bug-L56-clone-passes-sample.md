# L56: clone passes sample

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A clone of an image, with data of its own outside a 4 MiB sample, is taken for the image and overwritten.

**Cause,** from reading the code. `imagecheck/confirmation.go` decides by the sample.

**Next step.** Repair nothing on a changed medium until it has been read in full.

**Test.** The expected failure `L56-clone-passes-sample.py` in `test/knownbugs/scripts`.
