# S755: a crashed node of 0.4.0 never converts after its peer's promotion

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. No fix was tried.

**How it shows.** Between the upgrade's two restarts, the sole 0.4.0 primary loses power under small writes, and the upgraded node is promoted. Each conversion of the old node then ends with "may lack logged writes", in 6 of 7 runs. The pair stays degraded until that disk is emptied.

**Cause.** 0.4.0 releases payloads only after the witness or the peer confirms its log, and it can read neither any more. The converter refuses payloads even with `--allow-unresolved`.

**Proposed fix.** With that flag, quarantine such payloads, mark their blocks dirty, and convert.
