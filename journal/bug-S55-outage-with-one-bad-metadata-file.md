# S55: outage with one bad metadata file

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** After an outage of both nodes and the witness, one missing or stale metadata file needs an operator.

**Cause,** from reading the code. `membership/replica.go` takes the missing file for a possible restore.

**Next step.** A missing log or catalog beside an intact superblock is no restore. A stale log may be indistinguishable from one.

**Test.** The expected failure `S55-outage-with-one-bad-metadata-file.py` in `test/knownbugs/scripts`.
