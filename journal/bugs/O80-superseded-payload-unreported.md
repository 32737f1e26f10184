# O80: Superseded payloads were dropped without a report

**Found by** a model that tested the fix of [L60](L60-replay-over-later-write.md), which had caused it.

**Symptom.** The payloads were in the quarantine, but the documented `unverified` report was missing.

**Cause.** Only blocks that matched no recorded version were flagged for the report.

**Fix.** A block that holds an earlier version is flagged too.

**Test.** `TestSupersededPayloadLeavesLaterDiscard` now requires the report.
