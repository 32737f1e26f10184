# L511: stale state files made an excluded peer the source

**Found by** adding [L425](L425-stale-state-hides-condition.md)'s rule to the recovery model. **State:** fixed. No release had it.

**How it showed.** A replica was outdated, and then readmitted. Its node later served alone, and acknowledged a flushed write. Both its state files were then restored to the time at which it was outdated, beside an intact log.
The excluded peer connected, counted as the source, and overwrote the only copy of that write.

**Cause.** L425's entry followed only a defect, since a stale defect seemed to err on the safe side. But `outdated` also says something about the peer: that no write was acknowledged without it.

| Option | Verdict |
|---|---|
| An outdated state before an own series is stale | Not enough. The model found a sole node that only reads, and whose peer has an unanswered write: the read is taken back |
| Log the generation after every change of the condition | Not enough: a crash may come between the checkpoint and the entry |
| Log the generation at every start or series | Every harmless restore of the state files would cost a full comparison, and on a sole node a forced promotion |
| The first two together | Not enough. After a crash in that instant, payloads may keep the next start from retiring the log. A scripted test then took back a read |
| Start an own series before each exclusion | Not tried. It moves the position of a node that only reads, on which the check of a clean stop rests |
| The first two, and a start logs the loaded generation unless the log starts at that state | Chosen |

A start retires such a log anyway, unless payloads hold it, and an idle node logs nothing. So a restore of the latest state stays as harmless as it was.
An outdated state could share its offset with the readmission, and hide behind that exception. So a readmission first advances the log if nothing else has.

**Tests.** `TestStaleStateDoesNotUndoReadmission`, `TestStaleStateDoesNotUndoInterruptedReadmission`, `TestOutdatedStateBeforeOwnSeriesIsRolledBack` and `TestOutdatedStateBeforeInterruptedReadmissionIsRolledBack`, each with a fault point.
The model's rule is `LogExposesReadmission`. It stores a condition and its entry in one step, so only those tests cover a crash in between.

The random simulation restores state files, but over 100,000 seeds had not combined these five steps.
