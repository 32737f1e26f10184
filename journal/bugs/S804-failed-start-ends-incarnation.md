# S804: a failed start ended the witness's incarnation

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

One start of a single member failed, for a full disk or a port in use. The next had a new incarnation, so every degraded pair waited for `fleet confirm-witness`.

**Cause:** mapping the run directory's region sets the file's change time. The next start took that for a restore of the file.

**Fix:** the region stores when it was last mapped, in the unused end of its ID field, so that an upgrade keeps the incarnation too. The outage's limit of 10 minutes still counts from the last store.

**Test:** a step of `TestOnlyMemberKeepsIncarnationUnlessItMayHaveLostState`, which fails without the fix.
