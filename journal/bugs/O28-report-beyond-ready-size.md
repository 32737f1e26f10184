# O28: The report of a discarded growth never ended

**Found by** a model that tested the operator's tools.

**Symptom.** After a forced promotion and a rejoin, the report of a range that only the lost node had added stayed unrepaired, and `status --check` failed for good.

**Cause.** Verify and the recheck cover only `ReadySize`.

**Fix.** The end of a resync resolves the reports beyond `ReadySize`. The volume stays `initializing` until `volume resize` is repeated, which the manual now says.

**Test.** `TestReportOfGrowthThatPromotionDiscardsIsResolved`.

**Other attempts, and what remains.** Extending the recheck to `Size` would miss a growth that the merge undoes entirely.
