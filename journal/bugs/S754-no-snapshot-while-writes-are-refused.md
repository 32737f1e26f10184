# S754: a sole node that refuses writes cannot be backed up

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** With `degraded_writes = "refuse"` and the secondary down, `volume snapshot create` waits for 15 s and fails. In one run, a thick `volume create` failed in the same way.

**Cause.** `Snapshot.start` drains with a flush, and `canStart` holds every flush while writes are refused.

**Proposed fix.** Let that flush complete without a link if no write has started.

**Expected failure:** `S754-no-snapshot-while-writes-are-refused.py` in test/knownbugs.
