# L425: stale state files made an outdated replica current

**Found by** seed 1114001294 of `TestRandomFaultsBesideOutdatedReplica` on 365daa4e, as a false report. **State:** fixed. No release had it.

**How it showed.** Both state files of an outdated replica were restored beside an intact log. The node then served a block without its last write.

**Cause.** The log still reached back to that state, so the replay succeeded, with every position. But only the state holds the condition. The same hid a replica that was rolled back or never copied.

| Option | Verdict |
|---|---|
| Believe the peer's `IsPeerOutdated` | The node may take over without its peer |
| Log the condition, and replay it | It covers neither the dirty set that comes with it nor the other conditions |
| Retire the log at each change | It needs a checkpoint of every volume |
| Log the state's generation after storing a defect | Chosen. An older state is then rolled back, by row 3 of table A |

The recovery model has that rule as `LogExposesDefect`. Adding it exposed the opposite case, [L511](L511-stale-state-undoes-readmission.md).

**Test.** `TestStaleStateDoesNotUndoOutdating`, with the fault point `stale-state-hides-condition`.
