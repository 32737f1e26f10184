# S306: an outdated primary failed a read while its link kept breaking

**Found by** seed 377 of `TestRandomFaults` on 2f6ff81b. **State:** fixed.

**How it showed.** The link broke five times in 100 ms, and the primary's disk was full. A read of missed blocks then failed although the peer had an intact copy.

**Cause.** The link ended while the copy to the primary's image failed. The job returned that failure, and the read took it for a verdict.

**Wrong guesses.** `maxFetchRetryCount`, and `errNoSource`. One print in the failing branch settled it.

**Fix.** A read accepts no failure from a link that has ended since, whatever the error.

**Test.** `TestReadOfOutdatedPrimaryOutlastsItsLink`, with the fault point `read-fails-with-its-link`.
